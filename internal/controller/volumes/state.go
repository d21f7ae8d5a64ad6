package volumes

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A revision is a log index followed by the position of a change within its command.
	positionBits = 16
	// maxUpdateVolumes bounds a page of the map, apart from the rest of its last command.
	maxUpdateVolumes = 8192
)

// Record is the state of one volume. It is replaced, never modified.
type Record struct {
	blobapi.Volume
	// Complete members have copied every acknowledged chunk since the volume was sealed.
	Complete blobapi.MemberSet `json:"complete,omitempty"`
	// IsRecovered means that members were chosen or filled without a majority of the earlier
	// ones. Another disk may then hold chunks that they lack, so the volume is not retired for being empty.
	IsRecovered bool `json:"recovered,omitempty"`
	// HasHeldChunks tells a replica whose files are missing from one that was never written. It needs wire.ClusterVersion3.
	HasHeldChunks bool `json:"held_chunks,omitempty"`
	// Unmerged lists the missing members of such a recovery, while they form a majority.
	Unmerged []blobapi.DiskID `json:"unmerged,omitempty"`
	// Revision identifies the last change. In a Command it is the one that the planner saw.
	Revision uint64 `json:"revision,omitempty"`
}

// The flags of an encoded Record.
const (
	recoveredFlag = 1 << iota
	heldChunksFlag
)

func (r *Record) encodeFlags() (flags byte) {
	if r.IsRecovered {
		flags |= recoveredFlag
	}
	if r.HasHeldChunks {
		flags |= heldChunksFlag
	}
	return flags
}

// BuildRetirement returns the change that retires the volume.
func (r *Record) BuildRetirement() Record {
	return Record{Volume: blobapi.Volume{ID: r.ID, Generation: r.Generation + 1, State: blobapi.VolumeRetired}, Revision: r.Revision}
}

// SweepProgress is the position of the sweep for orphaned chunks.
type SweepProgress struct {
	// LastVolume has been swept, as have all lower IDs. It is zero between sweeps.
	LastVolume blobapi.VolumeID `json:"last_volume,omitempty"`
	FinishedAt time.Time        `json:"finished_at,omitzero"`
}

// Disk is the record of a registered blob disk.
type Disk struct {
	ID                 blobapi.DiskID `json:"id"`
	Node               wire.NodeID    `json:"node"`
	Directory          string         `json:"directory"`
	IsOnRootFilesystem bool           `json:"root,omitempty"`
	MountPoint         string         `json:"mount_point,omitempty"`
	Session            uint64         `json:"session"`
	// Watermark is the highest sequence that the disk is known to have stored.
	Watermark uint64 `json:"witnessed"`
	// IsReplaced means that another disk has registered in its directory. It may still return.
	IsReplaced bool `json:"replaced,omitempty"`
	// IsRolledBack is permanent: the directory continues under another ID.
	IsRolledBack bool `json:"rolled_back,omitempty"`
	// IsDraining is independent of the drain of its node. It needs wire.ClusterVersion5.
	IsDraining bool `json:"draining,omitempty"`
	// ModifiedIndex is the log index of the last change that watchers can see.
	ModifiedIndex uint64 `json:"modified"`
}

// Node is what the planner needs to know of a storage node.
type Node struct {
	placement.Node
	IsDraining, IsRemoved bool
	// IsInMaintenance suspends the repair delay of the node's disks.
	IsInMaintenance bool
	ModifiedIndex   uint64
	// The node sends heartbeats, but accepts no connection from other storage nodes, or from the controller.
	// Only the former affects planning: the node gets no new replica, and keeps those that it has.
	IsUnreachableFromPeers, IsUnreachableFromController bool
}

func (d Disk) isGone(node Node) bool { return d.IsReplaced || d.IsRolledBack || node.IsRemoved }

// State is immutable. The zero value is empty.
type State struct {
	// Index is the log index of the last change that watchers can see.
	Index uint64
	Disks map[blobapi.DiskID]Disk
	Sweep SweepProgress
	// AreReferencesKnown means that each volume to which an object refers was given a record after the controller was rebuilt.
	AreReferencesKnown bool
	volumes            btree.Map[blobapi.VolumeID, *Record]
	revisions          btree.Map[uint64, *Record]
}

// GetRecord returns nil if the volume is unknown.
func (s *State) GetRecord(id blobapi.VolumeID) *Record {
	record, _ := s.volumes.Get(id)
	return record
}

