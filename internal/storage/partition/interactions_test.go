package partition

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) setRestoring(isRestoring bool) {
	for _, node := range c.nodes {
		node.server.SetRestoring(0, isRestoring)
	}
}

func (c *testCluster) hasRecord(user wire.StorageID, key []byte) bool {
	return testutil.RequireValue(c.keyClient.Get(c.t.Context(), user, key)).Found
}

// A survivor may have missed a hold, which it gets only at the end of its recovery.
func TestRecordDoesNotExpireBeforeItsHoldIsReapplied(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.setRestoring(true)
		expired := newPut(user, newKey(1), []byte("expired"))
		expired.Mutations[0].Expiry.At = 1
		testutil.RequireValue(c.keyClient.Commit(t.Context(), &expired))
		leader, _ := c.findLeader()
		testutil.RequireNoError(t, leader.server.engine.Flush())
		leader.server.getReplica(0).startLeaderWork(time.Now(), leaderEntryBudget)
		c.setHold(user, true, 1)
		c.setRestoring(false)
		testutil.WaitUntil(t, waitTimeout, "the record expires", func() bool { return !c.hasRecord(user, newKey(1)) })
		c.expectRetained(user, "expired")
	})
}

func TestSplitCarriesHoldsAndOpenUploadsPastASweep(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		c.commit(newBlobPut(upperUser, newKey(1), c.uploadChunks(upperUser, []byte("retained by the parent"))))
		c.commit(newBlobPut(upperUser, newKey(2), c.uploadChunks(upperUser, []byte("retained by the child"))))
		c.setHold(upperUser, true, 2)
		c.commit(newDelete(upperUser, newKey(1)))
		open := c.uploadChunks(upperUser, []byte("open"))
		pending := c.beginSplit(0, 1, middleKey)
		testutil.WaitUntil(t, waitTimeout, "the split is applied", func() bool { return c.proposeSplit(pending) })
		c.sweepVolumes(t.Context())
		c.finishSplit(pending)
		c.sweepVolumes(t.Context())
		c.setHold(upperUser, false, 1) // A delayed release of an earlier hold.
		c.commit(newDelete(upperUser, newKey(2)))
		c.commit(newBlobPut(upperUser, newKey(3), open))
		c.waitForDeletionRoundOf(upperUser)
		c.waitForDeletionRoundOf(lowerUser)
		c.expectRetained(upperUser, "manifest+retained by the parent", "manifest+retained by the child")
		c.expectChunks(upperUser, newKey(3), []byte("open"))
	})
}

// The backup's node stops renewing a child's pin once the child has left its map.
func TestBackupRetriesInsteadOfReportingDamageAfterAChildLostItsPin(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		upload := c.uploadChunks(upperUser, []byte("photo"))
		c.commit(newBlobPut(upperUser, newKey(1), upload))
		leader, _ := c.findLeader()
		testutil.RequireNoError(t, leader.server.UseBackupView(t.Context(), 0, func(view export.View) error {
			c.finishSplit(c.beginSplit(0, 1, middleKey))
			c.commit(newDelete(upperUser, newKey(1)))
			testutil.WaitUntil(t, waitTimeout, "the child knows of the deletion", func() (isQueued bool) {
				for _, node := range c.nodes {
					if child := node.server.getReplica(1); child != nil && child.deletions.GetLength() == 1 {
						node.server.deleteDeadUploads(time.Now().Add(time.Hour))
						isQueued = true
					}
				}
				return isQueued
			})
			if chunk, err := view.AppendChunk(t.Context(), nil, upperUser, upload.Finish(), 0); string(chunk) != "photo" {
				t.Errorf("chunk = %q, error = %v, expected the pin of the parent to keep the photo", chunk, err)
			}
			testutil.WaitUntil(t, waitTimeout, "the pin of the child has expired", func() bool {
				pinCount := 0
				for _, node := range c.nodes {
					if child := node.server.getReplica(1); child != nil {
						child.expireIdleState(time.Now().Add(time.Hour))
						pinCount += len(child.partition.ListPins())
					}
				}
				return pinCount == 0
			})
			c.waitUntilDeleted(upload.Finish())
			testutil.WaitUntil(t, waitTimeout, "the read of the deleted chunk fails", func() bool {
				_, err := view.AppendChunk(t.Context(), nil, upperUser, upload.Finish(), 0)
				if err != nil && (!wire.IsTransient(err) || errors.Is(err, wire.ErrNotFound)) {
					t.Errorf("error = %v, expected one after which the task is repeated", err)
				}
				return err != nil
			})
			return nil
		}))
	})
}

func TestScanCanCarryOnPastDamagedRecords(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		for number := range 3 {
			c.commit(newPut(user, newKey(number), newValue(number, 100)))
		}
		c.retireLog()
		for _, node := range c.nodes {
			c.damageFiles(node, func(contents []byte) []byte {
				return bytes.ReplaceAll(contents, newMeta(newValue(1, 100)), newMeta(nil))
			})
		}
		c.transferLeadership(c.nodes[0]) // Only its index is changed below.
		// The index has its own copy of each meta.
		if records, _ := c.scanAll(storageapi.Scan{User: user}); len(records) != 3 || !bytes.Equal(records[1].Meta, newMeta(newValue(1, 100))) {
			t.Fatalf("records = %+v, expected three with their Meta", records)
		}
		// An entry of release 0.3.0 that was damaged before the upgrade has no such copy.
		stored := c.nodes[0].getReplica().partition
		testutil.RequireNoError(t, stored.Update(stored.GetAppliedIndex(), func(transaction engine.Transaction) error {
			entry, err := transaction.Get(user, newKey(1))
			entry.Meta = nil
			transaction.Put(user, newKey(1), &entry)
			return err
		}))
		for _, includeValues := range []bool{false, true} {
			scan := storageapi.Scan{User: user, IncludeValues: includeValues}
			_, err := c.client.Scan(t.Context(), scan)
			testutil.RequireError(t, err, wire.ErrCorrupt)
			scan.ToleratesDamage = true
			records, _ := c.scanAll(scan)
			if len(records) != 3 || len(records[0].Meta) == 0 || len(records[1].Meta) != 0 || !bytes.Equal(records[1].Key, newKey(1)) || len(records[2].Meta) == 0 {
				t.Fatalf("records = %+v, expected three of which only the second lacks Meta", records)
			}
		}
	})
}
