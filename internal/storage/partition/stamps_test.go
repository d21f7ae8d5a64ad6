package partition

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// stampFixture changes one object as a gateway does.
type stampFixture struct {
	*fillFixture
	user     wire.StorageID
	objectID []byte
}

func newStampFixture(t *testing.T) *stampFixture {
	f := &stampFixture{newFillFixture(t), newUser(1), newKey(1)}
	revision := f.beginFill("first")
	testutil.RequireNoError(t, f.changeFill(storageapi.CommandMarkFilled, f.user, revision))
	testutil.RequireNoError(t, f.changeFill(storageapi.CommandFinishFill, f.user, revision))
	return f
}

func (f *stampFixture) getNoncurrentKey(id byte) []byte {
	return storageapi.NewNoncurrentKey(f.objectID, storageapi.VersionID{id})
}

func newVersionPut(key []byte, id byte, tagChangeCount uint64) storageapi.Mutation {
	return storageapi.Mutation{Key: key, Meta: append(storageapi.VersionLabel{ID: storageapi.VersionID{id}, TagChangeCount: tagChangeCount}.Append(nil), 1)}
}

func newKeyDeletion(key []byte) storageapi.Mutation {
	return storageapi.Mutation{Operation: storageapi.OperationDelete, Key: key}
}

// commitAfterReads makes commit conditional on the records at readKeys, and returns its stamp.
func (f *stampFixture) commitAfterReads(commit storageapi.Commit, readKeys ...[]byte) storageapi.Stamp {
	f.t.Helper()
	commit.User, commit.IgnoreConfig = f.user, true
	for _, key := range readKeys {
		record := testutil.RequireValue(f.client.Get(f.t.Context(), f.user, key)).Record
		commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: key, Revision: record.Revision})
	}
	revision, target := f.commit(commit), f.findTarget()
	return storageapi.Stamp{Incarnation: target.GetIncarnationOrder(), Term: target.group.GetStatus().LastTerm, Revision: revision}
}

func (f *stampFixture) expectStamps(description string, key []byte, expected storageapi.Stamps) {
	f.t.Helper()
	target := f.findTarget()
	testutil.RequireValue(target.GetFill(f.t.Context()))
	state := testutil.RequireValue(target.ReadObjectState(f.user, key))
	if len(state.Records) == 0 || state.Records[0].Attributes.Stamps != expected {
		f.t.Fatalf("%s: records = %+v, expected the first with stamps %+v", description, state.Records, expected)
	}
}

func newCommit(mutations ...storageapi.Mutation) storageapi.Commit {
	return storageapi.Commit{Mutations: mutations}
}

func TestVersionKeepsItsStampsWhenItMovesOrIsTagged(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newStampFixture(t)
		current, nullKey, firstKey, secondKey := f.objectID, f.getNoncurrentKey(0), f.getNoncurrentKey(1), f.getNoncurrentKey(2)
		nullDeletion := f.commitAfterReads(newCommit(newKeyDeletion(current)))
		first := storageapi.Stamps{Write: f.commitAfterReads(newCommit(newVersionPut(current, 1, 0)), current)}
		f.expectStamps("replaced tombstone", nullKey, storageapi.Stamps{Write: nullDeletion})
		first.Tags = f.commitAfterReads(newCommit(newVersionPut(current, 1, 1)), current)
		f.expectStamps("tagged version", current, first)

		// A snapshot carries the stamps and the terms.
		added := f.startNewNode()
		f.changeVoters(f.nodes[0], f.nodes[1], added)
		f.transferLeadership(added)
		second := storageapi.Stamps{Write: f.commitAfterReads(newCommit(newVersionPut(firstKey, 1, 1), newVersionPut(current, 2, 0)), current)}
		f.expectStamps("demoted version", firstKey, first)
		f.commitAfterReads(newCommit(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: current}), current)
		f.expectStamps("version with a new expiry", current, second)

		deletion := f.commitAfterReads(newCommit(newKeyDeletion(secondKey), newKeyDeletion(firstKey), newVersionPut(current, 1, 1)), current, firstKey)
		f.expectStamps("promoted version", current, first)
		f.expectStamps("its former key", firstKey, storageapi.Stamps{IsVacated: true})
		f.expectStamps("deleted version", secondKey, storageapi.Stamps{Write: deletion})

		expiry := storageapi.Commit{IsInternal: true, IsExpiry: true, Mutations: []storageapi.Mutation{newVersionPut(firstKey, 1, 1), newVersionPut(current, 3, 0)}}
		marker := storageapi.Stamps{Write: first.Tags, Restore: f.commitAfterReads(expiry, current), IsDerived: true}
		f.expectStamps("marker of an expiry", current, marker)
		expiry.Mutations = []storageapi.Mutation{newKeyDeletion(firstKey)}
		f.commitAfterReads(expiry, firstKey)
		first.IsDerived = true
		f.expectStamps("expired version", firstKey, first)

		coverage := f.findTarget().GetCoverage()
		earlierTerm := second.Write
		earlierTerm.Term = nullDeletion.Term
		if !coverage.Covers(nullDeletion) || !coverage.Covers(deletion) || coverage.Covers(earlierTerm) {
			t.Errorf("coverage = %+v, expected %+v and %+v, but not %+v", coverage, nullDeletion, deletion, earlierTerm)
		}
	})
}

func TestOnlyAnInternalCommitKeepsTheStampsThatItNames(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newStampFixture(t)
		put := newVersionPut(f.objectID, 0, 0)
		put.Attributes.Stamps.Write = storageapi.NewEntryStamp(0, 1, 5)
		covered := f.commitAfterReads(newCommit(put))
		f.expectStamps("client's write", f.objectID, storageapi.Stamps{Write: covered})
		commitRestore := func(write storageapi.Stamp) storageapi.Stamp {
			put.Attributes.Stamps.Write = write
			restore := newCommit(put)
			restore.MarkInternal(storageapi.RestoredRevision)
			return f.commitAfterReads(restore)
		}
		f.expectStamps("restored version", f.objectID, storageapi.Stamps{Write: covered, Restore: commitRestore(covered)})
		lost := storageapi.NewEntryStamp(0, covered.Term+1, 5)
		commitRestore(lost)
		f.expectStamps("restored version that the partition does not cover", f.objectID, storageapi.Stamps{Write: lost})
		if record := testutil.RequireValue(f.client.Get(t.Context(), f.user, f.objectID)).Record; !record.Attributes.Stamps.IsZero() {
			t.Errorf("a read returned the stamps %+v", record.Attributes.Stamps)
		}
	})
}
