package storageclient

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

// One goroutine of the leader serves a batch, so read batches are small and many.
var readLimits = pipelineLimits{headerBytes: 4, maxBatchRequests: 32, maxBatchesInFlight: 8}

// Get returns the record of user at key.
func (c *Client) Get(ctx context.Context, user wire.StorageID, key []byte) (GetResult, error) {
	if err := ValidateKey(key); err != nil {
		return GetResult{}, err
	}
	reply, err := c.lookUp(ctx, GetRequest{User: user, Key: key})
	if err != nil {
		return GetResult{}, err
	}
	return GetResult{Found: reply.Status == StatusOK, Record: reply.Record, ConfigRevision: reply.ConfigRevision}, nil
}

// GetConfig returns the config of user.
func (c *Client) GetConfig(ctx context.Context, user wire.StorageID) (UserConfig, error) {
	reply, err := c.lookUp(ctx, GetRequest{User: user})
	if err != nil {
		return UserConfig{}, err
	}
	return UserConfig{Revision: reply.Record.Revision, Value: reply.Record.Value}, nil
}

// lookUp returns a reply with StatusOK or StatusNotFound.
func (c *Client) lookUp(ctx context.Context, request GetRequest) (*GetReply, error) {
	c.readPacer.pendingCount.Add(1)
	defer c.readPacer.pendingCount.Add(-1)
	for {
		reads, index, err := c.getUserRoute(request.User).reads.enqueue(len(request.Key), request.Append)
		if err != nil {
			return nil, err
		}
		if err := reads.wait(ctx); err != nil {
			return nil, err
		}
		switch reply := &reads.reply[index]; reply.Status {
		case StatusOK, StatusNotFound:
			return reply, nil
		case StatusFailed:
			return nil, reply.Err
		case StatusDeferred:
		default:
			return nil, convertStatus(reply.Status)
		}
	}
}

func (r *route) sendReads(ctx context.Context, _ *session, payload []byte, requestCount int) ([]GetReply, error) {
	AppendPartition(payload[:0], r.partition)
	reply, err := r.callLeader(ctx, transport.LaneDefault, MethodGet, payload)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply.body)
	replies := make([]GetReply, requestCount)
	for index := range replies {
		replies[index] = decodeGetReply(decoder)
	}
	return replies, decoder.Finish()
}

// read sends a request that is not batched and may have a large reply.
func (r *route) read(ctx context.Context, method wire.Method, body []byte) (leaderReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.callLeader(ctx, transport.LaneBulk, method, append(AppendPartition(nil, r.partition), body...))
}

// Scan returns one page of records. To keep a copy of a user's records current,
// remember the Position of the first page of a pass, and give it as Since on
// every page of the next pass. wire.ErrStale means that the deletions since that
// position are no longer known: start again with a zero Since.
func (c *Client) Scan(ctx context.Context, scan Scan) (ScanResult, error) {
	reply, err := c.getUserRoute(scan.User).read(ctx, MethodScan, scan.append(nil))
	if err != nil {
		return ScanResult{}, err
	}
	if scan.Since.Index != 0 && scan.Since.Incarnation != reply.position.Incarnation {
		return ScanResult{}, fmt.Errorf("position of incarnation %d given to incarnation %d: %w",
			scan.Since.Incarnation, reply.position.Incarnation, wire.ErrStale)
	}
	return decodeScanResult(reply)
}

// ListFences returns up to MaxScanRecords fenced users of partition that sort
// after the given one, in order. An empty result ends the list.
func (c *Client) ListFences(ctx context.Context, partition wire.PartitionID, after wire.StorageID) ([]wire.StorageID, error) {
	if int(partition) >= len(c.routes) {
		return nil, newLimitError("partition", int(partition), len(c.routes)-1)
	}
	reply, err := c.getRoute(partition).read(ctx, MethodListFences, after[:])
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply.body)
	users := decodeUsers(decoder)
	return users, decoder.Finish()
}
