package keyservice

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestWitnessAheadOfTheSignedLogIsNoConflict(t *testing.T) {
	view := state.View{Control: &state.Control{}}
	view.CosignedLogSize, view.LogSize = 2, 4
	for size, expected := range []error{nil, nil, nil, wire.ErrUnavailable, wire.ErrUnavailable, wire.ErrConflict} {
		if err := checkWitnessedSize(uint64(size), &view); !errors.Is(err, expected) {
			t.Errorf("size %d: error = %v, expected %v", size, err, expected)
		}
	}
}
