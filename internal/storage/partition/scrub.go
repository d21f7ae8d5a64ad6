package partition

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/storage/engine"
)

// RequestScrub starts a scrub soon. Damage is rarely confined to one value.
func (s *Server) RequestScrub() {
	select {
	case s.scrubRequests <- struct{}{}:
	default:
	}
}

func (s *Server) runScrubs() {
	for {
		select {
		case <-time.After(rand.N(2 * s.config.ScrubInterval)):
			s.scrubReplicas(false)
		case <-s.scrubRequests:
			s.scrubReplicas(true)
		case <-s.ctx.Done():
			return
		}
	}
}

// scrubReplicas verifies every index block, value and chunk file, and repairs from
// peers. Volumes scrub their own chunks, so it only looks those up, and without
// hasSuspicion only where it leads. It returns the number of records beyond repair.
func (s *Server) scrubReplicas(hasSuspicion bool) (damagedCount int) {
	s.engine.DropCachedValues()
	pacer := &engine.Pacer{BytesPerSecond: s.config.ScrubBytesPerSecond}
	for _, r := range s.listRunningReplicas() {
		scrub := verifier{replica: r, pacer: pacer, looksUpChunks: hasSuspicion || r.isLeader.Load()}
		partitionCount, err := scrub.verifyPartition(r.ctx)
		r.logFailure("scrub", err)
		if damagedCount += partitionCount; partitionCount > 0 {
			s.config.Logger.Error("records are damaged and no reachable peer has a copy; `shredstore damage list` names them",
				"partition", r.partition.ID(), "record_count", partitionCount)
		}
	}
	s.metrics.damagedRecords.Set(float64(damagedCount))
	s.metrics.scrubs.Inc()
	return damagedCount
}

// verifyPartition carries on past the records that it cannot check, and returns the first such error.
func (v *verifier) verifyPartition(ctx context.Context) (damagedCount int, firstErr error) {
	const pageRecords = 1024
	view, err := v.replica.partition.OpenCurrentView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	defer v.replica.storeRepairs()
	var page []engine.Item
	verifyPage := func() {
		damaged, err := v.findDamaged(ctx, page)
		page, damagedCount, firstErr = page[:0], damagedCount+len(damaged), cmp.Or(firstErr, err)
	}
	err = view.VisitRecords(func(item *engine.Item) error {
		if page = append(page, item.Clone()); len(page) == pageRecords {
			verifyPage()
		}
		return ctx.Err()
	})
	verifyPage()
	return damagedCount, cmp.Or(err, firstErr)
}
