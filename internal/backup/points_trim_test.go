package backup

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

type fullRepository struct{ repository.Repository }

func (fullRepository) Put(context.Context, string, []byte) error { return repository.ErrFull }

func TestRepositoryIsFullOnlyWhileItRefusesWrites(t *testing.T) {
	store := (&testCluster{t: t}).createStore(wire.ClusterSettings{})
	if store.isRepositoryFull(t.Context(), repository.ErrFull.Error()) {
		t.Error("a repository that has been grown counts as full")
	}
	if store.Files = (fullRepository{store.Files}); !store.isRepositoryFull(t.Context(), "", repository.ErrFull.Error()) {
		t.Error("a repository that refuses writes does not count as full")
	}
}
