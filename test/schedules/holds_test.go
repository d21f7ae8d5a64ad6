package schedules

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/harness"
)

func TestHoldKeepsObjectsThroughTheDeletionOfTheBucket(t *testing.T) {
	f := startWithUsers(t, "halina")
	photo := bytes.Repeat([]byte("photo"), 500_000)
	f.RunCLI("hold", "set", "halina")
	harness.RequireNoError(t, f.gateways[1].Put(t.Context(), "halina", noteName, photo))
	f.removeBucket("halina")
	f.expectCLI("erase halina --yes", 0, "erasure held")
	f.expectNote("halina", "NoSuchBucket")

	f.expectKeptVersions("halina", []byte("halina"), photo)
	f.RunCLI("hold", "release", "halina", "--yes")
	f.WaitForReceipts("halina")
	f.expectCLI("hold export halina --output "+filepath.Join(t.TempDir(), "held"), 1, "erased")
}

// expectKeptVersions requires that 'hold export' saves each of contents.
func (f *fixture) expectKeptVersions(userID string, contents ...[]byte) {
	f.t.Helper()
	directory := filepath.Join(f.t.TempDir(), "held")
	f.RunCLI("hold", "export", userID, "--output", directory)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	harness.RequireNoError(f.t, err)
	for _, expected := range contents {
		if !slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Equal(content, expected)
		}) {
			f.t.Errorf("none of %v holds the version of %d bytes", paths, len(expected))
		}
	}
}

func TestHoldsAndKeptVersionsSurviveTheLossOfEveryStorageNode(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	photo := bytes.Repeat([]byte("photo"), 500_000)
	f.RunCLI("hold", "set", "halina")
	for _, body := range [][]byte{photo, []byte("current")} {
		harness.RequireNoError(t, f.gateways[0].Put(t.Context(), "halina", noteName, body))
	}
	backupID := f.createBackup()
	f.RunCLI("hold", "set", "marek") // The backup does not have this hold.
	storageNodes := f.ListNodes(wire.RoleStorage)
	for _, node := range storageNodes {
		node.Kill()
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	f.StartNodes(storageNodes...)
	f.RunCLI("backup", "restore", backupID, "--all", "--yes")
	harness.RequireNoError(t, f.gateways[0].Put(t.Context(), "marek", noteName, nil))
	f.expectKeptVersions("halina", []byte("halina"), photo)
	f.expectKeptVersions("marek", []byte("marek"))
}

func TestHoldThatMissedItsPartitionKeepsTheFirstDeletion(t *testing.T) {
	userIDs := []string{"halina", "marek", "zofia", "olek", "ewa", "jan"}
	f := startWithUsers(t, userIDs...)
	storageNodes := f.ListNodes(wire.RoleStorage)
	harness.KillNodes(storageNodes)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := f.newSingleAttemptClient().SetHolds(ctx, client.HoldsRequest{Users: userIDs}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("holds without their partitions = %v, expected ErrUnavailable", err)
	}
	f.expectCLI("hold list halina", 0, "has not reached")
	var deleters sync.WaitGroup
	for _, userID := range userIDs {
		deleters.Go(func() {
			for err := client.ErrUnavailable; err != nil && wait.Sleep(ctx, 10*time.Millisecond) == nil; {
				_, err = f.gateways[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: new(noteName)})
			}
		})
	}
	defer time.AfterFunc(harness.Timeout, cancel).Stop()
	f.StartNodes(storageNodes...)
	deleters.Wait()
	for _, userID := range userIDs {
		f.expectKeptVersions(userID, []byte(userID))
	}
}

func TestNewHoldKeepsNothingOfAReleasedOne(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("hold", "set", "halina")
	for _, body := range [][]byte{bytes.Repeat([]byte("photo"), 500_000), nil} {
		harness.RequireNoError(t, f.gateways[0].Put(t.Context(), "halina", noteName, body))
	}
	f.RunCLI("hold", "release", "halina", "--yes")
	f.RunCLI("hold", "set", "halina")
	f.expectCLI("hold export halina --kept-only --output "+filepath.Join(t.TempDir(), "held"), 0, "Saved 0 versions")
}
