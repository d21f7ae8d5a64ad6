package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func isFullDiskError(err error) bool { return err != nil && strings.Contains(err.Error(), "are full") }

func TestFullDisksAcceptTheDeletionThatEndsAMigration(t *testing.T) {
	t.Parallel()
	const userCount, writerCount, freeBytes = 40, 16, 200 << 20
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1})
	storageNodes := cluster.ListNodes(wire.RoleStorage)
	harness.ApplyToNodes(storageNodes, (*harness.Node).MountMemoryDisk)
	startCluster(t, cluster)
	cluster.CreateUsers("writer")
	var userIDs []string
	for index := range userCount {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	cluster.CreateUsers(userIDs...)
	for _, userID := range userIDs {
		request := client.Request{Method: http.MethodPost, Path: "migrations/" + userID, Body: adminapi.MigrationRequest{Origin: "test"}}
		harness.RequireNoError(t, cluster.Client.Call(t.Context(), request, nil))
	}
	for _, node := range storageNodes {
		defer node.FillDisk(freeBytes)()
	}
	target := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	harness.WaitUntil(t, "writes are refused", func() error {
		if err := target.Put(t.Context(), "writer", "note", nil); !isFullDiskError(err) {
			return fmt.Errorf("the write ended with %v", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	// A refusal concerns a whole batch, so the deletions need writes beside them.
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for index := range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				_ = target.Put(ctx, "writer", fmt.Sprint("note-", index), nil)
			}
		})
	}
	for _, userID := range userIDs {
		harness.WaitUntil(t, "the object is deleted", func() error {
			_, err := target.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &userID, Key: new("note")})
			if isFullDiskError(err) {
				t.Fatalf("deletion of %s: %v", userID, err)
			}
			return err
		})
	}
}
