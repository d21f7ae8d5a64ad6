package returned

import (
	"errors"
	"io"
	"os"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// One call of ReadRecords ends after that many records, or after it has read that many bytes.
const (
	maxPageRecordCount = 1000
	maxPageReadBytes   = 64 << 20
)

// RecordsRequest selects the records of a replica's file from Position on.
type RecordsRequest struct {
	Replica  placement.ReturnedReplica `json:"replica"`
	Position string                    `json:"position"`
	// Spans selects the records to list. If it is empty, the result is the one record at Position, with its contents.
	Spans storageapi.SpanSet `json:"spans,omitempty"`
}

// ReadRecords serves an export. It lists configs, versions, retained records and the tombstones of versions.
func (s *Store) ReadRecords(request RecordsRequest) (page placement.ReturnedRecords, _ error) {
	start, err := export.ParsePosition(request.Position)
	if err != nil {
		return page, err
	}
	file, err := os.Open(s.getPath(request.Replica.FormatName()))
	if err != nil {
		return page, err
	}
	defer file.Close()
	reader, err := export.NewReaderAt(file, start)
	if err != nil {
		return page, err
	}
	for {
		position := reader.GetPosition()
		if len(page.Records) == maxPageRecordCount || position.Offset-start.Offset > maxPageReadBytes {
			page.NextPosition = position.String()
			return page, nil
		}
		item, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return page, nil
		} else if err != nil {
			return page, err
		}
		record, listed := &item.Record, placement.ReturnedRecord{Position: position.String(), User: item.User}
		address := storageapi.NewPrefixSpan(item.User, record.Key).First
		if len(request.Spans) == 0 {
			listed.Encoded = storageapi.AppendRecord(nil, record)
			return placement.ReturnedRecords{Records: []placement.ReturnedRecord{listed}}, nil
		}
		isVersion := !storageapi.IsUploadKey(storageapi.GetOriginalKey(record.Key)) && !record.Attributes.Stamps.IsVacated
		if isVersion && (item.Kind == export.KindRecord || !record.Deleted) && request.Spans.Overlaps(storageapi.Span{First: address, Last: address}) {
			page.Records = append(page.Records, listed)
		}
	}
}
