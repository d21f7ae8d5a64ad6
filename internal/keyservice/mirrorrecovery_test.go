package keyservice

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *mirroredCluster) listMirrorPaths() (paths []string) {
	for _, node := range c.mirrors {
		paths = append(paths, node.getPath())
	}
	return paths
}

func (c *mirroredCluster) deleteArchive() {
	testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(c.settings.BackupRepository, "keys")))
}

// listSegments returns the segments of the first incarnation under an archive's root, in order.
func listSegments(root string) []string {
	return testutil.RequireValue(filepath.Glob(filepath.Join(root, "keys", "*", "000001", "segment-*")))
}

// saveKeyDirectories returns a function that stops the key nodes and rolls their data directories back.
func (c *mirroredCluster) saveKeyDirectories() (rollBack func()) {
	snapshots := c.t.TempDir()
	time.Sleep(maxTailCheckAge)
	synctest.Wait() // No node writes until the virtual clock advances.
	for _, node := range c.nodes {
		copyDirectory(c.t, node.dataDirectory, filepath.Join(snapshots, node.name))
	}
	return func() {
		c.loseKeyDirectories()
		for _, node := range c.nodes {
			copyDirectory(c.t, filepath.Join(snapshots, node.name), node.dataDirectory)
		}
	}
}

// rollBackKeyNodes creates halina during an outage, and restarts the key nodes on older copies while the mirrors are stopped.
func (c *mirroredCluster) rollBackKeyNodes(isCopyInOutage bool) wire.StorageID {
	mount := c.unmountRepository()
	if isCopyInOutage {
		c.createUser("marek")
	}
	rollBack := c.saveKeyDirectories()
	storageID := c.createUser("halina")
	rollBack()
	stopMirrors(c.mirrors...)
	mount()
	c.startNodes(c.nodes...)
	return storageID
}

func (c *mirroredCluster) waitForMirrorConflict() {
	testutil.WaitUntil(c.t, testTimeout, "the leader stops serving", func() bool {
		status := c.getStatus()
		return !status.RootOpen && strings.Contains(status.Archive.LastError, "was rolled back")
	})
}

func TestRolledBackKeyNodesWaitForTheMarkedMirrors(t *testing.T) {
	for _, isCopyInOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopyInOutage=", isCopyInOutage), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				storageID := c.rollBackKeyNodes(isCopyInOutage)
				for range 2 { // The second leader must not trust the first.
					time.Sleep(comparisonTimeout)
					ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
					_, err := c.client.LookupKey(ctx, "halina")
					cancel()
					requireErrorClass(t, err, wire.ErrUnavailable)
					if status := c.getStatus().Archive; status.Recoverable {
						t.Fatalf("archive status = %+v, expected an unrecoverable archive", status)
					}
					leader := c.findLeader()
					c.stopNodes(leader)
					c.startNodes(leader)
				}
				c.startMirrors(c.mirrors...)
				c.waitForMirrorConflict()
				c.loseKeyDirectories()
				testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
				c.startNodes(c.nodes...)
				c.requireLive("halina", storageID)
			})
		})
	}
}

func TestDeletionOfTheMirrorsAcceptsARollback(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.rollBackKeyNodes(false)
		c.startMirrors(c.mirrors...)
		c.waitForMirrorConflict()
		for _, node := range c.mirrors {
			testutil.RequireNoError(t, os.RemoveAll(node.getPath()))
		}
		c.waitForMirrors()
		c.stopNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.createUser("after-restart")
	})
}

func TestColdStartAfterAnOutageNeedsTwoMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		mount := c.unmountRepository()
		storageID := c.createUser("halina")
		c.stopNodes(c.nodes...)
		stopMirrors(c.mirrors[0])
		mount()
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
		c.eraseUser("halina")
	})
}

func TestNamedMirrorHidesNoLoss(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.createUser("marek")
		time.Sleep(2 * segmentInterval)
		stopMirrors(c.mirrors[0])
		c.createUser("halina")
		c.createUser("zofia")
		time.Sleep(2 * segmentInterval)
		c.loseKeyDirectories()
		stopMirrors(c.mirrors[1:]...)
		paths := c.listMirrorPaths()
		requireResult := func(expected error, config RecoveryConfig) Recovery {
			t.Helper()
			config.Settings, config.SealStore, config.DataDirectory = c.settings, c.openStore(c.nodes[0]), t.TempDir()
			recovery, err := Recover(c.ctx, config)
			requireErrorClass(t, err, expected)
			return recovery
		}
		removeSegment := func(root string) {
			segments := listSegments(root)
			testutil.RequireNoError(t, os.Remove(segments[len(segments)-2]))
		}

		removeSegment(c.settings.BackupRepository)
		requireResult(archive.ErrGap, RecoveryConfig{Mirrors: paths[:1]})
		if recovery := requireResult(nil, RecoveryConfig{Mirrors: paths[1:2]}); recovery.UserCount != 3 || recovery.NeedsAdoption {
			t.Errorf("recovery from an intact mirror = %+v, expected 3 users and no adoption", recovery)
		}

		c.deleteArchive()
		requireResult(ErrMirrorsMissing, RecoveryConfig{Mirrors: paths[:1]})
		if recovery := requireResult(nil, RecoveryConfig{Mirrors: paths[:1], AllowsMissingMirrors: true}); !recovery.LacksMirrors || !recovery.NeedsAdoption {
			t.Errorf("recovery from a stale mirror = %+v, expected a warning and an adoption", recovery)
		}
		removeSegment(paths[1])
		requireResult(archive.ErrGap, RecoveryConfig{Mirrors: paths[:2], AllowsMissingMirrors: true})
		if recovery := requireResult(nil, RecoveryConfig{Mirrors: paths}); recovery.UserCount != 3 {
			t.Errorf("recovery from all mirrors = %+v, expected 3 users", recovery)
		}
	})
}

