package engine

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/directio"
)

const (
	// maxGarbageRatio is the garbage that may remain after a pass, as a fraction of
	// the live bytes. With the growth until the next pass and the index, a large node
	// then stays within 1.6 times its live bytes.
	maxGarbageRatio = 0.33
	// A growing node also keeps graceSeconds of its growth, within 1/graceDiskDivisor of the free
	// space and what the page cache holds. A note is overwritten again and again during a session,
	// so copying it earlier is mostly wasted.
	graceSeconds     = 30
	graceDiskDivisor = 16
	// A log that is not idle may keep recycleSeconds of its growth in freed segments,
	// within these bounds. Deleting one costs a discard, and its successor an allocation.
	recycleSeconds   = 2
	minRecycledBytes = 384 << 20
	maxRecycledBytes = 1 << 30
	// Below idleBytesPerSecond of growth, a file with less than minUtilization is
	// compacted in any case.
	idleBytesPerSecond = 8 << 20
	minUtilization     = 0.25
	// A file is copied only if 1/minGarbageDivisor of it is garbage. On a disk that is
	// full, where nothing else can be written, 1/minGarbageDivisorWhenFull suffices.
	minGarbageDivisor         = 8
	minGarbageDivisorWhenFull = 100
	// A pass copies at most minCopiedPayloads or 1/copiedPayloadsDivisor of the records, so that
	// it does not act on old information for long. The next pass follows at once if that is not enough.
	minCopiedPayloads     = 4 << 20
	copiedPayloadsDivisor = 4
	// Unsorted files may hold live payloads of 1/unsortedMemoryDivisor of the node's memory. Reading
	// them in key order is fast only from the page cache, but sorting writes them again.
	unsortedMemoryDivisor = 8
)

// compactionPolicy decides which files a pass compacts.
type compactionPolicy struct {
	freeDiskBytes, growthBytesPerSecond int64
	maxCopiedPayloads, maxUnsortedBytes int64
	// isDiskFull means that new data is refused, or will be before the next pass.
	isDiskFull bool
}

func (p compactionPolicy) isIdle() bool { return p.growthBytesPerSecond < idleBytesPerSecond }

func (p compactionPolicy) getRecycleLimit() int64 {
	if p.isDiskFull {
		return -1
	}
	if p.isIdle() {
		return 0
	}
	return min(max(recycleSeconds*p.growthBytesPerSecond, minRecycledBytes), maxRecycledBytes, p.freeDiskBytes/8)
}

// candidate is a file that compaction may replace: a retired segment or a pack.
type candidate struct {
	fileID
	sizeBytes int64
	// segments lists the segments whose reads go to this file.
	segments                []wal.SegmentID
	liveBytes, payloadCount int64
}

func (c *candidate) isSorted() bool { return c.pack != nil && c.pack.isSorted }

func compareAges(a, b *candidate) int { return slices.Compare(a.segments, b.segments) }

func (c *candidate) getUtilization() float64 {
	return float64(c.liveBytes) / float64(max(c.sizeBytes, 1))
}

// getGarbageBytes approximates what compacting the file would free.
func (c *candidate) getGarbageBytes() int64 {
	return max(c.sizeBytes-c.liveBytes-c.payloadCount*packRowBytes-2*directio.BlockBytes, 0)
}

func (s *valueStore) listCandidates() []*candidate {
	logSegments := s.log.ListSegments()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var candidates []*candidate
	add := func(file *candidate, segments ...wal.SegmentID) {
		for _, segment := range segments {
			if s.packsBySegment[segment] == file.pack {
				file.segments = append(file.segments, segment)
			}
		}
		candidates = append(candidates, file)
	}
	for _, segment := range logSegments {
		if segment.IsRetired {
			add(&candidate{fileID: fileID{segment: segment.ID}, sizeBytes: segment.Bytes}, segment.ID)
		}
	}
	for pack := range s.packs {
		if !pack.isPending {
			add(&candidate{fileID: fileID{pack: pack}, sizeBytes: pack.sizeBytes}, pack.segments...)
		}
	}
	return candidates
}

func sumFileBytes(candidates []*candidate) (totalBytes int64) {
	for _, file := range candidates {
		totalBytes += file.sizeBytes
	}
	return totalBytes
}

// selectVictims returns the files to compact: the sparsest first, and then the oldest unsorted ones.
// hasBacklog means that maxCopiedPayloads has left some for another pass.
func (p compactionPolicy) selectVictims(candidates []*candidate) (victims []*candidate, hasBacklog bool) {
	victims, kept := p.selectSparseFiles(candidates)
	kept = slices.DeleteFunc(kept, (*candidate).isSorted)
	slices.SortFunc(kept, compareAges)
	for unsortedBytes := int64(0); len(kept) > 0; kept = kept[:len(kept)-1] {
		unsortedBytes += kept[len(kept)-1].liveBytes
		if unsortedBytes > p.maxUnsortedBytes {
			break
		}
	}
	if !p.isDiskFull {
		victims = append(victims, kept...)
	}
	var payloadCount int64
	for count, file := range victims {
		payloadCount += file.payloadCount
		if count > 0 && payloadCount > p.maxCopiedPayloads {
			return victims[:count], true
		}
	}
	return victims, false
}

func (p compactionPolicy) selectSparseFiles(candidates []*candidate) (victims, kept []*candidate) {
	var liveBytes, garbageBytes int64
	for _, file := range candidates {
		liveBytes += file.liveBytes
		garbageBytes += file.getGarbageBytes()
	}
	slices.SortFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.getUtilization(), b.getUtilization()) })
	graceBytes := min(graceSeconds*p.growthBytesPerSecond, p.freeDiskBytes/graceDiskDivisor, p.maxUnsortedBytes/2)
	allowedGarbageBytes := min(int64(maxGarbageRatio*float64(liveBytes))+graceBytes, p.freeDiskBytes/2)
	garbageDivisor := int64(minGarbageDivisor)
	if p.isDiskFull {
		garbageDivisor, allowedGarbageBytes = minGarbageDivisorWhenFull, 0
	}
	for _, file := range candidates {
		isWorthwhile := file.getGarbageBytes() > file.sizeBytes/garbageDivisor &&
			(garbageBytes > allowedGarbageBytes || (p.isIdle() && file.getUtilization() < minUtilization))
		if file.liveBytes == 0 || isWorthwhile {
			victims = append(victims, file)
			garbageBytes -= file.getGarbageBytes()
		} else {
			kept = append(kept, file)
		}
	}
	return victims, kept
}
