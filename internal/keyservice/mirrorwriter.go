package keyservice

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	mirrorRetryDelay     = 500 * time.Millisecond
	finalWriteTimeout    = 200 * time.Millisecond
	mirrorNotOpenProblem = "it is not open yet"
)

// mirrorWriter keeps one mirror current, during one term.
type mirrorWriter struct {
	set     *mirrorSet
	node    wire.NodeID
	archive archive.Archive
	stop    context.CancelFunc
	// writer is nil from a failure until the mirror is open again.
	writer atomic.Pointer[archive.Writer]
	// checkedAt is when the mirror last answered a check, and writtenAt when it last took the buffered
	// commands. Both start at the creation of this writer.
	checkedAt, writtenAt atomic.Pointer[time.Time]
	lastError            atomic.Pointer[error]
}

func (s *mirrorSet) openMirror(node wire.NodeID) archive.Archive {
	return archive.Archive{Repository: mirrors.NewClient(s.term.Endpoint, node), Cluster: s.term.Settings.ClusterID}
}

// listWorkingMirrors includes those that a new leader has yet to open.
func (s *mirrorSet) listWorkingMirrors() (working []archive.Archive) {
	for _, mirror := range s.term.state.View().Archive.Mirrors.Nodes {
		if writer := s.findWriter(mirror.Node); writer == nil || writer.isWorking() {
			s.registerPeer(mirror)
			working = append(working, s.openMirror(mirror.Node))
		}
	}
	return working
}

func (s *mirrorSet) startWriter(node wire.NodeID) *mirrorWriter {
	ctx, stop := context.WithCancel(context.WithoutCancel(s.term.ctx))
	w := &mirrorWriter{set: s, node: node, stop: stop}
	w.archive = archive.Archive{Repository: mirrors.NewWriterClient(s.term.Endpoint, node, w.isWritingBase), Cluster: s.term.Settings.ClusterID}
	w.checkedAt.Store(new(time.Now()))
	w.writtenAt.Store(new(time.Now()))
	context.AfterFunc(s.term.ctx, w.finishRequestedWrites)
	s.term.logic.Go(func() {
		for isRunning := true; isRunning; isRunning = waitForEvent(ctx, mirrorRetryDelay, nil) {
			err := w.writeMirror(ctx)
			w.writer.Store(nil)
			w.lastError.Store(&err)
			s.changed.Broadcast()
		}
	})
	return w
}

// finishRequestedWrites stops w at the end of its term. A change is acknowledged once two mirrors have it, and
// without this wait the third would often keep lacking the last one, when no leader follows.
func (w *mirrorWriter) finishRequestedWrites() {
	w.set.changed.waitUntil(context.Background(), finalWriteTimeout, func() bool {
		sequence := w.getSequence()
		return sequence == 0 || sequence >= w.set.demand.urgentSequence.Load()
	})
	w.stop()
}

// getSequence returns the sequence that a restore from the mirror is known to reach, or zero.
func (w *mirrorWriter) getSequence() uint64 {
	if writer := w.writer.Load(); writer != nil {
		return writer.GetArchivedSequence()
	}
	return 0
}

func (w *mirrorWriter) isWritingBase() bool {
	writer := w.writer.Load()
	return writer != nil && writer.IsWritingBase()
}

// getIdleTime returns for how long the mirror has failed or not answered.
func (w *mirrorWriter) getIdleTime() time.Duration {
	return max(time.Since(*w.checkedAt.Load()), time.Since(*w.writtenAt.Load()))
}

// writeMirror writes segments and bases until one fails or ctx ends.
func (w *mirrorWriter) writeMirror(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	writer, err := w.openWriter(ctx)
	if err != nil {
		return err
	}
	w.writer.Store(writer)
	var advanced signal
	publish := func() error {
		w.writtenAt.Store(new(time.Now()))
		advanced.Broadcast()
		w.set.changed.Broadcast()
		return nil
	}
	var loops sync.WaitGroup
	loops.Go(func() { fail(w.set.term.maintainBase(ctx, writer, &advanced, publish)) })
	loops.Go(func() { fail(w.checkTail(ctx, writer)) })
	// A RecordMirrors that only a mirror has would make the repository look outdated after a recovery.
	waitForRecord := func() { w.set.waitForRepository(ctx, w.set.term.state.View().Archive.Mirrors.Sequence) }
	fail(writeSegments(ctx, writer, &w.set.demand, waitForRecord, publish, func(time.Time) {}))
	loops.Wait()
	return context.Cause(ctx)
}

func (w *mirrorWriter) openWriter(ctx context.Context) (*archive.Writer, error) {
	t := w.set.term
	// A deposed leader must not replace the descriptor.
	if err := t.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	if err := t.mirrorComparison.waitForResult(ctx); err != nil {
		return nil, err
	}
	source := w.set.newArchiveSource()
	source.GetRepositorySequence, source.FollowsFailure = t.logic.GetArchivedSequence, w.lastError.Load() != nil
	writer, err := w.archive.OpenWriter(ctx, source)
	if err != nil {
		return nil, w.set.reportDivergence(err)
	}
	return writer, w.updateDescriptor(ctx)
}

// reportDivergence returns err, and repeats the comparison if it is archive.ErrDiverged.
func (s *mirrorSet) reportDivergence(err error) error {
	if errors.Is(err, archive.ErrDiverged) {
		s.term.mirrorComparison.requestRepeat()
	}
	return err
}

func (w *mirrorWriter) updateDescriptor(ctx context.Context) error {
	descriptor := mirrorapi.Descriptor{Node: w.node}
	for _, member := range w.set.term.state.View().ListParticipants() {
		descriptor.Readers = append(descriptor.Readers, member.Signer.PublicKey)
	}
	return mirrors.UpdateDescriptor(ctx, w.archive.Repository, descriptor)
}

// checkTail leaves checkedAt unchanged at first, so that a mirror that opens but accepts no write counts as failed.
func (w *mirrorWriter) checkTail(ctx context.Context, writer *archive.Writer) error {
	for waitForEvent(ctx, tailCheckInterval, nil) {
		if err := errors.Join(writer.CheckTail(ctx), w.updateDescriptor(ctx)); err != nil {
			return err
		}
		w.checkedAt.Store(new(time.Now()))
	}
	return nil
}

// isWorking is also true until the first attempt to open the mirror has ended.
func (w *mirrorWriter) isWorking() bool {
	problem := w.describeProblem()
	return problem == "" || problem == mirrorNotOpenProblem
}

// describeProblem returns an empty string if the mirror is complete and answers.
func (w *mirrorWriter) describeProblem() string {
	switch writer, lastError := w.writer.Load(), w.lastError.Load(); {
	case writer == nil && lastError != nil && *lastError != nil:
		return (*lastError).Error()
	case w.getIdleTime() > maxTailCheckAge:
		return fmt.Sprintf("it has not answered within %s", maxTailCheckAge)
	case writer == nil:
		return mirrorNotOpenProblem
	case writer.GetArchivedSequence() == 0 || !writer.IsContiguous() || writer.CheckGap() != nil:
		return "it awaits a new base"
	}
	return ""
}

func listMirrorNodes(plan state.MirrorPlan) (nodes []wire.NodeID) {
	for _, mirror := range plan.Nodes {
		nodes = append(nodes, mirror.Node)
	}
	return nodes
}
