package partition

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition/legacy"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

var batchDecoderPool = sync.Pool{New: func() any { return new(storageapi.BatchDecoder) }}

// batchSummary is what admission needs to know about a valid batch.
type batchSummary struct {
	storageapi.BatchHeader
	permittedRoles wire.Role
	// hasPut means that the batch takes space, and hasOnlyPins that it changes no user.
	hasPut, hasOnlyPins bool
	endsRecovery        bool
	commandCount        int
	lastUser            wire.StorageID
	legacy.Summary
}

func summarizeBatch(payload []byte, nodeClock *clock.Clock) (batchSummary, error) {
	decoder := batchDecoderPool.Get().(*storageapi.BatchDecoder)
	defer batchDecoderPool.Put(decoder)
	decoder.Reset(payload)
	summary := batchSummary{BatchHeader: decoder.Header, permittedRoles: wire.AllRoles, hasOnlyPins: true}
	for decoder.Next() {
		summary.commandCount, summary.lastUser = summary.commandCount+1, decoder.Command.User
		summary.permittedRoles &= decoder.Command.GetPermittedRoles()
		summary.hasOnlyPins = summary.hasOnlyPins && decoder.Command.Kind.IsPin()
		summary.hasPut = summary.hasPut || decoder.Command.HasPut()
		summary.endsRecovery = summary.endsRecovery || decoder.Command.Kind == storageapi.CommandFinishRecovery
		if isLegacy := summary.TimeMillis == 0 || decoder.Command.Deadline != 0; isLegacy {
			summary.AddCommand(&decoder.Command, nodeClock)
		}
	}
	return summary, decoder.Err()
}

// handleWrite proposes a client's batch as it arrived, on the connection's
// goroutine, unless it must be amended. The group's worker sends the reply.
func (s *Server) handleWrite(request transport.Request) {
	s.proposeBatch(request, s.config.ReservedDiskBytes)
}

// handleDeletions lets delete markers take most of the reserve. The rest is for
// fences, reclamation and the deletions that store nothing.
func (s *Server) handleDeletions(request transport.Request) {
	const remainingReserveDivisor = 2
	s.proposeBatch(request, s.config.ReservedDiskBytes/remainingReserveDivisor)
}

func (s *Server) proposeBatch(request transport.Request, reservedBytes int64) {
	var r *replica
	batch, err := summarizeBatch(request.Payload, s.config.Endpoint.GetClock())
	if err == nil {
		r, err = s.admitWrite(request, &batch, reservedBytes)
	}
	if err == nil && batch.TimeMillis != 0 {
		storageapi.SetBatchTime(request.Payload, s.getBatchTime(batch.TimeMillis))
	}
	switch {
	case err != nil:
		request.Reply(nil, err)
	case request.Peer.Role == wire.RoleGateway && s.config.Client != nil && s.needsAmendment(&batch):
		go s.proposeAmendedBatch(request, batch)
	case batch.endsRecovery:
		go s.proposeEndOfRecovery(request, batch.Partition)
	default:
		r.proposeRequest(request, request.Payload)
	}
}

func (r *replica) proposeRequest(request transport.Request, payload []byte) {
	r.server.host.DeferReply(&request)
	timing := new(multiraft.ProposalTiming)
	r.group.Propose(multiraft.Proposal{Data: payload, Timing: timing, Done: func(result any, err error) {
		reply, _ := result.([]byte)
		reply = append(r.appendReplyPrefix(make([]byte, 0, 64+storageapi.ReplyStagesBytes), request.Peer.Role), reply...)
		request.Reply(storageapi.AppendReplyStages(reply, stages.Storage{Raft: timing.Raft, Sync: timing.Sync, Apply: timing.Apply}), err)
	}})
}

func (s *Server) admitWrite(request transport.Request, batch *batchSummary, reservedBytes int64) (*replica, error) {
	if batch.permittedRoles&request.Peer.Role == 0 {
		return nil, fmt.Errorf("role %s may not send a command of the batch: %w", request.Peer.Role, wire.ErrDenied)
	}
	r, err := s.beginCall(batch.Partition, request.Peer.Role)
	if err != nil {
		return nil, err
	}
	defer s.calls.Done()
	if request.Peer.Role == wire.RoleStorage && request.Peer.ID != r.id.Node() && !batch.hasOnlyPins {
		return nil, r.refuseRemoteImport()
	}
	// A follower passes the batch to its group, which redirects the client and
	// checks that the leader is alive.
	if !r.isLeader.Load() {
		return r, nil
	}
	if !batch.hasOnlyPins {
		r.recordRequests(&r.usage.writeCount, batch.commandCount, batch.lastUser)
	}
	if appliedIndex := r.partition.GetAppliedIndex(); appliedIndex < batch.SeenIndex {
		return nil, fmt.Errorf("partition %d is at index %d, behind index %d that the client has seen: %w",
			batch.Partition, appliedIndex, batch.SeenIndex, wire.ErrNotLeader)
	}
	if batch.hasPut {
		return r, r.checkLeaderDisk(reservedBytes)
	}
	return r, nil
}

// refuseRemoteImport lets only a partition's leader restore into it. A node that
// was paused during a restore then cannot overwrite later writes when it resumes.
func (r *replica) refuseRemoteImport() error {
	if leader := r.group.GetStatus().Leader; leader != r.id.Node() {
		return &wire.NotLeaderError{Leader: leader}
	}
	return fmt.Errorf("a storage node may write only to partitions that it leads: %w", wire.ErrDenied)
}

// proposeCommands proposes the leader's own idempotent commands without waiting.
// Their callers repeat them until they have taken effect.
func (r *replica) proposeCommands(commands []storageapi.Command) {
	for group := range slices.Chunk(commands, storageapi.MaxBatchCommands) {
		r.group.Propose(multiraft.Proposal{Data: r.encodeCommands(group)})
	}
}

// commitCommands proposes one batch of the leader's own commands, and waits until it is applied.
func (r *replica) commitCommands(commands []storageapi.Command) error {
	ctx, cancel := context.WithTimeout(r.ctx, deletionTimeout)
	defer cancel()
	_, err := r.group.ProposeAndWait(ctx, r.encodeCommands(commands))
	return err
}

// encodeCommands returns a batch of at most storageapi.MaxBatchCommands commands.
func (r *replica) encodeCommands(commands []storageapi.Command) []byte {
	batch := storageapi.BatchHeader{Partition: r.partition.ID()}.Append(nil)
	for index := range commands {
		batch = commands[index].Append(batch)
	}
	return batch
}
