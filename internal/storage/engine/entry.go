package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

// The flags of an encoded Entry.
const (
	flagDeleted = 1 << iota
	flagExpires
	flagBlobs
	flagInline
	flagMeta
	flagAttributes
)

// EntryKind says what an Entry describes. Each kind has its own keys.
type EntryKind uint8

// The kinds of entries, in the order of the index.
const (
	KindRecord EntryKind = iota
	// KindRetained is a record that was replaced while its user was held.
	KindRetained
	// KindUpload is an Upload.
	KindUpload
	// KindHold is a Hold under the empty key, and the entries at firstWriteKey, configStampsKey, newLastDeletionKey,
	// newReplacedDateKey, nameHorizonKey and usageCounterKey.
	KindHold
)

func (k EntryKind) getSection() section { return sectionRecords + section(k) }

// decodeRevision returns the revision with which every index value starts.
func decodeRevision(value []byte) uint64 {
	revision, _ := binary.Uvarint(value)
	return revision
}

// getMinRevision returns the lowest revision of a change after sinceIndex, or
// zero for no bound.
func getMinRevision(sinceIndex uint64) uint64 {
	if sinceIndex == 0 {
		return 0
	}
	return storageapi.NewRevision(sinceIndex+1, 0)
}

// Entry is what the index holds about a record.
type Entry struct {
	Revision uint64
	// Deleted marks a tombstone, which tells scans and exports of a deletion. Of its Expiry
	// it keeps only PayloadRevision.
	Deleted    bool
	Expiry     storageapi.Expiry
	Attributes storageapi.WriteAttributes
	Pointer    values.Pointer
	Blobs      []storageapi.BlobRef
	// Meta is a copy of the payload's meta, so that a listing reads only the index. An entry
	// of an earlier release lacks it until it has been migrated.
	Meta []byte
	// Inline replaces the five fields above in an entry of KindUpload or KindHold. In the tombstone
	// of a record it is the name; see feed_names.go.
	Inline []byte
}

// Item is an Entry with its key.
type Item struct {
	Kind EntryKind
	User wire.StorageID
	Key  []byte
	Entry
}

func (e *Entry) encode(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, e.Revision)
	if e.Deleted {
		return e.encodeTombstone(buffer)
	}
	if len(e.Inline) > 0 {
		return append(append(buffer, flagInline), e.Inline...)
	}
	flagsOffset := len(buffer)
	buffer = wire.AppendUvarint(append(buffer, 0), uint64(e.Pointer.Address))
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(e.Pointer.MetaLength)), uint64(e.Pointer.ValueLength))
	buffer = wire.AppendUint32(wire.AppendUint32(buffer, e.Pointer.MetaChecksum), e.Pointer.ValueChecksum)
	if e.Expiry != (storageapi.Expiry{}) {
		buffer[flagsOffset] |= flagExpires
		buffer = e.Expiry.Append(buffer)
	}
	buffer[flagsOffset] |= e.Attributes.GetFlag(flagAttributes)
	buffer = e.Attributes.Append(buffer)
	if len(e.Blobs) > 0 {
		buffer[flagsOffset] |= flagBlobs
		buffer = storageapi.AppendBlobRefs(buffer, e.Blobs)
	}
	if len(e.Meta) > 0 {
		buffer[flagsOffset] |= flagMeta
		buffer = append(buffer, e.Meta...)
	}
	return buffer
}

func (e *Entry) encodeTombstone(buffer []byte) []byte {
	flags := flagDeleted | e.Attributes.GetFlag(flagAttributes)
	if len(e.Inline) > 0 {
		flags |= flagInline
	}
	if e.Expiry.PayloadRevision == 0 {
		buffer = append(buffer, flags)
	} else {
		buffer = wire.AppendUvarint(append(buffer, flags|flagExpires), uint64(e.Expiry.PayloadRevision))
	}
	return append(e.Attributes.Append(buffer), e.Inline...)
}

// HasMeta reports whether reading the record without its value needs no payload.
func (e *Entry) HasMeta() bool { return len(e.Meta) == int(e.Pointer.MetaLength) }

func (e *Entry) decode(value []byte) error {
	decoder := wire.NewDecoder(value)
	*e = Entry{Revision: decoder.Uvarint()}
	flags := decoder.Byte()
	if e.Deleted = flags&flagDeleted != 0; e.Deleted {
		if flags&flagExpires != 0 {
			e.Expiry.PayloadRevision = int64(decoder.Uvarint())
		}
		e.Attributes = storageapi.DecodeWriteAttributes(decoder, flags&flagAttributes != 0)
		if flags&flagInline != 0 {
			e.Inline = decoder.Next(decoder.Remaining())
		}
		return finishDecoding(decoder, "tombstone")
	}
	if flags&flagInline != 0 {
		e.Inline = decoder.Next(decoder.Remaining())
		return finishDecoding(decoder, "inline entry")
	}
	e.Pointer = values.Pointer{
		Address:    values.Address(decoder.Uvarint()),
		MetaLength: uint32(decoder.Uvarint()), ValueLength: uint32(decoder.Uvarint()),
		MetaChecksum: decoder.Uint32(), ValueChecksum: decoder.Uint32(),
	}
	if flags&flagExpires != 0 {
		e.Expiry = storageapi.DecodeExpiry(decoder)
	}
	e.Attributes = storageapi.DecodeWriteAttributes(decoder, flags&flagAttributes != 0)
	if flags&flagBlobs != 0 {
		e.Blobs = storageapi.DecodeBlobRefs(decoder)
	}
	if flags&flagMeta != 0 {
		e.Meta = decoder.Next(int(e.Pointer.MetaLength))
	}
	return finishDecoding(decoder, "index entry")
}

// finishDecoding reports stored data that does not decode as corruption.
func finishDecoding(decoder *wire.Decoder, description string) error {
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%s: %s: %w", description, err.Error(), wire.ErrCorrupt)
	}
	return nil
}
