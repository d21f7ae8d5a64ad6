package keyservice

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) removeDataDirectories(nodes ...*testNode) {
	for _, node := range nodes {
		testutil.RequireNoError(c.t, os.RemoveAll(node.dataDirectory))
	}
}

func (c *testCluster) recoverNode(node *testNode) error {
	_, err := Recover(c.ctx, RecoveryConfig{
		Settings: c.settings, SealStore: c.openStore(node), DataDirectory: node.dataDirectory,
		AllowsUnsigned: true, // A test may stop a node before its first report, with which it records the signers.
	})
	return err
}

func TestRecoveryRequestsFencedErasuresAgain(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 5)
		liveID, lostID := c.createUser("marek"), c.createUser("zofia")
		c.createUser("halina")
		c.eraseUser("halina")
		c.waitUntilHealthy(c.nodes...)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		// This fence stands for a request in the unarchived tail.
		c.storage.Fence(c.ctx, []wire.StorageID{lostID})

		requireErrorClass(t, c.recoverNode(c.nodes[0]), wire.ErrConflict)
		// The fourth node stays empty and the fifth keeps the old incarnation.
		c.removeDataDirectories(c.nodes[:4]...)
		for _, node := range c.nodes[:3] {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)
		c.waitUntilHealthy(c.nodes...)
		c.requireLive("marek", liveID)
		c.requireErased("halina")
		c.waitForReceipt("halina")
		testutil.WaitUntil(t, testTimeout, "the lost erasure is requested again", func() bool { return c.getErasure("zofia", 0).State != keyapi.ErasureNotRequested })
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))

		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes[2:] {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes[2:]...)
		c.requireLive("marek", liveID)
		c.requireErased("zofia")
		if incarnation := c.getStatus().Incarnation; incarnation != 3 {
			t.Fatalf("incarnation = %d, expected 3", incarnation)
		}
	})
}

func TestRecoveredNodeWithoutDatabaseRejoins(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		liveID := c.createUser("marek")
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)
		c.waitUntilHealthy(c.nodes...)
		// A leader that kept running would still hold a report from before the damage.
		c.stopNodes(c.nodes...)
		directories := testutil.RequireValue(filepath.Glob(filepath.Join(c.nodes[0].dataDirectory, "*", database.DirectoryName)))
		testutil.RequireNoError(t, os.RemoveAll(directories[0]))
		c.startNodes(c.nodes...)
		c.waitUntilHealthy(c.nodes...)
		c.stopNodes(c.nodes[1])
		c.requireLive("marek", liveID)
		c.eraseUser("marek")
	})
}

func TestArchiveOlderThanSealStoresDoesNotOpen(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		oldRepository := t.TempDir()
		copyDirectory(t, c.settings.BackupRepository, oldRepository)
		signers := c.eraseUser("halina").Signers
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		c.settings.BackupRepository = oldRepository
		for _, node := range c.nodes {
			if node.name != signers[0].Name {
				continue
			}
			if err := c.recoverNode(node); err == nil || !strings.Contains(err.Error(), "older than the seal store") {
				t.Fatalf("error = %v, expected that the archive is older than the seal store", err)
			}
			if entries, _ := os.ReadDir(node.dataDirectory); len(entries) > 0 {
				t.Fatalf("the failed recovery left %v", entries)
			}
		}
	})
}

func TestReceiptWaitsForTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		repository := c.settings.BackupRepository
		testutil.RequireNoError(t, os.Rename(repository, repository+".lost"))
		testutil.RequireNoError(t, os.WriteFile(repository, nil, 0o600))
		c.requestUnarchivedErasure("halina")
		c.waitForBlocker("the key archive")
		if status := c.getStatus().Archive; status.LastError == "" || status.LagSeconds == 0 {
			t.Fatalf("archive status = %+v, expected an error and a lag", status)
		}
		// The repository returns empty, so the leader must write a new base once that is confirmed.
		testutil.RequireNoError(t, os.Remove(repository))
		testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
		c.waitForReceipt("halina")
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes[0])
		testutil.RequireNoError(t, c.recoverNode(c.nodes[0]))
	})
}

func TestRecoveryRefusesARolledBackOrUnsignedArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.waitForPins(c.nodes...)
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		config := RecoveryConfig{Settings: c.settings, SealStore: c.openStore(c.nodes[0]), DataDirectory: c.nodes[0].dataDirectory}
		flagPath := filepath.Join(c.settings.BackupRepository, "keys", c.settings.ClusterID.String(), "unconfirmed")
		testutil.RequireNoError(t, os.WriteFile(flagPath, nil, 0o600))
		_, err := Recover(c.ctx, config)
		requireErrorClass(t, err, archive.ErrRolledBack)

		config.AllowsRollback = true
		testutil.RequireNoError(t, config.SealStore.PinSigners(seal.SignersPin{}))
		_, err = Recover(c.ctx, config)
		requireErrorClass(t, err, ErrUnsigned)

		config.AllowsUnsigned = true
		if recovery := testutil.RequireValue(Recover(c.ctx, config)); recovery.IsAuthenticated || !recovery.IsUnconfirmed {
			t.Errorf("recovery = %+v, expected one that is neither authenticated nor confirmed", recovery)
		}
	})
}
