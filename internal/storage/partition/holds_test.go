package partition

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) setHold(user wire.StorageID, isHeld bool, sequence uint64) {
	c.t.Helper()
	testutil.RequireNoError(c.t, errors.Join(c.keyClient.SetHolds(c.t.Context(), []wire.StorageID{user}, isHeld, sequence)...))
}

// expectRetained compares the value and the chunks of each retained record, in any order.
func (c *testCluster) expectRetained(user wire.StorageID, expected ...string) {
	c.t.Helper()
	records, _ := c.scanAll(storageapi.Scan{User: user, IsRetained: true, IncludeValues: true})
	var actual []string
	for _, record := range records {
		content := string(record.Value)
		for id := range storageapi.EnumerateChunks(user, record.Blobs...) {
			content += "+" + string(testutil.RequireValue(c.client.GetChunk(c.t.Context(), user, id.Blob, id.Index)))
		}
		actual = append(actual, content)
	}
	slices.Sort(actual)
	if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		c.t.Fatalf("retained records = %q, expected %q", actual, expected)
	}
}

func TestHoldRetainsReplacedRecordsUntilItsRelease(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, other := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2)
		c.commit(newPut(user, newKey(1), []byte("before the hold")))
		c.commit(newPut(user, newKey(1), []byte("overwritten")))
		c.commit(newBlobPut(user, newKey(2), c.uploadChunks(user, []byte("deleted"))))
		c.commit(newPut(user, append(newKey(3), 'a'), []byte("under a prefix")))
		moved := c.uploadChunks(user, []byte("moved"))
		c.commit(newBlobPut(user, newKey(5), moved))
		c.setHold(user, true, 2)
		c.setHold(user, false, 1) // A delayed release of an earlier hold.
		c.commit(storageapi.Commit{User: user, NewConfig: []byte("config")})

		c.commit(newPut(user, newKey(1), []byte("current")))
		c.commit(newDelete(user, newKey(2)))
		c.commit(storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{{Operation: storageapi.OperationDeletePrefix, Key: newKey(3)}}})
		move := newBlobPut(user, newKey(6), moved)
		move.Uploads, move.Mutations = nil, append(newDelete(user, newKey(5)).Mutations, move.Mutations...)
		c.commit(move)
		expiring := newPut(user, newKey(4), []byte("expired"))
		expiring.Mutations[0].Expiry.At = 1
		c.commit(expiring)
		testutil.WaitUntil(t, waitTimeout, "the record expires", func() bool { return !testutil.RequireValue(c.client.Get(t.Context(), user, newKey(4))).Found })
		c.commit(newPut(other, newKey(1), []byte("not held")))
		c.commit(newDelete(other, newKey(1)))

		// The hold and what it retained outlive compaction, deletions and snapshots.
		c.retireLog()
		c.waitForDeletionRound()
		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())
		c.commit(newDelete(user, newKey(1)))
		c.waitForDeletionRound()
		c.expectRetained(user, "overwritten", "manifest+deleted", "under a prefix", "manifest+moved", "expired", "current")
		c.expectRetained(other)

		c.setHold(user, false, 3)
		c.waitForVolumeChunks(1)
		leader, _ := c.findLeader()
		testutil.WaitUntil(t, waitTimeout, "the retained records are deleted", func() bool { return leader.countEntries(engine.KindRetained) == 0 })
		c.waitForDeletionRound()
		c.expectChunks(user, newKey(6), []byte("moved"))
	})
}

func TestGatewayCannotEndOrBypassAHold(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.setHold(user, true, 1)
		testutil.RequireError(t, c.client.SetHolds(t.Context(), []wire.StorageID{user}, false, 2)[0], wire.ErrDenied)
		deletion := newDelete(user, storageapi.NewRetainedKey(newKey(1), 0, 0))
		deletion.Mutations[0].Operation = storageapi.OperationDeleteRetained
		_, err := c.client.Commit(t.Context(), &deletion)
		testutil.RequireError(t, err, wire.ErrDenied)
		repair := newPut(user, newKey(1), []byte("replacement"))
		repair.IsRepair = true
		_, err = c.client.Commit(t.Context(), &repair)
		testutil.RequireError(t, err, wire.ErrDenied)
	})
}

// sizedFS reports freeBytes of free space.
type sizedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: f.freeBytes.Load()}, nil
}

