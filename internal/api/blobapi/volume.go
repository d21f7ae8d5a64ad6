package blobapi

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReplicaCount is the number of members of a volume, given enough nodes.
const ReplicaCount = 3

// ErrNoDisk means that the controller knows of no disk that holds a volume.
var ErrNoDisk = fmt.Errorf("no disk holds it: %w", wire.ErrNotFound)

// VolumeState says which requests a volume accepts. It changes with the generation, except between VolumeOpen and VolumePaused.
type VolumeState uint8

// The states of a volume.
const (
	// VolumeOpen is chosen for new uploads.
	VolumeOpen VolumeState = iota + 1
	// VolumePaused still accepts the chunks of running uploads. It is about to be sealed, or waits for a member that is down.
	VolumePaused
	// VolumeSealed accepts only deletions. It may be opened again once it is sparse.
	VolumeSealed
	// VolumeRetired has no members, because every one of its chunks was deleted. It is sealed again if a disk still has one.
	VolumeRetired
)

// MemberSet has bit i set for Volume.Members[i].
type MemberSet uint8

// Has reports whether slot is in the set.
func (s MemberSet) Has(slot int) bool { return s&(1<<slot) != 0 }

// With returns the set plus slot.
func (s MemberSet) With(slot int) MemberSet { return s | 1<<slot }

// Count returns the number of slots in the set.
func (s MemberSet) Count() int { return bits.OnesCount8(uint8(s)) }

// Volume is the controller's decision about one volume. The invariant is that each
// acknowledged chunk or deletion is on a majority of Members.
type Volume struct {
	ID VolumeID `json:"id"`
	// Generation changes when the volume is sealed or opened again, and with Members or Incoming. A
	// replica acknowledges only requests that name the generation it knows.
	Generation uint64      `json:"generation"`
	State      VolumeState `json:"state"`
	// Members holds zero in a vacant slot.
	Members [ReplicaCount]DiskID `json:"members"`
	// Incoming, unless zero, is being filled and will take IncomingSlot.
	Incoming     DiskID `json:"incoming,omitempty"`
	IncomingSlot uint8  `json:"incoming_slot,omitempty"`
}

// IsWritable reports whether the volume accepts chunks.
func (v Volume) IsWritable() bool { return v.State == VolumeOpen || v.State == VolumePaused }

// FindSlot returns the index of disk in Members, or -1.
func (v Volume) FindSlot(disk DiskID) int {
	if disk == 0 {
		return -1
	}
	return slices.Index(v.Members[:], disk)
}

// IsAssignedTo reports whether disk is a member or is about to become one.
func (v Volume) IsAssignedTo(disk DiskID) bool {
	return v.FindSlot(disk) >= 0 || (disk != 0 && disk == v.Incoming)
}

// GetOccupiedSlots returns the slots that are not vacant.
func (v Volume) GetOccupiedSlots() (slots MemberSet) {
	for slot, member := range v.Members {
		if member != 0 {
			slots = slots.With(slot)
		}
	}
	return slots
}

// ListMembers returns Members without the vacant slots.
func (v Volume) ListMembers() []DiskID {
	return slices.DeleteFunc(v.Members[:], func(member DiskID) bool { return member == 0 })
}

// ListDisks returns the members and then the incoming disk.
func (v Volume) ListDisks() []DiskID {
	if v.Incoming == 0 {
		return v.ListMembers()
	}
	return append(v.ListMembers(), v.Incoming)
}

// GetMajority returns the size of a majority of the members.
func (v Volume) GetMajority() int { return v.GetOccupiedSlots().Count()/2 + 1 }

// HasQuorum reports whether disks include a majority of the members both before and
// after the move in progress, which may finish or be cancelled at any time.
func (v Volume) HasQuorum(disks []DiskID) bool {
	count := 0
	for _, member := range v.Members {
		if member != 0 && slices.Contains(disks, member) {
			count++
		}
	}
	return count >= v.GetMajority() && (v.Incoming == 0 || v.FinishMove().HasQuorum(disks))
}

// IntersectsEveryMajority reports whether slots together hold whatever a majority acknowledged.
func (v Volume) IntersectsEveryMajority(slots MemberSet) bool {
	return (v.GetOccupiedSlots() &^ slots).Count() < v.GetMajority()
}

// FinishMove returns the next generation, in which Incoming is a member.
func (v Volume) FinishMove() Volume {
	v.Members[v.IncomingSlot], v.Incoming, v.IncomingSlot = v.Incoming, 0, 0
	v.Generation++
	return v
}

// CheckGeneration returns wire.ErrStale if the volume is past generation, and
// wire.ErrUnavailable if it has not reached it or is unknown.
func (v Volume) CheckGeneration(generation uint64) error {
	class := wire.ErrUnavailable
	if v.ID != 0 && v.Generation == generation {
		return nil
	} else if v.Generation > generation {
		class = wire.ErrStale
	}
	return fmt.Errorf("the request names generation %d, and the replica knows generation %d: %w", generation, v.Generation, class)
}

// Append appends the encoded volume.
func (v Volume) Append(buffer []byte) []byte {
	buffer = append(wire.AppendUvarint(wire.AppendUint64(buffer, uint64(v.ID)), v.Generation), byte(v.State))
	if v.State == VolumeRetired {
		return buffer
	}
	for _, member := range v.Members {
		buffer = wire.AppendUint64(buffer, uint64(member))
	}
	return append(wire.AppendUvarint(buffer, uint64(v.Incoming)), v.IncomingSlot)
}

// DecodeVolume decodes the output of Volume.Append.
func DecodeVolume(decoder *wire.Decoder) Volume {
	v := Volume{ID: VolumeID(decoder.Uint64()), Generation: decoder.Uvarint(), State: VolumeState(decoder.Byte())}
	if v.State == VolumeRetired {
		return v
	}
	for slot := range v.Members {
		v.Members[slot] = DiskID(decoder.Uint64())
	}
	v.Incoming, v.IncomingSlot = DiskID(decoder.Uvarint()), decoder.Byte()%ReplicaCount
	return v
}
