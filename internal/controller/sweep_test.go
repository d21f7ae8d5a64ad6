package controller

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestSweepVisitsEveryVolumeDailyDespiteFailures(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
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
		s := sweeper{config: &config, listVolumes: func() []blobapi.VolumeID { return <-listings }, saveProgress: func(volumes.SweepProgress) {}}
		go s.runSweeps(ctx)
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
		expectVisitsAfter(time.Minute-time.Second, nil)
		expectVisitsAfter(7*time.Second, map[blobapi.VolumeID]int{1: 1, 2: 1, 3: 1})
		expectVisitsAfter(24*time.Hour-time.Second, nil)
		expectVisitsAfter(5*time.Second, map[blobapi.VolumeID]int{3: 1, 4: 1})
		cancel()
		expectVisitsAfter(48*time.Hour, nil)
	})
}

// Each volume has 5,000 uploads. At 500 a second, with a grace period and a second listing, that takes 80 s.
func TestSweepOfTwoPetabytesEndsWithinAWeekAcrossHourlyLeaders(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const volumeCount = 200_000
		ids, sweepCounts := make([]blobapi.VolumeID, volumeCount), make([]atomic.Int32, volumeCount)
		for index := range ids {
			ids[index] = blobapi.VolumeID(index + 1)
		}
		config := Config{Logger: slog.New(slog.DiscardHandler)}
		config.SweepVolume = func(ctx context.Context, volume blobapi.VolumeID, gracePeriod time.Duration) (int, error) {
			select {
			case <-time.After(20*time.Second + gracePeriod):
				sweepCounts[volume-1].Add(1)
			case <-ctx.Done():
			}
			return 0, ctx.Err()
		}
		state, startedAt := new(volumes.State), time.Now()
		for state.Sweep.FinishedAt.IsZero() {
			if time.Since(startedAt) > 7*24*time.Hour {
				t.Fatalf("after a week, the sweep is at volume %d of %d", state.Sweep.LastVolume, volumeCount)
			}
			s := sweeper{config: &config, progress: state.Sweep, listVolumes: func() []blobapi.VolumeID { return ids }}
			s.saveProgress = func(progress volumes.SweepProgress) { state, _ = state.Apply(1, &volumes.Command{Sweep: &progress}) }
			term, endTerm := context.WithTimeout(t.Context(), time.Hour)
			s.runSweeps(term)
			endTerm()
		}
		for index, id := range ids {
			if sweepCounts[index].Load() == 0 {
				t.Fatalf("volume %s was not swept", id)
			}
		}
		t.Logf("the sweep took %v", state.Sweep.FinishedAt.Sub(startedAt))
	})
}
