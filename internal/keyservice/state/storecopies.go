package state

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// StoreCopy describes a seal store at the time that its node was allowed to copy it to another
// medium. The original cannot record that, and the node may lose its data directory.
type StoreCopy struct {
	SigningKey receipt.PublicKey `json:"signing_key"`
	// WriteCount is the store's. A medium with a higher count knows of the copy.
	WriteCount uint64 `json:"write_count"`
	// Replica and Incarnation identify the data directory that knows whether the copy was made.
	Replica     wire.ReplicaID `json:"replica"`
	Incarnation uint64         `json:"incarnation"`
}

// RecordStoreCopy adds a StoreCopy.
type RecordStoreCopy struct{ StoreCopy }

func (c *RecordStoreCopy) apply(tx *transaction) (any, error) {
	if control := tx.editControl(); !slices.Contains(control.StoreCopies, c.StoreCopy) {
		control.StoreCopies = append(control.StoreCopies, c.StoreCopy)
	}
	return nil, nil
}

// GetCopiedWriteCount returns the largest StoreCopy.WriteCount of the store with signingKey, or 0.
// It omits the copies made by excludedReplica in the current incarnation.
func (c *Control) GetCopiedWriteCount(signingKey receipt.PublicKey, excludedReplica wire.ReplicaID) (writeCount uint64) {
	for _, copied := range c.StoreCopies {
		isExcluded := copied.Replica == excludedReplica && copied.Incarnation == c.Incarnation
		if copied.SigningKey == signingKey && !isExcluded {
			writeCount = max(writeCount, copied.WriteCount)
		}
	}
	return writeCount
}
