package storageclient

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/steps"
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
	return convertGetReply(c.lookUp(ctx, storageapi.GetRequest{User: user, Key: key}, record))
}

func convertGetReply(reply *storageapi.GetReply, err error) (storageapi.GetResult, error) {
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
func (c *Client) lookUp(ctx context.Context, request storageapi.GetRequest, record *stages.Record) (*storageapi.GetReply, error) {
	if err := steps.RequireBlocking(ctx); err != nil {
		return nil, err
	}
	var call PendingGet
	if err := c.StartGet(ctx, &call, request, record, nil); err != nil {
		return nil, err
	}
	return call.wait(ctx, request, record)
}

// PendingGet is a read for which no goroutine needs to wait. The zero value has not started.
type PendingGet struct {
	admittedCall
	route *route
	reads *batch[readReply]
	index int
}

// StartGet is the first half of GetWithStages, for a valid key. It waits only for admission, and only until ctx ends.
// Unless it fails, it resumes resumer, which may be nil, once the partition has answered.
func (c *Client) StartGet(ctx context.Context, call *PendingGet, request storageapi.GetRequest, record *stages.Record, resumer steps.Resumer) (err error) {
	call.begin(c)
	call.route = c.getUserRoute(request.User)
	if call.ticket, err = call.route.admitRequest(ctx, classRead, request.User, 0, record); err == nil {
		call.reads, call.index, err = call.route.reads.enqueue(len(request.Key), request.Append, resumer)
	}
	if err != nil {
		call.end(err)
	}
	return err
}

// IsComplete reports whether FinishGet would return without waiting.
func (p *PendingGet) IsComplete() bool {
	if !p.reads.isDone.Load() {
		return false
	}
	return p.reads.err != nil || !needsAnotherRead(p.reads.reply.results[p.index].Status)
}

// Prefetch implements prefetch.Target for a started read.
func (p *PendingGet) Prefetch(depth int) {
	if !p.reads.isDone.Load() || p.reads.err != nil {
		return
	}
	if reply := &p.reads.reply.results[p.index]; depth == 0 {
		prefetch.LoadObject(reply)
	} else {
		prefetch.LoadBytes(reply.Record.Meta)
		prefetch.LoadBytes(reply.Record.Value)
	}
}

func needsAnotherRead(status storageapi.Status) bool {
	return status == storageapi.StatusDeferred || status == storageapi.StatusWrongRange
}

// FinishGet is the second half of GetWithStages. request is that of StartGet.
func (c *Client) FinishGet(ctx context.Context, call *PendingGet, request storageapi.GetRequest, record *stages.Record) (storageapi.GetResult, error) {
	return convertGetReply(call.wait(ctx, request, record))
}

func (p *PendingGet) wait(ctx context.Context, request storageapi.GetRequest, record *stages.Record) (_ *storageapi.GetReply, err error) {
	defer func() {
		p.end(err)
		p.reads = nil
	}()
	for {
		if err := p.reads.wait(ctx); err != nil {
			p.route.recordFailedWait(record, err)
			return nil, err
		}
		record.EndCall(p.route.partition, &p.reads.reply.call)
		switch reply := &p.reads.reply.results[p.index]; {
		case reply.Status == storageapi.StatusOK || reply.Status == storageapi.StatusNotFound:
			return reply, nil
		case reply.Status == storageapi.StatusFailed:
			return nil, reply.Err
		case !needsAnotherRead(reply.Status):
			return nil, convertStatus(reply.Status)
		case reply.Status == storageapi.StatusWrongRange:
			if p.route, err = p.route.findSuccessor(ctx, request.User); err != nil {
				return nil, err
			}
		}
		if p.reads, p.index, err = p.route.reads.enqueue(len(request.Key), request.Append, nil); err != nil {
			return nil, err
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
