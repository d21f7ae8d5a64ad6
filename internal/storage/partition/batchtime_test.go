package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func newDatedPut(keyNumber int) storageapi.Commit {
	commit := newPut(newUser(1), newKey(keyNumber), []byte("value"))
	commit.Mutations[0].Attributes.ModifiedMillis = storageapi.CommitTime
	return commit
}

// proposeDatedBatch proposes a put as a leader with the clock header.TimeMillis would, and returns the time in the reply.
func (c *testCluster) proposeDatedBatch(header storageapi.BatchHeader, keyNumber int) int64 {
	c.t.Helper()
	leader, _ := c.findLeader()
	command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: newDatedPut(keyNumber)}
	result, err := leader.getReplica().group.ProposeAndWait(c.t.Context(), command.Append(header.Append(nil)))
	testutil.RequireNoError(c.t, err)
	decoder := wire.NewDecoder(result.([]byte))
	decoder.Uvarint()
	return int64(decoder.Uvarint())
}

func (c *testCluster) expectModifiedMillis(keyNumber int, expected int64) {
	c.t.Helper()
	result, err := c.client.Get(c.t.Context(), newUser(1), newKey(keyNumber))
	if actual := result.Record.Attributes.ModifiedMillis; err != nil || actual != expected {
		c.t.Fatalf("key %d: ModifiedMillis = %d, error = %v, expected %d", keyNumber, actual, err, expected)
	}
}

func TestLeaderDatesWriteWhenItArrives(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		leader, _ := c.findLeader()
		sender := c.network.AddEndpoint("gateway-with-wrong-time", wire.RoleGateway)
		for keyNumber, clientOffset := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
			header := storageapi.BatchHeader{TimeMillis: time.Now().Add(clientOffset).UnixMilli()}
			command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: newDatedPut(keyNumber)}
			startMillis := time.Now().UnixMilli()
			reply, err := sender.Call(t.Context(), leader.replica.Node(), 0, storageapi.MethodWrite, command.Append(header.Append(nil)))
			testutil.RequireNoError(t, err)
			decoder := wire.NewDecoder(reply)
			storageapi.DecodeReplyPrefix(decoder)
			timeMillis, endMillis := int64(decoder.Uvarint()), time.Now().UnixMilli()
			if timeMillis < startMillis || timeMillis > endMillis {
				t.Fatalf("client offset %s: time = %d, expected %d to %d", clientOffset, timeMillis, startMillis, endMillis)
			}
			c.expectModifiedMillis(keyNumber, timeMillis)
		}
	})
}

func TestPartitionTimeSurvivesSnapshotsAndRetries(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		_, followers := c.findLeader()
		c.stopNode(followers[0])
		firstMillis := time.Now().Add(9 * time.Minute).UnixMilli()
		secondMillis := firstMillis + time.Minute.Milliseconds()
		first := storageapi.BatchHeader{Session: 1, Sequence: 1, TimeMillis: firstMillis}
		c.proposeDatedBatch(first, 1)
		c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: secondMillis}, 2)

		// The next leader, whose clock is behind those times, learns of them from a snapshot.
		c.retireLog()
		c.startNode(followers[0])
		c.transferLeadership(followers[0])
		c.expectModifiedMillis(1, firstMillis)
		first.TimeMillis = time.Now().UnixMilli()
		if actual := c.proposeDatedBatch(first, 1); actual != firstMillis {
			t.Fatalf("time of a retry = %d, expected %d", actual, firstMillis)
		}
		commit := newDatedPut(2)
		if _, err := c.client.Commit(t.Context(), &commit); err != nil || commit.CommittedAtMillis < secondMillis {
			t.Fatalf("CommittedAtMillis = %d, error = %v, expected at least %d", commit.CommittedAtMillis, err, secondMillis)
		}
		c.expectModifiedMillis(2, commit.CommittedAtMillis)
	})
}

func (c *testCluster) getModifiedMillis(keyNumber int) int64 {
	return testutil.RequireValue(c.client.Get(c.t.Context(), newUser(1), newKey(keyNumber))).Record.Attributes.ModifiedMillis
}

func TestCorrectionOfAllClocksAffectsOnlyKeysWithFutureDates(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const overwritten, deleted, expired, created = 1, 2, 3, 4
		for _, offset := range []time.Duration{5 * time.Second, 10 * time.Minute, 365 * 24 * time.Hour} {
			c := newTestCluster(t, 1, newSmallConfig())
			_, followers := c.findLeader()
			c.stopNode(followers[0])
			nowMillis := time.Now().Truncate(time.Second).UnixMilli()
			futureMillis := nowMillis + offset.Milliseconds()
			for _, keyNumber := range []int{overwritten, deleted, expired} {
				c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: futureMillis}, keyNumber)
			}
			c.commit(storageapi.Commit{User: newUser(1), IgnoreConfig: true, Mutations: []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: newKey(deleted)}}})
			c.commit(newPut(newUser(1), newKey(expired), []byte("a marker without a date")))
			c.retireLog()
			c.startNode(followers[0])
			c.transferLeadership(followers[0])

			for second := range int64(3) {
				for _, keyNumber := range []int{overwritten, deleted, expired} {
					c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis + second*1000}, keyNumber)
					c.expectModifiedMillis(keyNumber, futureMillis+(second+1)*1000)
				}
			}
			// Many writes in one second take no key further ahead.
			for range 10 {
				c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis + 3000}, overwritten)
				c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis + 3000}, created)
			}
			c.expectModifiedMillis(created, nowMillis+3000)
			lastMillis := c.getModifiedMillis(overwritten)
			if lastMillis < futureMillis+4000 || lastMillis > futureMillis+5000 {
				t.Fatalf("offset %s: the date is %d ms after the first, expected 4000 to 5000", offset, lastMillis-futureMillis)
			}
			// The clocks reach the second of that date, and then pass every date.
			c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: lastMillis + 500}, overwritten)
			c.expectModifiedMillis(overwritten, lastMillis+1000)
			c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: lastMillis + 2000}, overwritten)
			c.expectModifiedMillis(overwritten, lastMillis+2000)
		}
	})
}

