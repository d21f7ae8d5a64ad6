package storageapi

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Size limits. A request beyond one fails with wire.ErrInvalid.
const (
	// ObjectIDBytes is the length of the key prefix that identifies an object.
	// A restore treats the versions that share it as a unit.
	ObjectIDBytes = 16
	// MaxKeyBytes bounds Record.Key, which has at least ObjectIDBytes.
	MaxKeyBytes = 64
	// MaxMetaBytes bounds Record.Meta.
	MaxMetaBytes = 32 << 10
	// MaxValueBytes bounds Record.Value.
	MaxValueBytes = 4 << 20
	// MaxConfigBytes bounds UserConfig.Value.
	MaxConfigBytes = 128 << 10
	// MaxCommitBytes bounds an encoded Commit.
	MaxCommitBytes = 8 << 20
	// MaxChunkCount bounds BlobRef.ChunkCount.
	MaxChunkCount = 1 << 20
	// MaxScanRecords bounds one page of a scan.
	MaxScanRecords = 10_000
)

// Revision identifies one write of a record or config, and grows with each
// command of a partition. Zero means absent. A restore assigns new revisions, so
// a revision must not be stored inside a value.
type Revision = uint64

// NewRevision returns the revision of a command in the Raft entry at entryIndex.
func NewRevision(entryIndex uint64, commandIndex int) Revision {
	return entryIndex*MaxBatchCommands + uint64(commandIndex)
}

// GetEntryIndex returns the entryIndex that was passed to NewRevision.
func GetEntryIndex(revision Revision) uint64 { return revision / MaxBatchCommands }

// Record is one entry of a user's sorted key space.
type Record struct {
	Key      []byte
	Revision Revision
	// Meta is the small part of the record, which every scan returns.
	Meta  []byte
	Value []byte
	// Blobs are the large values that the record owns, in the order written.
	Blobs      []BlobRef
	Expiry     Expiry
	Attributes WriteAttributes
	// Deleted marks a deletion in a scan or export of changes.
	Deleted bool
}

// UserConfig is a user's bucket configuration. The zero value means none.
type UserConfig struct {
	Revision Revision
	Value    []byte
}

// PartitionPosition is a point in the history of a partition. The zero value precedes
// every write.
type PartitionPosition struct {
	Incarnation uint64
	Index       uint64
}

// Compare orders two positions of one user whose Incarnation fields are orders.
func (p PartitionPosition) Compare(other PartitionPosition) int {
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Index, other.Index))
}

// Operation is the effect of a Mutation.
type Operation uint8

// The operations of a Mutation.
const (
	// OperationPut creates or replaces the record at Key.
	OperationPut Operation = iota
	// OperationDelete deletes the record at Key, if there is one.
	OperationDelete
	// OperationDeletePrefix deletes every record whose key starts with Key.
	OperationDeletePrefix

	// The operations below need wire.ClusterVersion2, and gateways may not use them.

	// OperationRelocate replaces those blobs of the record at Key that are in chunk
	// files with their copies in Blobs, and changes nothing else but its revision. From
	// wire.ClusterVersion3 on, it also replaces the blob whose upload ID is Value.
	OperationRelocate
	// OperationPutRetained restores a retained record of the record at Key. With Commit.IsRepair, Key is
	// that of a retained record. If that exists, only its Meta, Value and revision change.
	OperationPutRetained
	// OperationRelocateRetained is OperationRelocate for the retained record at Key.
	OperationRelocateRetained
	// OperationDeleteRetained deletes the retained record at Key unless the user is held.
	OperationDeleteRetained

	// The operations below need wire.ClusterVersion3. They ignore an absent record.

	// OperationSetExpiry changes only the Expiry and the revision of the record at Key, so a
	// hold retains nothing.
	OperationSetExpiry
	// OperationDropValue removes the Value and the Blobs of the record at Key, and sets
	// its Expiry.HasNoValue.
	OperationDropValue

	// The operations below need wire.ClusterVersion4, and gateways may not use them.

	// OperationStage stores a record invisibly, among the retained ones. Key is a result of
	// GenerateStagingPrefix followed by the record's key. It takes no blob from an upload or a record.
	OperationStage
	// OperationPublish puts the records that were staged with the prefix Key, which take their blobs.
	// The commit fails with StatusBlobUnavailable unless their number is the uvarint in Value.
	OperationPublish

	// OperationStampConfig gives its Attributes.Stamps to Commit.NewConfig, and ignores its Key. It needs
	// wire.ClusterVersion5, and gateways may not use it.
	OperationStampConfig
	// OperationSetSize changes only the Attributes.ContentSize and the revision of the record at Key, if that is at
	// the revision whose uvarint is Value. It needs wire.ClusterVersion5 and Commit.IsInternal.
	OperationSetSize
)

// Mutation is one change in a Commit.
type Mutation struct {
	Operation  Operation
	Key        []byte
	Meta       []byte
	Value      []byte
	Expiry     Expiry
	Attributes WriteAttributes
	// Blobs must each come from one of Commit.Uploads, or from a record that the
	// same commit replaces or deletes.
	Blobs []BlobRef
}

// Condition is a requirement on the state just before a Commit.
type Condition struct {
	// Key is a record key or, with Prefix, a possibly empty key prefix.
	Key []byte
	// Revision is the expected revision of the record. Zero requires absence,
	// and AnyRevision existence.
	Revision Revision
	// Prefix requires that no record's key starts with Key.
	Prefix bool
}

// AnyRevision in a Condition matches every existing record.
const AnyRevision Revision = math.MaxUint64

