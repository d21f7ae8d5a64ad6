package controller

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A leader's first sweep waits for firstSweepDelay, and each later one for sweepPause.
	firstSweepDelay = 10 * time.Minute
	sweepPause      = 24 * time.Hour
	// sweepGracePeriod far exceeds the time in which a gateway opens an upload.
	sweepGracePeriod = time.Minute
)

// sweepVolumes has the partitions delete the chunks that dead gateways have left. The
// order is random, so that frequent changes of leader do not starve some volumes.
func (l *leader) sweepVolumes(ctx context.Context) error {
	for delay := firstSweepDelay; wait.Sleep(ctx, delay) == nil; delay = sweepPause {
		state, _ := l.GetVolumeState()
		records := state.ListRecords()
		strayCount, failureCount := 0, 0
		for _, index := range rand.Perm(len(records)) {
			reportedCount, err := l.config.SweepVolume(ctx, records[index].ID, sweepGracePeriod)
			if strayCount += reportedCount; ctx.Err() != nil {
				return nil
			} else if err != nil {
				failureCount++
				l.config.Logger.Debug("sweeping a volume failed", "volume", records[index].ID.String(), "error", err)
			}
		}
		l.config.Logger.Info("swept the volumes", "volume_count", len(records), "stray_upload_count", strayCount, "failed_volume_count", failureCount)
	}
	return nil
}
