package keyservice

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// recoverFromOutdatedCopy runs change after copying the repository, and recovers from that copy while the mirrors are stopped.
func (c *mirroredCluster) recoverFromOutdatedCopy(config RecoveryConfig, change func()) {
	directory := c.settings.BackupRepository
	time.Sleep(maxTailCheckAge)
	synctest.Wait() // No node writes until the virtual clock advances.
	copyDirectory(c.t, directory, directory+".old")
	change()
	c.loseKeyDirectories()
	stopMirrors(c.mirrors...)
	testutil.RequireNoError(c.t, os.RemoveAll(directory))
	testutil.RequireNoError(c.t, os.Rename(directory+".old", directory))
	testutil.RequireValue(c.recoverAll(config))
	c.startNodes(c.nodes...)
}

func (c *mirroredCluster) waitForOutdatedRecovery() {
	testutil.WaitUntil(c.t, testTimeout, "the leader reports an outdated recovery", func() bool {
		status := c.getStatus()
		return !status.RootOpen && strings.Contains(status.Archive.LastError, "read an outdated archive")
	})
}

func TestRecoveryFromAnOutdatedCopyWaitsForTheMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.createUser("marek")
		erasedID := c.createUser("zofia")
		var storageID wire.StorageID
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {
			storageID = c.createUser("halina")
			testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange("marek"), IsHeld: true}))
			// Without a fence no seal round follows, and only the mirrors record the request.
			c.storage.setUnavailable(erasedID.Partition(testPartitionCount))
			c.requestErasures("zofia")
		})
		for range 2 { // The second leader must not trust the first.
			time.Sleep(comparisonTimeout)
			for _, userID := range []string{"halina", "zofia"} {
				ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
				_, err := c.client.LookupKey(ctx, userID)
				cancel()
				requireErrorClass(t, err, wire.ErrUnavailable)
			}
			leader := c.findLeader()
			c.stopNodes(leader)
			c.startNodes(leader)
		}
		c.startMirrors(c.mirrors...)
		c.waitForOutdatedRecovery()
		c.loseKeyDirectories()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
		c.startNodes(c.nodes...)
		testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
		c.requireLive("halina", storageID)
		c.storage.setUnavailable()
		c.waitForReceipt("zofia")
		if page := testutil.RequireValue(c.client.ListSchedules(c.ctx, keyapi.ScheduleQuery{ListsHolds: true})); len(page.Schedules) != 1 {
			t.Errorf("holds after the second recovery = %+v, expected 1", page.Schedules)
		}
	})
}

func TestOutdatedCopyIsFoundInMirrorsThatItDoesNotName(t *testing.T) {
	for _, version := range []wire.ClusterVersion{wire.ClusterVersion5, wire.MaxClusterVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 6, func(started *testCluster) {
					started.settings.InitialVersion = version
					if version >= wire.ClusterVersion6 {
						useTPMs(started) // File stores record each step of the lag, and refuse the copy.
					}
					started.instrumentNode = func(n *node) { n.GetClusterVersion = func() wire.ClusterVersion { return version } }
				})
				if version >= wire.ClusterVersion6 {
					// The recovery itself would refuse a copy from before the lag that the seal stores record.
					stopMirrors(c.mirrors[:3]...)
					c.createUser("marek")
				}
				c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {
					stopMirrors(c.mirrors[:3]...)
					time.Sleep(2 * mirrorFailureTimeout)
					c.startMirrors(c.mirrors[:3]...)
					time.Sleep(4 * formerMirrorInterval)
					c.ctx = newTestContext(t)
					c.createUser("halina")
				})
				c.startMirrors(c.mirrors[:3]...)
				time.Sleep(2 * comparisonTimeout)
				c.startMirrors(c.mirrors[3:]...)
				c.waitForOutdatedRecovery()
			})
		})
	}
}

func TestDeletionOfTheMirrorsAcceptsAnOutdatedRecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() { c.createUser("halina") })
		c.startMirrors(c.mirrors...)
		c.waitForOutdatedRecovery()
		for _, path := range c.listMirrorPaths() {
			testutil.RequireNoError(t, os.RemoveAll(path))
		}
		c.waitForMirrors()
		c.createUser("marek")
		c.eraseUser("marek")
	})
}

func TestRecoveryFromTheCurrentRepositoryContinuesWithTwoMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.createUser("halina")
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {})
		segments := listSegments(c.mirrors[0].getPath())
		forged := filepath.Join(filepath.Dir(segments[0]), "manifest-00000000000000999999-00000000-000001")
		testutil.RequireNoError(t, os.WriteFile(forged, []byte("forged"), 0o600))
		c.startMirrors(c.mirrors...)
		c.eraseUser("halina")
	})
}

func TestMirrorKeepsTheChangesThatARecoveryGaveUp(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.recoverFromOutdatedCopy(RecoveryConfig{AllowsMissingMirrors: true}, func() { c.createUser("halina") })
		expectedCount := len(listSegments(c.mirrors[0].getPath()))
		c.startMirrors(c.mirrors...)
		c.waitForMirrors()
		time.Sleep(maxTailCheckAge)
		if count := len(listSegments(c.mirrors[0].getPath())); count != expectedCount || count == 0 {
			t.Errorf("the mirror has %d segments of the first incarnation, expected %d", count, expectedCount)
		}
	})
}

