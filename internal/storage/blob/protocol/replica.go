package protocol

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Assignment is what a replica's node currently knows from the controller.
type Assignment struct {
	// Volume is zero if the node's map lacks it. Its generation never decreases.
	Volume blobapi.Volume
	// Disk is zero unless the controller has confirmed that the disk did not go back in
	// time, and the node's map is at least as recent as that confirmation.
	Disk blobapi.DiskID
}

// CheckTarget returns nil if the replica may answer a request that is addressed to target.
func (a Assignment) CheckTarget(target blobapi.Target) error {
	if a.Disk == 0 || (target.Disk != 0 && target.Disk != a.Disk) {
		return fmt.Errorf("disk %s is not registered: %w", target.Disk, wire.ErrUnavailable)
	}
	return a.Volume.CheckGeneration(target.Generation)
}

// Replica is the state of one volume on one disk. It is safe for concurrent use.
type Replica struct {
	getAssignment func() Assignment

	mutex sync.Mutex
	index index
	// endOffset follows every record that was ever added. No range is used twice.
	endOffset int64
	// garbage lists the ranges that no entry refers to any more.
	garbage     []Range
	changeCount int64
	// damageCount counts the times that an intact chunk was found damaged.
	damageCount int64
	isDropped   bool
	// progress holds the fields of the report that do not come from the index.
	progress blobapi.ReplicaReport
}

// NewReplica returns an empty replica.
func NewReplica(getAssignment func() Assignment) *Replica {
	return &Replica{getAssignment: getAssignment}
}

// Write returns nil if the chunk may be acknowledged. It calls store unless the replica has
// the chunk; store syncs the chunk and passes it to AddChunk.
//
// The generation is checked again after the chunk has entered the index. A listing at any
// later generation therefore includes every chunk that this replica acknowledged.
func (r *Replica) Write(target blobapi.Target, id blobapi.ChunkID, store func() error) error {
	if err := r.checkWrite(target, id); err != nil {
		return err
	}
	if r.Find(id).State != blobapi.ChunkIntact {
		if err := store(); err != nil {
			return err
		}
	}
	return r.checkWrite(target, id)
}

func (r *Replica) checkWrite(target blobapi.Target, id blobapi.ChunkID) error {
	if r.Find(id).State == blobapi.ChunkDeleted {
		return fmt.Errorf("upload %s was deleted: %w", id.Upload, wire.ErrConflict)
	}
	volume, err := r.checkAssigned(target)
	if err == nil && !volume.IsWritable() {
		return fmt.Errorf("volume %s is sealed: %w", volume.ID, wire.ErrUnavailable)
	}
	return err
}

func (r *Replica) checkAssigned(target blobapi.Target) (blobapi.Volume, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	assignment := r.getAssignment()
	if err := assignment.CheckTarget(target); err != nil {
		return assignment.Volume, err
	}
	if r.isDropped || !assignment.Volume.IsAssignedTo(assignment.Disk) {
		return assignment.Volume, fmt.Errorf("disk %s holds no replica of volume %s: %w", assignment.Disk, target.Volume, wire.ErrUnavailable)
	}
	return assignment.Volume, nil
}

// Find returns the chunk's entry. Its State is ChunkAbsent if the replica knows nothing of it.
func (r *Replica) Find(id blobapi.ChunkID) Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.index.find(id)
}

// FindNextUpload returns the first intact chunk of the first upload after the given one, or an absent entry.
func (r *Replica) FindNextUpload(after blobapi.UploadID) Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start, _ := r.index.search(blobapi.ChunkID{Upload: after})
	for _, bucket := range r.index.buckets[after[0]:] {
		for _, entry := range bucket[start:] {
			if entry.State == blobapi.ChunkIntact && bytes.Compare(entry.Upload[:], after[:]) > 0 {
				return entry
			}
		}
		start = 0
	}
	return Entry{}
}

// AddChunk enters a synced record, in the order of offsets. An intact record supersedes an
// earlier one of its chunk, whose range may have been freed since the last index snapshot.
func (r *Replica) AddChunk(entry Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endOffset = max(r.endOffset, entry.GetRange().End)
	r.changeCount++
	switch existing := r.index.find(entry.ChunkID); {
	case existing.State == blobapi.ChunkAbsent:
		r.index.set(entry)
	case existing.State == blobapi.ChunkDeleted || entry.State != blobapi.ChunkIntact:
		r.garbage = append(r.garbage, entry.GetRange())
	default:
		r.garbage = append(r.garbage, existing.GetRange())
		r.index.set(entry)
	}
}

// SetState records whether a read found entry intact or damaged. It returns false if entry
// no longer locates its chunk, in which case the read proves nothing.
func (r *Replica) SetState(entry Entry, state blobapi.ChunkState) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.index.find(entry.ChunkID)
	if current.GetRange() != entry.GetRange() {
		return false
	}
	if current.State != state {
		current.State = state
		r.index.set(current)
		r.changeCount++
		if state == blobapi.ChunkDamaged {
			r.damageCount++
		}
	}
	return true
}

// GetReport describes the replica, except for the fields Volume, Disk and IsLoading.
func (r *Replica) GetReport() blobapi.ReplicaReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.progress
	report.Digest, report.StoredBytes = r.index.digest, uint64(r.index.totalBytes)
	report.HasChunkFile = r.endOffset > 0
	report.ChunkCount, report.DamagedCount = uint64(r.index.intactCount), uint64(r.index.damagedCount)
	return report
}
