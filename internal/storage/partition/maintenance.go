package partition

import (
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxMaintenancePeriod = 500 * time.Millisecond
	// leaderEntryBudget is the number of index entries that the leaders of an idle node may
	// scan in each ReclaimInterval, which takes about a second.
	leaderEntryBudget     = 1_500_000
	maxConcurrentSearches = 4
)

// startMaintenance runs each kind of background work on its own goroutine, so
// that a long compaction delays neither chunk fetches nor deletions.
func (s *Server) startMaintenance() {
	fetchingReplicas := make(chan struct{}, maxFetchingReplicas)
	s.runPeriodically(func(now time.Time) {
		s.recordFreeDisk(s.config.measureFreeDisk())
		s.startChunkFetches(now, fetchingReplicas)
		for _, r := range s.listRunningReplicas() {
			r.expireIdleState(now)
			r.storeRepairs()
		}
	})
	s.runPeriodically(s.deleteGarbageChunks)
	s.runPeriodically(s.deleteDeadUploads)
	s.runPeriodically(newMigrator(s).runRounds)
	s.runPeriodically(s.reclaimIfDue)
	s.runPeriodically(s.runLeaderWork)
	s.runPeriodically(s.reapplyFences)
	s.background.Go(s.runUserStateComparisons)
	if s.engine.HadDamagedPack() || s.host.HasGap() {
		s.RequestScrub()
	}
	s.background.Go(func() { s.scrubber.Run(s.ctx) })
	s.background.Go(func() {
		if err := s.engine.MigrateMetas(s.ctx, func() bool { return s.getSpareDiskBytes() > s.config.ReservedDiskBytes }); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Warn("copying metas into the index failed; the next start continues", "error", err)
		}
	})
}

func (s *Server) runPeriodically(task func(now time.Time)) {
	s.background.Go(func() {
		ticks := time.Tick(min(maxMaintenancePeriod, s.config.ReclaimInterval))
		for {
			select {
			case <-ticks:
				task(time.Now())
			case <-s.ctx.Done():
				return
			case <-s.Failed():
				return
			}
		}
	})
}

func (s *Server) deleteGarbageChunks(now time.Time) {
	deletedBytes, err := s.engine.DeleteGarbageChunks(now)
	s.metrics.reclaimedBytes.Add(float64(deletedBytes))
	if err != nil {
		s.config.Logger.Warn("deleting unreferenced chunks failed", "error", err)
	}
}

func (s *Server) getSpareDiskBytes() int64 {
	return max(s.freeDiskBytes.Load()-s.config.ReservedDiskBytes, 0)
}

func (s *Server) reclaimIfDue(now time.Time) {
	spareDiskBytes := s.getSpareDiskBytes()
	if !s.engine.IsReclaimDue(now, s.config.ReclaimInterval, spareDiskBytes) {
		return
	}
	report, err := s.engine.Reclaim(s.ctx, now, spareDiskBytes)
	s.metrics.reclaimedBytes.Add(float64(report.FreedBytes))
	s.metrics.copiedBytes.Add(float64(report.CopiedBytes))
	s.metrics.indexBytes.Set(float64(s.engine.GetIndexBytes()))
	if err != nil {
		if s.ctx.Err() == nil {
			s.config.Logger.Warn("reclamation failed", "error", err)
		}
		return
	}
	s.reclaimPassCount.Add(1)
	s.liveBytes.Store(report.LiveBytes)
	s.recordCount.Store(report.RecordCount)
	s.config.Logger.Debug("reclamation finished", "duration", time.Since(now), "record_count", report.RecordCount,
		"live_bytes", report.LiveBytes, "freed_bytes", report.FreedBytes, "copied_bytes", report.CopiedBytes)
	if report.HasLostValues {
		s.RequestScrub()
	}
	for _, r := range s.listRunningReplicas() {
		if size, isMeasured := report.Partitions[r.partition.ID()]; isMeasured {
			r.usage.size.Store(&size)
		}
	}
}

// runLeaderWork lets each leader look for work once in each ReclaimInterval.
func (s *Server) runLeaderWork(now time.Time) {
	if now.Sub(s.leaderWorkAt) < s.config.ReclaimInterval || s.engine.FlushUnlessRecent() != nil {
		return
	}
	s.leaderWorkAt = now
	var leaders []*replica
	for _, r := range s.listRunningReplicas() {
		if r.isLeader.Load() {
			leaders = append(leaders, r)
		} else {
			r.partition.StopFindingWork()
		}
	}
	var searches errgroup.Group
	searches.SetLimit(maxConcurrentSearches)
	for _, r := range leaders {
		searches.Go(func() error {
			r.startLeaderWork(now, leaderEntryBudget/len(leaders))
			return nil
		})
	}
	_ = searches.Wait() // No search returns an error.
}
