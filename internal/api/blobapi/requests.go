package blobapi

import "github.com/harbornote/shredstore/internal/api/wire"

// The RPCs that storage nodes serve. Each payload starts with a Target.
const (
	// MethodWriteChunk takes a ChunkHeader and the data. The target's disk is zero,
	// which means the node's member, so that one payload serves all replicas.
	MethodWriteChunk = wire.BlobMethodBase + iota
	// MethodReadChunk takes a ReadRequest and returns the bytes.
	MethodReadChunk
	// MethodCopyChunk takes a ChunkID, and returns the ChunkHeader and the data. It is background I/O.
	MethodCopyChunk
	// MethodFindChunks takes a list of ChunkIDs, and returns a ChunkState byte for each.
	MethodFindChunks
	// MethodDeleteUploads takes the output of AppendDeletions.
	MethodDeleteUploads
	_ // Release 0.3.0 called this method.
	// MethodListUploads takes an UploadID, and returns the user and the ID of some uploads that follow it.
	MethodListUploads
	// MethodAdoptUpload takes an AdoptionRequest. It needs wire.ClusterVersion3.
	MethodAdoptUpload
	// MethodListDifferencesPage takes the digests of the caller's replica, and lists the entries of the buckets that
	// differ. The request and the reply start with the first bucket of this page and of the next one.
	MethodListDifferencesPage
	// MethodProbeDisks returns, in JSON, the DiskID of each disk that completes a write which begins after the call.
	MethodProbeDisks
	// MethodListExtents takes a wire.Range of users. It returns false if it must be repeated, and otherwise true and then,
	// for each of their uploads, the first ChunkHeader and the number of consecutive chunks. It needs wire.ClusterVersion4.
	MethodListExtents
	// MethodListUnreachableNodes is served by gateways. It takes NodeIDs in JSON, and returns those to which the gateway
	// cannot send chunks. The controller ignores a gateway that does not answer, such as one of release 0.6.0.
	MethodListUnreachableNodes
)

// MaxListLength bounds the list of MethodFindChunks and MethodDeleteUploads.
const MaxListLength = 4096

const chunkIDBytes = len(UploadID{}) + 4

// ChunkState is what a replica knows about a chunk.
type ChunkState uint8

// The states of a chunk. ChunkAbsent never proves a deletion.
const (
	ChunkAbsent ChunkState = iota
	ChunkIntact
	ChunkDamaged
	ChunkDeleted
)

// Target names a replica, and the generation of its volume that the caller knows.
type Target struct {
	Volume     VolumeID
	Generation uint64
	Disk       DiskID
}

// GetTarget returns the target of the volume's replica on disk.
func (v Volume) GetTarget(disk DiskID) Target {
	return Target{Volume: v.ID, Generation: v.Generation, Disk: disk}
}

// Append appends the encoded target.
func (t Target) Append(buffer []byte) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, uint64(t.Volume)), t.Generation), uint64(t.Disk))
}

// DecodeTarget decodes the output of Target.Append.
func DecodeTarget(decoder *wire.Decoder) Target {
	return Target{Volume: VolumeID(decoder.Uint64()), Generation: decoder.Uint64(), Disk: DiskID(decoder.Uint64())}
}

// Append appends the encoded ID.
func (id ChunkID) Append(buffer []byte) []byte {
	return wire.AppendUint32(append(buffer, id.Upload[:]...), id.Index)
}

// DecodeChunkID decodes the output of ChunkID.Append.
func DecodeChunkID(decoder *wire.Decoder) (id ChunkID) {
	decoder.Fill(id.Upload[:])
	id.Index = decoder.Uint32()
	return id
}

// Append appends the encoded header.
func (h ChunkHeader) Append(buffer []byte) []byte {
	return append(append(h.ChunkID.Append(buffer), h.User[:]...), h.Blob[:]...)
}

// DecodeChunkHeader decodes the output of ChunkHeader.Append.
func DecodeChunkHeader(decoder *wire.Decoder) (header ChunkHeader) {
	header.ChunkID = DecodeChunkID(decoder)
	decoder.Fill(header.User[:])
	decoder.Fill(header.Blob[:])
	return header
}

// ReadRequest selects at most Length bytes of a chunk from Offset. The chunk of
// another user than User counts as absent.
type ReadRequest struct {
	User           wire.StorageID
	Chunk          ChunkID
	Offset, Length uint32
}

// Append appends the encoded request.
func (r ReadRequest) Append(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(r.Chunk.Append(append(buffer, r.User[:]...)), r.Offset), r.Length)
}

// DecodeReadRequest decodes the output of ReadRequest.Append.
func DecodeReadRequest(decoder *wire.Decoder) ReadRequest {
	var user wire.StorageID
	decoder.Fill(user[:])
	return ReadRequest{User: user, Chunk: DecodeChunkID(decoder), Offset: decoder.Uint32(), Length: decoder.Uint32()}
}

// AppendChunkIDs appends the encoded list.
func AppendChunkIDs(buffer []byte, ids []ChunkID) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = id.Append(buffer)
	}
	return buffer
}

// DecodeChunkIDs decodes the output of AppendChunkIDs.
func DecodeChunkIDs(decoder *wire.Decoder) []ChunkID {
	ids := make([]ChunkID, decoder.Count(chunkIDBytes))
	for index := range ids {
		ids[index] = DecodeChunkID(decoder)
	}
	return ids
}

// AppendUploadIDs appends the encoded list.
func AppendUploadIDs(buffer []byte, ids []UploadID) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

// DecodeUploadIDs decodes the output of AppendUploadIDs.
func DecodeUploadIDs(decoder *wire.Decoder) []UploadID {
	ids := make([]UploadID, decoder.Count(len(UploadID{})))
	for index := range ids {
		decoder.Fill(ids[index][:])
	}
	return ids
}
