package archive

import "github.com/harbornote/shredstore/internal/keyservice/state"

// getMinBaseSequence returns the file.minBaseSequence of a segment that ends at end, in the run of segments from runStart.
// One that the repository has too is never provisional, so that it exposes an outdated copy of the repository.
func (w *Writer) getMinBaseSequence(runStart uint64, end state.HistoryPosition) uint64 {
	if w.source.GetRepositorySequence == nil || end.Sequence <= w.source.GetRepositorySequence() {
		return 0
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if minBaseSequence := max(runStart, 1); w.baseSequence < minBaseSequence {
		return minBaseSequence
	}
	return 0
}

// selectAcknowledgeable returns the manifests and segments on whose account a change may have been acknowledged. A recovery
// that lacks one of them may lose that change. files must be in the order of listing.files.
func selectAcknowledgeable(files []file) (selected []file) {
	// reachedSequence is that of the last manifest and the segments that continue it.
	var incarnation, baseSequence, reachedSequence uint64
	for _, stored := range files {
		if stored.incarnation != incarnation {
			incarnation, baseSequence, reachedSequence = stored.incarnation, 0, 0
		}
		switch {
		case stored.kind == KindBasePart:
			continue
		case stored.kind == KindManifest:
			baseSequence, reachedSequence = stored.end.Sequence, stored.end.Sequence
		case baseSequence != 0 && stored.start.Sequence <= reachedSequence:
			reachedSequence = max(reachedSequence, stored.end.Sequence)
		case stored.minBaseSequence > baseSequence:
			continue
		}
		selected = append(selected, stored)
	}
	return selected
}
