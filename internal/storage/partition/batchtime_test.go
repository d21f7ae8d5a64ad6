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

func TestPartitionTimeFollowsCorrectionOfAllClocks(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		nowMillis := time.Now().UnixMilli()
		c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis + time.Hour.Milliseconds()}, 1)
		c.proposeDatedBatch(storageapi.BatchHeader{TimeMillis: nowMillis}, 1)
		c.expectModifiedMillis(1, nowMillis)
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
