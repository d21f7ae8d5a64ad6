package partition

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestSupersededExpiryWaitsForItsEvaluation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, now := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now()
		history := storageapi.RuleHistory{0, now.Add(-time.Hour).UnixMilli()}
		c.commit(storageapi.Commit{User: user, NewConfig: storageapi.JoinConfig(history, []byte("config"))})
		before, after := now.Add(-2*time.Hour).Unix(), now.Add(-time.Minute).Unix()
		mutate := func(mutation storageapi.Mutation) {
			c.commit(storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{mutation}})
		}
		for number, expiry := range []storageapi.Expiry{{At: after}, {At: before}, {MarkerAt: before, ValueAt: before, At: after}} {
			mutate(storageapi.Mutation{Key: newKey(number), Meta: []byte("meta"), Value: []byte("value"), Expiry: expiry})
		}
		waitForRecord := func(number int, description string, isExpected func(storageapi.GetResult) bool) {
			testutil.WaitUntil(t, waitTimeout, description, func() bool {
				result, err := c.client.Get(t.Context(), user, newKey(number))
				return err == nil && isExpected(result)
			})
		}
		isDeleted := func(result storageapi.GetResult) bool { return !result.Found }
		waitForRecord(1, "the record that expired before the change is deleted", isDeleted)
		waitForRecord(2, "only the value below the marker is dropped", func(result storageapi.GetResult) bool {
			return result.Record.Expiry.HasNoValue && string(result.Record.Meta) == "meta" && len(result.Record.Value) == 0
		})
		c.expectValue(user, newKey(0), []byte("value"))

		evaluated := storageapi.Expiry{At: after, Source: storageapi.SourceBucketRules, BucketGeneration: history.GetGeneration()}
		mutate(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: newKey(0), Expiry: evaluated})
		waitForRecord(0, "the record is deleted after its evaluation", isDeleted)
	})
}

func (c *testCluster) putWithExpiry(user wire.StorageID, key []byte, expiry storageapi.Expiry) {
	commit := newPut(user, key, []byte("value"))
	commit.IgnoreConfig, commit.Mutations[0].Expiry = true, expiry
	c.commit(commit)
}

// listDueKeys returns the keys for which a complete search of the leader proposes an expiry.
func (c *testCluster) listDueKeys() (keys []string) {
	leader, _ := c.findLeader()
	testutil.RequireNoError(c.t, leader.server.engine.Flush())
	request := engine.WorkRequest{Now: time.Now(), EntryBudget: leaderEntryBudget, HandleExpired: func(items []engine.Item) error {
		for _, item := range items {
			keys = append(keys, string(item.Key))
		}
		return nil
	}}
	testutil.RequireValue(leader.getReplica().partition.FindWork(c.t.Context(), request))
	return keys
}

func TestHintOfReplacedRulesIsVoid(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, now := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now()
		current := now.Add(-time.Hour).UnixMilli()
		c.commit(storageapi.Commit{User: user, NewConfig: storageapi.JoinConfig(storageapi.RuleHistory{0, current}, []byte("config"))})
		hint := storageapi.Expiry{IsHint: true, At: now.Add(-2 * time.Hour).Unix(), Source: storageapi.SourceBucketRules}
		c.putWithExpiry(user, newKey(0), hint)
		hint.BucketGeneration = current
		c.putWithExpiry(user, newKey(1), hint)
		c.waitUntilAbsent(user, newKey(1))
		c.expectValue(user, newKey(0), []byte("value"))
	})
}

func TestLeaderExpiryIsRefusedAfterAChangeOfTheRules(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		const dueAt = 1 << 40
		c.putWithExpiry(user, newKey(0), storageapi.Expiry{IsHint: true, At: dueAt, Source: storageapi.SourceDefaultRules})
		stored := testutil.RequireValue(c.client.Get(t.Context(), user, newKey(0))).Record
		leader, _ := c.findLeader()
		item := engine.Item{User: user, Key: stored.Key, Entry: engine.Entry{Revision: stored.Revision, Expiry: stored.Expiry}}
		planned := testutil.RequireValue(leader.getReplica().planExpiry(&item, storageapi.RuleHistories{}, dueAt))

		testutil.RequireNoError(t, c.client.SetDefaultsGeneration(t.Context(), user, 1))
		_, err := c.client.Commit(t.Context(), &planned)
		testutil.RequireError(t, err, storageapi.ErrDefaultsDiffer)
		c.commit(storageapi.Commit{User: user, NewConfig: []byte("config")})
		_, err = c.client.Commit(t.Context(), &planned)
		testutil.RequireError(t, err, wire.ErrStale)
	})
}

func TestMarkerStaysUntilItsOlderVersionsAreDeleted(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		olderKey := storageapi.NewNoncurrentKey(newKey(0), storageapi.VersionID{1})
		c.putWithExpiry(user, olderKey, storageapi.Expiry{})
		c.putWithExpiry(user, newKey(0), storageapi.Expiry{IsHint: true, IsMarker: true, At: 1, MarkerAt: 1, ValueAt: 1, Source: storageapi.SourceDefaultRules})
		testutil.WaitUntil(t, waitTimeout, "the value below the marker is dropped", func() bool {
			result, err := c.client.Get(t.Context(), user, newKey(0))
			return err == nil && result.Record.Expiry.HasNoValue
		})
		if keys := c.listDueKeys(); len(keys) > 0 {
			t.Fatalf("due keys = %q, expected none while an older version exists", keys)
		}
		c.commit(newDelete(user, olderKey))
		c.waitUntilAbsent(user, newKey(0))
	})
}

