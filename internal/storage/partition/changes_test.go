package partition

import (
	"io"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (c *testCluster) waitUntilAbsent(user wire.StorageID, key []byte) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, "the record has expired", func() bool {
		result, err := c.client.Get(c.t.Context(), user, key)
		return err == nil && !result.Found
	})
}

func TestRepairAndExpiryNeitherAreNorHideChanges(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, user := newFillFixture(t), newUser(1)
		newExpiredPut := func(number int) storageapi.Commit {
			commit := newPut(user, newKey(number), []byte("expired"))
			commit.Mutations[0].Expiry.At = time.Now().Unix()
			return commit
		}
		revision := f.beginFill("first")
		testutil.RequireNoError(t, f.importCommit(newBlobPut(user, newKey(0), f.uploadChunks(user, []byte("photo"))), revision))
		testutil.RequireNoError(t, f.importCommit(newExpiredPut(1), revision))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, user, revision))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandFinishFill, user, revision))
		f.commit(newExpiredPut(2))
		photo := testutil.RequireValue(f.client.Get(t.Context(), user, newKey(0))).Record
		testutil.RequireNoError(t, f.keyClient.ReplaceBlob(t.Context(), user, &photo, photo.Blobs[0], [8]byte{}, func(uint32) ([]byte, error) { return []byte("photo"), nil }))
		f.waitUntilAbsent(user, newKey(1))
		f.waitUntilAbsent(user, newKey(2))

		// A snapshot carries the revisions.
		added := f.startNewNode()
		f.changeVoters(f.nodes[0], f.nodes[1], added)
		f.transferLeadership(added)
		for number, expected := range []bool{false, false, true} {
			if isChanged := f.isChangedSinceFill(user, newKey(number)); isChanged != expected {
				t.Errorf("record %d: changed = %v, expected %v", number, isChanged, expected)
			}
		}
	})
}

func TestUnchangedConditionNoticesEveryChangeOfAVersion(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, id := newTestCluster(t, 1, newSmallConfig()), newUser(1), newKey(1)
		leader, _ := c.findLeader()
		testutil.RequireValue(restoreTarget{leader.getReplica()}.RecordDeletions(t.Context(), wire.Range{}))
		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())
		for index, change := range []storageapi.Commit{
			newPut(user, append(append(newKey(1), 'u'), newKey(7)...), []byte("upload")),
			newDelete(user, id),
			newPut(user, append(storageapi.NewNoncurrentPrefix(id), newKey(7)...), []byte("version")),
		} {
			guarded := newPut(user, newKey(2), []byte("guarded"))
			guarded.Conditions = []storageapi.Condition{storageapi.NewUnchangedCondition(id, storageapi.GetEntryIndex(c.commit(change))-1)}
			_, err := c.keyClient.Commit(t.Context(), &guarded)
			if index == 0 {
				testutil.RequireNoError(t, err)
			} else {
				testutil.RequireError(t, err, storageapi.ErrConditionFailed)
			}
		}
	})
}

func TestInterruptedOverwriteOfLargeObjectChangesNothing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const versionCount, valueBytes = 5, 3 << 20
		c, user := newTestCluster(t, 1, Config{ReclaimInterval: 20 * time.Millisecond}), newUser(1)
		newVersionKey := func(version int) []byte { return append(storageapi.NewNoncurrentPrefix(newKey(1)), byte(version)) }
		for version := range versionCount {
			commit := newBlobPut(user, newVersionKey(version), c.uploadChunks(user, newKey(version)))
			commit.Mutations[0].Value = newValue(version, valueBytes)
			c.commit(commit)
		}
		backup, _ := c.exportPartition(0)
		for version := range versionCount + 1 {
			c.commit(newPut(user, newVersionKey(version), []byte("newer")))
		}
		leader, _ := c.findLeader()
		options := export.ImportOptions{Overwrite: true, Target: restoreTarget{leader.getReplica()}}
		options.StartIndex = testutil.RequireValue(options.Target.RecordDeletions(t.Context(), wire.Range{}))

		testutil.RequireError(t, c.importFromFaultySource(backup, faultySource{itemLimit: versionCount - 1}, options), io.ErrClosedPipe)
		for version := range versionCount + 1 {
			c.expectValue(user, newVersionKey(version), []byte("newer"))
		}
		testutil.WaitUntil(t, waitTimeout, "the staged records are deleted", func() bool { return leader.countEntries(engine.KindRetained) == 0 })

		// The delays give the leader time to find the staged records.
		testutil.RequireNoError(t, c.importFromFaultySource(backup, faultySource{itemLimit: versionCount + 1, chunkDelay: 300 * time.Millisecond}, options))
		c.waitForDeletionRound()
		for version := range versionCount {
			c.expectValue(user, newVersionKey(version), newValue(version, valueBytes))
			c.expectChunks(user, newVersionKey(version), newKey(version))
		}
		c.expectValue(user, newVersionKey(versionCount), nil)
	})
}

func TestSurvivorKeepsTheChunksThatMissingReplicasMayNeed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		const partLifetime = 10 * time.Second
		survivor, followers := c.findLeader()
		c.stopNode(followers[0])
		open, part := c.uploadChunks(user, []byte("open")), c.uploadChunks(user, []byte("part"))
		for number, commit := range []storageapi.Commit{newBlobPut(user, newKey(0), part), newPut(user, newKey(1), []byte("note"))} {
			commit.Mutations[0].Expiry.At = time.Now().Add(partLifetime).Unix() + int64(number)
			c.commit(commit)
		}
		// A missing replica may have renamed this object, which a client deletes after the recovery.
		photo := c.uploadChunks(user, []byte("photo"))
		c.commit(newBlobPut(user, newKey(2), photo))
		// A client rewrites this one first, which raises the revision of its upload.
		tagged := c.uploadChunks(user, []byte("tagged"))
		rewrite := newBlobPut(user, newKey(3), tagged)
		c.commit(rewrite)
		rewrite.Uploads = nil
		c.stopNode(followers[1])
		c.stopNode(survivor)
		survivor.config.UploadTimeout = time.Second
		c.startNode(survivor)
		c.incarnation, survivor.replica = placement.NewIncarnation(1, 1), wire.NewReplicaID(survivor.replica.Node(), 2)
		testutil.RequireNoError(t, survivor.server.RecoverReplica(ReplicaConfig{Replica: survivor.replica, IncarnationOrder: c.incarnation}))
		commitRecoveryStep := func(kind storageapi.CommandKind) {
			target := restoreTarget{survivor.getReplica()}
			testutil.WaitUntil(t, waitTimeout, "the guard is lifted", func() bool {
				return target.runCommand(t.Context(), target.newPartitionCommand(kind, c.incarnation)) == nil
			})
		}
		commitRecoveryStep(storageapi.CommandFinishRecovery)

		c.commit(storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: newKey(2)}}})
		c.commit(rewrite)
		c.commit(newPut(user, newKey(3), []byte("overwritten")))
		c.waitUntilAbsent(user, newKey(1))
		c.waitUntilDeleted(c.uploadChunks(user, []byte("abandoned after the recovery")).Finish())
		for _, upload := range []testUpload{open, part, photo, tagged} {
			chunk, err := c.client.ReadChunkRange(t.Context(), user, upload.Finish(), 0, 0, 1)
			testutil.RequireNoError(t, err)
			chunk.Release()
		}
		commitRecoveryStep(storageapi.CommandAbandonReplicas)
		c.waitForVolumeChunks(0)
	})
}
