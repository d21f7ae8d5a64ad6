package manifests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func measureFreeBytes(t *testing.T, node *harness.Node) int64 {
	var usage unix.Statfs_t
	harness.RequireNoError(t, unix.Statfs(node.DataDirectory, &usage))
	return int64(usage.Bavail) * usage.Bsize
}

func TestErasureFreesFullDisksAndVersionedDeleteWorks(t *testing.T) {
	const userCount, notesPerUser, noteBytes = 10, 500, 60 << 10
	f := newFixture(t)
	nodes := f.ListNodes(wire.RoleStorage)
	for _, node := range nodes {
		node.MountMemoryDisk()
	}
	var userIDs []string
	for index := range userCount {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	f.start(append(userIDs, "versioned")...)
	note := generateBody("note", noteBytes)
	_, err := f.s3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: aws.String("versioned"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	f.put("versioned", "note", note)
	for number := range notesPerUser {
		var writers errgroup.Group
		for _, userID := range userIDs {
			writers.Go(func() error { return f.s3.Put(t.Context(), userID, fmt.Sprint(number), note) })
		}
		harness.RequireNoError(t, writers.Wait())
	}
	const freeBytes = 200 << 20 // Nodes refuse data below 256 MiB.
	for _, node := range nodes {
		node.FillDisk(freeBytes)
	}
	singleAttempt := f.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	harness.WaitUntil(t, "writes are refused", func() error {
		if err = singleAttempt.Put(t.Context(), "versioned", "refused", []byte("text")); harness.GetErrorCode(err) != "SlowDown" {
			return errors.Join(errors.New("a write was not refused"), err)
		}
		return nil
	})
	if !strings.Contains(err.Error(), "are full") {
		t.Errorf("the refusal does not name the full disks: %v", err)
	}
	f.deleteObject("versioned", "note")

	f.EraseUsers(userIDs[3])
	for _, node := range nodes {
		// The newest notes are in the part of the log that Raft still needs.
		harness.WaitUntil(t, node.Name+" has freed a third of the erased bytes", func() error {
			if gainedBytes := measureFreeBytes(t, node) - freeBytes; gainedBytes < notesPerUser*noteBytes/3 {
				return fmt.Errorf("it has freed %d bytes", gainedBytes)
			}
			return nil
		})
	}
	f.expectObject(userIDs[4], "0", note)

	// Something else takes the reserve too, while deletions keep the index changing.
	var restores []func()
	for _, node := range nodes {
		restores = append(restores, node.FillDisk(0))
	}
	harness.WaitUntil(t, "a store has met the full disk", func() error {
		// The rest of the erased bytes may be freed only now, which would end the fault.
		for _, node := range nodes {
			if freedBytes := measureFreeBytes(t, node); freedBytes > 0 {
				t.Logf("filling the %d bytes that %s has freed", freedBytes, node.Name)
				node.FillDisk(0)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = singleAttempt.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userIDs[5], Key: aws.String("0")})
		if !slices.ContainsFunc(nodes, func(node *harness.Node) bool { return bytes.Contains(node.ReadLogTail(), []byte("reopening")) }) {
			return errors.New("no store has closed")
		}
		return nil
	})
	for _, restore := range restores {
		restore()
	}
	harness.WaitUntil(t, "every node has recovered in the same process", f.CheckRepaired)
	f.expectObject(userIDs[4], "0", note)
}
