package protocol

import (
	"fmt"
	"math"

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
	listing, _, err := r.ListPage(target, digests, 0, math.MaxInt)
	return listing, err
}

// ListPage is ListDifferences for the buckets from firstBucket. It ends with the bucket that reaches
// maxEntryCount, and returns the next one. An upload lies in one bucket, so pages need no common snapshot.
func (r *Replica) ListPage(target blobapi.Target, digests *Digests, firstBucket, maxEntryCount int) (listing *Listing, nextBucket int, err error) {
	page := listingPage{nextBucket: firstBucket, maxEntryCount: maxEntryCount}
	if err := r.collectDifferences(target, digests, &page); err != nil {
		return nil, 0, err
	}
	sortByOffset(page.entries)
	for _, entry := range page.entries {
		page.Chunks = append(page.Chunks, entry.ChunkID)
	}
	return &page.Listing, page.nextBucket, nil
}

// listingPage is a page whose chunks are not sorted yet.
type listingPage struct {
	Listing
	entries                   []Entry
	nextBucket, maxEntryCount int
}

func (r *Replica) collectDifferences(target blobapi.Target, digests *Digests, page *listingPage) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.getAssignment().CheckTarget(target); err != nil {
		return err
	}
	if r.isDropped {
		return fmt.Errorf("the replica of volume %s is being removed: %w", target.Volume, wire.ErrUnavailable)
	}
	for ; page.nextBucket < BucketCount && len(page.entries)+len(page.Deletions)+len(page.Decisions) < page.maxEntryCount; page.nextBucket++ {
		bucket := page.nextBucket
		if digests[bucket] == r.index.digests[bucket] {
			continue
		}
		page.IsListed[bucket] = true
		page.Decisions = append(page.Decisions, r.index.stamped[byte(bucket)]...)
		for _, entry := range r.index.buckets[bucket] {
			switch entry.State {
			case blobapi.ChunkIntact:
				page.entries = append(page.entries, entry)
			case blobapi.ChunkDeleted:
				page.Deletions = append(page.Deletions, entry.Upload)
			}
		}
	}
	return nil
}

// AddPage adds the buckets of page, which the listing does not hold yet.
func (l *Listing) AddPage(page *Listing) {
	for bucket, isListed := range page.IsListed {
		l.IsListed[bucket] = l.IsListed[bucket] || isListed
	}
	l.Chunks = append(l.Chunks, page.Chunks...)
	l.Deletions = append(l.Deletions, page.Deletions...)
	l.Decisions = append(l.Decisions, page.Decisions...)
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
