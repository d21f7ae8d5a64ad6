package keyservice

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// startUnmirroredCluster starts key nodes that write no mirror, like release 0.5.0, until they restart after addMirrors.
func startUnmirroredCluster(t *testing.T) *mirroredCluster {
	c := &mirroredCluster{testCluster: startCluster(t, 3)}
	c.waitForPins(c.nodes...)
	c.createUser("marek")
	testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
	return c
}

// restartKeyNodes stops all key nodes at once, which leaves the history unverified until the repository answers.
func (c *mirroredCluster) restartKeyNodes() {
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
}

// requireRecoveryFromMirrors checks that a recovery fails without the mirrors, and finds halina with them.
func (c *mirroredCluster) requireRecoveryFromMirrors(storageID wire.StorageID) {
	c.t.Helper()
	_, err := c.recoverAll(RecoveryConfig{})
	requireErrorClass(c.t, err, ErrMirrorsMissing)
	testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
	c.startNodes(c.nodes...)
	c.requireLive("halina", storageID)
}

func TestUnverifiedHistoryRequiresItsFirstMirrors(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("isRolledBack=", isRolledBack), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startUnmirroredCluster(t)
				mount := c.unmountRepository()
				rollBack := c.saveKeyDirectories()
				storageID := c.createUser("halina")
				c.addMirrors(3)
				c.restartKeyNodes()
				time.Sleep(maxTailCheckAge)
				if isRolledBack {
					// The repository agrees with this history, so only the seal stores protect the mirrors.
					rollBack()
					mount()
					c.startNodes(c.nodes...)
					c.waitForMirrorConflict()
				} else {
					c.stopNodes(c.nodes...)
					mount()
				}
				c.loseKeyDirectories()
				c.requireRecoveryFromMirrors(storageID)
			})
		})
	}
}

// A repository that hangs counts as failing only after maxTailCheckAge, so a second generation can start first.
func TestMirrorsThatReplaceTheFirstOnesDuringAnOutageAreRequired(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startUnmirroredCluster(t)
		c.instrumentNode = func(n *node) {
			files := &blockingRepository{Repository: n.archive.Repository}
			files.blocksSegments.Store(true)
			files.blocksBases.Store(true)
			n.archive.Repository = files
		}
		c.restartKeyNodes()
		storageID := c.createUser("halina")
		c.addMirrors(4)
		c.restartKeyNodes()
		var first []keyapi.MirrorStatus
		testutil.WaitUntil(t, testTimeout, "the first mirrors are current", func() bool {
			status := c.getStatus().Archive
			first = status.Mirrors
			return status.CountCurrentMirrors() == 3
		})
		c.storage.mutex.Lock()
		c.storage.partitions = c.storage.partitions[1:]
		c.storage.mutex.Unlock()
		time.Sleep(2 * mirrorChoiceInterval)
		if status := c.getStatus().Archive; status.NeedsMirrors || slices.Equal(status.Mirrors, first) {
			t.Fatalf("archive status = %+v, expected mirrors other than %+v that are not yet required", status, first)
		}
		time.Sleep(maxTailCheckAge + time.Second)
		c.loseKeyDirectories()
		c.instrumentNode = nil
		c.requireRecoveryFromMirrors(storageID)
	})
}

// Key nodes that were rolled back during an outage find no mirror that could contradict them, and write the first ones.
func TestFirstMirrorsOfRolledBackKeyNodesDoNotReplaceTheRepository(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		t.Run(fmt.Sprint("hasConflict=", hasConflict), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startUnmirroredCluster(t)
				rollBack := c.saveKeyDirectories()
				storageID := c.createUser("halina")
				rollBack()
				mount := c.unmountRepository()
				c.addMirrors(3)
				c.startNodes(c.nodes...)
				for range 10 { // The mirrors then reach further than the repository.
					testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, wire.GenerateAccessKey(wire.AllPermissions)))
				}
				time.Sleep(maxTailCheckAge)
				if !hasConflict {
					c.stopNodes(c.nodes...)
				}
				mount()
				time.Sleep(maxTailCheckAge)
				c.loseKeyDirectories()
				config := RecoveryConfig{Mirrors: c.listMirrorPaths()}
				expected := ErrForked
				if hasConflict {
					expected = ErrMirrorsMissing // The seal stores have recorded a generation of the abandoned history.
				}
				_, err := c.recoverAll(config)
				requireErrorClass(t, err, expected)
				config.AllowsMissingMirrors = true
				recovery, err := c.recoverAll(config)
				if err != nil || recovery.UserCount != 2 || recovery.ForkedMirror == "" {
					t.Fatalf("recovery = %+v with error %v, expected 2 users and a forked mirror", recovery, err)
				}
				c.startNodes(c.nodes...)
				c.requireLive("halina", storageID)
				c.createUser("zofia")
			})
		})
	}
}
