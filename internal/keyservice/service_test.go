package keyservice

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/receipt"
)

func generateUserIDs(first, count int) []string {
	userIDs := make([]string, count)
	for index := range userIDs {
		userIDs[index] = fmt.Sprintf("user-%09d", first+index)
	}
	return userIDs
}

func TestUserLifecycle(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		_, err := c.lookupStorageID("halina")
		requireErrorClass(t, err, wire.ErrNotFound)
		erasedID, liveID := c.createUser("halina"), c.createUser("marek")

		if !c.eraseUser("halina").Existed || c.eraseUser("unknown").Existed || !c.storage.isFenced(erasedID) {
			t.Fatal("expected that only halina existed, and that she is fenced")
		}
		c.requireErased("halina")
		c.requireLive("marek", liveID)
		states, err := c.client.CreateUsers(c.ctx, []string{"halina", "marek", "unknown", "new", "new"})
		expected := []keyapi.UserState{keyapi.UserErased, keyapi.UserExists, keyapi.UserErased, keyapi.UserCreated, keyapi.UserExists}
		if err != nil || !slices.Equal(states, expected) {
			t.Fatalf("states = %v with error %v, expected %v", states, err, expected)
		}
		if erased, err := c.client.CheckErased(c.ctx, []wire.StorageID{erasedID, liveID}); err != nil || !erased[0] || erased[1] {
			t.Fatalf("CheckErased = %v with error %v, expected [true false]", erased, err)
		}
		if page, err := c.client.ListErased(c.ctx, 0); err != nil || !slices.Equal(page.StorageIDs, keyapi.StorageIDs{erasedID}) {
			t.Fatalf("ListErased = %v with error %v, expected only %x", page, err, erasedID)
		}
		if erasure := c.getErasure("marek", testTimeout); erasure.State != keyapi.ErasureNotRequested {
			t.Fatalf("erasure state of a live user = %s", erasure.State)
		}
	})
}

func TestReceiptNeverChangesAndIsInTheExportedLog(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.eraseUser("halina")
		first := c.getErasure("halina", 0).Receipt
		c.stopNodes(c.findLeader())
		c.eraseUser("marek")
		if second := c.getErasure("halina", 0).Receipt; !bytes.Equal(first, second) {
			t.Fatalf("receipt changed from %s to %s", first, second)
		}
		salts, err := c.client.GetSalts(c.ctx, []string{"halina", "live"})
		testutil.RequireNoError(t, err)
		page, err := c.client.ReadLog(c.ctx, 1, 100)
		testutil.RequireNoError(t, err)
		entry, err := receipt.ParseEntry(page.Entries[:receipt.EntryBytes])
		if err != nil || page.LogSize != 4 || salts[1] != nil || entry.Subject != receipt.ComputeSubject(*salts[0], "halina") {
			t.Fatalf("entry 1 of %d = %+v with error %v, expected the removal of halina in a log of 4", page.LogSize, entry, err)
		}
		if listed, err := c.client.ListCheckpoints(c.ctx, 2); err != nil || len(listed.Checkpoints) != 1 || listed.Checkpoints[0].Size != 4 {
			t.Fatalf("checkpoints after size 2 = %+v with error %v, expected one of size 4", listed, err)
		}
	})
}

func TestListUsersPagesThroughLiveUsers(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		expected := append(generateUserIDs(0, 700), strings.Repeat("x", keyapi.MaxUserIDBytes), "y")
		_, err := c.client.CreateUsers(c.ctx, expected)
		testutil.RequireNoError(t, err)
		c.requestErasures(expected[:100]...)
		var listed []string
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			page, err := c.client.ListUsers(c.ctx, cursor, 97)
			testutil.RequireNoError(t, err)
			for _, user := range page.Users {
				listed = append(listed, user.ID)
			}
			cursor = page.NextCursor
		}
		if !slices.Equal(listed, expected[100:]) {
			t.Fatalf("listed users = %v, expected %v", listed, expected[100:])
		}
	})
}

