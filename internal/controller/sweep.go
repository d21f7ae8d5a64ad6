package controller

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A leader's first sweep waits for firstSweepDelay, and each later one for sweepPause.
	firstSweepDelay = 10 * time.Minute
	sweepPause      = 24 * time.Hour
	// sweepGracePeriod far exceeds the time in which a gateway opens an upload.
	sweepGracePeriod = time.Minute
)

func (l *leader) sweepVolumes(ctx context.Context) error {
	runSweeps(ctx, &l.config, func() (volumes []blobapi.VolumeID) {
		state, _ := l.GetVolumeState()
		for _, record := range state.ListRecords() {
			volumes = append(volumes, record.ID)
		}
		return volumes
	})
	return nil
}

// runSweeps has the partitions delete the chunks that dead gateways have left, until ctx
// ends. The order is random, so that frequent changes of leader do not starve some volumes.
func runSweeps(ctx context.Context, config *Config, listVolumes func() []blobapi.VolumeID) {
	for delay := firstSweepDelay; wait.Sleep(ctx, delay) == nil; delay = sweepPause {
		volumes := listVolumes()
		strayCount, failureCount := 0, 0
		for _, index := range rand.Perm(len(volumes)) {
			reportedCount, err := config.SweepVolume(ctx, volumes[index], sweepGracePeriod)
			if strayCount += reportedCount; ctx.Err() != nil {
				return
			} else if err != nil {
				failureCount++
				config.Logger.Debug("sweeping a volume failed", "volume", volumes[index].String(), "error", err)
			}
		}
		config.Logger.Info("swept the volumes", "volume_count", len(volumes), "stray_upload_count", strayCount, "failed_volume_count", failureCount)
	}
}
