// Package simdisk is a disk with faults, for tests that run in the virtual time of testing/synctest.
// It keeps its files in the operating system's filesystem, and remembers how to undo what is not synced.
package simdisk

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A sync takes from minSyncDuration to twice as long, plus Condition.SyncDelay.
	minSyncDuration = 250 * time.Microsecond
	// conditionPollInterval is how soon a delayed sync notices that the delay has ended.
	conditionPollInterval = 100 * time.Millisecond
	// pageBytes is the unit that a power loss keeps or loses.
	pageBytes = 4096
)

// Condition is the state of a disk. The zero value is healthy.
type Condition struct {
	SyncDelay time.Duration
	// WritesResumeAt and SyncsResumeAt block the calls that begin before them.
	WritesResumeAt, SyncsResumeAt time.Time
	// BytesPerSecond, unless it is zero, makes each sync wait until the disk has had time for all earlier writes.
	BytesPerSecond int64
	// WriteError, unless it is nil, fails every write and sync.
	WriteError error
	// ObserveSync, unless it is nil, is called twice by each sync: before and after it takes effect.
	// It may kill the process.
	ObserveSync func(path string)
}

// Disk holds the files of one machine. It is safe for concurrent use.
type Disk struct {
	mutex     sync.Mutex
	condition Condition
	// unsynced holds the files that a power loss would change, by inode number.
	unsynced map[uint64]*unsyncedFile
	// trackedCount is the number of entries ever added to unsynced.
	trackedCount int
	// busyUntil is when the writes so far will have passed Condition.BytesPerSecond.
	busyUntil time.Time
}

// New returns a healthy disk.
func New() *Disk { return &Disk{unsynced: map[uint64]*unsyncedFile{}} }

// UpdateCondition calls change with the disk's condition.
func (d *Disk) UpdateCondition(change func(*Condition)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change(&d.condition)
}

func (d *Disk) getCondition() Condition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.condition
}

// undoRecord restores what one write replaced.
type undoRecord struct {
	offset, length int64
	// previous is shorter than length if the write extended the file from previousSize.
	previous     []byte
	previousSize int64
}

type unsyncedFile struct {
	// sequence orders the files, so that a seed determines what a power loss undoes.
	sequence int
	// handle keeps the inode from being reused.
	handle  *os.File
	records []*undoRecord
	// parentInode is that of the directory in which the file was created, until that is synced.
	parentInode uint64
}

func formatDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func (d *Disk) trackFileLocked(file *file) (_ *unsyncedFile, err error) {
	tracked := d.unsynced[file.inode]
	if tracked == nil {
		d.trackedCount++
		tracked = &unsyncedFile{sequence: d.trackedCount}
		if tracked.handle, err = os.OpenFile(formatDescriptorPath(file.handle), os.O_RDWR, 0); err != nil {
			return nil, err
		}
		d.unsynced[file.inode] = tracked
	}
	return tracked, nil
}

func (f *unsyncedFile) recordWrite(offset, length int64) error {
	size, err := f.handle.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	record := &undoRecord{offset: offset, length: length, previous: make([]byte, max(min(length, size-offset), 0)), previousSize: size}
	f.records = append(f.records, record)
	_, err = f.handle.ReadAt(record.previous, offset)
	return err
}

// listUnsyncedLocked returns what a sync of inode covers if it starts now.
func (d *Disk) listUnsyncedLocked(inode uint64) (records []*undoRecord, children []*unsyncedFile) {
	for number, tracked := range d.unsynced {
		if number == inode {
			records = slices.Clone(tracked.records)
		} else if tracked.parentInode == inode {
			children = append(children, tracked)
		}
	}
	return records, children
}

// markSyncedLocked takes the results of listUnsyncedLocked.
func (d *Disk) markSyncedLocked(inode uint64, records []*undoRecord, children []*unsyncedFile) {
	for _, child := range children {
		child.parentInode = 0
	}
	if tracked := d.unsynced[inode]; tracked != nil && len(records) > 0 {
		tracked.records = tracked.records[slices.Index(tracked.records, records[len(records)-1])+1:]
	}
	for number, tracked := range d.unsynced {
		var status unix.Stat_t
		isDeleted := len(children) > 0 && unix.Fstat(int(tracked.handle.Fd()), &status) == nil && status.Nlink == 0
		if isDeleted || len(tracked.records) == 0 && tracked.parentInode == 0 {
			_ = tracked.handle.Close()
			delete(d.unsynced, number)
		}
	}
}

// LosePower undoes unsynced writes and file creations: all of them or, in half of all calls, a random
// choice of pages and files. Renames, removals and new directories always survive. No process may be running.
func (d *Disk) LosePower(random *rand.Rand) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	losesAll := random.IntN(2) == 0
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	drawLoss := func() bool { return losesAll || random.IntN(2) == 0 }
	compareSequences := func(left, right *unsyncedFile) int { return left.sequence - right.sequence }
	for _, tracked := range slices.SortedFunc(maps.Values(d.unsynced), compareSequences) {
		err = errors.Join(err, tracked.undoChanges(drawLoss), tracked.handle.Close())
	}
	clear(d.unsynced)
	return err
}

func (f *unsyncedFile) undoChanges(drawLoss func() bool) error {
	if f.parentInode != 0 && drawLoss() {
		path, err := os.Readlink(formatDescriptorPath(f.handle))
		if err != nil {
			return err
		}
		// The link's target has a suffix if the file is already deleted.
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	isPageLost := map[int64]bool{}
	for _, record := range slices.Backward(f.records) {
		previous := append(record.previous, make([]byte, record.length-int64(len(record.previous)))...) //nolint:gocritic // The record is not used again.
		for start, end := record.offset, record.offset+record.length; start < end; {
			page := start / pageBytes
			pageEnd := min(end, (page+1)*pageBytes)
			if _, isDrawn := isPageLost[page]; !isDrawn {
				isPageLost[page] = drawLoss()
			}
			if isPageLost[page] {
				if _, err := f.handle.WriteAt(previous[start-record.offset:pageEnd-record.offset], start); err != nil {
					return err
				}
			}
			start = pageEnd
		}
	}
	if len(f.records) > 0 && drawLoss() {
		return f.handle.Truncate(f.records[0].previousSize)
	}
	return nil
}

func (d *Disk) consumeBandwidthLocked(sizeBytes int) {
	if d.condition.BytesPerSecond > 0 {
		transferTime := time.Duration(sizeBytes) * time.Second / time.Duration(d.condition.BytesPerSecond)
		d.busyUntil = time.Now().Add(max(time.Until(d.busyUntil), 0) + transferTime)
	}
}
