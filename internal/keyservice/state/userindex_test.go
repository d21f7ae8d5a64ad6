package state_test

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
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
