package layers

import (
	"context"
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

type userPart struct {
	Part
	user wire.StorageID
}

// listParts returns the blob files that elements name.
func listParts(elements []element) (parts []userPart) {
	for _, next := range elements {
		for index := 0; next.item != nil && index < len(next.item.blobs); index++ {
			for partIndex := range next.item.blobs[index].parts {
				parts = append(parts, userPart{next.item.blobs[index].describePart(next.item.User, partIndex), next.item.User})
			}
		}
	}
	return parts
}

// isDamaged reports whether c needs a file that a check or a job has found damaged. A rebase repairs any blob file that a check has found.
func (w *DeltaWriter) isDamaged(c *chain, request *DeltaRequest) bool {
	return c.hasDamagedFile(w.damage) || c.hasDamagedFile(request.Damage) ||
		request.AllowsRebase && slices.ContainsFunc(w.damage, func(damage Damage) bool { return IsBlobFile(damage.File) })
}

func (r *Reader) checkRoundFiles(ctx context.Context, entry Entry) error {
	loaded, err := r.readChain(ctx, entry)
	if err != nil {
		return err
	}
	var sample []userPart
	partCount := 0
	for _, segment := range loaded.listRoundSegments() {
		elements, err := r.readSegment(ctx, segment)
		if err != nil {
			return err
		}
		for _, part := range listParts(elements) {
			if partCount++; len(sample) < maxCheckedBlobCount {
				sample = append(sample, part)
			} else if index := rand.IntN(partCount); index < len(sample) {
				sample[index] = part
			}
		}
	}
	for _, part := range sample {
		if err = part.checkSize(ctx, r.files); IsDamage(err) || err == nil && part.SizeBytes <= maxCheckedBlobBytes {
			_, err = part.readContent(ctx, r.files) // It also finds a replacement of the file.
		}
		if IsDamage(err) {
			r.recordDamage(Damage{File: part.Name, Range: GetUserRange(part.user, part.user)})
		} else if err != nil {
			return err
		}
	}
	return nil
}
