package partition

import (
	"errors"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// fillFixture is a re-created partition.
type fillFixture struct{ *testCluster }

func newFillFixture(t *testing.T) *fillFixture {
	c := newStoppedCluster(t, 1, newSmallConfig())
	c.incarnation = placement.NewIncarnation(1, 1)
	return &fillFixture{c.startNodes()}
}

// findTarget returns the current leader.
func (f *fillFixture) findTarget() restoreTarget {
	leader, _ := f.findLeader()
	return restoreTarget{leader.getReplica()}
}

// proposeFillCommand repeats a command that was refused with wire.ErrNotLeader, and so was not applied.
func (f *fillFixture) proposeFillCommand(kind storageapi.CommandKind, user wire.StorageID, change storageapi.RecoveryState) (err error) {
	testutil.WaitUntil(f.t, waitTimeout, "a leader accepts the command", func() bool {
		err = f.findTarget().ChangeFill(f.t.Context(), kind, user, change)
		return !errors.Is(err, wire.ErrNotLeader)
	})
	return err
}

// beginFill returns the fill's revision.
func (f *fillFixture) beginFill(backupID string) storageapi.Revision {
	testutil.RequireNoError(f.t, f.proposeFillCommand(storageapi.CommandBeginFill, newUser(0), storageapi.RecoveryState{BackupID: backupID}))
	return f.findTarget().partition.GetFill().Revision
}

func (f *fillFixture) changeFill(kind storageapi.CommandKind, user wire.StorageID, fillRevision storageapi.Revision) error {
	return f.proposeFillCommand(kind, user, storageapi.RecoveryState{Revision: fillRevision, Done: []wire.Range{{}}})
}

func (f *fillFixture) importCommit(commit storageapi.Commit, fillRevision storageapi.Revision) error {
	commit.Conditions = append(commit.Conditions, storageapi.NewFillCondition(fillRevision))
	_, err := f.keyClient.Commit(f.t.Context(), &commit)
	return err
}

func (f *fillFixture) expectAwaited(user wire.StorageID) {
	f.t.Helper()
	_, getErr := f.client.Get(f.t.Context(), user, newKey(1))
	_, configErr := f.client.GetConfig(f.t.Context(), user)
	_, scanErr := f.client.Scan(f.t.Context(), storageapi.Scan{User: user})
	_, commitErr := f.client.Commit(f.t.Context(), new(newDelete(user, newKey(1))))
	for _, err := range []error{getErr, configErr, scanErr, commitErr} {
		testutil.RequireError(f.t, err, wire.ErrOverloaded)
	}
}

func (f *fillFixture) isChangedSinceFill(user wire.StorageID, objectID []byte) bool {
	target := f.findTarget()
	filledIndex, state := testutil.RequireValue(target.GetFilledIndex(user)), testutil.RequireValue(target.ReadObjectState(user, objectID))
	return slices.ContainsFunc(state.Records, func(record storageapi.Record) bool { return record.IsChangedAfter(filledIndex) })
}

func TestFillRefusesEarlyRequestsAndLateImports(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, user := newFillFixture(t), newUser(1)
		f.expectAwaited(user)
		revision := f.beginFill("first")
		testutil.RequireNoError(t, f.importCommit(newPut(user, newKey(1), []byte("restored")), revision))
		testutil.RequireError(t, f.changeFill(storageapi.CommandFinishFill, user, revision), wire.ErrConflict)

		// A snapshot carries the fill.
		added := f.startNewNode()
		f.changeVoters(f.nodes[0], f.nodes[1], added)
		f.transferLeadership(added)
		testutil.RequireValue(f.keyClient.Scan(t.Context(), storageapi.Scan{User: newUser(2), IsForRestore: true}))
		f.expectAwaited(user)
		if requested := <-f.findTarget().RequestedUsers(); requested != user {
			t.Fatalf("requested user = %x, expected %x", requested, user)
		}
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, user, revision))
		testutil.RequireError(t, added.server.UseBackupView(t.Context(), 0, nil), wire.ErrConflict)
		f.expectValue(user, newKey(1), []byte("restored"))
		f.commit(newDelete(user, newKey(1)))
		testutil.RequireError(t, f.importCommit(newPut(user, newKey(1), []byte("restored")), revision), storageapi.ErrConditionFailed)
		f.expectValue(user, newKey(1), nil)
	})
}

func TestAnotherBackupResetsOnlyUsersWhoHaveNotWritten(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, reader, writer := newFillFixture(t), newUser(1), newUser(2)
		first := f.beginFill("first")
		large := newPut(reader, newKey(0), []byte("first"))
		for number := 1; number <= state.MaxResetRecordCount+1; number++ {
			large.Mutations = append(large.Mutations, newPut(reader, newKey(number), []byte("first")).Mutations...)
		}
		testutil.RequireNoError(t, errors.Join(f.importCommit(large, first), f.changeFill(storageapi.CommandMarkFilled, reader, first)))
		f.commit(newPut(writer, newKey(0), []byte("written")))

		second := f.beginFill("second")
		f.expectAwaited(reader)
		testutil.RequireError(t, f.importCommit(large, first), storageapi.ErrConditionFailed)
		testutil.RequireError(t, f.changeFill(storageapi.CommandMarkFilled, reader, first), wire.ErrConflict)
		testutil.RequireNoError(t, errors.Join(
			f.importCommit(newPut(reader, newKey(0), []byte("second")), second),
			f.changeFill(storageapi.CommandResetUser, reader, second),
			f.changeFill(storageapi.CommandResetUser, writer, second),
			f.changeFill(storageapi.CommandMarkFilled, reader, second),
		))
		f.expectValue(reader, newKey(0), []byte("second"))
		f.expectValue(reader, newKey(state.MaxResetRecordCount+1), nil)
		f.expectValue(writer, newKey(0), []byte("written"))
	})
}

func TestOnlyWritesAndDeletionsCountAsChangesSinceTheFill(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f, user := newFillFixture(t), newUser(1)
		revision := f.beginFill("first")
		for number := range 5 {
			testutil.RequireNoError(t, f.importCommit(newPut(user, newKey(number), []byte("restored")), revision))
		}
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, user, revision))
		f.commit(newDelete(user, newKey(1)))
		testutil.RequireNoError(t, f.changeFill(storageapi.CommandFinishFill, user, revision))
		f.commit(newPut(user, newKey(2), []byte("written")))
		f.commit(newPut(user, newKey(3), []byte("written")))
		for _, number := range []int{3, 4, 4} {
			reschedule := storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: newKey(number)}
			f.commit(storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{reschedule}})
		}
		for number, expected := range []bool{false, true, true, true, false, false} {
			if isChanged := f.isChangedSinceFill(user, newKey(number)); isChanged != expected {
				t.Errorf("record %d: changed = %v, expected %v", number, isChanged, expected)
			}
		}
	})
}

func TestSweepSparesChunksWhileAReturnedReplicaIsKept(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		volume := c.uploadChunks(newUser(1), []byte("open")).Finish().Extents[0].Volume
		c.writeOrphanChunk(volume, newUser(1))
		for expectedCount, hasReturnedReplicas := range []bool{true, false} {
			for _, node := range c.nodes {
				node.server.SetReturned(0, hasReturnedReplicas)
			}
			if reportedCount, err := c.keyClient.SweepVolume(t.Context(), volume, 0); reportedCount != expectedCount || err != nil {
				t.Fatalf("the sweep reported %d uploads, expected %d: %v", reportedCount, expectedCount, err)
			}
		}
	})
}
