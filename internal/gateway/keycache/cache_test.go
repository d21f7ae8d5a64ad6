package keycache

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

const testCapacity = 16 * shardCount

type stalledTransfer struct{ isInterrupted atomic.Bool }

func (s *stalledTransfer) Interrupt() { s.isInterrupted.Store(true) }

func isDestroyed(key keymem.UserKey) (destroyed bool) {
	defer func() { destroyed = recover() != nil }()
	key.StorageID()
	return false
}

func TestKeyStaysCachedAcrossRenewals(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		first := f.openHandle("halina", nil)
		first.SetHint(Hint{math.MaxUint64, 7})
		first.Close()
		time.Sleep(10 * keyapi.DefaultLeaseDuration)
		second := f.openHandle("halina", nil)
		f.expectError("Check", second.Check(), nil)
		if lookupCount := f.getState().lookupCount; lookupCount != 1 || second.GetHint() != (Hint{math.MaxUint64, 7}) {
			f.t.Errorf("lookupCount = %d and hint = %d, expected 1 and the first handle's", lookupCount, second.GetHint())
		}
		for id, expected := range map[string]error{"valid": nil, "unknown": wire.ErrNotFound} {
			_, err := f.cache.GetAccessKey(id)
			f.expectError("GetAccessKey", err, expected)
		}
		f.stop()
		if !f.getState().isReleased || !isDestroyed(second.key) {
			f.t.Error("Run returned without wiping the key and releasing the lease")
		}
	})
}

func TestRevocationDoesNotWaitForStalledClient(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		erased, live := f.openHandle("halina", nil), f.openHandle("other", nil)
		var transfer stalledTransfer
		f.expectError("SetInterrupter", erased.SetInterrupter(&transfer), nil)
		f.eraseUser("halina")
		synctest.Wait()

		if !f.isConfirmed("halina") || !transfer.isInterrupted.Load() || !isDestroyed(erased.key) || len(f.getState().droppedUsers) != 1 {
			f.t.Error("expected a confirmed revocation, an interrupted transfer, a destroyed key and dropped names")
		}
		f.expectError("Check", erased.Check(), wire.ErrErased)
		f.expectError("UseKey", erased.UseKey(func(keymem.UserKey) error { return nil }), wire.ErrErased)
		f.expectError("SetInterrupter", erased.SetInterrupter(&transfer), wire.ErrErased)
		f.expectError("Check of the live user", live.Check(), nil)
		erased.Close()
		f.openHandle("halina", wire.ErrErased)
	})
}

func TestOvertakenKeyReplyIsDiscarded(t *testing.T) {
	scenarios := map[string]func(*fixture){
		"revocation": func(f *fixture) { f.eraseUser("halina") },
		"feed reset": func(f *fixture) {
			f.updateState(func(s *serviceState) { s.resetsFeed = true })
			f.eraseUser("halina")
		},
		"revocation no longer in the log": func(f *fixture) {
			f.eraseUser("halina")
			for generation := range 3 {
				for index := range generationRevocationCount {
					f.eraseUser(fmt.Sprint(generation, index))
				}
				synctest.Wait()
			}
		},
	}
	for name, overtake := range scenarios {
		t.Run(name, func(t *testing.T) {
			runWithCache(t, testCapacity, func(f *fixture) {
				f.updateState(func(s *serviceState) { s.lookupDelay = time.Minute })
				var request sync.WaitGroup
				request.Go(func() { f.openHandle("halina", wire.ErrErased) })
				synctest.Wait()
				overtake(f)
				request.Wait()
				f.expectKeyCount(0)
			})
		})
	}
}

func TestLocalErasureRequestOvertakesKeyReply(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		f.updateState(func(s *serviceState) { s.lookupDelay = time.Second })
		time.AfterFunc(time.Millisecond, func() { f.cache.EvictErased([]string{"halina"}) })
		f.openHandle("halina", wire.ErrErased)
		f.expectKeyCount(0)
	})
}

