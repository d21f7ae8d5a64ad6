package keyservice

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRecoveryFromLaggingMirrorsIsRefused(t *testing.T) {
	for name, change := range map[string]func(*mirroredCluster){
		"creation": func(c *mirroredCluster) { c.createUser("marek") },
		"hold":     func(c *mirroredCluster) { c.changeHold("halina", true) },
	} {
		for _, isCaughtUp := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isCaughtUp=", isCaughtUp), func(t *testing.T) {
				virtualtime.Run(t, func(t *testing.T) {
					c := startMirroredCluster(t, 3)
					c.createUser("halina")
					stopMirrors(c.mirrors[:2]...)
					change(c)
					expected := ErrMirrorsMissing
					if isCaughtUp {
						c.startMirrors(c.mirrors[:2]...)
						c.waitForMirrors()
						time.Sleep(time.Second)
						expected = nil
					}
					c.loseKeyDirectories()
					stopMirrors(c.mirrors...)
					testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true})) // The repository needs no mirror.
					c.deleteArchive()
					for _, paths := range [][]string{c.listMirrorPaths()[:2], c.listMirrorPaths()} {
						_, err := c.recoverAll(RecoveryConfig{Mirrors: paths, IsDrill: true})
						requireErrorClass(t, err, expected)
					}
				})
			})
		}
	}
}

func TestFlappingMirrorsCostFewWritesOfTheSealStores(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3, useTPMs)
		countWrites := func() uint64 { return testutil.RequireValue(seal.Open(c.nodes[0].device.Clone())).WriteCount() }
		time.Sleep(time.Second)
		initialCount := countWrites()
		for index := range 8 {
			stopMirrors(c.mirrors[:2]...)
			c.createUser(fmt.Sprint("user-", index))
			c.startMirrors(c.mirrors[:2]...)
			time.Sleep(time.Second)
		}
		if count := countWrites() - initialCount; count > 2 {
			t.Errorf("the seal store was written %d times, expected at most 2", count)
		}
	})
}

func TestDrillRefusesACopyFromBeforeTheFirstMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, oldRepository := startUnmirroredCluster(t), t.TempDir()
		c.stopNodes(c.nodes...)
		copyDirectory(t, c.settings.BackupRepository, oldRepository)
		c.addMirrors(3)
		c.startNodes(c.nodes...)
		c.waitForMirrors()
		time.Sleep(time.Second)
		c.stopNodes(c.nodes...)
		testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true}))
		c.settings.BackupRepository = oldRepository
		_, err := c.recoverAll(RecoveryConfig{IsDrill: true})
		requireErrorClass(t, err, archive.ErrRolledBack)
	})
}

func TestEveryMirrorHasTheLastChangeOfAStoppedLeader(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.network.SetDelay(c.mirrors[0].endpoint.ID(), finalWriteTimeout/8)
		stopMirrors(c.mirrors[0])
		c.startMirrors(c.mirrors[0])
		time.Sleep(maxTailCheckAge)
		c.createUser("marek")
		c.createUser("halina")
		c.loseKeyDirectories()
		stopMirrors(c.mirrors...)
		c.deleteArchive()
		recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()[:1], AllowsMissingMirrors: true}))
		if recovery.UserCount != 2 {
			t.Errorf("recovery from the slowest mirror = %+v, expected 2 users", recovery)
		}
	})
}

func TestKeyNodeIsReplacedWithoutTheRepository(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		storageID, mount := c.createUser("halina"), c.unmountRepository()
		retired, successor := c.nodes[0], c.addNode()
		c.stopNodes(retired)
		successor.replaces, c.nodes = retired.name, c.nodes[1:]
		c.startNodes(successor)
		c.waitUntilHealthy(c.nodes...)
		c.createUser("marek")
		time.Sleep(maxTailCheckAge)

		c.loseKeyDirectories()
		mount()
		if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()})); recovery.UserCount != 2 {
			t.Fatalf("recovery = %+v, expected 2 users", recovery)
		}
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
		c.eraseUser("halina")
	})
}

func (c *mirroredCluster) requireRefusedRecovery(mirrorPaths []string) {
	c.t.Helper()
	c.loseKeyDirectories()
	stopMirrors(c.mirrors...)
	c.deleteArchive()
	_, err := c.recoverAll(RecoveryConfig{Mirrors: mirrorPaths})
	requireErrorClass(c.t, err, ErrMirrorsMissing)
}

func TestCreationThatAReturningRepositoryStoresMarksTheLag(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		stopMirrors(c.mirrors[:2]...)
		time.AfterFunc(mirrorWaitTimeout/2, c.unmountRepository())
		testutil.RequireValue(c.client.CreateUsers(c.ctx, []string{"halina"}))
		c.requireRefusedRecovery(c.listMirrorPaths()[:2])
	})
}

func TestRecoveryFromReplacedMirrorsIsRefused(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 5)
		stopMirrors(c.mirrors[:2]...)
		time.Sleep(mirrorFailureTimeout + maxTailCheckAge)
		c.waitForMirrors()
		c.createUser("halina")
		c.stopNodes(c.nodes...)
		testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true}))
		c.requireRefusedRecovery(c.listMirrorPaths()[:2])
	})
}

func TestLaggingMirrorsVerifyNoHistory(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		stopMirrors(c.mirrors...)
		c.createUser("marek")
		rollBack := c.saveKeyDirectories()
		c.createUser("halina")
		rollBack()
		c.unmountRepository()
		c.startMirrors(c.mirrors...)
		c.startNodes(c.nodes...)
		time.Sleep(comparisonTimeout)
		_, err := c.lookupStorageID("halina")
		requireErrorClass(t, err, wire.ErrUnavailable)
	})
}

func TestAllMirrorsVerifyAHistoryWhileOneOfThemHasEachChange(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("isRolledBack=", isRolledBack), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				stopMirrors(c.mirrors[:2]...)
				c.createUser("marek")
				rollBack := c.saveKeyDirectories()
				stopMirrors(c.mirrors[2])
				if isRolledBack {
					c.createUser("halina") // No mirror has her, so the seal stores record another generation.
				}
				rollBack()
				c.unmountRepository()
				c.startMirrors(c.mirrors[:2]...)
				c.startNodes(c.nodes...)
				time.Sleep(comparisonTimeout)
				_, err := c.lookupStorageID("halina")
				requireErrorClass(t, err, wire.ErrUnavailable)

				c.startMirrors(c.mirrors[2])
				if isRolledBack {
					c.waitForMirrorConflict()
				} else {
					c.createUser("halina")
				}
			})
		})
	}
}
