package layers

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The item types of the format.
const (
	typeFence byte = iota + 1
	typeConfig
	typeRecord
	typeDeletion
	typeLostRecord
	// typeLocatedRecord also has Record.Blobs. It needs wire.ClusterVersion3.
	typeLocatedRecord

	// attributesFlag, in the byte of the type, announces Record.Attributes. It needs wire.ClusterVersion5.
	attributesFlag byte = 0x80
	// checksumsFlag announces a checksum after the digest of each part of a blob. It needs wire.ClusterVersion5.
	checksumsFlag byte = 0x40

	minBlobBytes = len(storageapi.BlobID{}) + 2
)

// item is a fence, config, record or deletion.
type item struct {
	export.Item
	blobs []blobCopy
	// isLost marks a record of which no replica had an intact copy.
	isLost bool
	// hasLocations means that Record.Blobs is stored, so that a restore can adopt their chunks.
	hasLocations bool
}

func (i *item) getAddress() ObjectAddress {
	address := ObjectAddress{User: i.User}
	copy(address.Object[:], i.Record.Key)
	return address
}

// stripPayload returns the item of a catalog that corresponds to i.
func (i *item) stripPayload() *item {
	record := storageapi.Record{Key: i.Record.Key, Deleted: i.Kind == export.KindRecord && len(i.blobs) == 0}
	if i.isStampedTombstone() {
		record.Attributes.Stamps = i.Record.Attributes.Stamps
	}
	return &item{Item: export.Item{Kind: i.Kind, User: i.User, Record: record}, blobs: i.blobs}
}

// convertForImport returns the item with blob references, which name chunks only if hasLocations is set.
func (i *item) convertForImport() export.Item {
	converted := i.Item
	if i.hasLocations {
		converted.Record.Blobs = slices.Clone(i.Record.Blobs)
		return converted
	}
	converted.Record.Blobs = nil
	for _, blob := range i.blobs {
		converted.Record.Blobs = append(converted.Record.Blobs, storageapi.BlobRef{ID: blob.id, ChunkCount: blob.chunkCount})
	}
	return converted
}

func (i *item) getType() byte {
	switch {
	case i.Kind == export.KindFence:
		return typeFence
	case i.Kind == export.KindConfig:
		return typeConfig
	case i.Record.Deleted:
		return typeDeletion
	case i.isLost:
		return typeLostRecord
	case i.hasLocations:
		return typeLocatedRecord
	default:
		return typeRecord
	}
}

func (i *item) appendTo(buffer []byte) []byte {
	record := &i.Record
	firstByte := i.getType() | record.Attributes.GetFlag(attributesFlag)
	if slices.ContainsFunc(i.blobs, blobCopy.hasChecksums) {
		firstByte |= checksumsFlag
	}
	buffer = append(buffer, firstByte)
	buffer = wire.AppendBytes(append(buffer, i.User[:]...), record.Key)
	buffer = record.Expiry.Append(record.Attributes.Append(wire.AppendUvarint(buffer, record.Revision)))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, record.Meta), record.Value)
	buffer = wire.AppendUvarint(buffer, uint64(len(i.blobs)))
	for _, blob := range i.blobs {
		buffer = wire.AppendString(wire.AppendUvarint(append(buffer, blob.id[:]...), uint64(blob.chunkCount)), blob.jobID)
		for _, part := range blob.parts {
			buffer = append(wire.AppendUvarint(buffer, uint64(part.sizeBytes)), part.digest[:]...)
			if firstByte&checksumsFlag != 0 {
				buffer = append(buffer, part.checksum[:]...)
			}
		}
	}
	if i.getType() == typeLocatedRecord {
		return storageapi.AppendBlobRefs(buffer, record.Blobs)
	}
	return buffer
}

// decodeBlock returns the items of a block, which alias it.
func decodeBlock(block []byte) (items []*item, _ error) {
	for decoder := wire.NewDecoder(block); decoder.Remaining() > 0; {
		decoded, err := decodeItem(decoder)
		if err != nil {
			return items, fmt.Errorf("item at offset %d: %s: %w", decoder.Offset(), err.Error(), wire.ErrCorrupt)
		}
		items = append(items, decoded)
	}
	return items, nil
}

func decodeItem(decoder *wire.Decoder) (*item, error) {
	firstByte := decoder.Byte()
	itemType, decoded := firstByte&^(attributesFlag|checksumsFlag), &item{Item: export.Item{Kind: export.KindRecord}}
	decoder.Fill(decoded.User[:])
	decoded.Record = storageapi.Record{
		Key: decoder.Bytes(), Revision: decoder.Uvarint(),
		Attributes: storageapi.DecodeWriteAttributes(decoder, firstByte&attributesFlag != 0),
		Expiry:     storageapi.DecodeExpiry(decoder), Meta: decoder.Bytes(), Value: decoder.Bytes(),
	}
	decoded.blobs = make([]blobCopy, decoder.Count(minBlobBytes))
	for index := range decoded.blobs {
		blob := &decoded.blobs[index]
		decoder.Fill(blob.id[:])
		blob.chunkCount, blob.jobID = uint32(min(decoder.Uvarint(), storageapi.MaxChunkCount)), decoder.Text()
		for len(blob.parts) < countParts(blob.chunkCount) && decoder.Err() == nil {
			part := blobPart{sizeBytes: int64(decoder.Uvarint())}
			if decoder.Fill(part.digest[:]); firstByte&checksumsFlag != 0 {
				decoder.Fill(part.checksum[:])
			}
			blob.parts = append(blob.parts, part)
		}
	}
	switch itemType {
	case typeFence:
		decoded.Kind = export.KindFence
	case typeConfig:
		decoded.Kind = export.KindConfig
	case typeLocatedRecord:
		decoded.Record.Blobs, decoded.hasLocations = storageapi.DecodeBlobRefs(decoder), true
	case typeRecord, typeDeletion, typeLostRecord:
		decoded.Record.Deleted, decoded.isLost = itemType == typeDeletion, itemType == typeLostRecord
	default:
		return nil, fmt.Errorf("unknown type %d", itemType)
	}
	return decoded, decoder.Err()
}
