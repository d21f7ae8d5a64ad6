package keyservice

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// saveRepository returns a function that deletes the files written since, as the rollback of a snapshot does.
func (c *mirroredCluster) saveRepository() (rollBack func()) {
	saved := listSegments(c.settings.BackupRepository)
	return func() {
		for _, segment := range listSegments(c.settings.BackupRepository) {
			if !slices.Contains(saved, segment) {
				testutil.RequireNoError(c.t, os.Remove(segment))
			}
		}
	}
}

// replaceRepository mounts an empty repository. A recovery needs its marker, because these clusters run no controller.
func (c *mirroredCluster) replaceRepository() {
	c.settings.BackupRepository = c.t.TempDir()
	testutil.RequireNoError(c.t, writeBackupMarker(c.ctx, c.settings))
}

// requireGatewaysRefused checks for duration that a gateway gets neither a lease nor the key of userID.
func (c *mirroredCluster) requireGatewaysRefused(userID string, duration time.Duration) {
	c.t.Helper()
	gateway := transport.NewLeaderClient(c.network.AddEndpoint("gateway-2", wire.RoleGateway))
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		_, err := callWithTimeout[any](c.t.Context(), time.Second, gateway, keyapi.MethodRenewLease, keyapi.LeaseRequest{Session: "session"})
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		_, lookupErr := c.client.LookupKey(ctx, userID)
		if cancel(); err == nil || lookupErr == nil {
			c.t.Fatalf("lease renewal = %v and key lookup = %v, expected two refusals", err, lookupErr)
		}
	}
	c.ctx = newTestContext(c.t)
}

func (c *mirroredCluster) changeHold(userID string, isHeld bool) {
	c.t.Helper()
	testutil.RequireValue(c.client.ChangeHolds(c.ctx, keyapi.HoldChange{UsersChange: c.newChange(userID), IsHeld: isHeld}))
}

// Only the mirrors have the changes after the copy of the data directories, and no seal store has recorded a generation.
func TestRolledBackKeyNodesKeepAndObeyNewerMirrors(t *testing.T) {
	for _, repository := range []string{"unmounted", "confirmed", "rolled back"} {
		for _, areMirrorsLate := range []bool{false, true} {
			t.Run(fmt.Sprint(repository, ", areMirrorsLate=", areMirrorsLate), func(t *testing.T) {
				virtualtime.Run(t, func(t *testing.T) { checkRollbackBehindMirrors(t, repository, areMirrorsLate) })
			})
		}
	}
}

func checkRollbackBehindMirrors(t *testing.T, repository string, areMirrorsLate bool) {
	c := startMirroredCluster(t, 6)
	c.createUser("marek")
	rollBack, rollBackRepository := c.saveKeyDirectories(), c.saveRepository()
	storageID := c.createUser("halina")
	rollBack()
	switch rollBackRepository(); repository {
	case "unmounted":
		c.unmountRepository()
	case "confirmed":
		c.deleteArchive()
	}
	if areMirrorsLate {
		stopMirrors(c.mirrors[:3]...)
	}
	c.startNodes(c.nodes...)
	if repository == "confirmed" {
		if err := ConfirmArchive(c.ctx, c.settings); (err == nil) != areMirrorsLate {
			t.Fatalf("ConfirmArchive = %v, expected a refusal exactly if the mirrors answer", err)
		}
	}
	if areMirrorsLate && repository == "unmounted" {
		c.requireGatewaysRefused("marek", mirrorFailureTimeout+comparisonTimeout)
	}
	if areMirrorsLate {
		time.Sleep(comparisonTimeout)
		c.startMirrors(c.mirrors[:3]...)
		c.waitForMirrorConflict()
	}
	c.requireGatewaysRefused("marek", 2*comparisonTimeout)

	// Neither another leader nor the absence of the mirrors ends the conflict.
	stopMirrors(c.mirrors[:3]...)
	c.restartKeyNodes()
	c.requireGatewaysRefused("marek", 2*comparisonTimeout)

	c.loseKeyDirectories()
	c.replaceRepository()
	testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()[:3]}))
	c.startNodes(c.nodes...)
	c.requireLive("halina", storageID)
}

