package values

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// Live payloads less than maxReadGapBytes apart are read together, up to
	// maxReadBytes, which bounds how long a read delays a sync of the log.
	maxReadGapBytes = 64 << 10
	maxReadBytes    = 128 << 10
	// maxParallelReads are one operation of the scheduler. On a
	// saturated disk each read waits for a write of the log, so one is not enough.
	maxParallelReads = 16
)

// extent is a live payload. offset is its position in the file or the buffer that holds it.
type extent struct {
	address        Address
	rank           uint64
	offset, length uint32
}

// extentRun is the extents that one read covers.
type extentRun []extent

// getBounds returns the run's position in its file.
func (r extentRun) getBounds() (offset, length int) {
	last := r[len(r)-1]
	return int(r[0].offset), int(last.offset - r[0].offset + last.length)
}

func splitIntoRuns(extents []extent) (runs []extentRun) {
	for len(extents) > 0 {
		count := countNearbyExtents(extents)
		runs, extents = append(runs, extents[:count]), extents[count:]
	}
	return runs
}

// countNearbyExtents returns how many of the first extents one read should cover.
func countNearbyExtents(extents []extent) int {
	for count := 1; count < len(extents); count++ {
		previous, next := extents[count-1], extents[count]
		gapBytes := int64(next.offset) - int64(previous.offset) - int64(previous.length)
		if gapBytes < 0 || gapBytes > maxReadGapBytes || next.offset-extents[0].offset > maxReadBytes {
			return count
		}
	}
	return len(extents)
}

// sortPaced is slices.SortFunc with pauses. Sorting the payloads of one pack takes tens of milliseconds.
func sortPaced[T any](pacer *iosched.Pacer, elements []T, compare func(a, b T) int) {
	slices.SortFunc(elements, func(a, b T) int {
		pacer.CountItem()
		return compare(a, b)
	})
}

// extentCopier copies payloads to a pack. It verifies nothing: the checksums are
// in the index, so damage is carried along until a read or scrub repairs it.
type extentCopier struct {
	store *Store
	pacer *iosched.Pacer
	// staged holds the payloads of the next pack, and stagedExtents lists them.
	staged        []byte
	stagedExtents []extent
	source        segmentSource
	locator       packLocator
	buffer        []byte
	lostCount     int
	unreadable    unreadableSegments
}

// resetStaged prepares the copier for a pack of at most liveBytes.
func (c *extentCopier) resetStaged(liveBytes int) {
	if cap(c.staged) < liveBytes {
		// Unlike make, slices.Grow clears memory without preemption. A garbage collection would wait
		// for that, and so would the goroutines that allocate meanwhile (journal/app-workload.md).
		c.staged = make([]byte, 0, liveBytes+liveBytes/2)
	}
	c.staged, c.stagedExtents, c.lostCount = c.staged[:0], c.stagedExtents[:0], 0
}

