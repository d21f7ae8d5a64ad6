package partition

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestConditionsAreDecidedAtApply(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		revision := c.commit(newPut(user, newKey(1), []byte("first")))
		c.commit(newPut(user, newKey(2), []byte("deleted")))
		c.commit(newDelete(user, newKey(2)))
		for index, test := range []struct {
			condition storageapi.Condition
			isMet     bool
		}{
			{storageapi.Condition{Key: newKey(1), Revision: revision}, true},
			{storageapi.Condition{Key: newKey(1), Revision: revision + 1}, false},
			{storageapi.Condition{Key: newKey(1)}, false},
			{storageapi.Condition{Key: newKey(1), Revision: storageapi.AnyRevision}, true},
			{storageapi.Condition{Key: newKey(2)}, true},
			{storageapi.Condition{Key: newKey(2), Revision: storageapi.AnyRevision}, false},
			{storageapi.Condition{Key: newKey(2), Prefix: true}, true},
			{storageapi.Condition{Prefix: true}, false},
		} {
			key, value := newKey(100+index), []byte("conditional")
			commit := newPut(user, key, value)
			commit.Conditions = []storageapi.Condition{test.condition}
			var expectedErr error
			if !test.isMet {
				expectedErr, value = storageapi.ErrConditionFailed, nil
			}
			_, err := c.client.Commit(t.Context(), &commit)
			testutil.RequireError(t, err, expectedErr)
			c.expectValue(user, key, value)
		}
	})
}

func TestCommitWithOutdatedConfigIsRefused(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		revision := c.commit(storageapi.Commit{User: user, NewConfig: []byte("versioning")})
		commit := newPut(user, newKey(1), []byte("value"))
		commit.IgnoreConfig = false
		_, err := c.client.Commit(t.Context(), &commit)
		changed, isChanged := errors.AsType[*storageapi.ConfigChangedError](err)
		if !isChanged || changed.Current.Revision != revision || string(changed.Current.Value) != "versioning" {
			t.Fatalf("error = %#v, expected the config at revision %d", err, revision)
		}
		c.expectValue(user, newKey(1), nil)
		commit.ConfigRevision = revision
		c.commit(commit)
	})
}

func TestFenceRefusesEveryOperation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, other, ctx := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2), t.Context()
		upload := c.uploadChunks(user, []byte("chunk"))
		put := newBlobPut(user, newKey(1), upload)
		c.commit(put)
		c.commit(newPut(other, newKey(1), []byte("kept")))
		testutil.RequireError(t, c.client.Fence(ctx, []wire.StorageID{other})[0], wire.ErrDenied)
		c.fenceUser(user)
		c.fenceUser(user)

		_, commitErr := c.client.Commit(ctx, &put)
		_, getErr := c.client.Get(ctx, user, newKey(1))
		_, configErr := c.client.GetConfig(ctx, user)
		_, scanErr := c.client.Scan(ctx, storageapi.Scan{User: user})
		uploadErr := testutil.RequireValue(c.client.BeginUpload(ctx, user, storageapi.BlobID{})).PutChunk(ctx, 0, []byte("chunk"))
		_, chunkErr := c.client.GetChunk(ctx, user, upload.Finish(), 0)
		for _, err := range []error{commitErr, getErr, configErr, scanErr, uploadErr, chunkErr} {
			testutil.RequireError(t, err, wire.ErrErased)
		}
		c.expectValue(other, newKey(1), []byte("kept"))
		fences, _, err := c.keyClient.ListFences(ctx, wire.Range{})
		if err != nil || !slices.Equal(fences, []wire.StorageID{user}) {
			t.Fatalf("fences = %x, %v, expected %x", fences, err, user)
		}
		successor := user
		successor[len(successor)-1]++
		for _, others := range []wire.Range{{End: user}, {Start: successor}} {
			if fences, _, err = c.keyClient.ListFences(ctx, others); err != nil || len(fences) > 0 {
				t.Fatalf("fences in range %s = %x, %v, expected none", others, fences, err)
			}
		}
		// The refused upload sent its chunk before it learned of the fence.
		c.waitForVolumeChunks(0)
	})
}

func (c *testCluster) scanAll(scan storageapi.Scan) (records []storageapi.Record, first storageapi.PartitionPosition) {
	c.t.Helper()
	for {
		page, err := c.client.Scan(c.t.Context(), scan)
		testutil.RequireNoError(c.t, err)
		if first.Index == 0 {
			first = page.Position
		}
		records = append(records, page.Records...)
		if !page.More {
			return records, first
		}
		scan.After = records[len(records)-1].Key
	}
}

