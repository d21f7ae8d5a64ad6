package storageclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

var writeLimits = pipelineLimits{headerBytes: storageapi.DatedBatchHeaderBytes, maxBatchRequests: storageapi.MaxBatchCommands, maxBatchesInFlight: 8}

// A batch is refused as a whole, so a deletion that was refused is sent again by itself.
var deletionLimits = pipelineLimits{headerBytes: storageapi.DatedBatchHeaderBytes, maxBatchRequests: 1, maxBatchesInFlight: 16}

// writeReply is the outcome of a batch.
type writeReply struct {
	entryIndex uint64
	// timeMillis is the time that the partition gave to the batch, or zero.
	timeMillis int64
	// statuses holds one Status per command.
	statuses []byte
	call     stages.Call
}

// pendingCommand is a command in a batch that may not have been sent yet.
type pendingCommand struct {
	route  *route
	writes *batch[writeReply]
	index  int
	err    error
}

func (r *route) enqueueCommand(command *storageapi.Command, sizeBytes int) pendingCommand {
	pending := pendingCommand{route: r}
	pending.writes, pending.index, pending.err = r.writes.enqueue(sizeBytes, command.Append, nil)
	return pending
}

func (p pendingCommand) wait(ctx context.Context, record *stages.Record) (storageapi.Revision, storageapi.Status, error) {
	if p.err != nil {
		return 0, 0, p.err
	}
	if err := p.writes.wait(ctx); err != nil {
		p.route.recordFailedWait(record, err)
		return 0, 0, err
	}
	record.EndCall(p.route.partition, &p.writes.reply.call)
	status := storageapi.Status(p.writes.reply.statuses[p.index])
	if status != storageapi.StatusOK {
		return 0, status, convertStatus(status)
	}
	return storageapi.NewRevision(p.writes.reply.entryIndex, p.index), status, nil
}

// enqueueAtSuccessor follows a split after p has ended with StatusWrongRange.
func (p pendingCommand) enqueueAtSuccessor(ctx context.Context, command *storageapi.Command, sizeBytes int) pendingCommand {
	successor, err := p.route.findSuccessor(ctx, command.User)
	if err != nil {
		return pendingCommand{err: err}
	}
	return successor.enqueueCommand(command, sizeBytes)
}

// completeCommand returns the outcome of the pending command in the partition of its user, and sets its CommittedAtMillis.
func completeCommand(
	ctx context.Context, pending pendingCommand, command *storageapi.Command, sizeBytes int, record *stages.Record,
) (storageapi.Revision, storageapi.Status, error) {
	for {
		revision, status, err := pending.wait(ctx, record)
		if errors.Is(err, wire.ErrOverloaded) && command.FreesSpace() {
			pending.writes, pending.index, pending.err = pending.route.deletions.enqueue(sizeBytes, command.Append, nil)
			revision, status, err = pending.wait(ctx, record)
		}
		if err == nil {
			command.CommittedAtMillis = pending.writes.reply.timeMillis
		}
		if status != storageapi.StatusWrongRange {
			return revision, status, err
		}
		pending = pending.enqueueAtSuccessor(ctx, command, sizeBytes)
	}
}

// runCommand returns the revision of a small command once it has been applied.
func (c *Client) runCommand(ctx context.Context, command *storageapi.Command) (storageapi.Revision, error) {
	pending := c.getUserRoute(command.User).enqueueCommand(command, len(command.User))
	revision, _, err := completeCommand(ctx, pending, command, len(command.User), nil)
	return revision, err
}

// sendCommand is runCommand in the background, for a command that a timeout makes up for.
func (c *Client) sendCommand(command *storageapi.Command) {
	go func() { _, _ = c.runCommand(context.Background(), command) }()
}