func TestDefaultsGenerationReachesTheChildrenOfSplits(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		commitExpiry := func(user wire.StorageID, generation int64) error {
			commit := newDelete(user, newKey(0))
			commit.IsExpiry, commit.ChecksDefaults, commit.DefaultsGeneration = true, true, generation
			_, err := c.client.Commit(t.Context(), &commit)
			return err
		}
		testutil.RequireNoError(t, c.client.BroadcastDefaultsGeneration(t.Context(), 1))
		pending := c.beginSplit(0, 1, middleKey)
		testutil.WaitUntil(t, waitTimeout, "the split is applied", func() bool { return c.proposeSplit(pending) })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if err := c.client.BroadcastDefaultsGeneration(ctx, 2); err == nil {
			t.Fatal("the broadcast succeeded before the map had the child")
		}
		c.finishSplit(pending)
		testutil.RequireNoError(t, commitExpiry(upperUser, 1))

		testutil.RequireNoError(t, c.client.BroadcastDefaultsGeneration(t.Context(), 3))
		testutil.RequireNoError(t, c.client.BroadcastDefaultsGeneration(t.Context(), 2))
		for _, node := range c.nodes {
			testutil.RequireNoError(t, node.server.engine.Flush())
			c.stopNode(node)
		}
		c.startNodes()
		for _, user := range []wire.StorageID{lowerUser, upperUser} {
			testutil.RequireError(t, commitExpiry(user, 2), storageapi.ErrDefaultsDiffer)
			testutil.RequireNoError(t, commitExpiry(user, 3))
		}
	})
}

// The user's hold is reapplied only at the end of a fill.
func TestGatewayExpiryDuringAFillRetainsTheRecord(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, user := newFillFixture(t), newUser(1)
		revision := f.beginFill("backup")
		testutil.RequireNoError(t, f.importCommit(newPut(user, newKey(1), []byte("restored")), revision))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, user, revision))
		deletion := newDelete(user, newKey(1))
		deletion.IsInternal, deletion.IsExpiry = true, true
		f.commit(deletion)
		f.expectRetained(user)
		f.setHold(user, true, 1)
		f.expectRetained(user, "restored")
	})
}

func TestGatewayExpiryKeepsTheChunksOfMissingReplicas(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, user := newFillFixture(t), newUser(1)
		revision := f.beginFill("backup")
		testutil.RequireNoError(t, f.importCommit(newBlobPut(user, newKey(1), f.uploadChunks(user, []byte("photo"))), revision))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, user, revision))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandFinishFill, user, revision))
		deletion := newDelete(user, newKey(1))
		deletion.IsInternal, deletion.IsExpiry = true, true
		f.commit(deletion)
		f.putWithExpiry(user, newKey(2), storageapi.Expiry{At: 1})
		f.waitUntilAbsent(user, newKey(2))
		f.setHold(user, true, 1)
		f.expectRetained(user, "manifest+photo")
	})
}

func TestImportTreatsOnlyCurrentHintsAsDue(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const replaced, current = 1000, 2000
		source, target, user := newTestCluster(t, 1, newSmallConfig()), newTestCluster(t, 1, newSmallConfig()), newUser(1)
		due := storageapi.Expiry{IsHint: true, At: time.Now().Unix() - 60, Source: storageapi.SourceDefaultRules, BucketGeneration: current}
		outdated, marker := due, due
		outdated.BucketGeneration, marker.IsMarker = replaced, true
		for _, c := range []*testCluster{source, target} {
			c.commit(storageapi.Commit{User: user, NewConfig: storageapi.JoinConfig(storageapi.RuleHistory{0, replaced, current}, []byte("config"))})
			c.setRestoring(true) // The leader must not expire the records first.
		}
		putRecord := func(c *testCluster, key []byte, value string, expiry storageapi.Expiry) {
			commit := newPut(user, key, []byte(value))
			commit.IgnoreConfig, commit.Mutations[0].Expiry = true, expiry
			testutil.RequireValue(c.keyClient.Commit(t.Context(), &commit))
		}
		for number, expiry := range []storageapi.Expiry{due, outdated, marker, {}, {}} {
			putRecord(source, newKey(number), "restored", expiry)
		}
		putRecord(source, storageapi.NewNoncurrentKey(newKey(2), storageapi.VersionID{1}), "older", storageapi.Expiry{})
		putRecord(target, newKey(3), "due", due)
		putRecord(target, newKey(4), "existing", outdated)
		stream, _ := source.exportPartition(0)

		options := export.ImportOptions{BackupTime: time.Now(), HasUnsweptUsers: true}
		target.expectImport(options, export.ImportSummary{RestoredObjects: 3, ExistingObjects: 1}, stream)
		for number, expected := range []string{"", "restored", "restored", "restored", "existing"} {
			if actual := testutil.RequireValue(target.keyClient.Get(t.Context(), user, newKey(number))).Record.Value; string(actual) != expected {
				t.Errorf("value of key %d = %q, expected %q", number, actual, expected)
			}
		}
	})
}