// stageFile reads payloads, which one file holds, in the order in which they lie in it. It reorders them.
func (c *extentCopier) stageFile(ctx context.Context, payloads []Reference) error {
	extents, err := c.locatePayloads(payloads)
	if len(extents) == 0 {
		return err
	}
	sortPaced(c.pacer, extents, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	file, err := c.openSource()
	if errors.Is(err, fs.ErrNotExist) {
		return c.salvageRuns(splitIntoRuns(extents)...)
	} else if err != nil {
		return err
	}
	defer file.Close()
	vfs.RandomReadsOption.Apply(file) // Readahead would bypass the scheduler.
	for runs := range slices.Chunk(splitIntoRuns(extents), maxParallelReads) {
		if err := c.copyRuns(ctx, file, runs); err != nil {
			return err
		}
	}
	return nil
}

// locatePayloads returns the extents of payloads in address order, without those that are lost.
func (c *extentCopier) locatePayloads(payloads []Reference) ([]extent, error) {
	// Several entries may share a payload, and one of them may have dropped its value. Only the longest reference is
	// kept.
	sortPaced(c.pacer, payloads, comparePayloads)
	payloads = slices.CompactFunc(payloads, func(a, b Reference) bool { return a.Address == b.Address })
	located := make([]extent, 0, len(payloads))
	for _, next := range payloads {
		c.source = c.store.findSource(next.Address.GetSegment())
		offset, err := c.source.findOffset(&c.locator, next.Address)
		if isLoss(err) {
			c.lostCount++
			continue
		}
		if err != nil {
			return nil, err
		}
		located = append(located, extent{address: next.Address, offset: uint32(offset), length: uint32(next.Length), rank: next.Rank})
	}
	return located, nil
}

func (c *extentCopier) openSource() (vfs.File, error) {
	if c.source.pack == nil {
		return c.store.log.OpenSegment(c.source.segment)
	}
	return c.store.fs.Open(c.source.pack.path)
}

// runRead is the read of one run.
type runRead struct {
	offset, length int
	// data holds what was read, which is less than length after a failure.
	data []byte
}

// copyRuns reads runs in parallel.
func (c *extentCopier) copyRuns(ctx context.Context, file vfs.File, runs []extentRun) error {
	reads, totalBytes := make([]runRead, len(runs)), 0
	for index, run := range runs {
		offset, length := run.getBounds()
		reads[index], totalBytes = runRead{offset: offset, length: length}, totalBytes+length
	}
	c.buffer = slices.Grow(c.buffer[:0], totalBytes)
	c.pacer.PauseIfDue()
	err := c.pacer.Exclude(func() error {
		return c.store.scheduler.Run(ctx, iosched.Reclaim, totalBytes, func() error {
			readInParallel(file, reads, c.buffer[:totalBytes])
			return nil
		})
	})
	if err != nil {
		return err
	}
	for index, run := range runs {
		if read := reads[index]; len(read.data) == read.length {
			c.addRun(run, read.data)
		} else if err := c.salvageRuns(run); err != nil {
			return err
		}
	}
	return nil
}

func readInParallel(file vfs.File, reads []runRead, buffer []byte) {
	var readers sync.WaitGroup
	for index := range reads {
		read := &reads[index]
		read.data, buffer = buffer[:read.length], buffer[read.length:]
		readers.Go(func() {
			readBytes, _ := file.ReadAt(read.data, int64(read.offset)) // salvageRuns repeats a short read.
			read.data = read.data[:readBytes]
		})
	}
	readers.Wait()
}

func (c *extentCopier) addRun(run extentRun, data []byte) {
	for _, next := range run {
		payload := data[next.offset-run[0].offset:][:next.length]
		next.offset = uint32(len(c.staged))
		c.staged, c.stagedExtents = append(c.staged, payload...), append(c.stagedExtents, next)
	}
}

// writeStaged adds the staged payloads to writer in the order of their keys.
func (c *extentCopier) writeStaged(writer *packWriter) {
	sortPaced(c.pacer, c.stagedExtents, func(a, b extent) int { return cmp.Compare(a.rank, b.rank) })
	for index := range c.stagedExtents {
		next := &c.stagedExtents[index]
		next.offset = writer.writePayload(c.staged[next.offset:][:next.length])
	}
	sortPaced(c.pacer, c.stagedExtents, func(a, b extent) int { return cmp.Compare(a.address, b.address) })
	for _, next := range c.stagedExtents {
		writer.addRow(next.address, next.offset)
	}
}

// salvageRuns copies the payloads that an ordinary read can still reach, and counts
// the others as lost.
func (c *extentCopier) salvageRuns(runs ...extentRun) error {
	for _, run := range runs {
		offset, length := run.getBounds()
		data := make([]byte, length)
		switch err := c.source.readAt(int64(offset), data); {
		case err == nil:
			c.addRun(run, data)
		case !isLoss(err):
			return err
		case len(run) == 1:
			c.lostCount++
		default:
			if err := c.salvageRuns(run[:len(run)/2], run[len(run)/2:]); err != nil {
				return err
			}
		}
	}
	return nil
}
