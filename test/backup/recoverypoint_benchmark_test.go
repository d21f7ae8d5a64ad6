package backup

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkRecoveryPointWithADistantRepository reports the greatest age of the recovery point through a failover and a restart of all
// nodes, with 28 partitions on each node, 420 backups, the names of 72 hours of restore points, and chains of up to 200 deltas.
// Run it with -benchtime 1x -timeout 30m.
func BenchmarkRecoveryPointWithADistantRepository(b *testing.B) {
	const backupCount, deltaCount, latency, pointInterval = 420, 200, 200 * time.Millisecond, 15 * time.Second
	bucket, location := s3mock.Start(b)
	ctx, files := b.Context(), testutil.RequireValue(repository.Open(location))
	d := newDataset(b, harness.Start(b, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 3 * 28, BackupRepository: location}), 250)
	for range backupCount {
		testutil.RequireValue(d.Client.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil))
	}
	for age := time.Hour; age < 73*time.Hour; age += pointInterval {
		harness.RequireNoError(b, files.Put(ctx, time.Now().Add(-age).UTC().Format("points/20060102T150405.000ZP.json"), nil))
	}
	stopWrites := d.startWrites()
	d.RunCLI("policy", "--continuous-backup", "1s")
	time.Sleep(deltaCount * time.Second)
	d.WaitForRestorePoint()
	d.RunCLI("policy", "--continuous-backup", pointInterval.String())
	bucket.SetFaults(func(s3mock.Request) s3mock.Fault { return s3mock.Fault{Delay: latency} })

	recoveryPoint := time.Now()
	measureAge := func(unit string, fault func()) {
		var maxAge time.Duration
		fault()
		for end := time.Now().Add(time.Minute); time.Now().Before(end) || time.Since(recoveryPoint) > 2*pointInterval; time.Sleep(time.Second) {
			maxAge = max(maxAge, time.Since(recoveryPoint))
			if status, err := d.Client.GetStatus(ctx); err == nil && status.Backup.Continuous.RecoveryPoint.After(recoveryPoint) {
				recoveryPoint = status.Backup.Continuous.RecoveryPoint
			}
		}
		b.Logf("%s: %s", unit, maxAge)
		b.ReportMetric(maxAge.Seconds(), unit)
	}
	measureAge("steady-s", func() {})
	measureAge("failover-s", func() {
		leader := d.GetNode(testutil.RequireValue(d.Client.GetStatus(ctx)).ControllerLeader)
		leader.Kill()
		leader.Start()
	})
	measureAge("restart-s", func() {
		nodes := d.ListNodes(wire.RoleKey | wire.RoleStorage)
		harness.KillNodes(nodes)
		d.StartNodes(nodes...)
	})
	stopWrites()
	d.wipeStorageNodes(3)
	startedAt := time.Now()
	d.RunCLI("backup", "restore", "latest", "--all", "--lost-only", "--yes")
	b.ReportMetric(time.Since(startedAt).Seconds(), "restore-s")
	d.checkObjects()
}

// startWrites gives each user a note about every second, and now and then a small photo.
func (d *dataset) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var writers sync.WaitGroup
	for userIndex, userID := range d.userIDs {
		writers.Go(func() {
			for index := userIndex; wait.Sleep(ctx, time.Second) == nil; index++ {
				sizeBytes := noteBytes
				if index%40 == 0 {
					sizeBytes = 70 << 10
				}
				_ = d.s3.Put(ctx, userID, fmt.Sprint("object-", index%100), make([]byte, sizeBytes)) // It fails during the restart.
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}