// recoverWithoutTheNewerMirror leaves the user "halina" only on the first mirror, which returns after the two others have agreed.
func (c *mirroredCluster) recoverWithoutTheNewerMirror() (storageID wire.StorageID) {
	// TPMs would expose a copy from before the first change that the mirrors lack, and file stores one from before any.
	stopMirrors(c.mirrors[1:]...)
	c.createUser("zofia")
	c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {
		storageID = c.createUser("halina")
		time.Sleep(time.Second) // The creation does not wait for a minority of the mirrors.
	})
	c.startMirrors(c.mirrors[1:]...)
	c.waitUntilHealthy(c.nodes...)
	c.createUser("marek")
	c.startMirrors(c.mirrors[0])
	testutil.WaitUntil(c.t, testTimeout, "the status names the newer mirror", func() bool { return len(c.getStatus().Archive.NewerMirrors) == 1 })
	c.waitForMirrors()
	return storageID
}

func TestStatusNamesALateNewerMirrorUntilItIsDeleted(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3, useTPMs)
		c.recoverWithoutTheNewerMirror()
		testutil.RequireNoError(t, os.RemoveAll(c.mirrors[0].getPath()))
		testutil.WaitUntil(t, testTimeout, "the status names no newer mirror", func() bool { return len(c.getStatus().Archive.NewerMirrors) == 0 })
	})
}

func TestLateNewerMirrorRecoversItsUsers(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3, useTPMs)
		storageID := c.recoverWithoutTheNewerMirror()
		c.loseKeyDirectories()
		// These are the steps of docs/operations/disaster-recovery.md.
		c.deleteArchive()
		earlier := filepath.Dir(listSegments(c.mirrors[0].getPath())[0])
		copyDirectory(t, earlier, filepath.Join(c.settings.BackupRepository, strings.TrimPrefix(earlier, c.mirrors[0].getPath())))
		testutil.RequireValue(c.recoverAll(RecoveryConfig{AllowsMissingMirrors: true}))
		c.startNodes(c.nodes...)
		testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
		c.requireLive("halina", storageID)
		c.eraseUser("halina")
	})
}

func TestCopyFromBeforeClusterVersion5IsComparedWithTheMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := &mirroredCluster{}
		var version atomic.Uint32
		version.Store(uint32(wire.ClusterVersion4))
		startCluster(t, 3, func(started *testCluster) {
			c.testCluster, started.settings.InitialVersion = started, wire.ClusterVersion4
			c.instrumentNode = func(n *node) {
				n.GetClusterVersion = func() wire.ClusterVersion { return wire.ClusterVersion(version.Load()) }
			}
			c.addMirrors(3)
		})
		c.waitForPins(c.nodes...)
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {
			version.Store(uint32(wire.ClusterVersion5))
			c.waitForMirrors()
			c.createUser("halina")
		})
		time.Sleep(comparisonTimeout)
		c.startMirrors(c.mirrors...)
		c.waitForOutdatedRecovery()
	})
}

func TestGatewaysGetNoAccessKeysBeforeTheMirrorsAreCompared(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, revoked := startMirroredCluster(t, 3), wire.GenerateAccessKey(wire.AllPermissions)
		testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, revoked))
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {
			testutil.RequireNoError(t, c.client.RevokeAccessKey(c.ctx, revoked.ID))
			testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		})
		time.Sleep(comparisonTimeout)
		gateway := transport.NewLeaderClient(c.network.AddEndpoint("gateway-2", wire.RoleGateway))
		for method, request := range map[wire.Method]any{
			keyapi.MethodRenewLease:      keyapi.LeaseRequest{Session: "session"},
			keyapi.MethodListAccessKeys:  struct{}{},
			keyapi.MethodCreateAccessKey: wire.GenerateAccessKey(wire.AllPermissions),
		} {
			if _, err := callWithTimeout[any](c.ctx, 2*time.Second, gateway, method, request); err == nil || !strings.Contains(err.Error(), "--storage-lost") {
				t.Errorf("method %#x = %v, expected a refusal that names --storage-lost", method, err)
			}
		}
		c.startMirrors(c.mirrors...)
		c.waitForOutdatedRecovery()
	})
}

func TestSecondRecoveryGivesUpLostStorageNodes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		storageID := c.createUser("halina")
		c.recoverFromOutdatedCopy(RecoveryConfig{}, func() {})
		time.Sleep(comparisonTimeout)
		c.loseKeyDirectories()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{AllowsMissingMirrors: true}))
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
		c.createUser("marek")
	})
}

func TestOverdueErasureLeavesAnUncomparedMirrorOpenable(t *testing.T) {
	for name, areMirrorsStarted := range map[string]bool{"stopped mirrors": false, "reported conflict": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				// Without a fence the erasure stays pending, and no seal round follows the copy.
				c.storage.setUnavailable(c.createUser("zofia").Partition(testPartitionCount))
				c.requestErasures("zofia")
				time.Sleep(70 * time.Second) // The request gets a checkpoint of its own after a minute.
				c.ctx = newTestContext(t)
				var storageID wire.StorageID
				c.recoverFromOutdatedCopy(RecoveryConfig{}, func() { storageID = c.createUser("halina") })
				c.stopNodes(c.nodes...)
				time.Sleep(erasure.MirrorTimeout)
				c.storage.setUnavailable()
				c.startNodes(c.nodes...)
				if areMirrorsStarted {
					time.Sleep(2 * comparisonTimeout)
					c.startMirrors(c.mirrors...)
				}
				time.Sleep(5 * time.Minute)

				c.ctx = newTestContext(t)
				c.loseKeyDirectories()
				testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
				if !areMirrorsStarted {
					c.startMirrors(c.mirrors...)
				}
				c.startNodes(c.nodes...)
				testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
				c.requireLive("halina", storageID)
				c.waitForReceipt("zofia")
				c.requireErased("zofia")
			})
		})
	}
}
