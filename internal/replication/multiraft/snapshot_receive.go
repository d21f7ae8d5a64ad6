package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

var errTransferEnded = fmt.Errorf("the snapshot transfer was abandoned: %w", wire.ErrStale)

// snapshotAcceptance answers a SnapshotOffer.
type snapshotAcceptance struct {
	TransferID uint64 `json:"transfer_id"`
	SinceIndex uint64 `json:"since_index"`
}

type chunkKind uint8

const (
	chunkMore chunkKind = iota
	chunkLast
	chunkAborted
	// chunkUrgent is a flag, from wire.ClusterVersion6. It means that commits wait for a lagging voter.
	chunkUrgent chunkKind = 1 << 7
)

// chunkTrailer follows the data of each snapshot chunk.
type chunkTrailer struct {
	group      wire.GroupID
	transferID uint64
	// index counts the chunks of a transfer from 0, so that a chunk can be retried.
	index uint32
	kind  chunkKind
}

const chunkTrailerBytes = 4 + 8 + 4 + 1

func appendChunkTrailer(data []byte, trailer chunkTrailer) []byte {
	data = wire.AppendUint64(wire.AppendUint32(data, uint32(trailer.group)), trailer.transferID)
	return append(wire.AppendUint32(data, trailer.index), byte(trailer.kind))
}

func decodeChunk(payload []byte) ([]byte, chunkTrailer, error) {
	decoder := wire.NewDecoder(payload)
	data := decoder.Next(len(payload) - chunkTrailerBytes)
	trailer := chunkTrailer{
		group:      wire.GroupID(decoder.Uint32()),
		transferID: decoder.Uint64(),
		index:      decoder.Uint32(),
		kind:       chunkKind(decoder.Byte()),
	}
	return data, trailer, decoder.Finish()
}

// snapshotRestore connects the chunks of one transfer to RestoreSnapshot.
type snapshotRestore struct {
	transferID uint64
	offer      core.SnapshotOffer
	ctx        context.Context
	cancel     context.CancelFunc
	reader     *io.PipeReader
	writer     *io.PipeWriter
	idleTimer  *time.Timer
	// err is set before finished is closed.
	finished chan struct{}
	err      error

	chunkMutex     sync.Mutex
	nextChunkIndex uint32
}

func (h *Host) handleSnapshotOffer(ctx context.Context, peer transport.Peer, offer core.SnapshotOffer) (snapshotAcceptance, error) {
	if offer.Leader.Node() != peer.ID || offer.Term == 0 || offer.Position.Index == 0 || !offer.Membership.HasMember(offer.Recipient) {
		return snapshotAcceptance{}, fmt.Errorf("snapshot offer %+v from node %s: %w", offer, peer.ID, wire.ErrInvalid)
	}
	group := h.GetGroup(offer.Group)
	if group == nil || group.replicaID != offer.Recipient {
		return snapshotAcceptance{}, fmt.Errorf("replica %s of group %d is %w", offer.Recipient, offer.Group, wire.ErrUnavailable)
	}
	// The sender of an earlier transfer has failed, been deposed or given up.
	if previous := group.restore.Load(); previous != nil && previous.offer.Term <= offer.Term {
		previous.cancel()
		select {
		case <-previous.finished:
		case <-ctx.Done():
		}
	}
	return waitForCallback(group.ctx, func(done func(snapshotAcceptance, error)) {
		group.enqueueTask(func(*core.Replica) { group.startRestore(offer, done) })
	})
}

// startRestore runs on the worker, which orders it before the group's stop.
func (g *Group) startRestore(offer core.SnapshotOffer, reply func(snapshotAcceptance, error)) {
	if g.restore.Load() != nil {
		reply(snapshotAcceptance{}, fmt.Errorf("group %d is restoring another snapshot: %w", g.id, wire.ErrStale))
		return
	}
	restore := &snapshotRestore{transferID: rand.Uint64(), offer: offer, finished: make(chan struct{})}
	restore.ctx, restore.cancel = context.WithCancel(g.ctx)
	restore.reader, restore.writer = io.Pipe()
	restore.idleTimer = time.AfterFunc(snapshotTimeout, restore.cancel)
	context.AfterFunc(restore.ctx, func() { restore.writer.CloseWithError(errTransferEnded) })
	g.restore.Store(restore)
	g.background.Go(func() {
		restore.err = g.runRestore(restore, reply)
		restore.idleTimer.Stop()
		restore.cancel()
		g.restore.Store(nil)
		close(restore.finished)
	})
}

func (g *Group) runRestore(restore *snapshotRestore, reply func(snapshotAcceptance, error)) error {
	offer := restore.offer
	sinceIndex, err := waitForCallback(g.ctx, func(done func(uint64, error)) {
		g.enqueueTask(func(r *core.Replica) { r.AcceptSnapshot(offer, done) })
	})
	reply(snapshotAcceptance{TransferID: restore.transferID, SinceIndex: sinceIndex}, err)
	if err != nil {
		return err
	}
	if err := g.machine.RestoreSnapshot(restore.ctx, offer.Position.Index, restore.reader); err != nil {
		return fmt.Errorf("restore snapshot of group %d at index %d: %w", g.id, offer.Position.Index, err)
	}
	// A self-delimiting format may stop reading before the last chunk.
	if _, err := io.Copy(io.Discard, restore.reader); err != nil {
		return err
	}
	_, err = waitForCallback(g.ctx, func(done func(struct{}, error)) {
		g.enqueueTask(func(r *core.Replica) { r.InstallSnapshot(offer, func(err error) { done(struct{}{}, err) }) })
	})
	return err
}

// handleSnapshotChunk answers the last chunk once the snapshot is installed.
func (h *Host) handleSnapshotChunk(_ context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
	data, trailer, err := decodeChunk(payload)
	if err != nil {
		return nil, err
	}
	var restore *snapshotRestore
	group := h.GetGroup(trailer.group)
	if group != nil {
		restore = group.restore.Load()
	}
	if restore == nil || restore.transferID != trailer.transferID || restore.offer.Leader.Node() != peer.ID {
		return nil, errTransferEnded
	}
	if restorer, isPaced := group.machine.(statemachine.UrgentRestorer); isPaced {
		restorer.SetSnapshotUrgent(trailer.kind&chunkUrgent != 0)
	}
	trailer.kind &^= chunkUrgent
	err = restore.writeChunk(trailer.index, data)
	switch {
	case err != nil || trailer.kind >= chunkAborted:
		restore.cancel()
	case trailer.kind == chunkLast:
		restore.writer.CloseWithError(io.EOF)
	default:
		return nil, nil
	}
	<-restore.finished
	return nil, errors.Join(restore.err, err)
}

// writeChunk waits until the state machine has read data. It skips a duplicate.
func (s *snapshotRestore) writeChunk(index uint32, data []byte) (err error) {
	s.chunkMutex.Lock()
	defer s.chunkMutex.Unlock()
	if index > s.nextChunkIndex || s.ctx.Err() != nil {
		return errTransferEnded
	}
	s.idleTimer.Reset(snapshotTimeout)
	if index == s.nextChunkIndex && len(data) > 0 {
		s.nextChunkIndex++
		_, err = s.writer.Write(data)
	}
	return err
}
