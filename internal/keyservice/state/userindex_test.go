package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUserIndexCoversEarlierUsersAndEndsWithTheErasure(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(f.buildCreation("early", "erased-before", "erased-during", "erased-after"))
	f.requireAccepted(f.buildCreation("later"))
	var storageIDs []wire.StorageID
	for _, subject := range f.unlocked.DeriveSubjects([]string{"early", "erased-before", "erased-during", "erased-after", "later"}) {
		storageIDs = append(storageIDs, testutil.RequireValue(f.unlocked.DescribeUser(subject)).StorageID)
	}
	f.requireAccepted(f.buildErasure("erased-before"))
	step := testutil.RequireValue(f.unlocked.BuildIndexStep())
	f.requireAccepted(f.buildErasure("erased-during"))
	f.requireAccepted(step)
	f.requireAccepted(f.buildErasure("erased-after"))
	f.requireAccepted(step)
	f.reopenState()

	if actual := testutil.RequireValue(f.unlocked.FindUserIDs(storageIDs)); !slices.Equal(actual, []string{"early", "later"}) {
		t.Errorf("user IDs = %q, expected early and later", actual)
	}
	for _, storageID := range storageIDs[1:4] {
		if _, found, err := f.FindListingPosition(storageID); found || err != nil {
			t.Errorf("the entry of the erased user %x: found = %v, error = %v", storageID, found, err)
		}
	}
	if next := testutil.RequireValue(f.unlocked.BuildIndexStep()); next != nil {
		t.Errorf("the step after a complete index = %+v, expected none", next)
	}
}

// requireIndexedUsers fails unless the user index resolves all of userIDs, which must be in order of creation.
func (f *fixture) requireIndexedUsers(userIDs ...string) {
	f.t.Helper()
	var storageIDs []wire.StorageID
	for _, subject := range f.unlocked.DeriveSubjects(userIDs) {
		storageIDs = append(storageIDs, testutil.RequireValue(f.unlocked.DescribeUser(subject)).StorageID)
	}
	if actual := testutil.RequireValue(f.unlocked.FindUserIDs(storageIDs)); !slices.Equal(actual, userIDs) {
		f.t.Fatalf("indexed user IDs = %q, expected %q", actual, userIDs)
	}
}

func (f *fixture) requireUnindexedChunks(expectedFirst, expectedEnd uint64) {
	f.t.Helper()
	if first, end := f.View().GetUnindexedChunks(); first != expectedFirst || end != expectedEnd {
		f.t.Fatalf("unindexed chunks = [%d, %d), expected [%d, %d)", first, end, expectedFirst, expectedEnd)
	}
}

func TestCreationIndexesItsUsers(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion6})
	f.requireAccepted(f.buildCreation("existing", "erased"))
	var userIDs []string
	for index := range 2*state.ListingChunkEntryCount + 1 {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	creation := f.buildCreation(slices.Concat([]string{"existing", "blocked", userIDs[0]}, userIDs)...)
	erased := f.buildErasure("erased", "blocked")
	f.requireAccepted(erased)
	f.requireAccepted(creation)
	f.reopenState()

	f.requireIndexedUsers(append([]string{"existing"}, userIDs...)...)
	if step := testutil.RequireValue(f.unlocked.BuildIndexStep()); step != nil {
		t.Errorf("index step for chunks [%d, %d), expected none", step.FirstChunk, step.EndChunk)
	}
	blocked := slices.IndexFunc(creation.Update.Users, func(user keytree.UserEntry) bool { return user.Subject == erased.Targets[1].Subject })
	for _, storageID := range []wire.StorageID{erased.Targets[0].StorageID, creation.IndexEntries[blocked].StorageID} {
		if _, found, err := f.FindListingPosition(storageID); found || err != nil {
			t.Errorf("the entry of the erased user %x: found = %v, error = %v", storageID, found, err)
		}
	}
}

func TestIndexStepsCoverOnlyCreationsWithoutEntries(t *testing.T) {
	f := newFixture(t)
	early := f.buildCreation("early")
	if len(early.IndexEntries) > 0 {
		t.Fatalf("a creation below cluster version 6 has %d index entries, expected none", len(early.IndexEntries))
	}
	f.requireAccepted(early)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion6})
	f.requireAccepted(f.buildCreation("second"))
	f.requireUnindexedChunks(0, 1)
	step := testutil.RequireValue(f.unlocked.BuildIndexStep())
	f.requireAccepted(f.buildCreation("third"))
	f.requireAccepted(step)
	if actual := f.View().CountIndexedChunks(); actual != 3 {
		t.Fatalf("indexed chunk count = %d, expected 3", actual)
	}

	withoutEntries := f.buildCreation("fourth")
	withoutEntries.IndexEntries = nil
	f.requireAccepted(withoutEntries)
	f.requireAccepted(f.buildCreation("fifth"))
	f.requireUnindexedChunks(3, 4)
	f.requireAccepted(testutil.RequireValue(f.unlocked.BuildIndexStep()))
	f.requireIndexedUsers("early", "second", "third", "fourth", "fifth")
}

func TestCreationWithTooFewIndexEntriesIsRejected(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion6})
	creation := f.buildCreation("first", "second")
	creation.IndexEntries = creation.IndexEntries[:1]
	f.requireRejected(creation, wire.ErrInvalid)
}
