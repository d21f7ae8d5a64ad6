package membership

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// CheckArchivedShare returns the member that store belongs to if it opens its
// share of the archived view, and otherwise says why it does not.
func CheckArchivedShare(view *state.View, store *seal.Store) (*state.Member, error) {
	member := view.FindParticipant(erasure.GetSigningKey(store))
	if member == nil {
		return nil, fmt.Errorf("the seal store is empty or belongs to no member of archived epoch %d: %w", view.Epoch, wire.ErrStale)
	}
	share, err := store.OpenShare(view.SealedRoot)
	share.Value.Destroy()
	switch {
	case err == nil:
		return member, nil
	case getCheckpointSize(store) > 0 && getCheckpointSize(store) >= view.Round.Checkpoint.Size:
		return nil, fmt.Errorf("the key archive is older than the seal store of %s: it ends at epoch %d with %d receipt log "+
			"entries cosigned, and the store destroyed the key to that epoch in the round for %d entries; "+
			"only the current archive opens: %w", member.Signer.Name, view.Epoch, view.CosignedLogSize, getCheckpointSize(store), wire.ErrStale)
	}
	return nil, fmt.Errorf("open the share of %s in archived epoch %d: %w", member.Signer.Name, view.Epoch, err)
}

// NewRecoveredRecord returns the record of a node whose directory holds the
// archived view, and whose store has passed CheckArchivedShare.
func NewRecoveredRecord(view *state.View, directory string, store *seal.Store) NodeRecord {
	members := &state.Control{Members: view.Members}
	return NodeRecord{
		Directory:  directory,
		SigningKey: erasure.GetSigningKey(store),
		Origin:     Origin{Incarnation: view.Incarnation, Mark: view.Mark},
		Peers:      ListPeers(members),

		CopiedWriteCount: view.GetCopiedWriteCount(erasure.GetSigningKey(store), 0),
	}
}
