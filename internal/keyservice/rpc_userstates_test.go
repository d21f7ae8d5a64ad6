package keyservice

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestPartitionIsToldOfTheFencesAndHoldsThatItMayLack(t *testing.T) {
	if 2*keyapi.ListedFenceAge > erasure.OverdueTimeout {
		t.Fatalf("ListedFenceAge = %s, expected at most half of %s", keyapi.ListedFenceAge, erasure.OverdueTimeout)
	}
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		confirmed, released, pending, erased := c.createUser("confirmed"), c.createUser("released"), c.createUser("pending"), c.createUser("erased")
		changeHolds := func(ctx context.Context, isHeld bool, userIDs ...string) error {
			_, err := c.client.ChangeHolds(ctx, keyapi.HoldChange{UsersChange: c.newChange(userIDs...), IsHeld: isHeld})
			return err
		}
		testutil.RequireNoError(t, changeHolds(c.ctx, true, "confirmed", "released"))
		testutil.RequireNoError(t, changeHolds(c.ctx, false, "released"))
		c.storage.setUnavailable(pending.Partition(testPartitionCount), erased.Partition(testPartitionCount))
		c.requireRefusal("a partition is unavailable", func(ctx context.Context) error { return changeHolds(ctx, true, "pending") })
		c.requestErasures("erased")

		client := keyclient.New(c.network.AddEndpoint("storage-1", wire.RoleStorage))
		expectPage := func(query keyapi.UserStateQuery, fenced, held, released keyapi.StorageIDs) {
			t.Helper()
			page := testutil.RequireValue(client.ListUserStates(c.ctx, query))
			slices.SortFunc(held, wire.StorageID.Compare)
			if !slices.Equal(page.Fenced, fenced) || !slices.Equal(page.Held, held) || !slices.Equal(page.Released, released) {
				t.Errorf("page of %+v = %+v, expected fenced %v, held %v and released %v", query, page, fenced, held, released)
			}
		}
		expectPage(keyapi.UserStateQuery{}, nil, keyapi.StorageIDs{pending}, nil)
		expectPage(keyapi.UserStateQuery{Users: wire.Range{End: pending}}, nil, nil, nil)
		expectPage(keyapi.UserStateQuery{IncludesConfirmedHolds: true}, nil, keyapi.StorageIDs{confirmed, pending}, keyapi.StorageIDs{released})
		expectPage(keyapi.UserStateQuery{ListsAllFences: true, Users: wire.Range{Start: erased}}, keyapi.StorageIDs{erased}, nil, nil)
		expectPage(keyapi.UserStateQuery{ListsAllFences: true, Users: wire.Range{End: erased}}, nil, nil, nil)

		c.stopNodes(c.nodes...)
		time.Sleep(keyapi.ListedFenceAge)
		c.ctx = newTestContext(t)
		c.startNodes(c.nodes...)
		for range 2 { // The second scan starts at the result of the first.
			expectPage(keyapi.UserStateQuery{}, keyapi.StorageIDs{erased}, keyapi.StorageIDs{pending}, nil)
		}
	})
}
