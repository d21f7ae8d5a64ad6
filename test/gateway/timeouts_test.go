package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// stallTimeout is how long a request may make no progress.
const stallTimeout = 10 * time.Second

func disableRetries(options *s3.Options) { options.RetryMaxAttempts = 1 }

func TestDownloadOutlivesAnOutageThatOnlyItsReadAheadMet(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, Partitionable: true})
	cluster.CreateUsers("user")
	client, video := cluster.NewS3Client(0), generateBody(24<<20)
	harness.RequireNoError(t, client.Put(t.Context(), "user", "video", video))
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("user"), Key: new("video")})
	harness.RequireNoError(t, err)
	defer output.Body.Close()
	_, err = client.Get(t.Context(), "user", "video") // Meanwhile the first download fills its window.
	harness.RequireNoError(t, err)

	cluster.Network.Partition(cluster.ListNodes(wire.RoleGateway), cluster.ListNodes(wire.RoleStorage))
	var received bytes.Buffer
	_, err = io.CopyN(&received, output.Body, 4<<20)
	harness.RequireNoError(t, err)
	time.Sleep(stallTimeout * 7 / 10) // A read-ahead fails after 5 s.
	cluster.Network.Heal()
	harness.WaitUntil(t, "the object is readable", func() error {
		_, err := client.Get(t.Context(), "user", "video")
		return err
	})
	if _, err := io.Copy(&received, output.Body); err != nil || !bytes.Equal(received.Bytes(), video) {
		t.Fatalf("read %d bytes with error %v, expected the %d bytes written", received.Len(), err, len(video))
	}
}

// Each pause exceeds the ping timeout, and meets some downloads between their record and their first chunk.
func TestDownloadsOutliveShortPausesOfAllStorageNodes(t *testing.T) {
	t.Parallel()
	const readerCount, pauseCount, pauseDuration = 16, 3, 1500 * time.Millisecond
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("user")
	client := cluster.NewS3Client(0)
	harness.RequireNoError(t, client.Put(t.Context(), "user", "photo", generateBody(1<<20)))
	input := &s3.GetObjectInput{Bucket: new("user"), Key: new("photo"), Range: new("bytes=0-99999")} // A partial chunk is never cached.
	ctx, stopReaders := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	var downloadCount atomic.Int64
	for range readerCount {
		readers.Go(func() {
			for ; ctx.Err() == nil; downloadCount.Add(1) {
				output, err := client.GetObject(t.Context(), input, disableRetries)
				if err == nil {
					_, err = io.Copy(io.Discard, output.Body)
					err = errors.Join(err, output.Body.Close())
				}
				if err != nil {
					t.Errorf("download failed: %v", err)
					stopReaders()
				}
			}
		})
	}
	for range pauseCount {
		for minCount := downloadCount.Load() + 4*readerCount; downloadCount.Load() < minCount && ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
		harness.ApplyToNodes(cluster.ListNodes(wire.RoleStorage), (*harness.Node).Pause)
		time.Sleep(pauseDuration)
		harness.ApplyToNodes(cluster.ListNodes(wire.RoleStorage), (*harness.Node).Resume)
	}
}

func TestListingsOfAnUnavailablePartitionTimeOutTogether(t *testing.T) {
	t.Parallel()
	const listingCount = 8
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("user")
	client := cluster.NewS3Client(0, disableRetries)
	listObjects := func() error {
		_, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("user")})
		return err
	}
	harness.WaitUntil(t, "the bucket can be listed", listObjects)
	harness.KillNodes(cluster.ListNodes(wire.RoleStorage))
	start := time.Now()
	var listings sync.WaitGroup
	for range listingCount {
		listings.Go(func() {
			if err := listObjects(); harness.GetErrorCode(err) != "ServiceUnavailable" || time.Since(start) > listingCount/2*stallTimeout {
				t.Errorf("error = %v after %s, expected ServiceUnavailable after about %s", err, time.Since(start), stallTimeout)
			}
		})
	}
	listings.Wait()
}