func convertStatus(status storageapi.Status) error {
	switch status {
	case storageapi.StatusErased:
		return wire.ErrErased
	case storageapi.StatusConditionFailed:
		return storageapi.ErrConditionFailed
	case storageapi.StatusBlobUnavailable:
		return storageapi.ErrBlobUnavailable
	case storageapi.StatusAwaitingRestore:
		return storageapi.ErrAwaitingRestore
	case storageapi.StatusDefaultsDiffer:
		return storageapi.ErrDefaultsDiffer
	case storageapi.StatusQuotaExceeded:
		return storageapi.ErrQuotaExceeded
	case storageapi.StatusSizesUnknown:
		return storageapi.ErrSizesUnknown
	case storageapi.StatusCountIncomplete:
		return storageapi.ErrCountIncomplete
	case storageapi.StatusNotFound:
		return wire.ErrNotFound
	case storageapi.StatusTooManyUploads:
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
func (c *Client) Commit(ctx context.Context, commit *storageapi.Commit) (storageapi.Revision, error) {
	return c.CommitWithStages(ctx, commit, nil)
}

// CommitWithStages is Commit, and adds its time to record.
func (c *Client) CommitWithStages(ctx context.Context, commit *storageapi.Commit, record *stages.Record) (storageapi.Revision, error) {
	if err := steps.RequireBlocking(ctx); err != nil {
		return 0, err
	}
	var call PendingCommit
	if err := c.StartCommit(ctx, &call, commit, record, nil); err != nil {
		return 0, err
	}
	return c.FinishCommit(ctx, &call, commit, record)
}

// PendingCommit is a commit for which no goroutine needs to wait. The zero value has not started.
type PendingCommit struct {
	admittedCall
	pending   pendingCommand
	sizeBytes int
	command   storageapi.Command
}

// StartCommit is the first half of CommitWithStages. It waits only for admission, and only until ctx ends.
// Unless it fails, it resumes resumer, which may be nil, once the partition has answered.
func (c *Client) StartCommit(ctx context.Context, call *PendingCommit, commit *storageapi.Commit, record *stages.Record, resumer steps.Resumer) (err error) {
	if call.sizeBytes, err = commit.Validate(); err != nil {
		return err
	}
	r := c.getUserRoute(commit.User)
	call.begin(c)
	// Refusing the commit of an upload would waste its chunks.
	if len(commit.Uploads) > 0 {
		record.EndStage(stages.Gateway)
	} else if call.ticket, err = r.admitRequest(ctx, classWrite, commit.User, call.sizeBytes, record); err != nil {
		call.end(err)
		return err
	}
	command := &call.command
	*command = storageapi.Command{Kind: storageapi.CommandCommit, Commit: *commit}
	if !c.storesAttributes() {
		command.Mutations = removeAttributes(command.Mutations)
	}
	for _, upload := range commit.Uploads {
		command.FinishedUploads = append(command.FinishedUploads, upload.Describe())
	}
	call.pending = pendingCommand{route: r}
	call.pending.writes, call.pending.index, call.pending.err = r.writes.enqueue(call.sizeBytes, command.Append, resumer)
	if call.pending.err != nil && resumer != nil {
		resumer.Resume() // FinishCommit reports the error, or sends a deletion again.
	}
	return nil
}

// HasSucceeded reports whether FinishCommit would succeed without waiting.
func (p *PendingCommit) HasSucceeded() bool {
	writes := p.pending.writes
	if writes == nil || !writes.isDone.Load() || writes.err != nil {
		return false
	}
	return storageapi.Status(writes.reply.statuses[p.pending.index]) == storageapi.StatusOK && writes.reply.timeMillis != storageapi.CommitTime
}

// FinishCommit is the second half of CommitWithStages. commit must not have changed since StartCommit.
func (c *Client) FinishCommit(ctx context.Context, call *PendingCommit, commit *storageapi.Commit, record *stages.Record) (_ storageapi.Revision, err error) {
	defer func() {
		call.end(err)
		call.pending = pendingCommand{}
	}()
	command := &call.command
	revision, status, err := completeCommand(ctx, call.pending, command, call.sizeBytes, record)
	if status == storageapi.StatusConfigChanged {
		return 0, c.describeConfigChange(ctx, commit.User)
	} else if err != nil {
		return 0, err
	}
	for _, upload := range commit.Uploads {
		upload.MarkCommitted()
	}
	commit.CommittedAtMillis = command.CommittedAtMillis
	if commit.CommittedAtMillis == storageapi.CommitTime {
		commit.CommittedAtMillis = c.fetchCommitTime(ctx, commit, revision)
	}
	return revision, nil
}

// fetchCommitTime returns the CommittedAtMillis of commit, whose batch had several times. If the record at revision
// cannot be read any more, it returns the cluster time, because the commit has succeeded.
func (c *Client) fetchCommitTime(ctx context.Context, commit *storageapi.Commit, revision storageapi.Revision) int64 {
	for index := range commit.Mutations {
		if mutation := &commit.Mutations[index]; mutation.Attributes.ModifiedMillis == storageapi.CommitTime {
			if result, err := c.Get(ctx, commit.User, mutation.Key); err == nil && result.Record.Revision == revision {
				return result.Record.Attributes.ModifiedMillis
			}
		}
	}
	return c.getBatchTime()
}

func (c *Client) describeConfigChange(ctx context.Context, user wire.StorageID) error {
	config, err := c.GetConfig(ctx, user)
	if err != nil {
		return err
	}
	return &storageapi.ConfigChangedError{Current: config}
}

// Fence makes every later operation on users fail, and has their data reclaimed.
// It returns one error per user, nil once a majority has synced that fence. It
// is idempotent and works on all partitions in parallel. It needs the key role.
func (c *Client) Fence(ctx context.Context, users []wire.StorageID) []error {
	return c.runForUsers(ctx, storageapi.Command{Kind: storageapi.CommandFence}, users)
}

// runForUsers runs command once for each of users, in parallel.
func (c *Client) runForUsers(ctx context.Context, command storageapi.Command, users []wire.StorageID) []error {
	pending := make([]pendingCommand, len(users))
	for index, user := range users {
		command.User = user
		pending[index] = c.getUserRoute(user).enqueueCommand(&command, len(user))
	}
	errs := make([]error, len(users))
	var moved sync.WaitGroup
	for index := range pending {
		var status storageapi.Status
		if _, status, errs[index] = pending[index].wait(ctx, nil); status != storageapi.StatusWrongRange {
			continue
		}
		repeated := command
		repeated.User = users[index]
		moved.Go(func() {
			for status == storageapi.StatusWrongRange {
				pending[index] = pending[index].enqueueAtSuccessor(ctx, &repeated, len(repeated.User))
				_, status, errs[index] = pending[index].wait(ctx, nil)
			}
		})
	}
	moved.Wait()
	return errs
}

func newWriteProtocol(method wire.Method) batchProtocol[writeReply] {
	return batchProtocol[writeReply]{method: method, encodeHeader: encodeWriteHeader, decodeReply: decodeWriteReply}
}

func encodeWriteHeader(r *route, session *clientSession, payload []byte) []byte {
	session.sequence++
	header := storageapi.BatchHeader{
		Partition: r.partition, Session: session.id, Sequence: session.sequence, SeenIndex: r.getSeenPosition().Index,
		TimeMillis: r.client.getBatchTime(),
	}
	session.isBatchDated = header.TimeMillis != 0
	if !session.isBatchDated {
		payload = payload[storageapi.DatedBatchHeaderBytes-storageapi.BatchHeaderBytes:]
	}
	header.Append(payload[:0])
	return payload
}

func decodeWriteReply(session *clientSession, reply leaderReply, commandCount int) (writeReply, error) {
	decoder, result := wire.NewDecoder(reply.body), writeReply{entryIndex: reply.position.Index, call: reply.call}
	if session.isBatchDated {
		result.timeMillis = int64(decoder.Uvarint())
	}
	result.statuses = decoder.Next(decoder.Remaining())
	isExpired := len(result.statuses) == 1 && storageapi.Status(result.statuses[0]) == storageapi.StatusSessionExpired
	switch {
	case isExpired && reply.followsUnknownOutcome:
		return writeReply{}, convertStatus(storageapi.StatusSessionExpired)
	case isExpired:
		// The reply has advanced the seen position, so a new batch is accepted.
		return writeReply{}, errRepeatBatch
	case len(result.statuses) != commandCount:
		return writeReply{}, fmt.Errorf("%d statuses for %d commands: %w", len(result.statuses), commandCount, wire.ErrUnavailable)
	default:
		return result, nil
	}
}

// getBatchTime returns the storageapi.BatchHeader.TimeMillis of a batch that is about to be sent.
func (c *Client) getBatchTime() int64 {
	if !c.storesAttributes() {
		return 0
	}
	clusterTime, err := c.placement.GetClusterTime()
	if err != nil {
		return storageapi.UnknownBatchTime
	}
	return clusterTime.UnixMilli()
}
