package controller

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestUnavailablePartitionDoesNotDelayTheNextReferenceScan(t *testing.T) {
	const lostVolume, pageDuration, outageDuration = 7, 2 * time.Second, time.Minute
	config := Config{
		Endpoint: transporttest.NewNetwork(t).AddEndpoint("key-1", wire.RoleKey), Logger: slog.New(slog.DiscardHandler),
		Settings: wire.ClusterSettings{InitialVersion: wire.ClusterVersion3},
	}
	m, err := openMachine(t.TempDir(), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, m.applyVolumeCommand(1, &volumes.Command{Changes: []volumes.Record{volumes.NewLostRecord(lostVolume, time.Now())}}))
	virtualtime.RunInProcess(t, func(t *testing.T) {
		startedAt, finishedAt := time.Now(), time.Time{}
		config.ListReferencedVolumes = func(context.Context, wire.StorageID) ([]blobapi.VolumeID, wire.StorageID, error) {
			if time.Sleep(pageDuration); time.Since(startedAt) < outageDuration {
				return nil, wire.StorageID{}, wire.ErrUnavailable
			}
			finishedAt = time.Now()
			return []blobapi.VolumeID{lostVolume}, wire.StorageID{}, nil
		}
		testutil.RequireNoError(t, newLeader(&Controller{config: config, machine: m}).checkLostVolumes(t.Context()))
		if pause := time.Since(finishedAt); pause != referencePauseFactor*pageDuration {
			t.Fatalf("pause after the scan = %v, expected %v", pause, referencePauseFactor*pageDuration)
		}
	})
}