func TestScanReturnsPagesAndChanges(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		for number := range 25 {
			c.commit(newPut(user, newKey(number), newValue(number, 100)))
		}
		records, position := c.scanAll(storageapi.Scan{User: user, Limit: 7})
		for number := range 25 {
			if record := records[number]; !bytes.Equal(record.Meta, newMeta(newValue(number, 100))) || len(record.Value) > 0 {
				t.Fatalf("record %d = %+v, expected only its meta", number, record)
			}
		}
		c.commit(newDelete(user, newKey(3)))
		c.commit(newPut(user, newKey(11), []byte("changed")))
		changes, _ := c.scanAll(storageapi.Scan{User: user, Since: position, IncludeValues: true})
		if len(changes) != 2 || !changes[0].Deleted || string(changes[1].Value) != "changed" {
			t.Fatalf("changes = %+v, expected a deletion and a put", changes)
		}
		if records, _ = c.scanAll(storageapi.Scan{User: user, Prefix: newKey(0)[:15]}); len(records) != 9 {
			t.Fatalf("prefix scan returned %d records, expected 9", len(records))
		}
		position.Incarnation++
		_, err := c.client.Scan(t.Context(), storageapi.Scan{User: user, Since: position})
		testutil.RequireError(t, err, wire.ErrStale)
	})
}

func TestConcurrentReadsOfLargestValuesFitTheirReplies(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, value := newTestCluster(t, 1, newSmallConfig()), newUser(1), newValue(1, storageapi.MaxValueBytes)
		c.commit(newPut(user, newKey(1), value))
		var readers sync.WaitGroup
		for range 24 {
			readers.Go(func() {
				if result, err := c.client.Get(t.Context(), user, newKey(1)); err != nil || !bytes.Equal(result.Record.Value, value) {
					t.Errorf("read %d bytes, error = %v", len(result.Record.Value), err)
				}
			})
		}
		readers.Wait()
	})
}

func TestExpiredRecordsAreDeleted(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		for number, lifetime := range []time.Duration{time.Hour, time.Second} {
			commit := newPut(user, newKey(number), []byte("value"))
			commit.Mutations[0].Expiry.At = time.Now().Add(lifetime).Unix()
			c.commit(commit)
		}
		testutil.WaitUntil(t, waitTimeout, "the record has expired", func() bool {
			result, err := c.client.Get(t.Context(), user, newKey(1))
			return err == nil && !result.Found
		})
		c.expectValue(user, newKey(0), []byte("value"))
	})
}

func TestFullDiskRefusesDataButNotDeletionsOrFences(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.ReservedDiskBytes = 1 << 62
		c, put := newChunkFileCluster(t, config), newPut(newUser(1), newKey(1), []byte("value"))
		c.commit(newDelete(newUser(1), newKey(1)))
		_, err := c.client.Commit(t.Context(), &put)
		testutil.RequireError(t, err, wire.ErrOverloaded)
		c.fenceUser(newUser(1))
	})
}

func TestStorageNodeWritesOnlyToPartitionsThatItLeads(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, put := newTestCluster(t, 1, newSmallConfig()), newPut(newUser(1), newKey(1), []byte("restored"))
		_, err := storageclient.New(c.network.AddEndpoint("outsider", wire.RoleStorage), c.watcher).Commit(t.Context(), &put)
		testutil.RequireError(t, err, wire.ErrDenied)
		testutil.WaitUntil(t, waitTimeout, "the leader has written", func() bool {
			leader, _ := c.findLeader()
			_, err := storageclient.New(leader.config.Endpoint, c.watcher).Commit(t.Context(), &put)
			return err == nil
		})
	})
}

func TestFullScanQueueRefusesScansButNotReads(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		c.commit(newPut(newUser(1), newKey(1), []byte("value")))
		for _, node := range c.nodes {
			node.server.limits.scans.admittedCount.Add(node.server.limits.scans.maxAdmitted)
		}
		_, err := c.client.Scan(t.Context(), storageapi.Scan{User: newUser(1)})
		testutil.RequireError(t, err, wire.ErrOverloaded)
		c.expectValue(newUser(1), newKey(1), []byte("value"))
	})
}
