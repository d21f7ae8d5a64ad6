package engine

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/directio"
)

const (
	// maxGarbageRatio is the garbage that may remain after a pass, as a fraction of
	// the live bytes. With the growth until the next pass, the index and the overhead
	// of 1 KiB records, the data then stays within twice its plaintext.
	maxGarbageRatio = 0.35
	// A growing node also keeps graceSeconds of its growth, up to maxGraceBytes:
	// the longer a file waits, the less of it is left to copy.
	graceSeconds  = 3
	maxGraceBytes = 384 << 20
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
)

// compactionPolicy decides which files a pass compacts, and how fast.
type compactionPolicy struct {
	freeDiskBytes, growthBytesPerSecond int64
	// urgentGrowthBytes is the growth that starts the next pass.
	urgentGrowthBytes int64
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
	// pack is nil for the log's segment.
	pack      *pack
	segment   wal.SegmentID
	sizeBytes int64
	// segments lists the segments whose reads go to this file.
	segments                []wal.SegmentID
	liveBytes, payloadCount int64
}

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
			add(&candidate{segment: segment.ID, sizeBytes: segment.Bytes}, segment.ID)
		}
	}
	for pack := range s.packs {
		if !pack.isPending {
			add(&candidate{pack: pack, sizeBytes: pack.sizeBytes}, pack.segments...)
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

// selectVictims returns the files to compact, sparsest first.
func (p compactionPolicy) selectVictims(candidates []*candidate, usage map[wal.SegmentID]*segmentUsage) (victims []*candidate) {
	var liveBytes, garbageBytes, payloadCount int64
	for _, file := range candidates {
		for _, segment := range file.segments {
			if live := usage[segment]; live != nil {
				file.liveBytes += live.liveBytes
				file.payloadCount += live.payloadCount
			}
		}
		liveBytes += file.liveBytes
		garbageBytes += file.getGarbageBytes()
	}
	slices.SortFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.getUtilization(), b.getUtilization()) })
	graceBytes := min(graceSeconds*p.growthBytesPerSecond, maxGraceBytes)
	allowedGarbageBytes := min(int64(maxGarbageRatio*float64(liveBytes))+graceBytes, p.freeDiskBytes/2)
	garbageDivisor := int64(minGarbageDivisor)
	if p.isDiskFull {
		garbageDivisor, allowedGarbageBytes = minGarbageDivisorWhenFull, 0
	}
	for _, file := range candidates {
		isWorthwhile := file.getGarbageBytes() > file.sizeBytes/garbageDivisor &&
			(garbageBytes > allowedGarbageBytes || (p.isIdle() && file.getUtilization() < minUtilization))
		if file.liveBytes == 0 || (isWorthwhile && payloadCount < maxCopiedPayloads) {
			victims = append(victims, file)
			garbageBytes -= file.getGarbageBytes()
			payloadCount += file.payloadCount
		}
	}
	return victims
}