func TestCreationRacingErasureIsErasedOrRefused(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		userIDs := generateUserIDs(0, 300)
		states := make([]keyapi.UserState, len(userIDs))
		var calls sync.WaitGroup
		// Each erasure waits for a write to the archive, so sequential ones would exceed testTimeout on a slow disk.
		slots := make(chan struct{}, 20)
		for index, userID := range userIDs {
			slots <- struct{}{}
			calls.Go(func() {
				created, err := c.client.CreateUsers(c.ctx, []string{userID})
				if copy(states[index:], created) != 1 {
					t.Errorf("create %s: %v", userID, err)
				}
			})
			time.Sleep(time.Duration(index%10) * 100 * time.Microsecond)
			calls.Go(func() {
				if _, err := c.client.SubmitErasures(c.ctx, newSubmission(c.accessKey.ID, []string{userID})); err != nil {
					t.Errorf("erase %s: %v", userID, err)
				}
				<-slots
			})
		}
		calls.Wait()
		infos, err := c.client.CheckUsers(c.ctx, userIDs)
		testutil.RequireNoError(t, err)
		for index, userID := range userIDs {
			result := c.waitForReceipt(userID)
			if states[index] == keyapi.UserCreated && (!result.Existed || !c.storage.isFenced(infos[index].StorageID)) {
				t.Fatalf("user %s was created, but her erasure has existed = %t or no fence", userID, result.Existed)
			}
			c.requireErased(userID)
		}
		if status := c.getStatus(); status.UserCount != 0 || status.PendingErasureCount != 0 {
			t.Fatalf("status = %+v, expected no user and no pending erasure", status)
		}
	})
}

func (c *testCluster) waitForBlocker(expected string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, "the oldest erasure waits for "+expected, func() bool {
		status := c.getStatus()
		return status.OldestPendingSeconds > 1 && strings.Contains(status.OldestPendingBlocker, expected)
	})
}

func TestUnavailablePartitionDelaysOnlyItsUsers(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		blocked := c.createUser("halina").Partition(testPartitionCount)
		otherUser := "other"
		for c.createUser(otherUser).Partition(testPartitionCount) == blocked {
			otherUser += "x"
		}
		c.storage.setUnavailable(blocked)
		c.requestErasures("halina", otherUser)
		c.waitForReceipt(otherUser)
		c.stopNodes(c.findLeader())
		c.waitForBlocker(fmt.Sprintf("the fence in partition %d", blocked))
		c.storage.setUnavailable()
		c.waitForReceipt("halina")
	})
}

func TestReceiptWaitsForLeaseHolders(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		renewLease := func(confirmed keyapi.FeedPosition) keyapi.LeaseReply {
			reply, err := c.client.RenewLease(c.ctx, keyapi.LeaseRequest{Session: "first", Confirmed: confirmed})
			testutil.RequireNoError(t, err)
			return reply
		}
		registration := renewLease(0)
		if !registration.Reset || !registration.Granted || !slices.Equal(registration.AccessKeys, []wire.AccessKey{c.accessKey}) {
			t.Fatalf("first reply = %+v, expected a reset, a lease and the initial access key", registration)
		}
		storageID := c.createUser("halina")
		c.requestErasures("halina")
		c.stopNodes(c.findLeader())
		feed := renewLease(registration.Position)
		if feed.Reset || feed.Position != registration.Position+1 || !slices.Equal(feed.Revoked, keyapi.StorageIDs{storageID}) {
			t.Fatalf("second reply = %+v, expected one revocation", feed)
		}
		c.waitForBlocker("gateway")
		renewLease(feed.Position)
		c.waitForReceipt("halina")

		_, err := c.client.RenewLease(c.ctx, keyapi.LeaseRequest{Session: "first", Confirmed: feed.Position + 1})
		requireErrorClass(t, err, wire.ErrStale)
		testutil.RequireNoError(t, c.client.ReleaseLease(c.ctx, "first"))
		if count := c.getStatus().GatewayCount; count != 0 {
			t.Fatalf("gateway count after the release = %d, expected 0", count)
		}
	})
}

