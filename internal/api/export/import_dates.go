package export

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// addEarlierDates makes conditional requests treat record as modified for the dates since the source was copied. A client
// may have a version with such a date, which the restore replaces or which was lost, while record keeps its older one.
func (im *importer) addEarlierDates(ctx context.Context, record *storageapi.Record) error {
	if len(record.Key) != storageapi.ObjectIDBytes || !im.client.StoresStamps() {
		return nil
	}
	now, err := im.getClusterTime(ctx)
	attributes := &record.Attributes
	dates := storageapi.DateRange{First: max(time.UnixMilli(attributes.ModifiedMillis).Unix()+1, im.options.BackupTime.Unix()), Last: now.Latest.Unix()}
	if err == nil && dates.First <= dates.Last {
		attributes.EarlierDates = attributes.EarlierDates.Join(dates)
	}
	return err
}
