package keyservice

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestAcceptedRollbackReusesNoPosition(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID := c.createUser("halina")
		changeHold := func(isHeld bool) {
			testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: isHeld}))
		}
		c.stopNodes(c.nodes...)
		snapshotDirectory := t.TempDir()
		for _, node := range c.nodes {
			copyDirectory(t, node.dataDirectory, filepath.Join(snapshotDirectory, node.name))
		}
		c.startNodes(c.nodes...)
		for index := range 40 {
			changeHold(index%2 == 0)
		}
		submission := keyapi.ErasureSubmission{UsersChange: c.newChange("halina"), Delay: 24 * testTimeout, Suspends: true}
		testutil.RequireValue(c.client.SubmitErasures(c.ctx, submission))
		cursor := testutil.RequireValue(c.client.ListEvents(c.ctx, "", 0)).Cursor
		lease := testutil.RequireValue(c.client.RenewLease(c.ctx, keyapi.LeaseRequest{Session: "session"}))
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes {
			copyDirectory(t, filepath.Join(snapshotDirectory, node.name), node.dataDirectory)
		}
		c.startNodes(c.nodes...)
		testutil.WaitUntil(t, testTimeout, "the leader notices the rollback", func() bool {
			return strings.Contains(c.getStatus().Archive.LastError, "not in this key service's history")
		})
		testutil.RequireNoError(t, os.Rename(filepath.Join(c.settings.BackupRepository, "keys"), filepath.Join(snapshotDirectory, "keys")))
		testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))

		if changeHold(true); !c.storage.isHeld(storageID) {
			t.Error("the partition ignored an acknowledged hold")
		}
		if page := testutil.RequireValue(c.client.ListEvents(c.ctx, cursor, 0)); len(page.Events) != 1 {
			t.Errorf("events after a cursor from before the rollback = %+v, expected the new hold", page.Events)
		}
		request := keyapi.LeaseRequest{Session: "session", Confirmed: lease.Position, AccessKeyVersion: lease.AccessKeyVersion}
		if reply, err := c.client.RenewLease(c.ctx, request); err != nil || !reply.Reset || len(reply.AccessKeys) == 0 {
			t.Errorf("renewal of a lease from before the rollback = %+v, %v, expected a reset and the access keys", reply, err)
		}
	})
}
