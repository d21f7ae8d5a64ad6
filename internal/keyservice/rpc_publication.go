package keyservice

import (
	"crypto/ed25519"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// logKeyLabel derives the log's signing key from the subject key, so it survives
// every replacement and recovery.
const logKeyLabel = "shredstore log signing key v1"

// getPublication returns what a witness that knows the log at oldSize needs.
func (c leaderCall) getPublication(oldSize uint64) (publication adminapi.Publication, err error) {
	view := c.state.View()
	if err := checkWitnessedSize(oldSize, view); err != nil {
		return publication, err
	} else if size := view.CosignedLogSize; size > 0 {
		if publication.Checkpoint, publication.Proof, err = c.state.ProveCheckpoint(oldSize, size); err != nil {
			return publication, err
		}
	}
	seed := c.unlocked.SubjectKey().Derive(logKeyLabel)
	defer seed.Destroy()
	seed.Expose(func(material []byte) {
		privateKey := ed25519.NewKeyFromSeed(material)
		publication.LogKey = receipt.FormatLogKey(receipt.ClusterID(c.state.Cluster()), receipt.PublicKey(privateKey[ed25519.SeedSize:]))
		if publication.Checkpoint != nil {
			publication.Checkpoint.AddLogSignature(privateKey)
		}
	})
	return publication, nil
}

// checkWitnessedSize returns wire.ErrConflict only if the log lacks entries that a witness has seen.
// After a recovery, a seal round may have to sign the last of them again.
func checkWitnessedSize(size uint64, view *state.View) error {
	switch {
	case size > view.LogSize:
		return fmt.Errorf("a witness has seen %d entries, but the log has %d: %w", size, view.LogSize, wire.ErrConflict)
	case size > view.CosignedLogSize:
		return fmt.Errorf("a witness has seen %d entries, of which %d are signed so far: %w", size, view.CosignedLogSize, wire.ErrUnavailable)
	}
	return nil
}
