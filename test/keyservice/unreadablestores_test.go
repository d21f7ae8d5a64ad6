package keyservice

import (
	"errors"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNoWriteIsAcknowledgedWhileMostSealStoresAreUnreadable(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	keyNodes, s3 := cluster.ListNodes(wire.RoleKey), cluster.NewS3Client(0)
	unmountDirectories(t, keyNodes[0].SealDirectory, keyNodes[1].SealDirectory)
	waitForShareCount(cluster, 3, 0)
	createUsersWithNotes(t, cluster, "halina")

	remount := unmountDirectories(t, keyNodes[2].SealDirectory)
	waitForRefusedWrite(t, cluster)
	harness.RequireNoError(t, checkUsers(t.Context(), s3, "halina"))
	remount()
	harness.WaitUntil(t, "a write is accepted", func() error { return s3.Put(t.Context(), "marek", "new", nil) })
}

func waitForRefusedWrite(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	s3 := cluster.NewS3Client(0)
	harness.WaitUntil(t, "a write is refused", func() error {
		if err := s3.Put(t.Context(), "marek", "new", nil); harness.GetErrorCode(err) != "ServiceUnavailable" {
			return errors.Join(errors.New("expected ServiceUnavailable"), err)
		}
		return nil
	})
}

func TestWritesStayRefusedAfterTheCrashOfALeaderWithoutASealStore(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	createUsersWithNotes(t, cluster, "marek")
	leader := cluster.FindKeyLeader()
	followers := slices.DeleteFunc(cluster.ListNodes(wire.RoleKey), func(node *harness.Node) bool { return node == leader })
	unmountDirectories(t, leader.SealDirectory)
	remount := unmountDirectories(t, followers[0].SealDirectory)
	waitForRefusedWrite(t, cluster)
	// The restarted gateway gets its lease from the next leader.
	gateway := cluster.GetNode("gateway-1")
	harness.KillNodes([]*harness.Node{leader, gateway})
	cluster.StartNodes(gateway)
	s3 := cluster.NewS3Client(0)
	harness.WaitUntil(t, "the note is readable", func() error { return checkUsers(t.Context(), s3, "marek") })
	waitForRefusedWrite(t, cluster)
	remount()
	harness.WaitUntil(t, "a write is accepted", func() error { return s3.Put(t.Context(), "marek", "new", nil) })
}
