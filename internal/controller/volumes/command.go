package volumes

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxChangesPerCommand bounds the time that one command takes to apply.
const maxChangesPerCommand = 1024

// Command is one change of a State. Its fields are applied in order.
type Command struct {
	Watermarks WatermarkList `json:"witnesses,omitempty"`
	Register   *Registration `json:"register,omitempty"`
	// Changes replace records. Each is dropped unless its Revision is still the current one,
	// or is zero for a volume that does not exist.
	Changes []Record `json:"changes,omitempty"`
	// ForgottenDisks are gone, and no volume refers to them.
	ForgottenDisks []blobapi.DiskID `json:"forgotten_disks,omitempty"`
	// Drain needs wire.ClusterVersion5.
	Drain *DiskDrain `json:"drain,omitempty"`
	// Sweep and AreReferencesKnown set the fields of State. They need wire.ClusterVersion3.
	Sweep              *SweepProgress `json:"sweep,omitempty"`
	AreReferencesKnown bool           `json:"references_known,omitempty"`
}

// Registration is a disk's request together with its authenticated node.
type Registration struct {
	blobapi.DiskRegistration
	Node wire.NodeID `json:"node"`
}

// Watermark is a sequence that a disk has reported.
type Watermark struct {
	Disk     blobapi.DiskID
	Sequence uint64
}

// WatermarkList is encoded by blobapi.MarshalList.
type WatermarkList []Watermark

// MarshalJSON implements json.Marshaler.
func (l WatermarkList) MarshalJSON() ([]byte, error) {
	return blobapi.MarshalList(l, func(watermark Watermark, buffer []byte) []byte {
		return wire.AppendUvarint(wire.AppendUint64(buffer, uint64(watermark.Disk)), watermark.Sequence)
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *WatermarkList) UnmarshalJSON(encoded []byte) (err error) {
	*l, err = blobapi.UnmarshalList(encoded, func(decoder *wire.Decoder) Watermark {
		return Watermark{Disk: blobapi.DiskID(decoder.Uint64()), Sequence: decoder.Uvarint()}
	})
	return err
}

// Apply returns the state after the command at logIndex, and the refusal of its registration
// if there is one. Calls on one state must not be concurrent with each other.
func (s *State) Apply(logIndex uint64, command *Command) (next *State, refusal error) {
	next = &State{Index: s.Index, Disks: s.Disks, volumes: *s.volumes.Copy(), revisions: *s.revisions.Copy()}
	next.Sweep, next.AreReferencesKnown = *cmp.Or(command.Sweep, &s.Sweep), s.AreReferencesKnown || command.AreReferencesKnown
	if len(command.Watermarks)+len(command.ForgottenDisks) > 0 || command.Register != nil || command.Drain != nil {
		next.Disks = make(map[blobapi.DiskID]Disk, len(s.Disks)+1)
		maps.Copy(next.Disks, s.Disks)
	}
	for _, watermark := range command.Watermarks {
		if disk, exists := next.Disks[watermark.Disk]; exists && watermark.Sequence > disk.Watermark {
			disk.Watermark = watermark.Sequence
			next.Disks[disk.ID] = disk
		}
	}
	if command.Register != nil {
		refusal = next.registerDisk(logIndex, command.Register)
	}
	if command.Drain != nil {
		if disk, exists := next.Disks[command.Drain.Disk]; exists {
			disk.IsDraining = command.Drain.IsDraining
			next.Disks[disk.ID] = disk
		}
	}
	for position, change := range command.Changes {
		if current := next.GetRecord(change.ID); (current == nil && change.Revision == 0) || (current != nil && current.Revision == change.Revision) {
			change.Revision, next.Index = logIndex<<positionBits|uint64(position), logIndex
			next.setRecord(&change)
		}
	}
	for _, id := range command.ForgottenDisks {
		delete(next.Disks, id)
	}
	return next, refusal
}

func (s *State) registerDisk(logIndex uint64, request *Registration) error {
	publish := func(disk Disk) {
		disk.ModifiedIndex, s.Index = logIndex, logIndex
		s.Disks[disk.ID] = disk
	}
	disk, isKnown := s.Disks[request.ID]
	switch {
	case isKnown && disk.Node != request.Node && disk.Node != request.PreviousNode:
		return fmt.Errorf("disk %s belongs to node %s: %w", disk.ID, disk.Node, wire.ErrConflict)
	case isKnown && disk.Session == request.Session && !disk.IsRolledBack:
		disk.MountPoint = cmp.Or(request.MountPoint, disk.MountPoint)
		s.Disks[disk.ID] = disk
		return nil
	case isKnown && (disk.IsRolledBack || request.Sequence < disk.Watermark):
		disk.IsRolledBack = true
		publish(disk)
		return fmt.Errorf("disk %s is at sequence %d, behind its watermark %d: %w", disk.ID, request.Sequence, disk.Watermark, wire.ErrStale)
	}
	var displaced []Disk
	for _, other := range s.Disks {
		if other.Node != request.Node || other.Directory != request.Directory || other.ID == request.ID || other.IsReplaced || other.IsRolledBack {
			continue
		}
		if !isKnown && request.IsOnRootFilesystem && !other.IsOnRootFilesystem {
			return fmt.Errorf("%s was on a filesystem of its own, and is now an empty directory on the root filesystem; mount its disk or a new one: %w",
				request.Directory, wire.ErrConflict)
		}
		if !isKnown && request.MountPoint != "" && strings.HasPrefix(other.MountPoint, request.MountPoint+"/") {
			return newNotMountedError(other.MountPoint)
		}
		displaced = append(displaced, other)
	}
	for _, other := range displaced {
		other.IsReplaced = true
		publish(other)
	}
	registered := Disk{
		ID: request.ID, Node: request.Node, Directory: request.Directory, IsOnRootFilesystem: request.IsOnRootFilesystem,
		MountPoint: request.MountPoint, Session: request.Session, Watermark: request.Sequence, ModifiedIndex: disk.ModifiedIndex,
		IsDraining: disk.IsDraining && disk.Node == request.Node,
	}
	if s.Disks[request.ID] = registered; !isKnown || disk.IsReplaced || disk.Node != request.Node {
		publish(registered)
	}
	return nil
}
