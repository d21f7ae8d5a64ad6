package controller

import (
	"context"
	"log/slog"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestSweepVisitsEveryVolumeDailyDespiteFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		listings, visits := make(chan []blobapi.VolumeID, 3), make(chan blobapi.VolumeID, 100)
		listings <- []blobapi.VolumeID{1, 2, 3}
		listings <- []blobapi.VolumeID{3, 4}
		listings <- []blobapi.VolumeID{5}
		config := Config{Logger: slog.New(slog.DiscardHandler)}
		config.SweepVolume = func(_ context.Context, volume blobapi.VolumeID, gracePeriod time.Duration) (int, error) {
			if gracePeriod != time.Minute {
				t.Errorf("gracePeriod = %v, expected one minute", gracePeriod)
			}
			visits <- volume
			return 0, wire.ErrUnavailable
		}
		go runSweeps(ctx, &config, func() []blobapi.VolumeID { return <-listings })
		expectVisitsAfter := func(delay time.Duration, expected map[blobapi.VolumeID]int) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			actual := map[blobapi.VolumeID]int{}
			for len(visits) > 0 {
				actual[<-visits]++
			}
			if !maps.Equal(actual, expected) {
				t.Errorf("after another %v: visits = %v, expected %v", delay, actual, expected)
			}
		}
		expectVisitsAfter(10*time.Minute-time.Second, nil)
		expectVisitsAfter(time.Second, map[blobapi.VolumeID]int{1: 1, 2: 1, 3: 1})
		expectVisitsAfter(24*time.Hour-time.Second, nil)
		expectVisitsAfter(time.Second, map[blobapi.VolumeID]int{3: 1, 4: 1})
		cancel()
		expectVisitsAfter(48*time.Hour, nil)
	})
}
