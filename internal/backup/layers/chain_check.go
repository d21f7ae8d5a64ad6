package layers

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// CheckChain reads maxCheckedBlobCount random files of blobs, and only the last byte of one above maxCheckedBlobBytes.
	maxCheckedBlobCount = 32
	maxCheckedBlobBytes = 1 << 20
	// maxCheckedSegmentBytes bounds one call of CheckChain, so that a long chain does not delay the checks of the others.
	maxCheckedSegmentBytes = 16 << 20
)

// segmentKey identifies a segment in the repository.
type segmentKey struct {
	name   string
	offset int64
}

// selectSegments returns about maxCheckedSegmentBytes of segments, at random among those that the
// current cycle of checks has not selected. The call that selects the last of them ends the cycle.
func (w *DeltaWriter) selectSegments(segments []Segment) (selected []Segment) {
	var unchecked []Segment
	checked := map[segmentKey]bool{}
	for _, segment := range segments {
		if key := (segmentKey{segment.Name, segment.Offset}); w.checkedSegments[key] {
			checked[key] = true
		} else {
			unchecked = append(unchecked, segment)
		}
	}
	rand.Shuffle(len(unchecked), func(a, b int) { unchecked[a], unchecked[b] = unchecked[b], unchecked[a] })
	for selectedBytes := int64(0); selectedBytes < maxCheckedSegmentBytes && len(selected) < len(unchecked); {
		next := unchecked[len(selected)]
		selected, selectedBytes = append(selected, next), selectedBytes+next.SizeBytes
		checked[segmentKey{next.Name, next.Offset}] = true
	}
	if w.checkedSegments = checked; len(selected) == len(unchecked) {
		w.checkedSegments = nil
	}
	return selected
}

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
// the chain from memory. After damage WriteDelta no longer continues that chain. One call reads the description of every
// delta, and the segments of selectSegments. Calls must not overlap.
func (w *DeltaWriter) CheckChain(ctx context.Context, files repository.Repository, entry Entry) error {
	reader := NewReader(files)
	err := w.checkRoundFiles(ctx, reader, entry)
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

// FindLostBundles returns the bundles that w has found damaged and whose first byte is unreadable too. Unlike a
// wrong checksum, that concerns every range of the bundle.
func (w *DeltaWriter) FindLostBundles(ctx context.Context, files repository.Repository) (names []string) {
	w.mutex.Lock()
	damage := w.damage
	w.mutex.Unlock()
	for _, damaged := range damage {
		if strings.HasSuffix(damaged.File, bundleSuffix) && !slices.Contains(names, damaged.File) {
			if _, err := files.GetRange(ctx, damaged.File, 0, 1); IsDamage(err) {
				names = append(names, damaged.File)
			}
		}
	}
	return names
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

func (w *DeltaWriter) checkRoundFiles(ctx context.Context, r *Reader, entry Entry) error {
	loaded, err := r.readChain(ctx, entry)
	if err != nil {
		return err
	}
	var sample []userPart
	partCount := 0
	for _, segment := range w.selectSegments(loaded.listRoundSegments()) {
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
