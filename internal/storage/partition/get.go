package partition

import (
	"errors"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// lookup is one request of a batch, with what the index holds for it.
type lookup struct {
	// Item has an empty Key in a request for the user's config.
	engine.Item
	configRevision storageapi.Revision
	lostSpans      storageapi.SpanSet
	err            error
}

// getBatch is the reusable memory of one call of MethodGet.
type getBatch struct {
	lookups []lookup
	payload []byte
}

var getBatchPool = sync.Pool{New: func() any { return new(getBatch) }}

// serveGet finds all entries before it reads any payload, so that the disk reads of
// a batch overlap.
func (r *replica) serveGet(requests *wire.Decoder, reply []byte) ([]byte, error) {
	reply = r.appendAppliedIndex(reply)
	batch := getBatchPool.Get().(*getBatch)
	defer getBatchPool.Put(batch)
	batch.lookups = r.appendLookups(batch.lookups[:0], requests)
	if count := len(batch.lookups); count > 0 {
		r.recordRequests(&r.usage.readCount, count, batch.lookups[0].User)
	}
	for index := range batch.lookups {
		result := storageapi.GetReply{Status: storageapi.StatusDeferred}
		if len(reply) < maxReplyBytes {
			result = r.finishLookup(&batch.lookups[index], &batch.payload)
		}
		reply = result.Append(reply)
	}
	clear(batch.lookups)
	return reply, requests.Err()
}

// appendLookups finds the entry of each request, and starts the disk reads of the
// payloads that fit the reply.
func (r *replica) appendLookups(lookups []lookup, requests *wire.Decoder) []lookup {
	for payloadBytes := 0; requests.Remaining() > 0; {
		request := storageapi.DecodeGetRequest(requests)
		next := r.findEntry(request.User, request.Key)
		// The first payload is read next in any case.
		if payloadBytes > 0 && payloadBytes < maxReplyBytes {
			r.server.engine.StartRead(next.Pointer)
		}
		payloadBytes += next.Pointer.GetLength(true)
		lookups = append(lookups, next)
	}
	return lookups
}

func (r *replica) findEntry(user wire.StorageID, key []byte) lookup {
	found := lookup{Item: engine.Item{User: user, Key: key}}
	if found.lostSpans, found.err = r.partition.GetLostSpans(user); found.err == nil && len(key) > 0 {
		found.Entry, found.configRevision, found.err = r.partition.Get(user, key)
	}
	if len(found.Blobs) > 1 {
		r.partition.Chunks.RetainTogether(time.Now(), found.Blobs)
	}
	return found
}

// finishLookup returns a reply whose record aliases scratch.
func (r *replica) finishLookup(found *lookup, scratch *[]byte) (result storageapi.GetReply) {
	isRetry := false
	result.Err = retryAfterCorruption(func() (err error) {
		if isRetry {
			*found = r.findEntry(found.User, found.Key)
		}
		isRetry = true
		result.Record, err = r.readFoundRecord(found, scratch)
		return err
	})
	result.ConfigRevision, result.Status = found.configRevision, classifyLookup(&result)
	return result
}

func (r *replica) readFoundRecord(found *lookup, scratch *[]byte) (record storageapi.Record, err error) {
	if found.err != nil {
		return record, found.err
	}
	if len(found.Key) == 0 {
		record.Value, record.Revision, err = r.partition.GetConfig(found.User)
		if err == nil && len(record.Value) == 0 && found.lostSpans.Overlaps(storageapi.NewConfigSpan(found.User)) {
			err = wire.ErrLostInBackup
		}
		return record, err
	}
	if err := found.checkLostSpans(r.server.config.Endpoint.GetClock()); err != nil {
		return record, err
	}
	record, err = r.readRecord(&found.Item, true, scratch)
	// The scrub reports the damage in the status. Once it has, further reads must not keep it running.
	if errors.Is(err, wire.ErrCorrupt) && r.server.CountDamagedRecords() == 0 {
		r.server.RequestScrub()
	}
	return record, err
}

func classifyLookup(result *storageapi.GetReply) storageapi.Status {
	switch {
	case result.Err == nil && result.Record.Revision == 0:
		return storageapi.StatusNotFound
	case result.Err == nil:
		return storageapi.StatusOK
	case errors.Is(result.Err, wire.ErrErased):
		return storageapi.StatusErased
	case errors.Is(result.Err, wire.ErrWrongRange):
		return storageapi.StatusWrongRange
	case errors.Is(result.Err, wire.ErrNotLeader):
		return storageapi.StatusDeferred
	default:
		return storageapi.StatusFailed
	}
}