func TestWriteFollowsTheFutureDateOfEveryReplacedRecord(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const reverted, deletedCount, created = 0, 300, 301
		c := newTestCluster(t, 1, newSmallConfig())
		_, followers := c.findLeader()
		c.stopNode(followers[0])
		futureMillis := time.Now().Add(time.Hour).UnixMilli()
		for keyNumber := range deletedCount + 1 {
			c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: futureMillis}, keyNumber)
		}
		// The deletion of a version by its ID makes an earlier version current.
		earlierVersion := newDatedPut(reverted)
		earlierVersion.Mutations[0].Attributes.ModifiedMillis = time.Now().Add(-time.Hour).UnixMilli()
		c.commit(earlierVersion)
		for keyNumber := 1; keyNumber <= deletedCount; keyNumber++ {
			c.commit(newDelete(newUser(1), newKey(keyNumber)))
		}
		c.retireLog()
		c.startNode(followers[0])
		c.transferLeadership(followers[0])

		nowMillis := time.Now().Add(time.Second).UnixMilli()
		for keyNumber := range created + 1 {
			c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis}, keyNumber)
		}
		for keyNumber := deletedCount; keyNumber >= reverted; keyNumber-- {
			c.expectModifiedMillis(keyNumber, futureMillis+1000)
		}
		c.expectModifiedMillis(created, nowMillis)
	})
}

func TestWriteFollowsTheFutureDateOfARestoredRecord(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		source, target := newTestCluster(t, 1, newSmallConfig()), newTestCluster(t, 1, newSmallConfig())
		futureMillis := time.Now().Add(time.Hour).UnixMilli()
		source.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: futureMillis}, 1)
		stream, _ := source.exportPartition(0)
		target.expectImport(export.ImportOptions{}, export.ImportSummary{RestoredObjects: 1}, stream)
		commit := newDatedPut(1)
		testutil.RequireValue(target.client.Commit(t.Context(), &commit))
		if commit.CommittedAtMillis/1000 <= futureMillis/1000 {
			t.Fatalf("CommittedAtMillis = %d, expected a later second than that of %d", commit.CommittedAtMillis, futureMillis)
		}
		target.expectModifiedMillis(1, commit.CommittedAtMillis)
	})
}

func TestImportPreservesModifiedMillis(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		source, target := newTestCluster(t, 1, newSmallConfig()), newTestCluster(t, 1, newSmallConfig())
		writtenMillis := time.Now().Add(-time.Hour).UnixMilli()
		source.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: writtenMillis}, 1)
		stream, _ := source.exportPartition(0)
		target.expectImport(export.ImportOptions{}, export.ImportSummary{RestoredObjects: 1}, stream)
		target.expectModifiedMillis(1, writtenMillis)
	})
}

func TestWriteAfterAClockCorrectionCarriesTheDatesOfDeletedVersions(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		// The partition records a jump of an hour, but not one of 10 s.
		for _, test := range []struct{ offset, expectedFirst int64 }{{offset: 3600, expectedFirst: 3600}, {offset: 10, expectedFirst: 2}} {
			c := newTestCluster(t, 1, newSmallConfig())
			start := time.Now().Unix() + 5
			expectEarlierDates := func(second int64, expected storageapi.DateRange) {
				t.Helper()
				c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: (start + second) * 1000}, 1)
				actual := testutil.RequireValue(c.client.Get(t.Context(), newUser(1), newKey(1))).Record.Attributes
				if actual.EarlierDates != expected || actual.ModifiedMillis != (start+second)*1000 {
					t.Fatalf("offset %d, second %d after %d: attributes = %+v, expected EarlierDates %v", test.offset, second, start, actual, expected)
				}
			}
			expectEarlierDates(0, storageapi.DateRange{})
			expectEarlierDates(test.offset, storageapi.DateRange{})
			leader, _ := c.findLeader()
			header := storageapi.BatchHeader{TimeMillis: (start + test.offset + 1) * 1000}
			deletion := storageapi.Command{Kind: storageapi.CommandCommit, Commit: newDelete(newUser(1), newKey(1))}
			testutil.RequireValue(leader.getReplica().group.ProposeAndWait(t.Context(), deletion.Append(header.Append(nil))))

			expected := storageapi.DateRange{First: start + test.expectedFirst, Last: start + test.offset + 1}
			expectEarlierDates(2, expected)
			expectEarlierDates(test.offset, expected)
			expectEarlierDates(test.offset+2, storageapi.DateRange{})
		}
	})
}

func TestWriteFollowsTheEncryptedDateThatADeletionReported(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		futureMillis := time.Now().Add(time.Hour).UnixMilli()
		for keyNumber, key := range [][]byte{newKey(0), storageapi.NewNoncurrentKey(newKey(1), storageapi.VersionID{1})} {
			c.commit(newPut(newUser(1), key, []byte("a version without attributes")))
			deletion := newDelete(newUser(1), key)
			deletion.Mutations[0].Attributes.ReplacedMillis = futureMillis
			c.commit(deletion)
			c.commit(newDatedPut(keyNumber))
			c.expectModifiedMillis(keyNumber, futureMillis+1000)
		}
	})
}
