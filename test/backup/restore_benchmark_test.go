package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkRestoreOfEverything loses all storage nodes, and prints how fast they are restored and how
// long a user of 50 MB waits who asks meanwhile. All nodes share one machine, so the rate limit of
// each stands for its network. Run it with -benchtime 1x.
func BenchmarkRestoreOfEverything(b *testing.B) {
	const userCount, photoCount, photoBytes, runCount = 16, 17, 3_000_000, 3
	for _, blobNodeCount := range []int{3, 12} {
		b.Run(fmt.Sprint(blobNodeCount, " blob nodes"), func(b *testing.B) {
			d := newDataset(b, startSeparateTiers(b, blobNodeCount), userCount)
			for index := range userCount * photoCount {
				d.putObject(d.userIDs[index%userCount], fmt.Sprint("photo-", index), photoBytes)
			}
			d.limitRate(1 << 30)
			backup := d.createBackup()
			for _, bytesPerSecond := range slices.Repeat([]int{12 << 20, 128 << 20}, runCount) {
				d.wipeNodes(wire.RoleStorage)
				d.StartNodes(d.ListNodes(wire.RoleStorage)...)
				d.limitRate(bytesPerSecond)
				fmt.Printf("%2d blob nodes at %3d MiB/s: ", blobNodeCount, bytesPerSecond>>20)
				d.measureRestore(backup)
			}
			d.checkObjects()
		})
	}
}

// startSeparateTiers returns a cluster of three nodes with records and blobNodeCount with blobs.
func startSeparateTiers(t testing.TB, blobNodeCount int) *harness.Cluster {
	const recordNodeCount = 3
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 12, StorageNodeCount: recordNodeCount + blobNodeCount})
	for index, node := range cluster.ListNodes(wire.RoleStorage) {
		if index < recordNodeCount {
			node.Command = append(node.Command, "--records-only")
		} else {
			node.Command = append(node.Command, "--blobs-only")
		}
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	return cluster
}

// measureRestore times a restore from the first report of its import, which follows the
// wait for the lost replicas.
func (d *dataset) measureRestore(backup savedBackup) {
	var startedAt time.Time
	var startBytes int64
	var userDelay time.Duration
	var reader errgroup.Group
	request := client.BackupRequest{Operation: client.BackupRestore, BackupID: backup.ID, All: true, LostOnly: true}
	_, err := d.Client.RunBackupJob(d.t.Context(), request, func(job client.BackupJob) {
		if job.Progress.Phase != "import" || !startedAt.IsZero() {
			return
		}
		startedAt, startBytes = time.Now(), job.Progress.TransferredBytes
		singleAttemptClient := d.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		reader.Go(func() (err error) {
			for ; time.Since(startedAt) < harness.Timeout; time.Sleep(50 * time.Millisecond) {
				if _, err = singleAttemptClient.Get(d.t.Context(), d.userIDs[0], "photo-0"); err == nil {
					break
				}
			}
			userDelay = time.Since(startedAt)
			return err
		})
	})
	seconds := time.Since(startedAt).Seconds()
	harness.RequireNoError(d.t, errors.Join(err, reader.Wait()))
	remainingBytes := -startBytes
	for _, body := range d.expected {
		remainingBytes += int64(len(body))
	}
	fmt.Printf("%5.1f s, %4.0f MB/s, the user waited %4.1f s\n", seconds, float64(remainingBytes)/seconds/1e6, userDelay.Seconds())
}
