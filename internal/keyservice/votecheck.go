package keyservice

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// archiveEndTimeout bounds how long a copy of the key archive that hangs delays a vote.
const archiveEndTimeout = 2 * time.Second

// archiveEndQuery lets a restarted replica, which may be on an old disk, refuse its vote to a candidate that lacks archived
// commands while another voter may still have them. Electing it would end in a conflict that only a recovery resolves.
type archiveEndQuery struct {
	// findEnd raises sequence to the end of each copy that it reads.
	findEnd func(view *state.View, sequence *atomicMaximum)

	start    sync.Once
	sequence atomicMaximum
	isDone   atomic.Bool
}

// GetObservedEntry implements statemachine.ObservedMachine. The archive has no terms, and each of its commands took one entry.
func (m *machine) GetObservedEntry() (term, index uint64, isKnown bool) {
	view, query := m.getView(), &m.archiveEnd
	if query.findEnd == nil || view.Archive.Sequence == 0 {
		return 0, 0, true
	}
	query.start.Do(func() {
		go func() {
			query.findEnd(view, &query.sequence)
			query.isDone.Store(true)
		}()
	})
	isKnown = query.isDone.Load()
	if sequence := query.sequence.Load(); sequence > view.Mark.Sequence {
		index = view.AppliedIndex + sequence - view.Mark.Sequence
	}
	return 0, index, isKnown
}

// IsNodeRemoved implements statemachine.ObservedMachine.
func (m *machine) IsNodeRemoved(node wire.NodeID) bool {
	return m.getView().Credentials.CheckNotRemoved(node) != nil
}

// findArchiveEnd is archiveEndQuery.findEnd. It reads the mirrors as a recovery does, since no leader has issued a certificate.
func (o *storeOwner) findArchiveEnd(ctx context.Context, view *state.View, sequence *atomicMaximum) {
	if view.Incarnation != o.record.Get().Incarnation {
		return // The archive may have commands that the recovery gave up.
	}
	ctx, cancel := context.WithTimeout(ctx, archiveEndTimeout)
	defer cancel()
	readEnd := func(source archive.Archive) {
		end, _ := source.FindLastSequence(ctx, view) // The leader's comparison covers a copy that does not answer now.
		sequence.raise(end)
	}
	var reads sync.WaitGroup
	reads.Go(func() { readEnd(*o.archive) })
	for _, mirror := range view.Archive.Mirrors.Nodes {
		reads.Go(func() {
			address := mirror.Address
			if peer, isKnown := o.Endpoint.GetPeer(mirror.Node); isKnown {
				address = peer.Address
			}
			if files, err := mirrors.OpenForRecovery(ctx, o.Endpoint, address, o.store); err == nil {
				readEnd(archive.Archive{Repository: files, Cluster: o.Settings.ClusterID})
			}
		})
	}
	go func() {
		reads.Wait() // A hung mount ignores ctx.
		cancel()
	}()
	<-ctx.Done()
}
