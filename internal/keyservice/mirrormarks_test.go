package keyservice

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/receipt"
)

func startWithStorageToken(t *testing.T) (_ *mirroredCluster, revokeToken func()) {
	c, token := startMirroredCluster(t, 3), pki.GenerateToken(wire.RoleStorage).NewRecord("")
	c.stopNodes(c.nodes...)
	call := leaderCall{term: c.startLeaderTerm(), ctx: c.ctx}
	testutil.RequireValue(call.propose(c.ctx, &state.CreateToken{Token: token}))
	// These clusters have no authority, which commitTokenRevocation requires.
	return c, func() {
		testutil.RequireValue(call.propose(c.ctx, &state.RevokeToken{ID: token.GetID()}))
		testutil.RequireNoError(t, call.waitUntilChangeIsArchived())
		if !call.mirrors.waitForLaterMark(c.ctx, call.state.View().Mark.Sequence, changeArchiveTimeout) {
			t.Fatal("waitForLaterMark = false, expected true")
		}
	}
}

func TestRecoveryRefusesACopyFromBeforeATokenRevocation(t *testing.T) {
	for _, stoppedCount := range []int{0, 2, 3} {
		t.Run(fmt.Sprint("stoppedCount=", stoppedCount), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c, revokeToken := startWithStorageToken(t)
				stopMirrors(c.mirrors[:stoppedCount]...)
				c.createUser("halina")
				rollBack := c.saveRepository()
				revokeToken()
				c.loseKeyDirectories()
				stopMirrors(c.mirrors...)
				testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true})) // The current repository needs no mirror.
				rollBack()
				_, err := c.recoverAll(RecoveryConfig{})
				requireErrorClass(t, err, ErrMirrorsMissing)
			})
		})
	}
}

func TestFileSealStoresRefuseACopyFromDuringALagOfTwoMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		stopMirrors(c.mirrors[1:]...)
		c.createUser("zofia")
		rollBack := c.saveRepository()
		c.createUser("halina")
		c.loseKeyDirectories()
		stopMirrors(c.mirrors[0])
		c.startMirrors(c.mirrors[1:]...)
		rollBack()
		_, err := c.recoverAll(RecoveryConfig{})
		requireErrorClass(t, err, ErrMirrorsMissing)
	})
}

func TestMirrorsAloneRecoverAfterATokenRevocation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, revokeToken := startWithStorageToken(t)
		revokeToken()
		c.loseKeyDirectories()
		stopMirrors(c.mirrors...)
		c.deleteArchive()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
	})
}

// restartAfterUnmirroredCreations creates users for a second while no mirror runs, and then restarts all nodes without the repository.
// With isRolledBack, the key nodes lack one more creation.
func restartAfterUnmirroredCreations(t *testing.T, storeType receipt.StoreType, isRolledBack bool) *mirroredCluster {
	c := startMirroredCluster(t, 3, func(started *testCluster) { started.storeType = storeType })
	stopMirrors(c.mirrors...)
	var creations sync.WaitGroup
	for index := range 20 {
		creations.Go(func() { testutil.RequireValue(c.client.CreateUsers(c.ctx, []string{fmt.Sprint("user-", index)})) })
		time.Sleep(time.Duration(index) * 5 * time.Millisecond)
	}
	creations.Wait()
	rollBack := c.saveKeyDirectories()
	if isRolledBack {
		c.createUser("halina")
	}
	rollBack()
	c.unmountRepository()
	c.startMirrors(c.mirrors...)
	c.startNodes(c.nodes...)
	time.Sleep(comparisonTimeout)
	return c
}

func TestFileSealStoresVerifyChangesThatNoMirrorHas(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) { restartAfterUnmirroredCreations(t, receipt.StoreFile, false).createUser("halina") })
}

func TestRollbackOfAChangeThatNoMirrorHasIsNotVerified(t *testing.T) {
	for _, storeType := range []receipt.StoreType{receipt.StoreFile, receipt.StoreTPM} {
		t.Run(string(storeType), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				_, err := restartAfterUnmirroredCreations(t, storeType, true).lookupStorageID("halina")
				requireErrorClass(t, err, wire.ErrUnavailable)
			})
		})
	}
}

func TestKnownIssueRestartWithTPMsAfterAnOutageOfAllMirrorsNeedsTheRepository(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := restartAfterUnmirroredCreations(t, receipt.StoreTPM, false)
		_, err := c.client.CreateUsers(c.ctx, []string{"halina"})
		if err != nil {
			requireErrorClass(t, err, wire.ErrUnavailable)
		}
		testutil.ExpectKnownIssue(t, "KEY-53", err != nil, "with all nodes up, CreateUsers() = %v", err)
	})
}
