package state

import (
	"cmp"
	"encoding/binary"

	"github.com/harbornote/shredstore/receipt"
)

// maxPrunedChecksumCount bounds the work of one RecordArchive.
const maxPrunedChecksumCount = 1 << 16

// keptChecksumCount covers the first segments of a mirror that has diverged, in under 1 MB.
const keptChecksumCount = 1 << 16

// ArchiveRecord is what the key service knows about its key archive.
type ArchiveRecord struct {
	// Sequence is a HistoryPosition.Sequence that the archive has held, or zero. A repository
	// that ends before it was rolled back.
	Sequence uint64 `json:"sequence,omitempty"`
	// SignersHash, unless it is zero, is that of the oldest member set that may have
	// signed the files that a recovery reads. Members pin it in their seal stores.
	SignersHash receipt.Hash `json:"signers_hash,omitzero"`
	// Conflict, if set, describes archived commands that this history lacks.
	Conflict string `json:"conflict,omitempty"`
	// OriginIncarnation and OriginSequence name the archived state from which the
	// last recovery started.
	OriginIncarnation uint64 `json:"origin_incarnation,omitempty"`
	OriginSequence    uint64 `json:"origin_sequence,omitempty"`
	// IsOriginUnverified means that the last recovery read too few mirrors to rule out an outdated repository.
	IsOriginUnverified bool `json:"origin_unverified,omitempty"`
	// DivergedMirrors have commands that this history lacks, and await an operator. It needs wire.ClusterVersion6.
	DivergedMirrors []Mirror `json:"diverged_mirrors,omitempty"`
	// KeptChecksumEnd ends the checksums that no RecordArchive deletes. It needs wire.ClusterVersion6.
	KeptChecksumEnd uint64 `json:"kept_checksum_end,omitempty"`
	// StoredChunkCount counts the listing chunks whose users a recovery would find. It needs wire.ClusterVersion6.
	StoredChunkCount uint64 `json:"stored_chunk_count,omitempty"`

	Identity ArchiveIdentity `json:"identity,omitzero"`
	Mirrors  MirrorRecord    `json:"mirrors,omitzero"`
}

// ArchiveIdentity tells the repository that an incarnation uses from its copies. It needs wire.ClusterVersion4.
type ArchiveIdentity struct {
	Incarnation uint64 `json:"incarnation"`
	FileName    string `json:"file_name"`
	// Address and ChangeTime are the repository.Fingerprint of that file.
	Address    string `json:"address"`
	ChangeTime string `json:"change_time"`
}

// RecordArchive raises ArchiveRecord.Sequence and replaces ArchiveRecord.Conflict.
type RecordArchive struct {
	Sequence uint64 `json:"sequence,omitempty"`
	Conflict string `json:"conflict,omitempty"`
	// SignersHash takes effect if it is that of the approved members.
	SignersHash receipt.Hash `json:"signers_hash,omitzero"`
	// Identity takes effect unless it is zero.
	Identity ArchiveIdentity `json:"identity,omitzero"`
}

// GetApprovedSigners returns the last approved member set, which must not be modified.
func (c *Control) GetApprovedSigners() receipt.MemberSet {
	if len(c.SignerChain) == 0 {
		return c.InitialSigners
	}
	return c.SignerChain[len(c.SignerChain)-1].Members
}

func (c *RecordArchive) apply(tx *transaction) (any, error) {
	record := &tx.editControl().Archive
	first, end := record.Sequence, min(c.Sequence, tx.View().Mark.Sequence)
	if first != 0 {
		end = min(end, first+maxPrunedChecksumCount)
		for sequence := max(first, record.KeptChecksumEnd); sequence < end; sequence++ {
			tx.deleteRecord(encodeIndexKey(checksumPrefix, sequence))
		}
	}
	record.Sequence, record.Conflict = max(first, end), c.Conflict
	record.Identity = cmp.Or(c.Identity, record.Identity)
	if c.SignersHash == tx.next.GetApprovedSigners().Hash() {
		record.SignersHash = c.SignersHash
	}
	return nil, nil
}

// KeepChecksums keeps the marks of the next commands for good. They expose a mirror that was
// not compared before them, even if this history has passed its end by the time it returns.
type KeepChecksums struct{}

func (*KeepChecksums) apply(tx *transaction) (any, error) {
	tx.editControl().Archive.KeptChecksumEnd = tx.next.Mark.Sequence + keptChecksumCount
	return nil, nil
}

// RecordStoredUsers raises ArchiveRecord.StoredChunkCount.
type RecordStoredUsers struct {
	ChunkCount uint64 `json:"chunk_count"`
}

func (c *RecordStoredUsers) apply(tx *transaction) (any, error) {
	record := &tx.editControl().Archive
	record.StoredChunkCount = max(record.StoredChunkCount, c.ChunkCount)
	return nil, nil
}

// recordChecksum keeps the mark of each command from ArchiveRecord.Sequence on.
func (tx *transaction) recordChecksum() {
	if mark := tx.next.Mark; tx.next.Archive.Sequence != 0 && mark != tx.View().Mark {
		tx.setRecord(encodeIndexKey(checksumPrefix, mark.Sequence), binary.BigEndian.AppendUint32(nil, mark.Checksum))
	}
}

// GetMark returns the mark that this history had at sequence. It is kept after a KeepChecksums and from
// ArchiveRecord.Sequence on, except for the commands before the first RecordArchive.
func (s *State) GetMark(sequence uint64) (mark HistoryPosition, found bool, err error) {
	mark.Sequence = sequence
	mark.Checksum, found, err = readFixed[uint32](s.store, encodeIndexKey(checksumPrefix, sequence))
	return mark, found, err
}
