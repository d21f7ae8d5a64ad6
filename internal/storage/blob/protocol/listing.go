package protocol

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Listing holds a replica's content in the buckets whose digests differ from a caller's.
type Listing struct {
	IsListed [BucketCount]bool
	// Chunks are intact, and in the order of the replica's file.
	Chunks    []blobapi.ChunkID
	Deletions []blobapi.UploadID
	// Decisions are the adoptions, and those of Deletions whose stamp is not zero.
	Decisions []blobapi.Decision
}

// ListDifferences answers only at the caller's generation. The replica then acknowledges
// nothing more at any earlier one, so the listing covers all that it ever will.
func (r *Replica) ListDifferences(target blobapi.Target, digests *Digests) (*Listing, error) {
	listing, chunks, err := r.collectDifferences(target, digests)
	sortByOffset(chunks)
	for _, entry := range chunks {
		listing.Chunks = append(listing.Chunks, entry.ChunkID)
	}
	return listing, err
}

func (r *Replica) collectDifferences(target blobapi.Target, digests *Digests) (listing *Listing, chunks []Entry, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.getAssignment().CheckTarget(target); err != nil {
		return nil, nil, err
	}
	if r.isDropped {
		return nil, nil, fmt.Errorf("the replica of volume %s is being removed: %w", target.Volume, wire.ErrUnavailable)
	}
	listing = new(Listing)
	for bucket, digest := range digests {
		if listing.IsListed[bucket] = digest != r.index.digests[bucket]; !listing.IsListed[bucket] {
			continue
		}
		listing.Decisions = append(listing.Decisions, r.index.stamped[byte(bucket)]...)
		for _, entry := range r.index.buckets[bucket] {
			switch entry.State {
			case blobapi.ChunkIntact:
				chunks = append(chunks, entry)
			case blobapi.ChunkDeleted:
				listing.Deletions = append(listing.Deletions, entry.Upload)
			}
		}
	}
	return listing, chunks, nil
}

// Append appends the encoded digests.
func (d *Digests) Append(buffer []byte) []byte {
	for _, digest := range d {
		buffer = wire.AppendUint64(buffer, digest)
	}
	return buffer
}

// DecodeDigests decodes the output of Digests.Append.
func DecodeDigests(decoder *wire.Decoder) *Digests {
	digests := new(Digests)
	for bucket := range digests {
		digests[bucket] = decoder.Uint64()
	}
	return digests
}

// Append appends the encoded listing.
func (l *Listing) Append(buffer []byte) []byte {
	for _, isListed := range l.IsListed {
		buffer = wire.AppendBool(buffer, isListed)
	}
	buffer = blobapi.AppendUploadIDs(blobapi.AppendChunkIDs(buffer, l.Chunks), l.Deletions)
	return blobapi.AppendDecisions(buffer, l.Decisions)
}

// DecodeListing decodes the output of Listing.Append.
func DecodeListing(encoded []byte) (*Listing, error) {
	decoder, listing := wire.NewDecoder(encoded), new(Listing)
	for bucket := range listing.IsListed {
		listing.IsListed[bucket] = decoder.Bool()
	}
	listing.Chunks, listing.Deletions = blobapi.DecodeChunkIDs(decoder), blobapi.DecodeUploadIDs(decoder)
	listing.Decisions = blobapi.DecodeDecisions(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return listing, nil
}
