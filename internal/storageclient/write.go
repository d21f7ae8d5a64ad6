package storageclient

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

var writeLimits = pipelineLimits{headerBytes: batchHeaderBytes, maxBatchRequests: MaxBatchCommands, maxBatchesInFlight: 4}

// writeReply is the outcome of a batch.
type writeReply struct {
	entryIndex uint64
	// statuses holds one Status per command.
	statuses []byte
}

// pendingCommand is a command in a batch that may not have been sent yet.
type pendingCommand struct {
	writes *batch[writeReply]
	index  int
	err    error
}

func (c *Client) enqueueCommand(command *Command, sizeBytes int) (pending pendingCommand) {
	pending.writes, pending.index, pending.err = c.getUserRoute(command.User).writes.enqueue(sizeBytes, command.Append)
	return pending
}

func (p pendingCommand) wait(ctx context.Context) (Revision, Status, error) {
	if p.err != nil {
		return 0, 0, p.err
	}
	if err := p.writes.wait(ctx); err != nil {
		return 0, 0, err
	}
	status := Status(p.writes.reply.statuses[p.index])
	if status != StatusOK {
		return 0, status, convertStatus(status)
	}
	return NewRevision(p.writes.reply.entryIndex, p.index), status, nil
}

func convertStatus(status Status) error {
	switch status {
	case StatusErased:
		return wire.ErrErased
	case StatusConditionFailed:
		return ErrConditionFailed
	case StatusBlobUnavailable:
		return ErrBlobUnavailable
	case StatusTooManyUploads:
		return fmt.Errorf("the partition has too many open uploads: %w", wire.ErrOverloaded)
	default:
		return fmt.Errorf("the partition answered with status %d: %w", status, wire.ErrUnavailable)
	}
}

// Commit applies commit at most once, and returns the revision of everything it
// wrote once a majority has synced it. Nothing changed after wire.ErrConflict (a
// condition failed, or a blob is no longer available), *ConfigChangedError,
// wire.ErrInvalid or wire.ErrOverloaded. After wire.ErrUnavailable the outcome
// is unknown. Commit retains none of the slices in commit.
func (c *Client) Commit(ctx context.Context, commit *Commit) (Revision, error) {
	sizeBytes, err := commit.validate()
	if err != nil {
		return 0, err
	}
	const maxReplicationAttempts = 5
	for attempt := 0; ; attempt++ {
		command := Command{Kind: CommandCommit, Commit: *commit}
		for _, upload := range commit.Uploads {
			command.FinishedUploads = append(command.FinishedUploads, upload.describeHolders())
		}
		revision, status, err := c.enqueueCommand(&command, sizeBytes).wait(ctx)
		switch {
		case err == nil:
			for _, upload := range commit.Uploads {
				upload.isClosed.Store(true)
			}
			return revision, nil
		case status == StatusConfigChanged:
			return 0, c.describeConfigChange(ctx, commit.User)
		case status != StatusUnderReplicated || attempt == maxReplicationAttempts:
			return 0, err
		}
		// The voters have changed since a chunk was written.
		for _, upload := range commit.Uploads {
			if err := upload.replicate(ctx); err != nil {
				return 0, err
			}
		}
	}
}

func (c *Client) describeConfigChange(ctx context.Context, user wire.StorageID) error {
	config, err := c.GetConfig(ctx, user)
	if err != nil {
		return err
	}
	return &ConfigChangedError{Current: config}
}

// Fence makes every later operation on users fail, and has their data reclaimed.
// It returns one error per user, nil once a majority has synced that fence. It
// is idempotent and works on all partitions in parallel. It needs the key role.
func (c *Client) Fence(ctx context.Context, users []wire.StorageID) []error {
	pending := make([]pendingCommand, len(users))
	for index, user := range users {
		pending[index] = c.enqueueCommand(&Command{Kind: CommandFence, Commit: Commit{User: user}}, len(user))
	}
	errs := make([]error, len(users))
	for index := range pending {
		_, _, errs[index] = pending[index].wait(ctx)
	}
	return errs
}

func (r *route) sendWrites(ctx context.Context, sender *session, payload []byte, commandCount int) (writeReply, error) {
	for {
		sender.sequence++
		header := BatchHeader{Partition: r.partition, Session: sender.id, Sequence: sender.sequence, SeenIndex: r.getSeenPosition().Index}
		header.Append(payload[:0])
		reply, err := r.callLeader(ctx, transport.LaneDefault, MethodWrite, payload)
		switch {
		case err != nil:
			return writeReply{}, err
		case len(reply.body) == 1 && Status(reply.body[0]) == StatusSessionExpired:
			// The reply has advanced the seen position, so a new batch is accepted.
			if reply.followsUnknownOutcome {
				return writeReply{}, convertStatus(StatusSessionExpired)
			}
		case len(reply.body) != commandCount:
			return writeReply{}, fmt.Errorf("%d statuses for %d commands: %w", len(reply.body), commandCount, wire.ErrUnavailable)
		default:
			return writeReply{entryIndex: reply.position.Index, statuses: reply.body}, nil
		}
	}
}
