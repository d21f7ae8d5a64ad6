package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	maxOutgoingSnapshotCount = 4
	snapshotChunkBytes       = 1 << 20
	// snapshotTimeout bounds each step of a transfer on both sides. The last
	// step includes the recipient's flush.
	snapshotTimeout = 5 * time.Minute
	// A chunk is retried, so that a brief outage does not restart a long transfer.
	maxChunkAttemptCount = 20
	chunkRetryDelay      = 250 * time.Millisecond
)

func (g *Group) runSnapshotTransfer(recipient wire.ReplicaID, term uint64) {
	select {
	case g.host.snapshotSlots <- struct{}{}:
	case <-g.ctx.Done():
		return
	}
	startTime := time.Now()
	err := g.sendSnapshot(recipient, term)
	<-g.host.snapshotSlots
	g.enqueueTask(func(r *core.Replica) { r.FinishSnapshot(recipient, term, err == nil) })

	level := slog.LevelWarn
	if err == nil {
		level = slog.LevelInfo
		g.host.metrics.snapshotsSent.Inc()
	} else if errors.Is(err, wire.ErrStale) || g.ctx.Err() != nil {
		level = slog.LevelDebug
	}
	g.host.config.Logger.Log(g.ctx, level, "snapshot transfer ended",
		"group", g.id, "recipient", recipient.String(), "duration", time.Since(startTime), "error", err)
}

func (g *Group) sendSnapshot(recipient wire.ReplicaID, term uint64) error {
	if err := g.flushForSnapshot(); err != nil {
		return err
	}
	sent := new(core.SentSnapshot)
	snapshot, offer, err := g.openSnapshot(recipient, term, sent)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	peer := g.host.config.Endpoint.To(recipient.Node())
	offerContext, cancel := context.WithTimeout(g.ctx, snapshotTimeout)
	defer cancel()
	accepted, err := transport.CallJSON[snapshotAcceptance](offerContext, peer, transport.LaneBulk, methodOfferSnapshot, offer)
	if err != nil {
		return fmt.Errorf("offer snapshot at index %d: %w", offer.Position.Index, err)
	}
	writer := &snapshotWriter{group: g, peer: peer, transferID: accepted.TransferID, sent: sent}
	if err := snapshot.Write(g.ctx, accepted.SinceIndex, writer); err != nil {
		// The recipient's restore would otherwise wait for snapshotTimeout.
		writer.data, writer.err = nil, nil
		_ = writer.sendChunk(chunkAborted)
		return fmt.Errorf("write snapshot at index %d: %w", offer.Position.Index, err)
	}
	return writer.sendChunk(chunkLast)
}

// flushForSnapshot makes the next snapshot include the membership change that has added its recipient.
func (g *Group) flushForSnapshot() error {
	var flusher statemachine.SnapshotFlusher
	var index uint64
	g.runTaskAndWait(func(r *core.Replica) {
		flusher, _ = g.machine.(statemachine.SnapshotFlusher)
		index = r.GetMembershipIndex()
	})
	if flusher == nil {
		return nil
	}
	return flusher.FlushForSnapshot(index)
}

// runTaskAndWait returns once the worker has run task, or the group has stopped.
func (g *Group) runTaskAndWait(task func(*core.Replica)) {
	done := make(chan struct{})
	g.enqueueTask(func(r *core.Replica) {
		task(r)
		close(done)
	})
	select {
	case <-done:
	case <-g.stopped:
	}
}

// openSnapshot waits for the worker even while the group stops, so that no
// opened snapshot is left unclosed. It links sent to the recipient.
func (g *Group) openSnapshot(recipient wire.ReplicaID, term uint64, sent *core.SentSnapshot) (snapshot Snapshot, offer core.SnapshotOffer, err error) {
	err = errStopped
	g.runTaskAndWait(func(r *core.Replica) {
		snapshot, offer, err = r.OpenSnapshot(recipient, term)
		if err == nil {
			r.TrackSentSnapshot(offer, sent)
		}
	})
	return snapshot, offer, err
}

// snapshotWriter sends a stream as a sequence of calls.
type snapshotWriter struct {
	group      *Group
	peer       transport.Caller
	transferID uint64
	sent       *core.SentSnapshot
	chunkIndex uint32
	data       []byte
	// err is sticky, so that no stream with a gap can complete.
	err error
}

func (w *snapshotWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		count := min(len(data)-offset, snapshotChunkBytes-len(w.data))
		w.data = append(w.data, data[offset:offset+count]...)
		offset += count
		if len(w.data) == snapshotChunkBytes {
			if err := w.sendChunk(chunkMore); err != nil {
				return offset, err
			}
		}
	}
	return len(data), nil
}

func (w *snapshotWriter) sendChunk(kind chunkKind) error {
	host := w.group.host
	if w.err != nil {
		return w.err
	}
	w.group.waitForCatchUpSlot(len(w.data))
	w.sent.SizeBytes.Add(int64(len(w.data)))
	host.metrics.snapshotBytes.Add(float64(len(w.data)))
	ctx, cancel := context.WithTimeout(w.group.ctx, snapshotTimeout)
	defer cancel()
	trailer := chunkTrailer{w.group.id, w.transferID, w.chunkIndex, kind}
	if host.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 && w.group.GetStatus().LacksCurrentMajority() {
		trailer.kind |= chunkUrgent
	}
	payload := appendChunkTrailer(w.data, trailer)
	for range maxChunkAttemptCount {
		_, w.err = w.peer.Call(ctx, transport.LaneBulk, methodSnapshotChunk, payload)
		if !errors.Is(w.err, wire.ErrUnavailable) || kind == chunkAborted || wait.Sleep(ctx, chunkRetryDelay) != nil {
			break
		}
	}
	w.data = payload[:0]
	w.chunkIndex++
	return w.err
}
