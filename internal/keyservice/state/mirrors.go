package state

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// MirrorGenerationsPerIncarnation keeps a recovery from reusing the generations of its lost tail.
const MirrorGenerationsPerIncarnation = 1 << 24

// Mirror is a storage node that keeps a copy of the key archive.
type Mirror struct {
	Node    wire.NodeID `json:"node"`
	Address string      `json:"address"`
}

// MirrorPlan is the part of a MirrorRecord that the leader chooses.
type MirrorPlan struct {
	Nodes []Mirror `json:"nodes,omitempty"`
	// FormerNodes may still have files that are to be deleted.
	FormerNodes []wire.NodeID `json:"former_nodes,omitempty"`
	// IsRequired permits acknowledging a creation that a majority of Nodes has and the repository
	// lacks, once a majority of the seal stores has recorded the generation.
	IsRequired bool `json:"required,omitempty"`
	// LagGeneration, unless it is zero, permits acknowledging a change that the repository has and a majority of Nodes lacks,
	// once a majority of the seal stores has recorded it. It is the first generation with that permission, and needs wire.ClusterVersion6.
	LagGeneration uint64 `json:"lag_generation,omitempty"`
	// MayAllLag extends that permission to a change that none of Nodes has. Setting it starts a new LagGeneration.
	MayAllLag bool `json:"may_all_lag,omitempty"`
	// IsUnverified means that an unverified history chose Nodes, so their agreement verifies nothing.
	// Release 0.6.0 ignores it, and no command depends on it.
	IsUnverified bool `json:"unverified,omitempty"`
}

// MirrorRecord describes the mirrors of the key archive. It must not be modified.
type MirrorRecord struct {
	MirrorPlan
	// Generation grows with each RecordMirrors, and Sequence is that command's. So an archive
	// with a later generation has every user that was acknowledged under this one.
	Generation uint64 `json:"generation"`
	Sequence   uint64 `json:"sequence"`
	// FirstSequence is that of the incarnation's first RecordMirrors. Earlier creations did not wait for its mirrors.
	FirstSequence uint64 `json:"first_sequence,omitempty"`
	// A base from before MinBaseSequence may have a signer that SignersHash, which follows
	// ArchiveRecord.SignersHash, no longer accepts.
	SignersHash     receipt.Hash `json:"signers_hash,omitzero"`
	MinBaseSequence uint64       `json:"min_base_sequence,omitempty"`
}

// MayLag reports whether the mirrors may lack acknowledged changes.
func (p MirrorPlan) MayLag() bool { return p.LagGeneration != 0 }

// Majority returns how many of Nodes a write and a recovery need.
func (r *MirrorRecord) Majority() int { return len(r.Nodes)/2 + 1 }

// GetFirstMirrorGeneration returns the lowest generation of the current incarnation.
func (c *Control) GetFirstMirrorGeneration() uint64 {
	return c.Incarnation * MirrorGenerationsPerIncarnation
}

// RecordMirrors replaces the plan of PreviousGeneration, and starts Generation.
type RecordMirrors struct {
	MirrorPlan
	PreviousGeneration uint64 `json:"previous_generation"`
	Generation         uint64 `json:"generation"`
}

func (c *RecordMirrors) apply(tx *transaction) (any, error) {
	if current := tx.next.Archive.Mirrors.Generation; c.PreviousGeneration != current || c.Generation <= current {
		return nil, fmt.Errorf("mirror generation %d follows %d, but the current one is %d: %w", c.Generation, c.PreviousGeneration, current, wire.ErrStale)
	}
	archive := &tx.editControl().Archive
	record := &archive.Mirrors
	if record.Generation < tx.next.GetFirstMirrorGeneration() {
		record.FirstSequence = tx.next.Mark.Sequence
	}
	record.MirrorPlan, record.Generation, record.Sequence = c.MirrorPlan, c.Generation, tx.next.Mark.Sequence
	if record.SignersHash != archive.SignersHash {
		record.SignersHash, record.MinBaseSequence = archive.SignersHash, record.Sequence
	}
	return nil, nil
}

// RecordDivergedMirrors replaces ArchiveRecord.DivergedMirrors.
type RecordDivergedMirrors struct {
	Mirrors []Mirror `json:"mirrors,omitempty"`
}

func (c *RecordDivergedMirrors) apply(tx *transaction) (any, error) {
	tx.editControl().Archive.DivergedMirrors = c.Mirrors
	return nil, nil
}
