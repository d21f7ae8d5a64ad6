package engine

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/replication/wal"
)

const (
	// Live payloads less than maxReadGapBytes apart are read together, up to
	// maxReadBytes, which bounds how long a read delays a sync of the log.
	maxReadGapBytes = 64 << 10
	maxReadBytes    = 128 << 10
	// maxParallelReads are in flight while compaction is behind its pace. On a
	// saturated disk each read waits for a write of the log, so one is not enough.
	maxParallelReads = 16
)

// extent is a live payload. offset is its position in the file that holds it.
type extent struct {
	address        Address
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

// extentCopier copies payloads to a pack. It verifies nothing: the checksums are
// in the index, so damage is carried along until a read or scrub repairs it.
type extentCopier struct {
	store      *valueStore
	pacer      *compactionPacer
	writer     *packWriter
	source     segmentSource
	locator    packLocator
	buffer     []byte
	readCount  int
	lostCount  int
	unreadable unreadableSegments
}

func (c *extentCopier) copyExtents(ctx context.Context, segment wal.SegmentID, extents []extent) error {
	c.source = c.store.findSource(segment)
	extents, err := c.locateExtents(extents)
	if err != nil || len(extents) == 0 {
		return err
	}
	file, err := c.openSource()
	if errors.Is(err, fs.ErrNotExist) {
		return c.salvageRuns(splitIntoRuns(extents)...)
	} else if err != nil {
		return err
	}
	defer file.Close()
	c.pacer.updateRate(time.Now())
	for runs := splitIntoRuns(extents); len(runs) > 0; {
		count, sizeBefore := min(c.adaptReadCount(), len(runs)), c.writer.output.size
		if err := c.copyRuns(file, runs[:count]); err != nil {
			return err
		}
		if err := c.pacer.waitAfterCopy(ctx, segment, c.writer.output.size-sizeBefore); err != nil {
			return err
		}
		runs = runs[count:]
	}
	return nil
}

// locateExtents sorts extents and sets their offsets. It drops those that are lost.
func (c *extentCopier) locateExtents(extents []extent) ([]extent, error) {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.address, b.address) })
	located := extents[:0]
	for _, next := range slices.Compact(extents) {
		offset, err := c.source.findOffset(&c.locator, next.address)
		if c.isLoss(err) {
			c.lostCount++
			continue
		}
		if err != nil {
			return nil, err
		}
		next.offset = uint32(offset)
		located = append(located, next)
	}
	return located, nil
}

func (c *extentCopier) openSource() (vfs.File, error) {
	if c.source.pack == nil {
		return c.store.log.OpenSegment(c.source.segment)
	}
	return c.store.fs.Open(c.source.pack.path)
}

// adaptReadCount returns how many reads to start together.
func (c *extentCopier) adaptReadCount() int {
	if c.pacer.isBehind() {
		c.readCount = min(c.readCount+1, maxParallelReads)
	} else {
		c.readCount = max(c.readCount-1, 1)
	}
	return c.readCount
}

// runRead is the read of one run.
type runRead struct {
	offset, length int
	// data holds what was read, which is less than length after a failure.
	data []byte
}

// copyRuns reads runs in parallel.
func (c *extentCopier) copyRuns(file vfs.File, runs []extentRun) error {
	reads, totalBytes := make([]runRead, len(runs)), 0
	for index, run := range runs {
		offset, length := run.getBounds()
		reads[index], totalBytes = runRead{offset: offset, length: length}, totalBytes+length
	}
	c.buffer = slices.Grow(c.buffer[:0], totalBytes)
	readInParallel(file, reads, c.buffer[:totalBytes])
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
		c.writer.add(next.address, data[next.offset-run[0].offset:][:next.length])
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
		case !c.isLoss(err):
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