func TestFullDiskAdmitsDeletionsAndKeepsHeldRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const recordCount, reservedBytes = 200, 1 << 20
		config, disk := newSmallConfig(), &sizedFS{FS: vfs.Default}
		config.FS, config.ReservedDiskBytes = disk, reservedBytes
		disk.freeBytes.Store(1 << 30)
		c, user := newTestCluster(t, 1, config), newUser(1)
		var values []string
		for number := range recordCount {
			values = append(values, fmt.Sprint("value ", number))
			c.commit(newPut(user, newKey(number), []byte(values[number])))
		}
		disk.freeBytes.Store(reservedBytes - 1)
		put := func() error {
			_, err := c.client.Commit(t.Context(), new(newPut(newUser(2), newKey(1), []byte("refused"))))
			return err
		}
		testutil.WaitUntil(t, waitTimeout, "puts are refused", func() bool { return errors.Is(put(), wire.ErrOverloaded) })
		c.setHold(user, true, 1)
		// The deletions share their batches with puts. Every other one writes a delete marker.
		var requests errgroup.Group
		for number := range recordCount {
			requests.Go(func() error {
				deletion := newDelete(user, newKey(number))
				if number%2 == 0 {
					deletion = newPut(user, newKey(number), []byte("marker"))
					deletion.IsDeletion = true
				}
				_, err := c.client.Commit(t.Context(), &deletion)
				return err
			})
			requests.Go(func() error {
				if err := put(); !errors.Is(err, wire.ErrOverloaded) {
					t.Errorf("put on a full disk: error = %v, expected ErrOverloaded", err)
				}
				return nil
			})
		}
		testutil.RequireNoError(t, requests.Wait())
		c.expectRetained(user, values...)
	})
}

// itemSource is an export.Source of the items of a backup view.
type itemSource struct {
	items  []export.Item
	chunks [][]byte
}

func (s *itemSource) Next() (next export.Item, _ error) {
	if len(s.items) == 0 {
		return next, io.EOF
	}
	next, s.items = s.items[0], s.items[1:]
	next.Record.Blobs = slices.Clone(next.Record.Blobs)
	return next, nil
}

func (s *itemSource) ReadChunk() (next []byte, _ error) {
	next, s.chunks = s.chunks[0], s.chunks[1:]
	return next, nil
}

func TestBackupCarriesRetainedRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, users := newTestCluster(t, 1, newSmallConfig()), []wire.StorageID{{1}, {2}, {3}}
		for _, user := range users {
			c.setHold(user, true, 1)
			c.commit(newBlobPut(user, newKey(1), c.uploadChunks(user, []byte("photo"))))
			c.commit(newPut(user, newKey(1), []byte("note")))
			c.commit(newPut(user, newKey(1), []byte("current")))
		}
		var backup itemSource
		leader, _ := c.findLeader()
		testutil.RequireNoError(t, leader.server.UseBackupView(t.Context(), 0, func(view export.View) error {
			return view.VisitItems(t.Context(), wire.Range{}, func(wire.StorageID, storageapi.Revision) bool { return true }, func(item *export.Item, _ bool) error {
				for id := range storageapi.EnumerateChunks(item.User, item.Record.Blobs...) {
					backup.chunks = append(backup.chunks, testutil.RequireValue(view.AppendChunk(t.Context(), nil, id.User, id.Blob, id.Index)))
				}
				backup.items = append(backup.items, *item)
				return nil
			})
		}))
		if !slices.IsSortedFunc(backup.items, func(a, b export.Item) int {
			return cmp.Or(a.User.Compare(b.User), bytes.Compare(a.Record.Key, b.Record.Key))
		}) {
			t.Fatalf("items = %+v, expected them in order", backup.items)
		}

		restored := newTestCluster(t, 1, newSmallConfig())
		for _, user := range users {
			restored.setHold(user, true, 1)
		}
		for _, expected := range []export.ImportSummary{{RestoredObjects: 9}, {ExistingObjects: 9}} {
			if summary, err := export.Import(t.Context(), restored.keyClient, new(backup), export.ImportOptions{}); err != nil || summary != expected {
				t.Fatalf("summary = %+v, error = %v, expected %+v", summary, err, expected)
			}
		}
		restored.waitForDeletionRound()
		for _, user := range users {
			restored.expectValue(user, newKey(1), []byte("current"))
			restored.expectRetained(user, "manifest+photo", "note")
		}
	})
}