func TestRollbackThatTheRepositoryDoesNotShowReusesNoPosition(t *testing.T) {
	for _, areMirrorsSeen := range []bool{false, true} {
		t.Run(fmt.Sprint("areMirrorsSeen=", areMirrorsSeen), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startMirroredCluster(t, 3)
				storageID := c.createUser("halina")
				rollBack, rollBackRepository := c.saveKeyDirectories(), c.saveRepository()
				for index := range 40 {
					c.changeHold("halina", index%2 == 0)
				}
				rollBack()
				if rollBackRepository(); areMirrorsSeen {
					c.startNodes(c.nodes...)
					c.waitForMirrorConflict()
					c.stopNodes(c.nodes...)
				}
				for _, path := range c.listMirrorPaths() {
					testutil.RequireNoError(t, os.RemoveAll(path))
				}
				if !areMirrorsSeen {
					c.deleteArchive()
				}
				if c.startNodes(c.nodes...); !areMirrorsSeen {
					testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
				}
				if c.changeHold("halina", true); !c.storage.isHeld(storageID) {
					t.Error("the partition ignored an acknowledged hold")
				}
			})
		})
	}
}

func TestTwoMirrorsVerifyAColdStart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		liveID, dueID := c.createUser("halina"), c.createUser("zofia")
		testutil.RequireValue(c.client.SubmitErasures(c.ctx, keyapi.ErasureSubmission{UsersChange: c.newChange("zofia"), Delay: 2 * comparisonTimeout}))
		time.Sleep(maxTailCheckAge)
		c.unmountRepository()
		stopMirrors(c.mirrors[:2]...)
		c.restartKeyNodes()
		time.Sleep(2 * comparisonTimeout)
		// One mirror suffices only for the users that the state knows.
		c.requireLive("halina", liveID)
		c.requireLive("zofia", dueID)

		c.startMirrors(c.mirrors[0])
		c.createUser("marek")
		testutil.WaitUntil(t, testTimeout, "the due erasure starts", func() bool { return c.storage.isFenced(dueID) })
		c.restartKeyNodes()
		c.createUser("olga")
	})
}

func TestMirrorsOfAnUnverifiedHistoryDoNotVerifyIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startUnmirroredCluster(t)
		rollBack := c.saveKeyDirectories()
		c.createUser("halina")
		rollBack()
		c.unmountRepository()
		c.addMirrors(3)
		for range 2 {
			c.restartKeyNodes()
			time.Sleep(2 * comparisonTimeout)
			_, err := c.lookupStorageID("halina")
			requireErrorClass(t, err, wire.ErrUnavailable)
		}
	})
}

func TestForgedMirrorFileStopsNoColdStart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.createUser("halina")
		c.stopNodes(c.nodes...)
		directory := filepath.Dir(listSegments(c.settings.BackupRepository)[0])
		relative := testutil.RequireValue(filepath.Rel(c.settings.BackupRepository, directory))
		forged := filepath.Join(c.mirrors[0].getPath(), relative, "manifest-00000000000000999999-00000000-000001")
		testutil.RequireNoError(t, os.WriteFile(forged, []byte("forged"), 0o600))
		c.startNodes(c.nodes...)
		c.eraseUser("halina")
	})
}

// holdWithRolledBackVoter acknowledges a hold of halina, whose erasure is scheduled, on two key nodes. It then stops
// one of them, rolls the other back, and reconnects the third, which has run throughout. The repository is unmounted.
func (c *mirroredCluster) holdWithRolledBackVoter() (stopped *testNode) {
	testutil.RequireValue(c.client.SubmitErasures(c.ctx, keyapi.ErasureSubmission{UsersChange: c.newChange("halina"), Delay: 3 * comparisonTimeout}))
	stopped = c.findLeader()
	followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == stopped })
	rolledBack, stale, snapshot := followers[0], followers[1], filepath.Join(c.t.TempDir(), "snapshot")
	time.Sleep(comparisonTimeout)
	c.network.Isolate(stale.endpoint.ID())
	time.Sleep(comparisonTimeout)
	synctest.Wait() // No node writes until the virtual clock advances.
	copyDirectory(c.t, rolledBack.dataDirectory, snapshot)
	c.changeHold("halina", true)
	c.stopNodes(rolledBack, stopped)
	c.removeDataDirectories(rolledBack)
	copyDirectory(c.t, snapshot, rolledBack.dataDirectory)
	c.unmountRepository()
	time.Sleep(2 * comparisonTimeout)
	c.network.Heal()
	c.startNodes(rolledBack)
	return stopped
}

