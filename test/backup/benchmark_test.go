package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	benchmarkUserCount                          = 100
	benchmarkPhotosPerUser, benchmarkPhotoBytes = 3, 2 << 20
	benchmarkNotesPerUser                       = 100
)

func (d *dataset) fillUsers(userIDs []string, photoCount, noteCount int) {
	var writers errgroup.Group
	writers.SetLimit(16)
	for _, userID := range userIDs {
		for index := range photoCount + noteCount {
			writers.Go(func() error {
				body := make([]byte, noteBytes)
				if index < photoCount {
					body = make([]byte, benchmarkPhotoBytes)
				}
				return d.s3.Put(d.t.Context(), userID, fmt.Sprint("object-", index, len(body)), body)
			})
		}
	}
	harness.RequireNoError(d.t, writers.Wait())
}

// BenchmarkTrafficAtTrueSizes prints the traffic of each job to an S3 repository, for
// this release and the previous one. Run it with -benchtime 1x.
func BenchmarkTrafficAtTrueSizes(b *testing.B) {
	for name, start := range map[string]func(testing.TB, harness.Options) *harness.Cluster{"current": harness.Start, "previous": harness.Version4Release.Start} {
		b.Run(name, func(b *testing.B) {
			proxy := startS3Proxy(b)
			options := harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 4, BackupRepository: proxy.location + "&region=" + harness.MinIORegion}
			measureTraffic(newDataset(b, start(b, options), benchmarkUserCount), proxy)
		})
	}
}

func measureTraffic(d *dataset, proxy *s3Proxy) {
	measureCommand := func(name string, arguments ...string) string {
		startedAt, readBytes, writtenBytes, getCount := time.Now(), proxy.readBytes.Load(), proxy.writtenBytes.Load(), proxy.getCount.Load()
		result := d.TryCLI(append([]string{"backup"}, arguments...)...)
		fmt.Printf("%-28s exit %d, %6.2f s, read %8.2f MB in %5d requests, wrote %8.2f MB\n", name, result.ExitCode, time.Since(startedAt).Seconds(),
			float64(proxy.readBytes.Load()-readBytes)/1e6, proxy.getCount.Load()-getCount, float64(proxy.writtenBytes.Load()-writtenBytes)/1e6)
		return strings.Fields(result.Stdout + " - -")[1]
	}
	d.limitRate(1 << 30)
	d.fillUsers(d.userIDs, benchmarkPhotosPerUser, benchmarkNotesPerUser)
	measureCommand("first backup", "create")
	measureCommand("no change", "create")
	d.fillUsers(d.userIDs[:benchmarkUserCount/10], 1, benchmarkNotesPerUser/2)
	id := measureCommand("10 photos and 500 notes", "create")
	measureCommand("verify", "verify", id)
	measureCommand("restore one user", "restore", id, "--user", d.userIDs[0], "--overwrite", "--yes")
	measureCommand("restore all", "restore", id, "--all", "--overwrite", "--yes")
	id = measureCommand("backup after the restore", "create")

	files, err := repository.Open(proxy.location)
	harness.RequireNoError(d.t, err)
	listed, err := files.List(d.t.Context(), "")
	harness.RequireNoError(d.t, err)
	listed = slices.DeleteFunc(listed, func(file repository.File) bool { return file.SizeBytes < benchmarkPhotoBytes })
	damaged := listed[len(listed)-1]
	if index := slices.IndexFunc(listed, func(file repository.File) bool { return strings.HasPrefix(file.Name, "blobs/") }); index >= 0 {
		damaged = listed[index]
	}
	harness.RequireNoError(d.t, files.Put(d.t.Context(), damaged.Name, make([]byte, damaged.SizeBytes)))
	measureCommand("verify with a damaged file", "verify", id)
	measureCommand("backup after the damage", "create")
}
