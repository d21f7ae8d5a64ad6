package state

import (
	"hash/crc32"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/receipt"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// HistoryPosition identifies a prefix of the command history. Unlike a Raft index, it
// continues across incarnations.
type HistoryPosition struct {
	// Sequence is the number of commands, rejected ones included.
	Sequence uint64 `json:"sequence"`
	// Checksum tells apart histories that diverged.
	Checksum uint32 `json:"checksum"`
}

// Advance returns the mark after one more encoded command.
func (m HistoryPosition) Advance(command []byte) HistoryPosition {
	return HistoryPosition{Sequence: m.Sequence + 1, Checksum: crc32.Update(m.Checksum, castagnoliTable, command)}
}

// Progress holds the counters, which are written with every entry. The order of
// its fields is a disk format.
type Progress struct {
	AppliedIndex      uint64
	Mark              HistoryPosition
	UserCount         uint64
	ListingChunkCount uint64
	// Erasure requests are numbered from zero. Those below RemovedCount have
	// left the key tree. LoggedCount of them have a removal entry in the log.
	RequestCount uint64
	RemovedCount uint64
	LoggedCount  uint64
	// RevocationCount is the length of the revocation feed.
	RevocationCount uint64
	// LogSize is the size of the receipt log.
	LogSize uint64
	// OldestLoggedMillis is the earliest request time among the removal entries
	// after the last checkpoint, or zero.
	OldestLoggedMillis int64
}

// Control holds the small records, which change less often.
type Control struct {
	// Version is the cluster version, or zero until it is first raised.
	Version wire.ClusterVersion `json:"version,omitempty"`
	// UpgradeChunkCount is View.ListingChunkCount when Version reached wire.ClusterVersion5, or nil. It is never modified in place.
	UpgradeChunkCount *uint64 `json:"upgrade_chunk_count,omitempty"`
	// IndexedChunkCount is the start of View.GetUnindexedChunks. It needs wire.ClusterVersion5.
	IndexedChunkCount uint64 `json:"indexed_chunk_count,omitempty"`
	// IndexedSuffixStart is the listing chunk from which every CreateUsers has indexed its own users, or nil.
	// It needs wire.ClusterVersion6, and is never modified in place.
	IndexedSuffixStart *uint64 `json:"indexed_suffix_start,omitempty"`
	// Incarnation is 1 after genesis and increases with each recovery.
	Incarnation uint64           `json:"incarnation"`
	Epoch       uint64           `json:"epoch"`
	SealedRoot  *seal.SealedRoot `json:"sealed_root"`
	// SkippedPositionCount is the effect of every SkipPositions of this incarnation.
	SkippedPositionCount uint64 `json:"skipped_position_count,omitempty"`

	// Members is the newest member set, to which epochs are encrypted.
	Members        []Member          `json:"members"`
	Replacement    *Replacement      `json:"replacement,omitempty"`
	InitialSigners receipt.MemberSet `json:"initial_signers"`
	SignerChain    []receipt.Link    `json:"signer_chain,omitempty"`
	// RetiredKeys are the signing keys of former members.
	RetiredKeys []receipt.PublicKey `json:"retired_keys,omitempty"`
	// DestroyedKeys are the signing keys of seal stores that are known to be destroyed.
	DestroyedKeys []receipt.PublicKey `json:"destroyed_keys,omitempty"`
	// StoreCopies needs wire.ClusterVersion3.
	StoreCopies []StoreCopy `json:"store_copies,omitempty"`
	// LastGeneration is the largest replica generation assigned to any node.
	LastGeneration uint32 `json:"last_generation"`

	Round Round `json:"round"`
	// CosignedLogSize is the size of the last checkpoint that a majority cosigned.
	CosignedLogSize uint64 `json:"sealed_size"`
	ReceiptCount    uint64 `json:"receipt_count"`

	Leases           []Lease     `json:"leases,omitempty"`
	LeasePolicy      LeasePolicy `json:"lease_policy,omitzero"`
	AccessKeys       []AccessKey `json:"access_keys,omitempty"`
	AccessKeyVersion uint64      `json:"access_key_version"`

	Archive     ArchiveRecord `json:"archive,omitzero"`
	Credentials Credentials   `json:"credentials,omitzero"`

	// NeedsFenceScan means that a recovery may have lost requests whose fences
	// storage nodes still hold.
	NeedsFenceScan bool `json:"needs_fence_scan,omitempty"`
	// MaxRequestMillis is the largest RequestTerms.MaxRequestMillis since every erasure last had its receipt.
	MaxRequestMillis int64 `json:"max_request_millis,omitempty"`
}

func (c *Control) clone() *Control {
	cloned := *c
	cloned.Members = slices.Clone(c.Members)
	cloned.SignerChain = slices.Clone(c.SignerChain)
	cloned.RetiredKeys = slices.Clone(c.RetiredKeys)
	cloned.DestroyedKeys = slices.Clone(c.DestroyedKeys)
	cloned.StoreCopies = slices.Clone(c.StoreCopies)
	cloned.Round.Cosignatures = slices.Clone(c.Round.Cosignatures)
	cloned.Leases = slices.Clone(c.Leases)
	cloned.AccessKeys = slices.Clone(c.AccessKeys)
	if c.Replacement != nil {
		cloned.Replacement = new(*c.Replacement)
	}
	return &cloned
}

// View is an immutable summary of the state after one entry.
type View struct {
	Progress
	*Control
	Schedules schedule.Summary
}

// OldestUnsealedMillis returns the earliest request time among the erasures
// that wait only for a seal round, or zero if there is none.
func (v *View) OldestUnsealedMillis() int64 {
	return selectEarlier(v.OldestLoggedMillis, v.Round.OldestRequestMillis)
}

// selectEarlier returns the earlier of two times, where zero means no time.
func selectEarlier(leftMillis, rightMillis int64) int64 {
	if leftMillis == 0 || rightMillis == 0 {
		return max(leftMillis, rightMillis)
	}
	return min(leftMillis, rightMillis)
}
