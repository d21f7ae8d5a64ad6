package partition

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// fakeKeyService implements UserStateSource.
type fakeKeyService struct {
	mutex                  sync.Mutex
	isDown                 bool
	pending                keyapi.UserStatePage
	confirmedHolds, erased keyapi.StorageIDs
}

func (k *fakeKeyService) update(modify func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	modify()
}

func (k *fakeKeyService) ListUserStates(_ context.Context, query keyapi.UserStateQuery) (keyapi.UserStatePage, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	page := k.pending
	if page.Sequence = 1; query.IncludesConfirmedHolds {
		page.Held = append(page.Held, k.confirmedHolds...)
	}
	if query.ListsAllFences {
		page = keyapi.UserStatePage{Fenced: k.erased}
	}
	if k.isDown {
		return keyapi.UserStatePage{}, wire.ErrUnavailable
	}
	return page, nil
}

func newClusterWithKeyService(t *testing.T) (*testCluster, *fakeKeyService) {
	keys, config := &fakeKeyService{}, newSmallConfig()
	config.UserStates = keys
	c := newChunkFileCluster(t, config)
	c.commit(newPut(newUser(1), newKey(1), []byte("value")))
	return c, keys
}

func (c *testCluster) getWithin(timeout time.Duration, user wire.StorageID) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.client.Get(ctx, user, newKey(1))
	return err
}

func (c *testCluster) requireHold(user wire.StorageID) {
	c.t.Helper()
	if leader, _ := c.findLeader(); !leader.getReplica().partition.GetUser(user).IsHeld() {
		c.t.Fatalf("the partition serves user %s without the hold", user)
	}
}

func TestReturningPartitionGetsItsFencesAndHoldsBeforeItServes(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restart": true, "isolation": false} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c, keys := newClusterWithKeyService(t)
				for _, node := range c.nodes {
					if c.network.Isolate(node.replica.Node()); isRestarted {
						c.stopNode(node)
					}
				}
				time.Sleep(time.Minute)
				keys.update(func() {
					keys.pending = keyapi.UserStatePage{Fenced: keyapi.StorageIDs{newUser(1)}, Held: keyapi.StorageIDs{newUser(2)}}
				})
				if c.network.Heal(); isRestarted {
					c.startNodes()
				}
				testutil.RequireError(t, c.getWithin(time.Minute, newUser(1)), wire.ErrErased)
				c.requireHold(newUser(2))
			})
		})
	}
}

func TestPartitionServesWithoutTheKeyServiceOnlyUntilItsLeaseEnds(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, keys := newClusterWithKeyService(t)
		keys.update(func() { keys.isDown = true })
		leader, _ := c.findLeader()
		c.stopNode(leader)
		testutil.RequireNoError(t, c.getWithin(time.Second, newUser(1)))
		for _, node := range c.nodes {
			if node != leader {
				gate := &node.getReplica().userStates
				gate.mutex.Lock()
				gate.comparedAt = gate.comparedAt.Add(-userStateLease)
				gate.mutex.Unlock()
			}
		}
		time.Sleep(2 * maxMaintenancePeriod)
		testutil.RequireError(t, c.getWithin(10*time.Second, newUser(1)), wire.ErrUnavailable)
		keys.update(func() { keys.isDown, keys.pending.Fenced = false, keyapi.StorageIDs{newUser(1)} })
		testutil.RequireError(t, c.getWithin(time.Minute, newUser(1)), wire.ErrErased)
	})
}

func TestExpiryWaitsForAPendingHold(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, keys := newClusterWithKeyService(t)
		keys.update(func() { keys.pending.Held = keyapi.StorageIDs{newUser(1)} })
		c.putWithExpiry(newUser(1), newKey(2), storageapi.Expiry{At: time.Now().Add(-time.Hour).Unix()})
		testutil.WaitUntil(t, waitTimeout, "the record has expired", func() bool {
			result, err := c.client.Get(t.Context(), newUser(1), newKey(2))
			return err == nil && !result.Found
		})
		page, err := c.client.Scan(t.Context(), storageapi.Scan{User: newUser(1), Limit: 10, IsRetained: true})
		if err != nil || len(page.Records) != 1 {
			t.Fatalf("retained records = %+v and error = %v, expected the expired record", page.Records, err)
		}
	})
}

// loseAcknowledgedUserStates stops all nodes after two of them have committed a hold of user 1 and a fence of
// user 2. It rolls one of those back, starts it and the third, and returns the other.
func (c *testCluster) loseAcknowledgedUserStates(keys *fakeKeyService) (holder *testNode) {
	f := &observerFixture{testCluster: c, holder: c.nodes[0], restarted: c.nodes[1], stale: c.nodes[2], oldDirectory: c.t.TempDir()}
	f.stopProcess(f.stale)
	f.stopProcess(f.restarted)
	testutil.RequireNoError(c.t, os.CopyFS(f.oldDirectory, os.DirFS(f.restarted.config.Directory)))
	c.startNode(f.restarted)
	testutil.RequireNoError(c.t, c.keyClient.SetHolds(c.t.Context(), []wire.StorageID{newUser(1)}, true, 1)[0])
	testutil.RequireNoError(c.t, c.keyClient.Fence(c.t.Context(), []wire.StorageID{newUser(2)})[0])
	keys.update(func() {
		keys.confirmedHolds, keys.erased = keyapi.StorageIDs{newUser(1)}, keyapi.StorageIDs{newUser(2)}
	})
	f.stopProcess(f.holder)
	f.stopProcess(f.restarted)
	f.restarted.config.Directory = f.oldDirectory
	f.startBareMajority()
	return f.holder
}

func TestRolledBackReplicaWaitsForTheHolderOfAnObservedHold(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, keys := newClusterWithKeyService(t)
		c.keyClient = storageclient.New(c.network.AddEndpoint("observing-key", wire.RoleKey), c.watcher)
		c.keyClient.StartObserver(slog.New(slog.DiscardHandler))
		holder := c.loseAcknowledgedUserStates(keys)
		testutil.RequireError(t, c.getWithin(time.Minute, newUser(1)), wire.ErrUnavailable)
		c.startNode(holder)
		testutil.RequireError(t, c.getWithin(time.Minute, newUser(2)), wire.ErrErased)
		c.requireHold(newUser(1))
	})
}

func TestUnobservedRollbackOfAHoldAndAFenceIsRepaired(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, keys := newClusterWithKeyService(t)
		c.loseAcknowledgedUserStates(keys)
		testutil.RequireNoError(t, c.getWithin(time.Minute, newUser(1)))
		c.requireHold(newUser(1))
		time.Sleep(2 * maxMaintenancePeriod)
		testutil.RequireError(t, c.getWithin(time.Minute, newUser(2)), wire.ErrErased)
	})
}