func TestLeaderOfARolledBackVoterErasesNoHeldUser(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		storageID := c.createUser("halina")
		c.holdWithRolledBackVoter()
		stopMirrors(c.mirrors...) // The voter finds no copy that contradicts the candidate.
		c.requireGatewaysRefused("halina", 3*comparisonTimeout)
		c.startMirrors(c.mirrors...)
		c.waitForMirrorConflict()
		if c.storage.isFenced(storageID) {
			t.Error("the held user is fenced")
		}
	})
}

func TestRepositoryThatIsHarmlesslyAheadOfARecoveryIsNoConflict(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		storageID := c.createUser("halina")
		time.Sleep(maxTailCheckAge)
		stopMirrors(c.mirrors...)
		testutil.RequireValue(c.client.RenewLease(c.ctx, keyapi.LeaseRequest{Session: "session"}))
		time.Sleep(maxTailCheckAge)
		c.loseKeyDirectories()
		settings := c.settings
		c.replaceRepository()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
		c.settings = settings
		mount := c.unmountRepository()
		c.startNodes(c.nodes...)
		c.startMirrors(c.mirrors...)
		c.createUser("marek")
		mount()
		c.waitForMirrors()
		c.requireLive("halina", storageID)
	})
}

func TestRestartedLeaderWithholdsOnlyUnstoredUsers(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		archivedID := c.createUser("marek")
		c.unmountRepository()
		mirroredID := c.createUser("zofia")
		time.Sleep(maxTailCheckAge)
		stopMirrors(c.mirrors[:2]...)
		ctx, cancel := context.WithTimeout(c.ctx, 2*mirrorWaitTimeout)
		_, err := c.client.CreateUsers(ctx, []string{"halina"})
		cancel()
		requireErrorClass(t, err, wire.ErrUnavailable)
		for _, node := range c.nodes {
			c.stopNodes(node)
			c.startNodes(node)
			c.waitUntilHealthy(c.nodes...)
		}
		c.requireLive("marek", archivedID)
		c.requireLive("zofia", mirroredID)
		_, err = c.lookupStorageID("halina")
		requireErrorClass(t, err, wire.ErrUnavailable)
	})
}

func TestRolledBackVoterElectsNoLeaderThatLacksAHold(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		storageID := c.createUser("halina")
		stopped := c.holdWithRolledBackVoter()
		c.requireGatewaysRefused("halina", 3*comparisonTimeout)
		c.startNodes(stopped)
		c.requireLive("halina", storageID)
		if status := c.getStatus(); status.HoldCount != 1 || c.storage.isFenced(storageID) {
			t.Errorf("status = %+v, expected 1 hold and no fence", status)
		}
	})
}

func TestMirrorThatARolledBackHistoryHasOvertakenIsStillAConflict(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		rollBack, rollBackRepository := c.saveKeyDirectories(), c.saveRepository()
		c.createUser("halina")
		rollBack()
		rollBackRepository()
		stopMirrors(c.mirrors...)
		c.startNodes(c.nodes...)
		for range 10 {
			testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, wire.GenerateAccessKey(wire.AllPermissions)))
		}
		time.Sleep(maxTailCheckAge)
		c.restartKeyNodes() // No buffer has the commands that overtook the mirrors.
		c.startMirrors(c.mirrors...)
		c.waitForMirrorConflict()
	})
}

// The operator needs a gateway to remove the lost storage nodes.
func TestConfirmationServesGatewaysAlthoughRequiredMirrorsAreLost(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		mount := c.unmountRepository()
		storageID := c.createUser("halina")
		time.Sleep(maxTailCheckAge)
		c.stopNodes(c.nodes...)
		stopMirrors(c.mirrors...)
		mount()
		c.deleteArchive()
		c.startNodes(c.nodes...)
		testutil.RequireNoError(t, testutil.RequireValue(openArchive(c.settings)).Confirm(c.ctx))
		time.Sleep(comparisonTimeout)
		c.requireLive("halina", storageID)
	})
}
