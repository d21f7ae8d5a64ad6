package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
)

// CommitEpoch replaces the root, and removes the users of the oldest erasure
// requests that are still in the tree, or splits some of its leaves.
type CommitEpoch struct {
	ParentEpoch uint64           `json:"parent_epoch"`
	Update      *keytree.Update  `json:"update"`
	SealedRoot  *seal.SealedRoot `json:"sealed_root"`
}

func (c *CommitEpoch) appendTo(buffer []byte) []byte {
	return c.Update.AppendTo(c.SealedRoot.AppendTo(wire.AppendUvarint(buffer, c.ParentEpoch)))
}

func (c *CommitEpoch) decodeFrom(decoder *wire.Decoder) (err error) {
	c.ParentEpoch = decoder.Uvarint()
	if c.SealedRoot, err = seal.DecodeSealedRoot(decoder); err == nil {
		c.Update, err = keytree.DecodeUpdate(decoder)
	}
	return err
}

func (c *CommitEpoch) apply(tx *transaction) (_ any, err error) {
	if c.ParentEpoch != tx.next.Epoch {
		return nil, fmt.Errorf("parent epoch %d is not the current epoch %d: %w", c.ParentEpoch, tx.next.Epoch, wire.ErrStale)
	}
	if c.Update == nil || c.SealedRoot == nil || !c.Update.IsRotation() {
		return nil, fmt.Errorf("epoch %d has no new root: %w", c.ParentEpoch+1, wire.ErrInvalid)
	}
	if c.Update.IsDeepening() && tx.next.Version < wire.ClusterVersion5 {
		return nil, fmt.Errorf("a deepening needs cluster version %d, not %d: %w", wire.ClusterVersion5, tx.next.Version, wire.ErrInvalid)
	}
	control := tx.editControl()
	control.Epoch++
	if err := control.installShares(c.SealedRoot, tx.next.Mark.Sequence); err != nil {
		return nil, err
	}
	if err := tx.markRemoved(c.Update.Removed); err != nil {
		return nil, err
	}
	tx.treeChange, err = tx.tree.Check(c.Update)
	return nil, err
}

// installShares requires one share per member, under a key that the member must
// still hold. A key published while the epoch was in flight waits for the next
// epoch; rejecting this one would waste a large batch in every round.
func (c *Control) installShares(sealed *seal.SealedRoot, sequence uint64) error {
	if len(sealed.Shares) != len(c.Members) {
		return fmt.Errorf("epoch has %d shares for %d members: %w", len(sealed.Shares), len(c.Members), wire.ErrInvalid)
	}
	for index, share := range sealed.Shares {
		member := &c.Members[index]
		if share.Member != member.Node || (share.KeyID != member.SealKeyID && share.KeyID != member.ShareKeyID) {
			return fmt.Errorf("share %d is not encrypted to a current key of %s: %w", index, member.Signer.Name, wire.ErrStale)
		}
		if share.KeyID != member.ShareKeyID {
			member.ShareKeyID, member.ShareSequence = share.KeyID, sequence
		}
	}
	c.SealedRoot = sealed
	return nil
}

// CompareSubjects orders subjects as their records are stored.
func CompareSubjects(left, right wire.Subject) int { return bytes.Compare(left[:], right[:]) }

// OrderBySubject returns the indexes of subjects in the order of CompareSubjects, in
// which the database reads and writes them faster.
func OrderBySubject(subjects []wire.Subject) []int {
	order := make([]int, len(subjects))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(left, right int) int { return cmp.Or(CompareSubjects(subjects[left], subjects[right]), left-right) })
	return order
}

// markRemoved requires the sorted subjects to be those of the next requests.
func (tx *transaction) markRemoved(subjects []wire.Subject) error {
	erasures, err := tx.ListPending(tx.next.RemovedCount, len(subjects))
	if err != nil {
		return err
	}
	tx.reserveRecords(len(erasures))
	expected := make([]wire.Subject, len(erasures))
	for index, erasure := range erasures {
		expected[index] = erasure.Subject
		erasure.RemovalEpoch = tx.next.Epoch
		tx.setPending(erasure)
	}
	slices.SortFunc(expected, CompareSubjects)
	if !slices.Equal(subjects, expected) {
		return fmt.Errorf("the %d removed subjects are not those of the requests from sequence %d: %w",
			len(subjects), tx.next.RemovedCount, wire.ErrInvalid)
	}
	tx.removed = subjects
	tx.next.RemovedCount += uint64(len(subjects))
	return nil
}
