package partition

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

const (
	// maxReplyBytes is the size at which a reply takes no further record.
	maxReplyBytes = 4 << 20
	// maxBatchReplyBytes replaces it for storageapi.Scan.IsForBatch. 100 renames read 200 records with bodies of up to 64 KiB.
	maxBatchReplyBytes = 20 << 20
	// A payload is reclaimed, or missing on peers, if its record changes after the
	// lookup. maxReadAttempts bounds how often a read starts again for that reason.
	maxReadAttempts = 3
)

var errStopVisit = errors.New("visit stopped")

func (r *replica) appendAppliedIndex(reply []byte) []byte {
	return wire.AppendUvarint(reply, r.partition.GetAppliedIndex())
}

// retryAfterCorruption calls read until it no longer fails with wire.ErrCorrupt.
func retryAfterCorruption(read func() error) (err error) {
	for range maxReadAttempts {
		if err = read(); !errors.Is(err, wire.ErrCorrupt) {
			break
		}
	}
	return err
}

func (c *call) serveScan(reply []byte) ([]byte, error) {
	r, request := c.replica, &c.decoder
	scan := storageapi.DecodeScan(request)
	if err := request.Finish(); err != nil {
		return nil, err
	}
	r.recordRequests(&r.usage.readCount, 1, scan.User)
	if err := r.checkScanIsComplete(&scan); err != nil {
		return nil, err
	}
	maxBytes := maxReplyBytes
	if scan.IsForBatch {
		maxBytes = maxBatchReplyBytes
	}
	var result storageapi.ScanResult
	err := retryAfterCorruption(func() error {
		page, err := r.partition.Scan(&scan, maxBytes)
		if err == nil {
			err = c.reserveReply(page.Items, scan.IncludeValues, len(scan.After) > 0)
		}
		if err != nil {
			return err
		}
		result.More, result.Position.Index, result.ConfigRevision = page.More, page.AppliedIndex, page.ConfigRevision
		result.Records, err = r.readScannedRecords(&scan, page.Items)
		return err
	})
	if err != nil {
		return nil, err
	}
	return result.Append(reply), nil
}

// readScannedRecords fails with wire.ErrCorrupt if an item cannot be read because it has
// been replaced, even if scan tolerates damage.
func (r *replica) readScannedRecords(scan *storageapi.Scan, items []engine.Item) ([]storageapi.Record, error) {
	records := r.readForClient(items, scan.IncludeValues)
	damage, err := r.completeRecords(items, records, scan.IncludeValues)
	for index, cause := range damage {
		if cause == nil {
			continue
		}
		if !scan.ToleratesDamage || r.isReplaced(&items[index]) {
			return nil, cause
		}
		r.server.RequestScrub()
	}
	return records, err
}

// isReplaced reports whether the partition no longer has the revision of item.
func (r *replica) isReplaced(item *engine.Item) bool {
	current, _, _ := r.partition.GetEntry(item.Kind, item.User, item.Key)
	return current.Revision != item.Revision
}

func (r *replica) serveListFences(request *wire.Decoder, reply []byte) ([]byte, error) {
	var after wire.StorageID
	request.Fill(after[:])
	if request.Finish() != nil {
		return nil, request.Err()
	}
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	var users []wire.StorageID
	err = view.VisitUsers(after, 0, func(user wire.StorageID, state engine.UserState, _ []byte) error {
		if len(users) == storageapi.MaxScanRecords {
			return errStopVisit
		}
		if state.IsFenced() && user != after {
			users = append(users, user)
		}
		return nil
	})
	if err != nil && !errors.Is(err, errStopVisit) {
		return nil, err
	}
	reply = storageapi.AppendUsers(wire.AppendUvarint(reply, view.GetIndex()), users)
	if view.GetDescriptor().Generation > 0 {
		reply = view.GetRange().Append(reply)
	}
	return reply, nil
}