func TestKeyReplyOvertakenByRestrictionIsDiscarded(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		const restrictedAt = 5
		storageID := getStorageID("halina")
		f.cache.applyFeed(keyapi.LeaseReply{Restricted: keyapi.StorageIDs{storageID}, Position: restrictedAt})
		for _, position := range []keyapi.FeedPosition{restrictedAt - 1, restrictedAt} {
			user := f.cache.hashUserID("halina")
			info := keyclient.KeyInfo{Key: newUserKey("halina"), StorageID: storageID, Position: position}
			isAdmitted, err := f.cache.admitKey(f.t.Context(), user, info, &Handle{cache: f.cache, shard: f.cache.getShard(user)})
			if err != nil || isAdmitted != (position == restrictedAt) {
				f.t.Errorf("lookup at position %d: admitted = %t, error = %v", position, isAdmitted, err)
			}
		}
	})
}

func TestOtherUsersRevocationKeepsKeyReply(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		f.updateState(func(s *serviceState) { s.lookupDelay = time.Second })
		time.AfterFunc(time.Millisecond, func() { f.eraseUser("other") })
		f.openHandle("halina", nil)
		if f.getState().lookupCount != 1 {
			f.t.Errorf("lookupCount = %d, expected 1", f.getState().lookupCount)
		}
	})
}

func TestOutdatedListDeniesNoAccessKey(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		f.updateState(func(s *serviceState) { s.losesReplies = true })
		time.Sleep(keyapi.AccessKeyListLifetime)
		for id, expected := range map[string]error{"valid": nil, "created-meanwhile": wire.ErrUnavailable} {
			_, err := f.cache.GetAccessKey(id)
			f.expectError("GetAccessKey", err, expected)
		}
	})
}

func TestLeaseExpiresWithoutGrant(t *testing.T) {
	for name, fault := range map[string]serviceState{"lost replies": {losesReplies: true}, "incomplete feed": {withholdsGrant: true}} {
		t.Run(name, func(t *testing.T) {
			runWithCache(t, testCapacity, func(f *fixture) {
				handle := f.openHandle("halina", nil)
				f.updateState(func(s *serviceState) { *s = fault })
				time.Sleep(keyapi.DefaultLeaseDuration + 2*expiryCheckInterval)

				if f.isReady.Load() || !isDestroyed(handle.key) || f.getState().dropAllCount != 1 {
					f.t.Error("expected an idle gateway to wipe its keys and names and to report that it is not ready")
				}
				f.openHandle("halina", ErrNoLease)
				_, err := f.cache.GetAccessKey("valid")
				f.expectError("GetAccessKey", err, ErrNoLease)

				f.updateState(func(s *serviceState) { s.losesReplies, s.withholdsGrant = false, false })
				time.Sleep(time.Second)
				f.expectError("Check of a new handle", f.openHandle("halina", nil).Check(), nil)
				f.expectError("Check of the old handle", handle.Check(), ErrNoLease)
			})
		})
	}
}

func TestResumedProcessWipesBeforeAnswering(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		handle := f.openHandle("halina", nil)
		f.suspendedNanos.Add(int64(keyapi.DefaultLeaseDuration))
		f.expectError("Check", handle.Check(), ErrNoLease)
		f.expectKeyCount(0)
	})
}

func TestLeaseCountsFromSendTime(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		handle := f.openHandle("halina", nil)
		// A grant is computed, and the process is suspended before it arrives.
		f.updateState(func(s *serviceState) { s.renewalDelay = time.Second })
		time.Sleep(renewalWait + time.Second - time.Millisecond)
		f.updateState(func(s *serviceState) { s.losesReplies = true })
		f.suspendedNanos.Add(int64(keyapi.DefaultLeaseDuration))
		time.Sleep(2 * time.Millisecond)
		f.expectError("CheckLease", f.cache.CheckLease(), ErrNoLease)
		f.expectError("Check", handle.Check(), ErrNoLease)
	})
}

