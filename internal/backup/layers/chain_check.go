package layers

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// CheckChain reads maxCheckedBlobCount random files of blobs, and only the last byte of one above maxCheckedBlobBytes.
	maxCheckedBlobCount = 32
	maxCheckedBlobBytes = 1 << 20
)

// listRoundSegments returns the segments of c that no backup has, and so no rolling verification reads.
func (c *chain) listRoundSegments() []Segment {
	index := c.buildIndex()
	return slices.DeleteFunc(index.listSegments(), func(segment Segment) bool {
		parsed, _ := parseFileName(segment.Name)
		return !parsed.isOfRound()
	})
}

// hasDamagedFile reports whether damage names a file that a round has written for c.
func (c *chain) hasDamagedFile(damage DamageList) bool {
	return slices.ContainsFunc(damage.Select(c.entry.Range), func(damaged Damage) bool {
		parsed, _ := parseFileName(damaged.File)
		switch {
		case !parsed.isOfRound() || damaged.IsDuplicated():
			return false
		case IsBlobFile(damaged.File): // A rebase repairs such a file under its name.
			return c.entry.Chain.HasDeltas() && parsed.jobID >= c.entry.Chain.FirstRoundID
		}
		return slices.ContainsFunc(c.listDeltas(), func(next *delta) bool { return next.location.Name == damaged.File }) ||
			slices.ContainsFunc(c.listRoundSegments(), func(segment Segment) bool { return segment.Name == damaged.File })
	})
}

// CheckChain reads the files that rounds have written for entry, a durable result of WriteDelta, which itself extends
// the chain from memory. After damage WriteDelta no longer continues that chain.
func (w *DeltaWriter) CheckChain(ctx context.Context, files repository.Repository, entry Entry) error {
	reader := NewReader(files)
	err := reader.checkRoundFiles(ctx, entry)
	if damage := reader.ListDamage(); len(damage) > 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.damage = damage; IsDamage(err) {
			w.current, w.next = nil, nil // The next request reads the chain too.
		}
		return newChecksumError(damage[0].File)
	}
	return err
}

func (r *Reader) checkRoundFiles(ctx context.Context, entry Entry) error {
	loaded, err := r.readChain(ctx, entry)
	if err != nil {
		return err
	}
	parts := map[Part]wire.StorageID{}
	for _, segment := range loaded.listRoundSegments() {
		elements, err := r.readSegment(ctx, segment)
		if err != nil {
			return err
		}
		for _, next := range elements {
			if next.item == nil || !segment.isBundled() {
				continue
			}
			for _, blob := range next.item.blobs {
				for partIndex := range blob.parts {
					parts[blob.describePart(next.item.User, partIndex)] = next.item.User
				}
			}
		}
	}
	sample := slices.Collect(maps.Keys(parts))
	rand.Shuffle(len(sample), func(a, b int) { sample[a], sample[b] = sample[b], sample[a] })
	for _, part := range sample[:min(len(sample), maxCheckedBlobCount)] {
		if err = part.checkSize(ctx, r.files); IsDamage(err) || err == nil && part.SizeBytes <= maxCheckedBlobBytes {
			_, err = part.readContent(ctx, r.files) // It also finds a replacement of the file.
		}
		if IsDamage(err) {
			r.recordDamage(Damage{File: part.Name, Range: GetUserRange(parts[part], parts[part])})
		} else if err != nil {
			return err
		}
	}
	return nil
}
