package backup

import (
	"bytes"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// RepairProgress is what the failed attempts at a TaskRepair have changed. The next attempt
// finds those records intact, and could not count them otherwise.
type RepairProgress struct {
	RepairedCount uint64 `json:"repaired_count,omitempty"`
	// Unconfirmed are the records whose repair returned an error, but may have been committed.
	Unconfirmed []RecordAddress `json:"unconfirmed,omitempty"`
}

// RecordAddress names one record of a partition.
type RecordAddress struct {
	User wire.StorageID `json:"user"`
	Key  []byte         `json:"key"`
}

// repairCounter continues a RepairProgress. Its record methods may run concurrently.
type repairCounter struct {
	mutex    sync.Mutex
	progress RepairProgress
}

func newRepairCounter(earlier *RepairProgress) *repairCounter {
	if earlier == nil {
		return &repairCounter{}
	}
	return &repairCounter{progress: RepairProgress{RepairedCount: earlier.RepairedCount, Unconfirmed: slices.Clone(earlier.Unconfirmed)}}
}

// recordResult replaces an unconfirmed repair of record, which has turned out not to be committed.
func (c *repairCounter) recordResult(record RecordAddress, isRepaired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.progress.Unconfirmed = slices.DeleteFunc(c.progress.Unconfirmed, record.equals); isRepaired {
		c.progress.RepairedCount++
	}
}

func (c *repairCounter) recordUnconfirmed(record RecordAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.ContainsFunc(c.progress.Unconfirmed, record.equals) {
		c.progress.Unconfirmed = append(c.progress.Unconfirmed, record)
	}
}

// countRepaired must follow a complete pass over covered, which has found the unconfirmed records in it intact.
func (c *repairCounter) countRepaired(covered wire.Range) uint64 {
	count := c.progress.RepairedCount
	for _, record := range c.progress.Unconfirmed {
		if covered.Contains(record.User) {
			count++
		}
	}
	return count
}

func (a RecordAddress) equals(other RecordAddress) bool {
	return a.User == other.User && bytes.Equal(a.Key, other.Key)
}
