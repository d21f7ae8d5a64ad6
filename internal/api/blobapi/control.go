package blobapi

import (
	"encoding/json"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The RPCs that the controller leader serves. Their payloads are JSON.
const (
	// MethodFetchVolumes takes a placement.Version and returns an Update.
	MethodFetchVolumes = wire.BlobMethodBase + 128 + iota
	// MethodRegisterDisk takes a DiskRegistration, and returns the placement.Version
	// that the node's map must cover before the disk acknowledges anything.
	MethodRegisterDisk
	// MethodHeartbeat takes a Heartbeat and returns a HeartbeatReply.
	MethodHeartbeat
)

// Update holds the changes of the volume map after some version.
type Update struct {
	Version placement.Version `json:"version"`
	// HasMore means that further changes follow Version.
	HasMore bool             `json:"more,omitempty"`
	Volumes VolumeList       `json:"volumes,omitempty"`
	Disks   []DiskLocation   `json:"disks,omitempty"`
	Nodes   []placement.Node `json:"nodes,omitempty"`
	// UsedVolumes lists those of Volumes that are open and known to have held chunks.
	UsedVolumes []VolumeID `json:"used_volumes,omitempty"`
	// AreDisksFull means that only a lack of space keeps volumes from being opened. It is not part of Version.
	AreDisksFull bool `json:"disks_full,omitempty"`
}

// DiskLocation says which node serves a disk.
type DiskLocation struct {
	ID   DiskID      `json:"id"`
	Node wire.NodeID `json:"node"`
	// IsGone means that the disk was replaced or rolled back, or that its node was removed.
	IsGone bool `json:"gone,omitempty"`
}

// DiskRegistration asks whether a disk may serve as the member that its ID names.
// The controller answers wire.ErrStale if the disk went back in time, and
// wire.ErrConflict if its directory seems not to be mounted.
type DiskRegistration struct {
	ID DiskID `json:"id"`
	// Session is random, and new for each registration.
	Session uint64 `json:"session"`
	// Sequence is compared with what the controller has recorded.
	Sequence  uint64 `json:"sequence"`
	Directory string `json:"directory"`
	// IsOnRootFilesystem tells an empty mount point from an empty disk, even if the node has lost its data directory.
	IsOnRootFilesystem bool `json:"root,omitempty"`
	// MountPoint does the same below any other filesystem. The controller records it from wire.ClusterVersion4 on.
	MountPoint string `json:"mount_point,omitempty"`
	// ResolvedPath is the absolute path of Directory without symbolic links. Only the leader reads it, and it is not replicated.
	ResolvedPath string `json:"resolved_path,omitempty"`
	// PreviousNode, unless zero, is the removed node whose disk the caller takes over. It needs wire.ClusterVersion3.
	PreviousNode wire.NodeID `json:"previous_node,omitempty"`
}

// DiskReport is the state of one blob directory.
type DiskReport struct {
	Directory string `json:"directory"`
	// ID and Session are zero until the disk is registered.
	ID       DiskID `json:"id,omitempty"`
	Session  uint64 `json:"session,omitempty"`
	Sequence uint64 `json:"sequence,omitempty"`
	// Problem, unless empty, says why the disk cannot be relied on.
	Problem string `json:"problem,omitempty"`
	// CopyProblem, unless empty, is a recent error of a synchronization.
	CopyProblem string `json:"copy_problem,omitempty"`
	// UsedBytes are taken by chunks. AvailableBytes more may be written.
	UsedBytes      uint64 `json:"used"`
	AvailableBytes uint64 `json:"available"`
	// FilesystemUsedBytes also counts other files, and deleted chunks that the filesystem has not freed.
	FilesystemUsedBytes uint64 `json:"filesystem_used,omitempty"`
}

// ReplicaReport is the state of one replica.
type ReplicaReport struct {
	Volume VolumeID
	Disk   DiskID
	// IsRemoved means that the disk no longer holds the replica.
	IsRemoved bool
	// IsLoading means that the other fields are not known yet.
	IsLoading bool
	// HasUnmergedEntries means that the replica is no member, and that a member lacks some of its content.
	HasUnmergedEntries bool
	// HasChunkFile means that the replica has stored a chunk, which may have been deleted since.
	HasChunkFile bool
	// HasLostChunkFile means that the disk has recorded a synced chunk in a file that is now missing, or was found truncated.
	HasLostChunkFile bool
	// Digest is equal on replicas with the same intact chunks and deletions.
	Digest                                uint64
	ChunkCount, DamagedCount, StoredBytes uint64
	// SyncCount counts the synchronizations. The last one ran at SyncedGeneration, and left the
	// replica with everything that SyncedMembers had listed.
	SyncCount        uint64
	SyncedGeneration uint64
	SyncedMembers    MemberSet
}

// Heartbeat is a storage node's periodic report on its blob disks.
type Heartbeat struct {
	Build wire.Build `json:"build"`
	// IsBlobsOnly means that the node sends no other heartbeat.
	IsBlobsOnly bool `json:"blobs_only,omitempty"`
	// Address tells the process from one that has replaced it under the same name.
	Address string `json:"address,omitempty"`
	// ProcessID is random, and changes when the node restarts.
	ProcessID uint64 `json:"process_id,omitempty"`
	// Stream comes from the last reply. The leader ignores the reports of any other stream,
	// so that none from before its term or from an earlier process counts.
	Stream uint64 `json:"stream"`
	// Sequence counts the heartbeats of Stream from 1. The first lists every
	// replica, and each later one those that changed.
	Sequence uint64            `json:"sequence"`
	Disks    []DiskReport      `json:"disks"`
	Replicas ReplicaReportList `json:"replicas,omitempty"`
}

// HeartbeatReply is the reply to a Heartbeat.
type HeartbeatReply struct {
	// Stream differs from the request's if the node must start that stream.
	Stream uint64 `json:"stream"`
	// Version is the one that the node's map must cover to be current.
	Version placement.Version `json:"version"`
	// UnregisteredSessions lists the sessions of the disks that must register again.
	UnregisteredSessions []uint64    `json:"unregistered,omitempty"`
	Orders               []SyncOrder `json:"orders,omitempty"`
}

// SyncOrder has a replica copy what it lacks from the members and from UnassignedDisks.
type SyncOrder struct {
	Target
	// UnassignedDisks are disks that hold a replica although the volume is not assigned to them.
	UnassignedDisks []DiskID `json:"strays,omitempty"`
}

// MarshalList encodes a long list as one JSON string, which is several times
// smaller and faster than an array of objects.
func MarshalList[Element any](list []Element, appendElement func(Element, []byte) []byte) ([]byte, error) {
	var buffer []byte
	for _, element := range list {
		buffer = appendElement(element, buffer)
	}
	return json.Marshal(buffer)
}

// UnmarshalList decodes the output of MarshalList.
func UnmarshalList[Element any](encoded []byte, decodeElement func(*wire.Decoder) Element) (list []Element, err error) {
	var buffer []byte
	if err := json.Unmarshal(encoded, &buffer); err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(buffer)
	for decoder.Remaining() > 0 {
		list = append(list, decodeElement(decoder))
	}
	return list, decoder.Err()
}

// VolumeList is encoded by MarshalList.
type VolumeList []Volume

// MarshalJSON implements json.Marshaler.
func (l VolumeList) MarshalJSON() ([]byte, error) { return MarshalList(l, Volume.Append) }

// UnmarshalJSON implements json.Unmarshaler.
func (l *VolumeList) UnmarshalJSON(encoded []byte) (err error) {
	*l, err = UnmarshalList(encoded, DecodeVolume)
	return err
}

// HasChunkFile and HasLostChunkFile are encoded in bits of SyncedMembers that name no slot, which earlier releases ignore.
const (
	chunkFileFlag     MemberSet = 1 << 7
	lostChunkFileFlag MemberSet = 1 << 6
)

// ReplicaReportList is encoded by MarshalList.
type ReplicaReportList []ReplicaReport

// MarshalJSON implements json.Marshaler.
func (l ReplicaReportList) MarshalJSON() ([]byte, error) {
	return MarshalList(l, func(r ReplicaReport, buffer []byte) []byte {
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, uint64(r.Volume)), uint64(r.Disk)), r.Digest)
		buffer = wire.AppendBool(wire.AppendBool(wire.AppendBool(buffer, r.IsRemoved), r.IsLoading), r.HasUnmergedEntries)
		for _, value := range [...]uint64{r.ChunkCount, r.DamagedCount, r.StoredBytes, r.SyncCount, r.SyncedGeneration} {
			buffer = wire.AppendUvarint(buffer, value)
		}
		if r.HasChunkFile {
			r.SyncedMembers |= chunkFileFlag
		}
		if r.HasLostChunkFile {
			r.SyncedMembers |= lostChunkFileFlag
		}
		return append(buffer, byte(r.SyncedMembers))
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *ReplicaReportList) UnmarshalJSON(encoded []byte) (err error) {
	*l, err = UnmarshalList(encoded, func(d *wire.Decoder) ReplicaReport {
		report := ReplicaReport{
			Volume: VolumeID(d.Uint64()), Disk: DiskID(d.Uint64()), Digest: d.Uint64(),
			IsRemoved: d.Bool(), IsLoading: d.Bool(), HasUnmergedEntries: d.Bool(),
			ChunkCount: d.Uvarint(), DamagedCount: d.Uvarint(), StoredBytes: d.Uvarint(),
			SyncCount: d.Uvarint(), SyncedGeneration: d.Uvarint(), SyncedMembers: MemberSet(d.Byte()),
		}
		report.HasChunkFile = report.SyncedMembers&chunkFileFlag != 0
		report.HasLostChunkFile = report.SyncedMembers&lostChunkFileFlag != 0
		report.SyncedMembers &^= chunkFileFlag | lostChunkFileFlag
		return report
	})
	return err
}
