package storageclient

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// One goroutine of the leader serves a batch, so read batches are small and many. Together they cover 50 ms
// of 15,000 reads per second, which is what one gateway sends to one partition of a busy cluster.
var readLimits = pipelineLimits{headerBytes: relayTokenBytes + 4, maxBatchRequests: 64, maxBatchesInFlight: 12}

// readReply is the outcome of a batch of reads.
type readReply struct {
	results []storageapi.GetReply
	call    stages.Call
}

// Get returns the record of user at key.
func (c *Client) Get(ctx context.Context, user wire.StorageID, key []byte) (storageapi.GetResult, error) {
	return c.GetWithStages(ctx, user, key, nil)
}

// GetWithStages is Get, and adds its time to record.
func (c *Client) GetWithStages(ctx context.Context, user wire.StorageID, key []byte, record *stages.Record) (storageapi.GetResult, error) {
	if err := storageapi.ValidateKey(key); err != nil {
		return storageapi.GetResult{}, err
	}
	reply, err := c.lookUp(ctx, storageapi.GetRequest{User: user, Key: key}, record)
	if err != nil {
		return storageapi.GetResult{}, err
	}
	return storageapi.GetResult{Found: reply.Status == storageapi.StatusOK, Record: reply.Record, ConfigRevision: reply.ConfigRevision}, nil
}

// GetConfig returns the config of user.
func (c *Client) GetConfig(ctx context.Context, user wire.StorageID) (storageapi.UserConfig, error) {
	return c.GetConfigWithStages(ctx, user, nil)
}

// GetConfigWithStages is GetConfig, and adds its time to record.
func (c *Client) GetConfigWithStages(ctx context.Context, user wire.StorageID, record *stages.Record) (storageapi.UserConfig, error) {
	reply, err := c.lookUp(ctx, storageapi.GetRequest{User: user}, record)
	if err != nil {
		return storageapi.UserConfig{}, err
	}
	return storageapi.UserConfig{Revision: reply.Record.Revision, Value: reply.Record.Value}, nil
}

// lookUp returns a reply with StatusOK or StatusNotFound.
func (c *Client) lookUp(ctx context.Context, request storageapi.GetRequest, record *stages.Record) (_ *storageapi.GetReply, err error) {
	r := c.getUserRoute(request.User)
	c.pacer.pendingCount.Add(1)
	defer c.pacer.pendingCount.Add(-1)
	ticket, err := r.admitRequest(ctx, classRead, request.User, 0, record)
	if err != nil {
		return nil, err
	}
	defer func() { ticket.Release(err) }()
	for {
		reads, index, err := r.reads.enqueue(len(request.Key), request.Append)
		if err != nil {
			return nil, err
		}
		if err := reads.wait(ctx); err != nil {
			r.recordFailedWait(record, err)
			return nil, err
		}
		record.EndCall(r.partition, &reads.reply.call)
		switch reply := &reads.reply.results[index]; reply.Status {
		case storageapi.StatusOK, storageapi.StatusNotFound:
			return reply, nil
		case storageapi.StatusFailed:
			return nil, reply.Err
		case storageapi.StatusDeferred:
		case storageapi.StatusWrongRange:
			if r, err = r.findSuccessor(ctx, request.User); err != nil {
				return nil, err
			}
		default:
			return nil, convertStatus(reply.Status)
		}
	}
}

var readProtocol = batchProtocol[readReply]{method: storageapi.MethodGet, encodeHeader: encodeReadHeader, decodeReply: decodeReadReply}

func encodeReadHeader(r *route, _ *clientSession, payload []byte) []byte {
	payload = payload[relayTokenBytes:]
	storageapi.AppendPartition(payload[:0], r.partition)
	return payload
}

func decodeReadReply(_ *clientSession, reply leaderReply, requestCount int) (readReply, error) {
	decoder := wire.NewDecoder(reply.body)
	replies := make([]storageapi.GetReply, requestCount)
	for index := range replies {
		replies[index] = storageapi.DecodeGetReply(decoder)
	}
	return readReply{results: replies, call: reply.call}, decoder.Finish()
}

// read sends a request that is not batched.
func (r *route) read(ctx context.Context, lane transport.Lane, method wire.Method, body []byte) (leaderReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.callLeader(ctx, lane, method, append(storageapi.AppendPartition(nil, r.partition), body...))
}

// Scan returns one page of records. To keep a copy of a user's records current,
// remember the Position of the first page of a pass, and give it as Since on
// every page of the next pass. wire.ErrStale means that the deletions since that
// position are no longer known: start again with a zero Since.
func (c *Client) Scan(ctx context.Context, scan storageapi.Scan) (storageapi.ScanResult, error) {
	return c.ScanWithStages(ctx, scan, nil)
}

// ScanWithStages is Scan, and adds its time to record.
func (c *Client) ScanWithStages(ctx context.Context, scan storageapi.Scan, record *stages.Record) (_ storageapi.ScanResult, err error) {
	c.pacer.pendingCount.Add(1)
	defer c.pacer.pendingCount.Add(-1)
	// Refusing a later page would waste the earlier ones.
	if len(scan.After) == 0 {
		var ticket admission.Ticket
		ticket, err = c.getUserRoute(scan.User).admitRequest(ctx, classScan, scan.User, 0, record)
		if err != nil {
			return storageapi.ScanResult{}, err
		}
		defer func() { ticket.Release(err) }()
	} else {
		record.EndStage(stages.Gateway)
	}
	// Most listings are one small page, which can share the packets of other requests.
	lane := transport.LaneDefault
	if scan.IncludeValues || len(scan.After) > 0 {
		lane = transport.LaneBulk
	}
	reply, err := c.readUserOnLane(ctx, lane, scan.User, storageapi.MethodScan, scan.Append(nil))
	if err != nil {
		c.getUserRoute(scan.User).recordFailedWait(record, err)
		return storageapi.ScanResult{}, err
	}
	record.EndCall(c.getUserRoute(scan.User).partition, &reply.call)
	if scan.Since.Index != 0 && scan.Since.Incarnation != reply.position.Incarnation {
		return storageapi.ScanResult{}, fmt.Errorf("position of incarnation %d given to incarnation %d: %w",
			scan.Since.Incarnation, reply.position.Incarnation, wire.ErrStale)
	}
	return storageapi.DecodeScanResult(reply.position, reply.body)
}
