package state_test

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// observedStore calls afterWrite at the instant when a concurrent reader can first see a command's records.
type observedStore struct {
	state.Store
	afterWrite func()
}

func (s *observedStore) Write(writes []keytree.Write) error {
	err := s.Store.Write(writes)
	if s.afterWrite != nil {
		s.afterWrite()
	}
	return err
}

// The write that stores a tombstone also ends the user's suspension, so a reader that
// missed the tombstone would take the user for an unrestricted one.
func TestTombstoneIsVisibleWithTheWriteThatStoresIt(t *testing.T) {
	for _, loadsFilters := range []bool{false, true} {
		t.Run(fmt.Sprint("loadsFilters=", loadsFilters), func(t *testing.T) {
			store := &observedStore{Store: kvtest.NewStore(t)}
			f := newFixtureWithConfig(t, state.Config{Store: store, Tree: keytree.Config{Shape: keytree.Shape{FanoutBits: 1, Depth: 1}}})
			if loadsFilters {
				if err := f.LoadCaches(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			userIDs := []string{"halina", "marek"}
			f.requireAccepted(f.buildCreation(userIDs...))
			for index, subject := range f.unlocked.DeriveSubjects(userIDs) {
				store.afterWrite = func() {
					if _, found, err := f.GetTombstone(subject); !found {
						t.Errorf("GetTombstone of erasure %d: found = false with error %v, expected the stored tombstone", index+1, err)
					}
				}
				f.requireAccepted(f.buildErasure(userIDs[index]))
			}
		})
	}
}
