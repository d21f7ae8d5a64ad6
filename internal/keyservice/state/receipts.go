package state

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// ListCheckpoints returns at most limit checkpoints that a majority cosigned and
// whose size exceeds afterSize, in ascending order.
func (s *State) ListCheckpoints(afterSize uint64, limit int) ([]receipt.SignedCheckpoint, error) {
	var checkpoints []receipt.SignedCheckpoint
	err := s.scanIndexed(checkpointPrefix, afterSize+1, limit, func(_ uint64, note []byte) error {
		var signed receipt.SignedCheckpoint
		if signed.UnmarshalText(note) != nil {
			return newCorruptRecordError("checkpoint", note)
		}
		checkpoints = append(checkpoints, signed)
		return nil
	})
	return checkpoints, err
}

// ProveCheckpoint returns the cosigned checkpoint of size, and the proof that it extends
// the log of oldSize.
func (s *State) ProveCheckpoint(oldSize, size uint64) (*receipt.SignedCheckpoint, []receipt.Hash, error) {
	builder := s.NewReceiptBuilder()
	if err := builder.loadCheckpoint(size - 1); err != nil {
		return nil, nil, err
	}
	proof, err := s.log.ProveConsistency(oldSize, builder.checkpoint.Size)
	return &builder.checkpoint, proof, err
}

// ReadLog returns count receipt log entries from index start. They must be
// below View.LogSize.
func (s *State) ReadLog(start uint64, count int) ([]receipt.Entry, error) {
	return s.log.ReadEntries(start, count)
}

// ReceiptBuilder builds the receipts of one request. It is not safe for
// concurrent use.
type ReceiptBuilder struct {
	state *State
	// checkpoint is the first one that covers the entry at coveredIndex.
	checkpoint   receipt.SignedCheckpoint
	coveredIndex uint64
}

// NewReceiptBuilder returns a builder that reads s.
func (s *State) NewReceiptBuilder() *ReceiptBuilder { return &ReceiptBuilder{state: s} }

// BuildReceipt returns the receipt of a tombstone for which HasReceipt holds. It
// uses the first checkpoint that covers the removal, so it never changes.
func (b *ReceiptBuilder) BuildReceipt(userID string, salt receipt.Hash, tombstone Tombstone) (*receipt.Receipt, error) {
	index := tombstone.RemovalIndex
	if err := b.loadCheckpoint(index); err != nil {
		return nil, err
	}
	entry, err := b.state.log.ReadEntry(index)
	if err != nil {
		return nil, err
	}
	proof, err := b.state.log.Prove(index, b.checkpoint.Size)
	if err != nil {
		return nil, err
	}
	chain := b.state.View().SignerChain
	isNamed := func(link receipt.Link) bool { return link.Checkpoint.MembersHash == b.checkpoint.MembersHash }
	return &receipt.Receipt{
		Version:     receipt.FormatVersion,
		User:        userID,
		Salt:        salt,
		Entry:       receipt.NewRemoval(index, entry),
		Proof:       proof,
		Checkpoint:  b.checkpoint,
		SignerChain: chain[:slices.IndexFunc(chain, isNamed)+1],
	}, nil
}

func (b *ReceiptBuilder) loadCheckpoint(index uint64) error {
	if index >= b.coveredIndex && index < b.checkpoint.Size {
		return nil
	}
	checkpoints, err := b.state.ListCheckpoints(index, 1)
	if err != nil {
		return err
	}
	if len(checkpoints) == 0 {
		return fmt.Errorf("no checkpoint covers log entry %d: %w", index, wire.ErrNotFound)
	}
	b.checkpoint, b.coveredIndex = checkpoints[0], index
	return nil
}
