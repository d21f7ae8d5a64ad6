package state_test

import (
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUsersErasedBeforeDuringAndAfterLoadingAreNotCreated(t *testing.T) {
	f, userIDs := newFixture(t), generateUserIDs("erased")
	var loader sync.WaitGroup
	for index, userID := range userIDs {
		switch index {
		case len(userIDs) / 3:
			loader.Go(func() { testutil.RequireNoError(t, f.LoadCaches(t.Context())) })
		case len(userIDs) * 2 / 3:
			loader.Wait()
		}
		f.requireAccepted(f.buildErasure(userID))
	}
	if count := len(f.buildCreation(append(userIDs, "new")...).Update.Users); count != 1 {
		t.Errorf("the creation has %d users, expected 1", count)
	}
}