func TestKeyReplyAfterLeaseExpiryIsDiscarded(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		f.updateState(func(s *serviceState) { s.lookupDelay, s.losesReplies = time.Minute, true })
		f.openHandle("halina", ErrNoLease)
		f.expectKeyCount(0)
	})
}

func TestEvictionWipesIdleKeysOnly(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		active, idle := f.openHandle("active", nil), f.openHandle("idle", nil)
		idle.Close()
		for index := range 20 * testCapacity {
			f.openHandle(fmt.Sprint(index), nil).Close()
		}
		f.expectKeyCount(testCapacity)
		if isDestroyed(active.key) || !isDestroyed(idle.key) {
			f.t.Error("expected only the key without a handle to be destroyed")
		}
	})
}

// useRandomUser runs one request, which must get the right key and must fail if
// it began after the user's revocation was confirmed.
func (f *fixture) useRandomUser(userCount int) {
	userID := fmt.Sprint(rand.IntN(userCount))
	var handle Handle
	if err := f.cache.OpenHandle(f.t.Context(), userID, &handle); err != nil {
		if !errors.Is(err, wire.ErrOverloaded) {
			f.expectError("OpenHandle", err, wire.ErrErased)
		}
		return
	}
	defer handle.Close()
	expected := newUserKey(userID)
	defer expected.Destroy()
	runtime.Gosched()
	wasConfirmed := f.isConfirmed(userID)
	err := handle.UseKey(func(key keymem.UserKey) error {
		runtime.Gosched()
		if !key.Equal(expected.Key) || f.isConfirmed(userID) {
			f.t.Errorf("user %s: the key is wrong, or its revocation was confirmed while it was in use", userID)
		}
		return nil
	})
	if wasConfirmed {
		f.expectError("UseKey", err, wire.ErrErased)
		f.expectError("Check", handle.Check(), wire.ErrErased)
	}
}

func TestRequestsRaceRevocationsAndEvictions(t *testing.T) {
	const userCount = 400
	runWithCache(t, 2*shardCount, func(f *fixture) {
		var erasedCount atomic.Int64
		var clients sync.WaitGroup
		for range 8 {
			clients.Go(func() {
				for range userCount / 8 {
					for range 50 {
						f.useRandomUser(userCount)
					}
					f.eraseUser(fmt.Sprint(erasedCount.Add(1) - 1))
				}
			})
		}
		clients.Wait()
		synctest.Wait()
		f.expectKeyCount(0)
	})
}

func TestFeedResetEndsHandlesAndWipesKeys(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		handle := f.openHandle("halina", nil)
		f.updateState(func(s *serviceState) { s.resetsFeed = true })
		f.eraseUser("halina")
		synctest.Wait()
		f.expectError("Check", handle.Check(), ErrNoLease)
		f.expectKeyCount(0)
	})
}

func TestFirstRequestLooksUpAKeyThatBackgroundWorkCached(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		for range 2 {
			f.expectError("OpenHandle", f.cache.OpenHandle(MarkBackground(f.t.Context()), "halina", new(Handle)), nil)
		}
		f.openHandle("halina", nil)
		f.openHandle("halina", nil)
		if lookupCount := f.getState().lookupCount; lookupCount != 2 {
			f.t.Errorf("lookupCount = %d, expected 2", lookupCount)
		}
	})
}

func TestErasedUserIsLookedUpOncePerLifetime(t *testing.T) {
	runWithCache(t, testCapacity, func(f *fixture) {
		f.eraseUser("halina")
		for round := range 2 {
			for range 5 {
				f.openHandle("halina", wire.ErrErased)
			}
			if lookupCount, missCount := f.getState().lookupCount, f.cache.GetStatistics().MissCount; lookupCount != round+1 || int(missCount) != round+1 {
				f.t.Errorf("lookupCount = %d and MissCount = %d, expected %d", lookupCount, missCount, round+1)
			}
			time.Sleep(erasedLifetime)
		}
		f.openHandle("halina", wire.ErrErased)
		f.openHandle("other", nil)
	})
}
