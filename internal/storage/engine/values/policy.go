package values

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
	// A growing node also keeps graceSeconds of its growth, within 1/graceDiskDivisor of the free space and what the
	// page cache holds. Applications often overwrite a record many times in quick succession, so copying it earlier
	// is mostly wasted.
	graceSeconds     = 30
	graceDiskDivisor = 16
	// A log that is not idle keeps the freed segments that it will fill before the next pass has ended, up to
	// recycleSeconds of its growth. It would take that space anyway. Deleting a segment costs a discard, and its
	// successor needs new blocks and new memory, which doubles the time of each sync.
	recycleSeconds   = 20
	minRecycledBytes = 384 << 20
	// IdleBytesPerSecond is the growth below which a file with less than minUtilization is
	// always compacted.
	IdleBytesPerSecond = 8 << 20
	minUtilization     = 0.25
	// A file is copied only if 1/minGarbageDivisor of it is garbage. On a disk that is
	// full, where nothing else can be written, 1/minGarbageDivisorWhenFull suffices.
	minGarbageDivisor         = 8
	minGarbageDivisorWhenFull = 100
	// MinCopiedPayloads is the least Policy.MaxCopiedPayloads. That limit keeps a pass from acting on
	// old information for long. The next pass follows at once if a backlog remains.
	MinCopiedPayloads = 4 << 20
	// CopiedPayloadsDivisor raises the limit to this fraction of a large node's records.
	CopiedPayloadsDivisor = 4
	// UnsortedMemoryDivisor limits the live payloads of unsorted files to this fraction of the memory. Reading
	// them in key order is fast only from the page cache, but sorting writes them again.
	UnsortedMemoryDivisor = 8
)

// Policy decides which files a pass compacts.
type Policy struct {
	FreeDiskBytes, LiveBytes, GrowthBytesPerSecond int64
	MaxCopiedPayloads, MaxUnsortedBytes            int64
	// IsDiskFull means that new data is refused, or will be before the next pass.
	IsDiskFull bool
}

func (p Policy) isIdle() bool { return p.GrowthBytesPerSecond < IdleBytesPerSecond }

func (p Policy) getRecycleLimit() int64 {
	if p.IsDiskFull {
		return -1
	}
	if p.isIdle() {
		return 0
	}
	neededBytes := GetUrgentGrowthBytes(p.LiveBytes, p.FreeDiskBytes, p.MaxUnsortedBytes) + GetPacedGrowthBytes(p.LiveBytes, p.FreeDiskBytes)
	return min(max(min(neededBytes, recycleSeconds*p.GrowthBytesPerSecond), minRecycledBytes), p.FreeDiskBytes/8)
}

// Candidate is a file that compaction may replace: a retired segment or a pack.
type Candidate struct {
	FileID
	sizeBytes int64
	// segments lists the segments whose reads go to this file.
	segments                []wal.SegmentID
	LiveBytes, payloadCount int64
}

// IsSorted reports whether the file's payloads are in the order of their keys.
func (c *Candidate) IsSorted() bool { return c.pack != nil && c.pack.isSorted }

func compareAges(a, b *Candidate) int { return slices.Compare(a.segments, b.segments) }

func (c *Candidate) getUtilization() float64 {
	return float64(c.LiveBytes) / float64(max(c.sizeBytes, 1))
}

// getGarbageBytes approximates what compacting the file would free.
func (c *Candidate) getGarbageBytes() int64 {
	return max(c.sizeBytes-c.LiveBytes-c.payloadCount*packRowBytes-2*directio.BlockBytes, 0)
}

// ListCandidates returns the retired segments and the packs that are not pending, without their live bytes.
func (s *Store) ListCandidates() []*Candidate {
	logSegments := s.log.ListSegments()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var candidates []*Candidate
	add := func(file *Candidate, segments ...wal.SegmentID) {
		for _, segment := range segments {
			if s.packsBySegment[segment] == file.pack {
				file.segments = append(file.segments, segment)
			}
		}
		candidates = append(candidates, file)
	}
	for _, segment := range logSegments {
		if segment.IsRetired {
			add(&Candidate{FileID: FileID{Segment: segment.ID}, sizeBytes: segment.Bytes}, segment.ID)
		}
	}
	for pack := range s.packs {
		if !pack.isPending {
			add(&Candidate{FileID: FileID{pack: pack}, sizeBytes: pack.sizeBytes}, pack.segments...)
		}
	}
	return candidates
}