// Commit is an atomic change to one user's records.
type Commit struct {
	User wire.StorageID
	// ConfigRevision is the revision of the config that the caller assumed.
	ConfigRevision Revision
	// IgnoreConfig skips the comparison of ConfigRevision.
	IgnoreConfig bool
	// IsInternal marks a commit that no client has requested, such as an expiry or a repair. Each record or
	// deletion that it writes gets the Expiry.PayloadRevision of its mutation or, if that is zero, keeps its
	// Record.GetChangeRevision. It needs wire.ClusterVersion4.
	IsInternal bool
	// IsRepair marks a commit that replaces damaged records with copies of the same writes, so a hold retains nothing. It
	// needs wire.ClusterVersion6, and gateways may not use it.
	IsRepair bool
	// IsExpiry marks a gateway's commit of an expiry. In a re-created or recovered partition it retains what it
	// replaces, as a hold does. With ChecksDefaults it fails with ErrDefaultsDiffer unless DefaultsGeneration is
	// the partition's generation of the default lifecycle rules. All three need wire.ClusterVersion5.
	IsExpiry, ChecksDefaults bool
	DefaultsGeneration       int64
	// Deadline, unless zero, is the Unix time at which a record that the caller has read expires. From that cluster
	// time on, the leader makes a condition of a gateway's commit fail. It is used only at wire.ClusterVersion4.
	Deadline int64
	// Quota, unless zero, refuses the commit with ErrQuotaExceeded or ErrSizesUnknown, and makes the partition keep
	// a counter of the user's Usage from now on. It needs wire.ClusterVersion5.
	Quota Quota
	// CountsInSteps makes a commit with a Quota add a bounded number of records to a counter that is absent or incomplete,
	// and fail with ErrCountIncomplete if more remain. It needs wire.ClusterVersion6.
	CountsInSteps bool
	// NewConfig replaces the user's config unless it is empty.
	NewConfig  []byte
	Conditions []Condition
	// Mutations take effect in order.
	Mutations []Mutation
	// Uploads are the finished uploads whose blobs Mutations refer to.
	Uploads []Upload
	// IsDeletion marks a deletion that has to put records, such as a delete marker, so
	// that it may use a full disk's reserve. It is not encoded.
	IsDeletion bool
	// CommittedAtMillis is a result, which storageclient.Client.Commit sets: the time that CommitTime stood
	// for. It is zero below wire.ClusterVersion5, and is not encoded.
	CommittedAtMillis int64
}

// MarkInternal sets IsInternal, and the Expiry.PayloadRevision of every mutation.
func (c *Commit) MarkInternal(payloadRevision int64) {
	c.IsInternal = true
	for index := range c.Mutations {
		c.Mutations[index].Expiry.PayloadRevision = payloadRevision
	}
}

// ConfigChangedError refuses a Commit whose ConfigRevision is out of date. It
// matches wire.ErrStale.
type ConfigChangedError struct {
	// Current is a config at least as new as the one that refused the commit.
	Current UserConfig
}

func (e *ConfigChangedError) Error() string {
	return fmt.Sprintf("user config is now at revision %d", e.Current.Revision)
}

func (e *ConfigChangedError) Unwrap() error { return wire.ErrStale }

// GetResult is the answer to Client.Get.
type GetResult struct {
	// Found reports whether Record exists.
	Found  bool
	Record Record
	// ConfigRevision is the revision of the user's config.
	ConfigRevision Revision
}

// Scan selects records of one user in key order.
type Scan struct {
	User   wire.StorageID
	Prefix []byte
	// After excludes keys up to and including it.
	After []byte
	// Limit bounds the record count. Zero means MaxScanRecords.
	Limit int
	// IncludeValues also returns Value and Blobs.
	IncludeValues bool
	// Since, unless zero, selects only what changed after that position,
	// deletions included. Its cost follows the number of changes.
	Since PartitionPosition
	// IsRetained selects the user's retained records instead of the current ones.
	// It needs wire.ClusterVersion2, and excludes Since.
	IsRetained bool
	// ToleratesDamage returns a record of which no replica has an intact copy without
	// Meta and Value, instead of failing. It needs wire.ClusterVersion2.
	ToleratesDamage bool
	// IsForRestore also reads a user whom the partition's RecoveryState awaits, and the records
	// with Expiry.IsRetainedByExpiry. It needs wire.ClusterVersion3.
	IsForRestore bool
	// KeyPrefixes, unless empty, selects only the keys that have one of them. They ascend, and there are at most
	// MaxScanKeyPrefixes. The scan's cost follows their number. It needs wire.ClusterVersion5.
	KeyPrefixes []KeyPrefix
	// IsForBatch omits noncurrent versions, and allows a page that holds all records which a batch can read. It needs KeyPrefixes.
	IsForBatch bool
}

// MaxScanKeyPrefixes bounds Scan.KeyPrefixes.
const MaxScanKeyPrefixes = 2048

// KeyPrefix is the first eight bytes of a record's key, in big-endian order.
type KeyPrefix uint64

// GetKeyPrefix pads a shorter key with zeros.
func GetKeyPrefix(key []byte) KeyPrefix {
	var padded [8]byte
	copy(padded[:], key)
	return KeyPrefix(binary.BigEndian.Uint64(padded[:]))
}

// ScanResult is one page of a scan: a consistent view as of Position.
type ScanResult struct {
	Records []Record
	// More reports that the scan must continue after the last of Records. A
	// page may end before Limit, but is never empty when More is set.
	More           bool
	Position       PartitionPosition
	ConfigRevision Revision
}
