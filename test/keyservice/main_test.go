// Package keyservice tests the replacement, rollback and recovery of key nodes on
// real processes.
package keyservice

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/test/harness"
)

const noteName = "note.txt"

func TestMain(m *testing.M) { harness.Main(m) }

func startWithUsers(t *testing.T, userIDs ...string) *harness.Cluster {
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	createUsersWithNotes(t, cluster, userIDs...)
	return cluster
}

func createUsersWithNotes(t *testing.T, cluster *harness.Cluster, userIDs ...string) {
	t.Helper()
	cluster.CreateUsers(userIDs...)
	for _, userID := range userIDs {
		harness.RequireNoError(t, cluster.NewS3Client(0).Put(t.Context(), userID, noteName, []byte(userID)))
	}
}

func checkUsers(ctx context.Context, s3 harness.S3Client, liveUserID string, erasedUserIDs ...string) error {
	if body, err := s3.Get(ctx, liveUserID, noteName); err != nil || string(body) != liveUserID {
		return fmt.Errorf("note of live user %s = %q: %w", liveUserID, body, err)
	}
	for _, userID := range erasedUserIDs {
		if _, err := s3.Get(ctx, userID, noteName); harness.GetErrorCode(err) != "UserErased" {
			return fmt.Errorf("expected UserErased for %s: %w", userID, err)
		}
	}
	return nil
}

// requireUsers checks the users with an empty key cache.
func requireUsers(t *testing.T, cluster *harness.Cluster, liveUserID string, erasedUserIDs ...string) {
	t.Helper()
	stopNodes(cluster, wire.RoleGateway)
	cluster.StartNodes(cluster.ListNodes(wire.RoleGateway)...)
	harness.RequireNoError(t, checkUsers(t.Context(), cluster.NewS3Client(0), liveUserID, erasedUserIDs...))
}

// readConstantly checks the users until the returned function is called.
func readConstantly(t *testing.T, cluster *harness.Cluster, liveUserID string, erasedUserIDs ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	s3 := cluster.NewS3Client(0)
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctx.Err() == nil {
			if err := checkUsers(ctx, s3, liveUserID, erasedUserIDs...); err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	stop = func() {
		cancel()
		reader.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func stopNodes(cluster *harness.Cluster, roles ...wire.Role) {
	for _, role := range roles {
		var stops sync.WaitGroup
		for _, node := range cluster.ListNodes(role) {
			stops.Go(node.Stop)
		}
		stops.Wait()
	}
}

func readSealStores(t *testing.T, cluster *harness.Cluster) (contents []byte) {
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		content, err := os.ReadFile(filepath.Join(node.SealDirectory, seal.FileName))
		harness.RequireNoError(t, err)
		contents = append(contents, content...)
	}
	return contents
}

func waitForLogText(t *testing.T, node *harness.Node, expected string) {
	t.Helper()
	harness.WaitUntil(t, "the node logs its reason", func() error {
		if !bytes.Contains(node.ReadLogTail(), []byte(expected)) {
			return fmt.Errorf("the log of %s lacks %q", node.Name, expected)
		}
		return nil
	})
}
