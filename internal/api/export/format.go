// Package export defines the stream in which snapshots and backups carry the
// contents of a partition, and restores such streams into a cluster.
//
// A stream is a header, items in strictly ascending order, and a trailer. The
// chunks of a record's blobs follow the record. Every frame has a checksum that
// also covers its sequence number, so damage, reordering and truncation all give
// wire.ErrCorrupt. docs/reference/storage-formats.md specifies the bytes.
package export

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Magic starts every stream. Its last byte is the format version.
const Magic = "SHREDEX\x01"

// ReplicaFileSuffix ends the name of a file with the stream of a returned replica.
const ReplicaFileSuffix = ".replica"

const (
	frameHeaderBytes = 9 // type, payload length, checksum
	maxFrameBytes    = 16 << 20
	bufferBytes      = 64 << 10
)

// Kind is the type of an Item, and of the frame that holds it.
type Kind uint8

// The kinds of items.
const (
	KindFence Kind = iota + 1
	KindConfig
	KindRecord

	kindHeader
	kindChunk
	kindTrailer

	// The kinds below need wire.ClusterVersion2.

	// KindRetained is a snapshot's record that was replaced while its user was held. A
	// backup has it as KindRecord, with a key for which storageapi.IsRetainedKey is true.
	KindRetained
	// KindUpload and KindHold occur only in snapshots, with their state as Value.
	KindUpload
	KindHold
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Header describes a stream.
type Header struct {
	Partition wire.PartitionID
	// SinceIndex is zero in a full stream. Otherwise the stream holds only the
	// changes after that index, deletions included.
	SinceIndex uint64
	// Index is the Raft index as of which the stream is consistent.
	Index uint64
	// ReplicaState is set only in a snapshot, which has no chunks: its receiver
	// fetches the ones that it lacks.
	ReplicaState []byte
}

// Item is a fence, a user's config or a record.
type Item struct {
	Kind Kind
	User wire.StorageID
	// Record has only Revision for a fence, and Revision and Value for a config.
	Record storageapi.Record
	// IsDamaged means that a snapshot's sender found no intact copy of the record's
	// payload, which Record.Meta then describes. It needs wire.ClusterVersion2.
	IsDamaged bool
}

// Source yields the items of one or more streams in order.
type Source interface {
	// Next returns the next item, or io.EOF. It skips the unread chunks of the
	// previous item. The item belongs to the caller.
	Next() (Item, error)
	// ReadChunk returns the next chunk of the current record, in the order of
	// its blobs, or io.EOF. The chunk is valid until the next call to Source.
	ReadChunk() ([]byte, error)
}

// ObjectSource is a Source of one object, which lacks the item of its user's config.
type ObjectSource interface {
	// GetUserConfig returns the value of that item, or nil if there is none.
	GetUserConfig() []byte
}

// CountChunks returns the number of chunks that follow the item.
func (i *Item) CountChunks() uint64 {
	var chunkCount uint64
	for _, blob := range i.Record.Blobs {
		chunkCount += uint64(blob.ChunkCount)
	}
	return chunkCount
}

// compareItems orders fences and configs by user, then each other kind by user and key.
func compareItems(a, b *Item) int {
	if max(a.Kind, KindConfig) != max(b.Kind, KindConfig) {
		return cmp.Compare(a.Kind, b.Kind)
	}
	return cmp.Or(bytes.Compare(a.User[:], b.User[:]), bytes.Compare(a.Record.Key, b.Record.Key))
}

func computeFrameChecksum(sequence uint32, kind Kind, payload []byte) uint32 {
	return crc32.Update(sequence<<8|uint32(kind), castagnoli, payload)
}

func (h *Header) encode(buffer []byte) []byte {
	buffer = wire.AppendUint32(buffer, uint32(h.Partition))
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, h.SinceIndex), h.Index)
	return wire.AppendBytes(buffer, h.ReplicaState)
}

func decodeHeader(payload []byte) (Header, error) {
	decoder := wire.NewDecoder(payload)
	header := Header{
		Partition:    wire.PartitionID(decoder.Uint32()),
		SinceIndex:   decoder.Uvarint(),
		Index:        decoder.Uvarint(),
		ReplicaState: decoder.Bytes(),
	}
	return header, decoder.Finish()
}

func (i *Item) encode(buffer []byte) []byte {
	if buffer = storageapi.AppendRecord(append(buffer, i.User[:]...), &i.Record); i.IsDamaged {
		return wire.AppendBool(buffer, true)
	}
	return buffer
}

func decodeItem(kind Kind, payload []byte) (Item, error) {
	item := Item{Kind: kind}
	decoder := wire.NewDecoder(payload)
	decoder.Fill(item.User[:])
	item.Record = storageapi.DecodeRecord(decoder)
	item.IsDamaged = decoder.Remaining() > 0 && decoder.Bool()
	if err := decoder.Finish(); err != nil {
		return Item{}, err
	}
	switch kind {
	case KindFence, KindConfig, KindHold:
		return item, nil
	case KindRetained:
		return item, storageapi.ValidateKey(storageapi.GetOriginalKey(item.Record.Key))
	case KindRecord, KindUpload:
		return item, storageapi.ValidateKey(item.Record.Key)
	default:
		return Item{}, fmt.Errorf("frame type %d is not an item", kind)
	}
}
