package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// scriptedFencer holds the results of each user's successive fences.
type scriptedFencer map[wire.StorageID][]error

func (f scriptedFencer) Fence(_ context.Context, users []wire.StorageID) (errs []error) {
	for _, user := range users {
		errs, f[user] = append(errs, f[user][0]), f[user][1:]
	}
	return errs
}

func TestRestoreRepeatsFencesAfterTransientErrors(t *testing.T) {
	for _, expected := range []error{nil, wire.ErrDenied} {
		fencer := scriptedFencer{{1}: {nil}, {2}: {wire.ErrUnavailable, wire.ErrOverloaded, expected}}
		if err := repeatForUsers(t.Context(), []wire.StorageID{{1}, {2}}, fencer.Fence); !errors.Is(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
}

// releasedUserState lists one released user, whose partition has the fence.
type releasedUserState struct {
	KeyService
	Fencer
}

func (releasedUserState) ListHeld(context.Context, string) (keyapi.HeldPage, error) {
	return keyapi.HeldPage{Released: []wire.StorageID{{1}}}, nil
}

func (releasedUserState) SetHolds(context.Context, []wire.StorageID, bool, uint64) []error {
	return []error{wire.ErrErased}
}

func TestReleaseOfAnErasedUserFailsNoRecovery(t *testing.T) {
	if err := reapplyHolds(t.Context(), releasedUserState{}, releasedUserState{}, func(wire.StorageID) bool { return false }); err != nil {
		t.Errorf("error = %v, expected none", err)
	}
}