// ListRecords returns the volumes that are not retired, by ID.
func (s *State) ListRecords() []*Record {
	return slices.DeleteFunc(s.volumes.Values(), func(record *Record) bool { return record.State == blobapi.VolumeRetired })
}

func (s *State) setRecord(record *Record) {
	if previous, exists := s.volumes.Set(record.ID, record); exists {
		s.revisions.Delete(previous.Revision)
	}
	s.revisions.Set(record.Revision, record)
}

// BuildUpdate returns the next page of the changes after since. current is the version of s and nodes.
func (s *State) BuildUpdate(since, current placement.Version, nodes map[wire.NodeID]Node) blobapi.Update {
	update := blobapi.Update{Version: current}
	if since.HistoryID != current.HistoryID {
		since.Index = 0
	}
	var lastIndex uint64
	s.revisions.Ascend((since.Index+1)<<positionBits, func(revision uint64, record *Record) bool {
		if update.HasMore = len(update.Volumes) >= maxUpdateVolumes && revision>>positionBits > lastIndex; update.HasMore {
			update.Version.Index = lastIndex
			return false
		}
		update.Volumes, lastIndex = append(update.Volumes, record.Volume), revision>>positionBits
		if record.HasHeldChunks && record.IsWritable() {
			update.UsedVolumes = append(update.UsedVolumes, record.ID)
		}
		return true
	})
	isInPage := func(index uint64) bool { return index > since.Index && index <= update.Version.Index }
	for _, node := range nodes {
		if isInPage(node.ModifiedIndex) && !node.IsRemoved {
			update.Nodes = append(update.Nodes, node.Node)
		}
	}
	for _, disk := range s.Disks {
		if node := nodes[disk.Node]; isInPage(max(disk.ModifiedIndex, node.ModifiedIndex)) {
			update.Disks = append(update.Disks, blobapi.DiskLocation{ID: disk.ID, Node: disk.Node, IsGone: disk.isGone(node)})
		}
	}
	return update
}

// encodedState is the JSON form of a State.
type encodedState struct {
	Index              uint64          `json:"index"`
	Disks              []Disk          `json:"disks"`
	Volumes            json.RawMessage `json:"volumes"`
	Sweep              SweepProgress   `json:"sweep,omitzero"`
	AreReferencesKnown bool            `json:"references_known,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s *State) MarshalJSON() ([]byte, error) {
	volumes, err := blobapi.MarshalList(s.volumes.Values(), func(record *Record, buffer []byte) []byte {
		buffer = append(wire.AppendUvarint(record.Append(buffer), record.Revision), byte(record.Complete), record.encodeFlags())
		buffer = wire.AppendUvarint(buffer, uint64(len(record.Unmerged)))
		for _, disk := range record.Unmerged {
			buffer = wire.AppendUint64(buffer, uint64(disk))
		}
		return buffer
	})
	if err != nil {
		return nil, err
	}
	encoded := encodedState{Index: s.Index, Volumes: volumes, Sweep: s.Sweep, AreReferencesKnown: s.AreReferencesKnown}
	for _, id := range slices.Sorted(maps.Keys(s.Disks)) {
		encoded.Disks = append(encoded.Disks, s.Disks[id])
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *State) UnmarshalJSON(data []byte) error {
	var encoded encodedState
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	records, err := blobapi.UnmarshalList(encoded.Volumes, func(decoder *wire.Decoder) *Record {
		record := &Record{Volume: blobapi.DecodeVolume(decoder), Revision: decoder.Uvarint(), Complete: blobapi.MemberSet(decoder.Byte())}
		flags := decoder.Byte()
		record.IsRecovered, record.HasHeldChunks = flags&recoveredFlag != 0, flags&heldChunksFlag != 0
		for range decoder.Count(8) {
			record.Unmerged = append(record.Unmerged, blobapi.DiskID(decoder.Uint64()))
		}
		return record
	})
	*s = State{Index: encoded.Index, Sweep: encoded.Sweep, AreReferencesKnown: encoded.AreReferencesKnown, Disks: make(map[blobapi.DiskID]Disk, len(encoded.Disks))}
	for _, disk := range encoded.Disks {
		s.Disks[disk.ID] = disk
	}
	for _, record := range records {
		s.setRecord(record)
	}
	return err
}