func TestLateRequestsOfAnExitedGatewayKeepItsSuccessorRegistered(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		endpoint := c.network.AddEndpoint("gateway-2", wire.RoleGateway)
		request := keyapi.LeaseRequest{Session: "shared"}
		var processes [2]*keyclient.Client
		for index := range processes {
			processes[index] = keyclient.New(endpoint)
			_, err := processes[index].RenewLease(c.ctx, request)
			testutil.RequireNoError(t, err)
		}
		c.stopNodes(c.findLeader())
		testutil.RequireNoError(t, processes[0].ReleaseLease(c.ctx, request.Session))
		_, err := processes[0].RenewLease(c.ctx, request)
		requireErrorClass(t, err, wire.ErrStale)
		if count := c.getStatus().GatewayCount; count != 1 {
			t.Fatalf("gateway count = %d, expected 1", count)
		}
	})
}

func TestAccessKeysAndQuota(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		limited, reader := wire.GenerateAccessKey(wire.PermissionErase), wire.GenerateAccessKey(wire.PermissionRead)
		limited.DailyErasureQuota = 2
		for _, key := range []wire.AccessKey{limited, limited, reader} {
			testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, key))
		}
		requestErasures := func(key wire.AccessKey, userIDs ...string) error {
			_, err := c.client.SubmitErasures(c.ctx, newSubmission(key.ID, userIDs))
			return err
		}
		storageID := c.createUser("c")
		requireErrorClass(t, requestErasures(reader, "c"), wire.ErrDenied)
		requireErrorClass(t, requestErasures(wire.AccessKey{}, "c"), wire.ErrDenied)
		requireErrorClass(t, requestErasures(limited, "a", "b", "c"), wire.ErrQuota)
		testutil.RequireNoError(t, requestErasures(limited, "a", "b", "a"))
		testutil.RequireNoError(t, requestErasures(limited, "a", "b"))
		requireErrorClass(t, requestErasures(limited, "c"), wire.ErrQuota)
		c.requireLive("c", storageID)
		if listed, err := c.client.ListAccessKeys(c.ctx); err != nil || len(listed) != 3 || listed[1].Key.Secret != "" {
			t.Fatalf("access keys = %v with error %v, expected 3 without secrets", listed, err)
		}
		for range 2 {
			testutil.RequireNoError(t, c.client.RevokeAccessKey(c.ctx, limited.ID))
		}
		requireErrorClass(t, requestErasures(limited, "c"), wire.ErrDenied)
		requireErrorClass(t, c.client.CreateAccessKey(c.ctx, limited), wire.ErrConflict)
		requireErrorClass(t, c.client.RevokeAccessKey(c.ctx, "missing"), wire.ErrNotFound)
		requireErrorClass(t, c.client.RevokeAccessKey(c.ctx, c.accessKey.ID), wire.ErrConflict)
	})
}

func TestOnlyAuthorizedCallersReceiveKeysAndShares(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		storageNode := c.network.AddEndpoint("storage-1", wire.RoleStorage)
		_, err := keyclient.New(storageNode).LookupKey(c.ctx, "halina")
		requireErrorClass(t, err, wire.ErrDenied)

		fetchShare := func(caller *transport.Endpoint, term uint64) error {
			member := caller.To(wire.NewNodeID(c.findLeader().name))
			request := shareRequest{Term: term, Epoch: c.getStatus().Epoch}
			_, err := transport.CallJSON[shareReply](c.ctx, member, transport.LaneControl, methodGetShare, request)
			return err
		}
		requireErrorClass(t, fetchShare(storageNode, 0), wire.ErrDenied)
		notLeader := c.network.AddEndpoint("key-9", wire.RoleKey)
		for term := range uint64(10) {
			requireErrorClass(t, fetchShare(notLeader, term), wire.ErrStale)
		}
	})
}
