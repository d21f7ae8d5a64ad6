package storage

import (
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storageclient"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// maxReplyBytes is the size at which a reply takes no further record.
	maxReplyBytes = 4 << 20
	// A payload is reclaimed, or missing on peers, if its record changes after the
	// lookup. maxReadAttempts bounds how often a read starts again for that reason.
	maxReadAttempts = 3
)

var errStopVisit = errors.New("visit stopped")

func (r *replica) appendAppliedIndex(reply []byte) []byte {
	return wire.AppendUvarint(reply, r.partition.GetAppliedIndex())
}

// repeatAfterCorruption calls read until it no longer fails with wire.ErrCorrupt.
func repeatAfterCorruption(read func() error) (err error) {
	for range maxReadAttempts {
		if err = read(); !errors.Is(err, wire.ErrCorrupt) {
			break
		}
	}
	return err
}

func (r *replica) serveGet(requests *wire.Decoder, reply []byte) ([]byte, error) {
	reply = r.appendAppliedIndex(reply)
	scratch := replyPool.Get().(*[]byte)
	defer replyPool.Put(scratch)
	for requests.Remaining() > 0 {
		request := storageclient.DecodeGetRequest(requests)
		result := storageclient.GetReply{Status: storageclient.StatusDeferred}
		if len(reply) < maxReplyBytes {
			result.Err = repeatAfterCorruption(func() error { return r.lookUp(request, scratch, &result) })
			result.Status = classifyLookup(&result)
		}
		reply = result.Append(reply)
	}
	return reply, requests.Err()
}

func classifyLookup(result *storageclient.GetReply) storageclient.Status {
	switch {
	case errors.Is(result.Err, wire.ErrErased):
		return storageclient.StatusErased
	case errors.Is(result.Err, wire.ErrNotLeader):
		return storageclient.StatusDeferred
	case result.Err != nil:
		return storageclient.StatusFailed
	case result.Record.Revision == 0:
		return storageclient.StatusNotFound
	default:
		return storageclient.StatusOK
	}
}

// lookUp sets the record, which aliases scratch, and config revision of result.
func (r *replica) lookUp(request storageclient.GetRequest, scratch *[]byte, result *storageclient.GetReply) (err error) {
	if len(request.Key) == 0 {
		result.Record.Value, result.Record.Revision, err = r.partition.GetConfig(request.User)
		return err
	}
	item := engine.Item{User: request.User, Key: request.Key}
	if item.Entry, result.ConfigRevision, err = r.partition.Get(request.User, request.Key); err != nil {
		return err
	}
	if len(item.Blobs) > 1 {
		r.partition.Chunks.RetainTogether(time.Now(), item.Blobs)
	}
	result.Record, err = r.readRecord(&item, true, scratch)
	return err
}

func (r *replica) serveScan(request *wire.Decoder, reply []byte) ([]byte, error) {
	scan := storageclient.DecodeScan(request)
	if err := request.Finish(); err != nil {
		return nil, err
	}
	var result storageclient.ScanResult
	err := repeatAfterCorruption(func() error {
		page, err := r.partition.Scan(&scan, maxReplyBytes)
		if err != nil {
			return err
		}
		result.More, result.Position.Index, result.ConfigRevision = page.More, page.AppliedIndex, page.ConfigRevision
		result.Records, err = r.readRecords(page.Items, scan.IncludeValues, false)
		return err
	})
	if err != nil {
		return nil, err
	}
	return result.Append(reply), nil
}

func (r *replica) serveListFences(request *wire.Decoder, reply []byte) ([]byte, error) {
	var after wire.StorageID
	if request.Fill(after[:]); request.Finish() != nil {
		return nil, request.Err()
	}
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	var users []wire.StorageID
	err = view.VisitUsers(after, 0, func(user wire.StorageID, state engine.UserState, _ []byte) error {
		if len(users) == storageclient.MaxScanRecords {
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
	return storageclient.AppendUsers(wire.AppendUvarint(reply, view.GetIndex()), users), nil
}
