package keyservice

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// archiveProbeLifetime covers two listings of a large archive.
const archiveProbeLifetime = 40 * time.Second

// reachabilityQuery names the probes that a key node runs for its reachability.
type reachabilityQuery struct {
	ProbesArchive bool `json:"probes_archive,omitempty"`
	// User selects the partition to probe.
	User *wire.StorageID `json:"user,omitempty"`
}

// reachability is what a key node could reach if it led.
type reachability struct {
	HasArchive   bool `json:"has_archive,omitempty"`
	HasPartition bool `json:"has_partition,omitempty"`
	// hasArchiveError tells a failed probe from a slow one.
	hasArchiveError bool
}

// archiveProbe runs at most one archive.Archive.Probe at a time, since a hung mount blocks it.
type archiveProbe struct {
	requests chan struct{}
	finished signal
	last     atomic.Pointer[probeResult]
}

type probeResult struct {
	startedAt time.Time
	err       error
}

func (r *replica) runArchiveProbes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.archiveProbe.requests:
		}
		startedAt, source := time.Now(), archive.Source{State: r.machine.state.Load(), Buffer: r.machine.unarchived}
		r.archiveProbe.last.Store(&probeResult{startedAt: startedAt, err: r.archive.Probe(ctx, source, wire.NewNodeID(r.Name))})
		r.archiveProbe.finished.Broadcast()
	}
}

// requestResult returns the result of a new probe or, if ctx ends first, that of a recent one, or nil.
func (p *archiveProbe) requestResult(ctx context.Context) (result *probeResult) {
	requestedAt := time.Now()
	select {
	case p.requests <- struct{}{}:
	default:
	}
	p.finished.waitUntil(ctx, driver.NoTimeout, func() bool {
		result = p.last.Load()
		return result != nil && result.startedAt.After(requestedAt)
	})
	if result == nil || time.Since(result.startedAt) > archiveProbeLifetime {
		return nil
	}
	return result
}

func (r *replica) measureReachability(ctx context.Context, query reachabilityQuery) (measured reachability) {
	ctx, cancel := context.WithTimeout(ctx, storageCallTimeout)
	defer cancel()
	var probes sync.WaitGroup
	if query.User != nil {
		probes.Go(func() {
			_, _, err := r.Storage.ListFences(ctx, wire.Range{Start: *query.User})
			measured.HasPartition = err == nil
		})
	}
	if query.ProbesArchive && r.archive != nil {
		if result := r.archiveProbe.requestResult(ctx); result != nil {
			measured.HasArchive, measured.hasArchiveError = result.err == nil, result.err != nil
		}
	}
	probes.Wait()
	return measured
}

func (n *node) reportReachability(ctx context.Context, _ transport.Peer, query reachabilityQuery) (reachability, error) {
	r := n.current.Load()
	if r == nil {
		return reachability{}, n.newUnavailableError()
	}
	return r.measureReachability(ctx, query), nil
}
