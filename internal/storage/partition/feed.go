package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// maxChangePageBytes is the size at which a page of changes takes no further record.
const maxChangePageBytes = 2 << 20

func (c *call) serveScanChanges(reply []byte) ([]byte, error) {
	r := c.replica
	scan, err := storageapi.DecodeChangeScan(&c.decoder)
	if err != nil {
		return nil, err
	}
	r.recordRequests(&r.usage.readCount, 1, scan.User)
	if err := r.checkScanIsComplete(&storageapi.Scan{User: scan.User}); err != nil {
		return nil, err
	}
	var page engine.ChangePage
	err = retryAfterCorruption(func() (err error) {
		if page, err = r.partition.ScanChanges(&scan, maxChangePageBytes); err == nil {
			err = c.reserveReply(page.Items, true, false)
		}
		if err == nil {
			page.Records, err = r.readChangedRecords(page.Items)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return page.Append(wire.AppendUvarint(reply, r.partition.GetAppliedIndex())), nil
}

// readChangedRecords returns storageapi.ChangePage.Records. A damaged value must not stop the feed of all
// other objects, so it fails with wire.ErrCorrupt only if the name is lost too, or the record has been replaced.
func (r *replica) readChangedRecords(items []engine.Item) ([]storageapi.Record, error) {
	records := r.readForClient(items, true)
	damage, err := r.completeRecords(items, records, true)
	for index := 0; index < len(items) && err == nil; index++ {
		switch item := &items[index]; {
		case item.Deleted:
			records[index].Meta = item.GetDeletedMeta()
		case damage[index] == nil:
		case len(item.Meta) == 0 || r.isReplaced(item):
			err = damage[index]
		default:
			records[index].Meta = item.Meta
			r.server.RequestScrub()
		}
	}
	return records, err
}
