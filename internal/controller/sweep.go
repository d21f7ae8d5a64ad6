package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A new leader sweeps nothing for firstSweepDelay. A sweep starts sweepPause after the last one ended.
	firstSweepDelay = time.Minute
	sweepPause      = 24 * time.Hour
	// A volume starts every maxSweepInterval, or so often that all have started within maxSweepDuration.
	maxSweepInterval    = 2 * time.Second
	maxSweepDuration    = 5 * 24 * time.Hour
	maxConcurrentSweeps = 256
	// sweepSaveInterval bounds the finished work that a new leader repeats.
	sweepSaveInterval = time.Minute
	// sweepGracePeriod far exceeds the time in which a gateway opens an upload.
	sweepGracePeriod = time.Minute
)

// sweeper has the partitions delete the chunks that dead gateways have left.
type sweeper struct {
	config   *Config
	progress volumes.SweepProgress
	// listVolumes returns ascending IDs.
	listVolumes  func() []blobapi.VolumeID
	saveProgress func(volumes.SweepProgress)
}

func (l *leader) sweepVolumes(ctx context.Context) error {
	state, _ := l.GetVolumeState()
	s := sweeper{config: &l.config, progress: state.Sweep}
	s.listVolumes = func() (ids []blobapi.VolumeID) {
		state, _ := l.GetVolumeState()
		for _, record := range state.ListRecords() {
			ids = append(ids, record.ID)
		}
		return ids
	}
	s.saveProgress = func(progress volumes.SweepProgress) {
		_ = l.ProposeVolumeCommand(ctx, &volumes.Command{Sweep: &progress}) // Without it, the next leader repeats some volumes.
	}
	s.runSweeps(ctx)
	return nil
}

// runSweeps returns when ctx ends.
func (s *sweeper) runSweeps(ctx context.Context) {
	for wait.Sleep(ctx, min(max(sweepPause-time.Since(s.progress.FinishedAt), firstSweepDelay), sweepPause)) == nil {
		s.sweepRemainingVolumes(ctx)
		if ctx.Err() == nil {
			s.progress = volumes.SweepProgress{FinishedAt: time.Now().UTC()}
			s.saveProgress(s.progress)
		}
	}
}

// volumeSweep is the sweep of one volume.
type volumeSweep struct {
	id         blobapi.VolumeID
	isFinished atomic.Bool
}

// sweepRemainingVolumes leaves a volume that fails to the next sweep.
func (s *sweeper) sweepRemainingVolumes(ctx context.Context) {
	var running sync.WaitGroup
	var volumeCount, orphanCount, failureCount atomic.Int64
	var started []*volumeSweep
	slots, savedAt, ids := make(chan struct{}, maxConcurrentSweeps), time.Now(), s.listVolumes()
	for _, id := range ids {
		if id <= s.progress.LastVolume || ctx.Err() != nil {
			continue
		}
		slots <- struct{}{}
		sweep := &volumeSweep{id: id}
		started = append(started, sweep)
		running.Go(func() {
			defer func() { <-slots }()
			reportedCount, err := s.config.SweepVolume(ctx, id, sweepGracePeriod)
			volumeCount.Add(1)
			orphanCount.Add(int64(reportedCount))
			if err != nil {
				failureCount.Add(1)
				s.config.Logger.Debug("sweeping a volume failed", "volume", id.String(), "error", err)
			}
			sweep.isFinished.Store(ctx.Err() == nil)
		})
		_ = wait.Sleep(ctx, min(maxSweepInterval, maxSweepDuration/time.Duration(len(ids))))
		for len(started) > 0 && started[0].isFinished.Load() {
			s.progress, started = volumes.SweepProgress{LastVolume: started[0].id}, started[1:]
		}
		if time.Since(savedAt) >= sweepSaveInterval {
			savedAt = time.Now()
			s.saveProgress(s.progress)
		}
	}
	running.Wait()
	if ctx.Err() == nil {
		s.config.Logger.Info("swept the volumes", "volume_count", volumeCount.Load(), "stray_upload_count", orphanCount.Load(), "failed_volume_count", failureCount.Load())
	}
}