func TestSecondRecoveryDoesNotFollowTheMirrorsOfAnOutdatedOne(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		t.Run(fmt.Sprint("hasConflict=", hasConflict), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				directory := c.settings.BackupRepository
				copyDirectory(t, directory, directory+".old")
				storageID := c.createUser("halina")
				c.loseKeyDirectories()
				stopMirrors(c.mirrors...)
				mount := c.unmountRepository()
				testutil.RequireNoError(t, os.Rename(directory+".old", directory))
				testutil.RequireValue(c.recoverAll(RecoveryConfig{AllowsMissingMirrors: true}))
				c.startMirrors(c.mirrors...)
				c.startNodes(c.nodes...)
				c.waitForMirrors()
				time.Sleep(maxTailCheckAge) // An idle leader writes no segment to the next repository.
				if !hasConflict {
					c.stopNodes(c.nodes...)
				}
				testutil.RequireNoError(t, os.Rename(directory, directory+".old"))
				mount()
				time.Sleep(maxTailCheckAge)
				c.loseKeyDirectories()
				config := RecoveryConfig{Mirrors: c.listMirrorPaths()}
				if !hasConflict {
					_, err := c.recoverAll(config)
					requireErrorClass(t, err, ErrForked)
					config.AllowsMissingMirrors = true
				}
				if recovery := testutil.RequireValue(c.recoverAll(config)); recovery.ForkedMirror == "" || recovery.Mirror != "" {
					t.Fatalf("recovery = %+v, expected one from the repository that names a forked mirror", recovery)
				}
				c.startNodes(c.nodes...)
				c.requireLive("halina", storageID)
				c.waitForMirrors()
			})
		})
	}
}

func TestMirrorsHaveEveryAcknowledgedChange(t *testing.T) {
	for name, change := range map[string]func(*mirroredCluster){
		"creation": func(c *mirroredCluster) { c.createUser("marek") },
		"hold": func(c *mirroredCluster) {
			testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange("halina"), IsHeld: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				c.createUser("halina")
				change(c)
				stopMirrors(c.mirrors...)
				userCount := c.getStatus().UserCount
				c.loseKeyDirectories()
				c.deleteArchive()
				if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()})); recovery.UserCount != userCount {
					t.Fatalf("recovery = %+v, expected %d users", recovery, userCount)
				}
				c.startNodes(c.nodes...)
				testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
				page := testutil.RequireValue(c.client.ListSchedules(c.ctx, keyapi.ScheduleQuery{ListsHolds: true}))
				if isHeld := len(page.Schedules) == 1; isHeld != (name == "hold") {
					t.Errorf("holds after the recovery = %+v", page.Schedules)
				}
			})
		})
	}
}

func TestUsersOfAnOutageBeforeTheFirstMirrorsSurviveARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := &mirroredCluster{testCluster: startCluster(t, 3)}
		c.waitForPins(c.nodes...)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		mount := c.unmountRepository()
		storageID := c.createUser("halina")
		c.addMirrors(3)
		for _, node := range c.nodes {
			c.stopNodes(node)
			c.startNodes(node)
			c.waitUntilHealthy(c.nodes...)
		}
		time.Sleep(maxTailCheckAge)
		c.loseKeyDirectories()
		mount()
		_, err := c.recoverAll(RecoveryConfig{})
		requireErrorClass(t, err, ErrMirrorsMissing)
		testutil.RequireValue(c.recoverAll(RecoveryConfig{ListStorageAddresses: func([]byte) []string { return c.listMirrorPaths() }}))
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
	})
}

func TestRollbackFlagOfOneHostRequiresAnAdoption(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitForPins(c.nodes...)
		storageID := c.createUser("halina")
		c.stopNodes(c.nodes...)
		c.removeDataDirectories(c.nodes...)
		started := make(chan *node, 2)
		c.instrumentNode = func(n *node) { started <- n }
		for index, node := range c.nodes[:2] {
			testutil.RequireValue(Recover(c.ctx, RecoveryConfig{
				Settings: c.settings, SealStore: c.openStore(node), DataDirectory: node.dataDirectory, AllowsRollback: index == 0,
			}))
		}
		c.startNodes(c.nodes[:2]...)
		c.requireLive("halina", storageID)
		for range 2 {
			if origin := (<-started).current.Load().logic.Record.Get().Bootstrap.Origin; !origin.MayLackChanges {
				t.Errorf("origin = %+v, expected MayLackChanges", origin)
			}
		}
	})
}
