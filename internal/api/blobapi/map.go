package blobapi

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/harbornote/shredstore/internal/api/placement"
)

// Map is an immutable view of every volume and disk. The zero value is empty.
type Map struct {
	Version placement.Version
	// OpenVolumes lists the volumes in state VolumeOpen.
	OpenVolumes []Volume
	volumes     btree.Map[VolumeID, Volume]
	disks       map[DiskID]DiskLocation
	usedVolumes btree.Set[VolumeID]
}

// HasHeldChunks reports whether the volume is open and a majority of its members must have a chunks file.
func (m *Map) HasHeldChunks(id VolumeID) bool { return m.usedVolumes.Contains(id) }

// GetVolume returns the zero Volume if the map lacks id.
func (m *Map) GetVolume(id VolumeID) Volume {
	volume, _ := m.volumes.Get(id)
	return volume
}

// ListVolumeIDs returns a new slice with the ID of every volume.
func (m *Map) ListVolumeIDs() []VolumeID { return m.volumes.Keys() }

// GetDisk returns a location that is gone if the map lacks id.
func (m *Map) GetDisk(id DiskID) DiskLocation {
	if disk, exists := m.disks[id]; exists {
		return disk
	}
	return DiskLocation{ID: id, IsGone: true}
}

// ApplyUpdate returns the map that results from update. It shares unchanged volumes
// with m. Calls on one map must not be concurrent with each other.
func (m *Map) ApplyUpdate(update *Update) *Map {
	if update.Version.HistoryID != m.Version.HistoryID {
		m = new(Map)
	}
	next := &Map{Version: update.Version, OpenVolumes: m.OpenVolumes, volumes: *m.volumes.Copy(), disks: m.disks, usedVolumes: *m.usedVolumes.Copy()}
	if len(update.Disks) > 0 {
		next.disks = make(map[DiskID]DiskLocation, len(m.disks)+len(update.Disks))
		maps.Copy(next.disks, m.disks)
		for _, disk := range update.Disks {
			next.disks[disk.ID] = disk
		}
	}
	var opened []Volume
	closed := map[VolumeID]bool{}
	for _, volume := range update.Volumes {
		previous, _ := next.volumes.Set(volume.ID, volume)
		next.usedVolumes.Delete(volume.ID)
		if previous.State == VolumeOpen && volume != previous {
			closed[volume.ID] = true
		}
		if volume.State == VolumeOpen && volume != previous {
			opened = append(opened, volume)
		}
	}
	for _, id := range update.UsedVolumes {
		next.usedVolumes.Insert(id)
	}
	if len(opened)+len(closed) > 0 {
		next.OpenVolumes = append(slices.DeleteFunc(slices.Clone(m.OpenVolumes), func(volume Volume) bool { return closed[volume.ID] }), opened...)
	}
	return next
}
