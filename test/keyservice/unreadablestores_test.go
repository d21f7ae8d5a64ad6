package keyservice

import (
	"errors"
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
	harness.WaitUntil(t, "a write is refused", func() error {
		if err := s3.Put(t.Context(), "marek", "new", nil); harness.GetErrorCode(err) != "ServiceUnavailable" {
			return errors.Join(errors.New("expected ServiceUnavailable"), err)
		}
		return nil
	})
	harness.RequireNoError(t, checkUsers(t.Context(), s3, "halina"))
	remount()
	harness.WaitUntil(t, "a write is accepted", func() error { return s3.Put(t.Context(), "marek", "new", nil) })
}
