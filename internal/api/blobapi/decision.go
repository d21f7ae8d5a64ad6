package blobapi

import (
	"cmp"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// MaxAdoptedChunks bounds the chunks that a replica verifies for one AdoptionRequest.
const MaxAdoptedChunks = 16

// DecisionBytes is the encoded size of a Decision.
const DecisionBytes = len(UploadID{}) + 8 + 8 + 1

// Stamp orders the decisions about one upload. The zero value is the oldest. It is the
// stamp of every partition that was not re-created or recovered at wire.ClusterVersion3.
type Stamp struct {
	// Incarnation is the order of the incarnation of the partition that decided.
	Incarnation uint64
	// Revision is that of the partition's entry for the upload.
	Revision uint64
}

// NewStamp returns the zero Stamp if incarnation is zero.
func NewStamp(incarnation, revision uint64) Stamp {
	if incarnation == 0 {
		return Stamp{}
	}
	return Stamp{Incarnation: incarnation, Revision: revision}
}

// IsZero reports whether s is the oldest stamp.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// Decision is a partition's deletion of an upload, or its adoption of an upload that a
// restored record refers to. Only the latest decision about an upload has an effect.
type Decision struct {
	Upload UploadID
	// Stamp is not zero in an adoption.
	Stamp      Stamp
	IsAdoption bool
}

// Supersedes reports whether d is later than other. A deletion follows an adoption with the same stamp.
func (d Decision) Supersedes(other Decision) bool {
	order := cmp.Or(cmp.Compare(d.Stamp.Incarnation, other.Stamp.Incarnation), cmp.Compare(d.Stamp.Revision, other.Stamp.Revision))
	return order > 0 || (order == 0 && other.IsAdoption && !d.IsAdoption)
}

// NewDeletions returns the deletions of uploads with the zero Stamp.
func NewDeletions(uploads ...UploadID) []Decision {
	deletions := make([]Decision, len(uploads))
	for index, upload := range uploads {
		deletions[index].Upload = upload
	}
	return deletions
}

// Append appends the encoded decision.
func (d Decision) Append(buffer []byte) []byte {
	buffer = wire.AppendUint64(append(buffer, d.Upload[:]...), d.Stamp.Incarnation)
	return wire.AppendBool(wire.AppendUint64(buffer, d.Stamp.Revision), d.IsAdoption)
}

// DecodeDecision decodes the output of Decision.Append.
func DecodeDecision(decoder *wire.Decoder) (d Decision) {
	decoder.Fill(d.Upload[:])
	d.Stamp = Stamp{Incarnation: decoder.Uint64(), Revision: decoder.Uint64()}
	d.IsAdoption = decoder.Bool()
	return d
}

// AppendDecisions appends the encoded list. It appends nothing for an empty one, so a
// message that ends with the list stays readable below wire.ClusterVersion3.
func AppendDecisions(buffer []byte, decisions []Decision) []byte {
	if len(decisions) > 0 {
		buffer = wire.AppendUvarint(buffer, uint64(len(decisions)))
	}
	for _, decision := range decisions {
		buffer = decision.Append(buffer)
	}
	return buffer
}

// DecodeDecisions decodes the output of AppendDecisions, which must end its message.
func DecodeDecisions(decoder *wire.Decoder) (decisions []Decision) {
	if decoder.Remaining() > 0 {
		for range decoder.Count(DecisionBytes) {
			decisions = append(decisions, DecodeDecision(decoder))
		}
	}
	return decisions
}

// AppendDeletions appends the uploads of the deletions with the zero Stamp, and then the other deletions.
func AppendDeletions(buffer []byte, deletions []Decision) []byte {
	var uploads []UploadID
	var stamped []Decision
	for _, deletion := range deletions {
		if deletion.Stamp.IsZero() {
			uploads = append(uploads, deletion.Upload)
		} else {
			stamped = append(stamped, deletion)
		}
	}
	return AppendDecisions(AppendUploadIDs(buffer, uploads), stamped)
}

// DecodeDeletions decodes the output of AppendDeletions.
func DecodeDeletions(decoder *wire.Decoder) []Decision {
	return append(NewDeletions(DecodeUploadIDs(decoder)...), DecodeDecisions(decoder)...)
}

// AdoptionRequest asks a replica to adopt an upload, and to verify some of its chunks.
type AdoptionRequest struct {
	// First is the expected header of the first of ChunkCount consecutive chunks.
	First      ChunkHeader
	ChunkCount uint32
	Stamp      Stamp
}

// GetDecision returns the adoption that the request asks for.
func (r AdoptionRequest) GetDecision() Decision {
	return Decision{Upload: r.First.Upload, Stamp: r.Stamp, IsAdoption: true}
}

// ListChunks returns the chunks to verify.
func (r AdoptionRequest) ListChunks() []ChunkID {
	ids := make([]ChunkID, r.ChunkCount)
	for offset := range r.ChunkCount {
		ids[offset] = ChunkID{Upload: r.First.Upload, Index: r.First.Index + offset}
	}
	return ids
}

// Append appends the encoded request.
func (r AdoptionRequest) Append(buffer []byte) []byte {
	buffer = wire.AppendUint32(r.First.Append(buffer), r.ChunkCount)
	return wire.AppendUint64(wire.AppendUint64(buffer, r.Stamp.Incarnation), r.Stamp.Revision)
}

// DecodeAdoptionRequest decodes the output of AdoptionRequest.Append.
func DecodeAdoptionRequest(decoder *wire.Decoder) AdoptionRequest {
	return AdoptionRequest{
		First: DecodeChunkHeader(decoder), ChunkCount: decoder.Uint32(),
		Stamp: Stamp{Incarnation: decoder.Uint64(), Revision: decoder.Uint64()},
	}
}
