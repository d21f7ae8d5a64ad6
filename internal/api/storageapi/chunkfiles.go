package storageapi

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// This file holds the messages of chunk files, in which clusters below
// wire.ClusterVersion2 keep each blob on the voters of its partition.

// MaxChunkBytes bounds the chunk in a chunk file.
const MaxChunkBytes = 8 << 20

// SelectAll returns the request for the whole chunk.
func (id ChunkID) SelectAll() ChunkRequest { return ChunkRequest{ChunkID: id, Length: MaxChunkBytes} }

// ChunkRequest names a chunk and, for a read, at most Length bytes from Offset.
type ChunkRequest struct {
	ChunkID
	Offset, Length uint32
}

// Append encodes the request.
func (r ChunkRequest) Append(buffer []byte) []byte {
	buffer = wire.AppendUint32(appendBlobRef(append(buffer, r.User[:]...), r.Blob), r.Index)
	return wire.AppendUint32(wire.AppendUint32(buffer, r.Offset), r.Length)
}

// DecodeChunkRequest decodes the output of ChunkRequest.Append.
func DecodeChunkRequest(decoder *wire.Decoder) (request ChunkRequest) {
	decoder.Fill(request.User[:])
	request.Blob, request.Index = decodeBlobRef(decoder), decoder.Uint32()
	request.Offset, request.Length = decoder.Uint32(), decoder.Uint32()
	return request
}

// IncludesMajority reports whether holders include more than half of voters.
func IncludesMajority(holders, voters []wire.ReplicaID) bool {
	holdingVoterCount := 0
	for _, voter := range voters {
		if slices.Contains(holders, voter) {
			holdingVoterCount++
		}
	}
	return 2*holdingVoterCount > len(voters)
}

func appendReplicas(buffer []byte, replicas []wire.ReplicaID) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(replicas)))
	for _, replica := range replicas {
		buffer = wire.AppendUint64(buffer, uint64(replica))
	}
	return buffer
}

func decodeReplicas(decoder *wire.Decoder) []wire.ReplicaID {
	const replicaIDBytes = 8
	replicas := make([]wire.ReplicaID, decoder.Count(replicaIDBytes))
	for index := range replicas {
		replicas[index] = wire.ReplicaID(decoder.Uint64())
	}
	return replicas
}