// SumFileBytes returns the total size of candidates.
func SumFileBytes(candidates []*Candidate) (totalBytes int64) {
	for _, file := range candidates {
		totalBytes += file.sizeBytes
	}
	return totalBytes
}

// selectVictims returns the files to compact: the sparsest first, and then the oldest unsorted ones.
// hasBacklog means that MaxCopiedPayloads has left some for another pass.
func (p Policy) selectVictims(candidates []*Candidate) (victims []*Candidate, hasBacklog bool) {
	victims, kept := p.selectSparseFiles(candidates)
	kept = slices.DeleteFunc(kept, (*Candidate).IsSorted)
	slices.SortFunc(kept, compareAges)
	for unsortedBytes := int64(0); len(kept) > 0; kept = kept[:len(kept)-1] {
		unsortedBytes += kept[len(kept)-1].LiveBytes
		if unsortedBytes > p.MaxUnsortedBytes {
			break
		}
	}
	if !p.IsDiskFull {
		victims = append(victims, kept...)
	}
	var payloadCount int64
	for count, file := range victims {
		payloadCount += file.payloadCount
		if count > 0 && payloadCount > p.MaxCopiedPayloads {
			return victims[:count], true
		}
	}
	return victims, false
}

func (p Policy) selectSparseFiles(candidates []*Candidate) (victims, kept []*Candidate) {
	var liveBytes, garbageBytes int64
	for _, file := range candidates {
		liveBytes += file.LiveBytes
		garbageBytes += file.getGarbageBytes()
	}
	slices.SortFunc(candidates, func(a, b *Candidate) int { return cmp.Compare(a.getUtilization(), b.getUtilization()) })
	graceBytes := min(graceSeconds*p.GrowthBytesPerSecond, getMaxGraceBytes(p.FreeDiskBytes, p.MaxUnsortedBytes))
	allowedGarbageBytes := min(int64(maxGarbageRatio*float64(liveBytes))+graceBytes, p.FreeDiskBytes/2)
	garbageDivisor := int64(minGarbageDivisor)
	if p.IsDiskFull {
		garbageDivisor, allowedGarbageBytes = minGarbageDivisorWhenFull, 0
	}
	for _, file := range candidates {
		isWorthwhile := file.getGarbageBytes() > file.sizeBytes/garbageDivisor &&
			(garbageBytes > allowedGarbageBytes || (p.isIdle() && file.getUtilization() < minUtilization))
		if file.LiveBytes == 0 || isWorthwhile {
			victims = append(victims, file)
			garbageBytes -= file.getGarbageBytes()
		} else {
			kept = append(kept, file)
		}
	}
	return victims, kept
}

const (
	// A pass is urgent once the data has grown by 1/growthDivisor of the live bytes, which bounds
	// both the garbage and the index entries scanned per write. A small node waits for up to
	// twice that, if it is within smallGrowthBytes.
	growthDivisor    = 8
	smallGrowthBytes = 1 << 30
	// MaxDeferredUrgency is the multiple of GetPacedGrowthBytes up to which a pass yields the device to a slow log.
	MaxDeferredUrgency = 3
)

// GetUrgentGrowthBytes returns the growth of a node's files from which a pass is urgent. It is at least half of
// the most recent garbage that a pass would keep, because more passes would read the index again and free little.
func GetUrgentGrowthBytes(liveBytes, freeDiskBytes, maxUnsortedBytes int64) int64 {
	const freeDiskDivisor = 4
	proportionalBytes := max(liveBytes/growthDivisor, min(2*liveBytes/growthDivisor, smallGrowthBytes))
	return min(max(proportionalBytes, getMaxGraceBytes(freeDiskBytes, maxUnsortedBytes)/2), freeDiskBytes/freeDiskDivisor)
}

func getMaxGraceBytes(freeDiskBytes, maxUnsortedBytes int64) int64 {
	return min(freeDiskBytes/graceDiskDivisor, maxUnsortedBytes/2)
}

// GetPacedGrowthBytes returns how much the log may grow during a pass before that stops pausing.
func GetPacedGrowthBytes(liveBytes, freeDiskBytes int64) int64 {
	const liveDivisor, freeDiskDivisor = 128, 16
	return min(max(liveBytes/liveDivisor, smallGrowthBytes), freeDiskBytes/freeDiskDivisor)
}
