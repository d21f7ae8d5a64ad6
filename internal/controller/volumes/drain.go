package volumes

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// DiskDrain sets Disk.IsDraining.
type DiskDrain struct {
	Disk       blobapi.DiskID `json:"disk"`
	IsDraining bool           `json:"draining,omitempty"`
}

func (d *diskModel) isDraining() bool { return d.IsDraining || d.node.IsDraining }

// countHeldReplicas counts those that must move or be handed off before the disk is drained.
func (d *diskModel) countHeldReplicas() int {
	return d.countVolumes() + d.incomingCount + d.unassignedCount
}

// getDrainState is empty unless the disk itself is being drained. A disk that does not report may hold unassigned replicas.
func (d *diskModel) getDrainState() adminapi.NodeState {
	switch {
	case !d.IsDraining:
		return ""
	case d.countHeldReplicas() == 0 && (d.isLive || d.isDead):
		return adminapi.NodeDrained
	}
	return adminapi.NodeDraining
}

// FindDisk returns the disk that is registered in a directory of node.
func (a *Assessment) FindDisk(node wire.NodeID, directory string) (blobapi.DiskID, error) {
	var directories []string
	for _, disk := range a.model.sortedDisks {
		if disk.Node != node || disk.isGone(disk.node) || disk.isRetired {
			continue
		}
		if filepath.Clean(disk.Directory) == filepath.Clean(directory) {
			return disk.ID, nil
		}
		directories = append(directories, disk.Directory)
	}
	return 0, fmt.Errorf("the node has no blob directory %.256q, expected one of %q, where a relative name is inside the data directory: %w",
		directory, directories, wire.ErrNotFound)
}

// CheckDrain returns why the volumes of node cannot move to other nodes, or "".
func (a *Assessment) CheckDrain(node wire.NodeID) string {
	return a.checkDrain(a.model.Nodes[node].Name, func(disk *diskModel) bool { return disk.Node == node })
}

// CheckDiskDrain returns why the volumes of a disk cannot move to other disks, or "".
func (a *Assessment) CheckDiskDrain(id blobapi.DiskID) string {
	return a.checkDrain(a.model.State.Disks[id].Directory, func(disk *diskModel) bool { return disk.ID == id })
}

func (a *Assessment) checkDrain(name string, isLeaving func(*diskModel) bool) string {
	staying := a.model.listStayingDisks()
	others := slices.DeleteFunc(slices.Clone(staying), isLeaving)
	if len(others) == len(staying) {
		return ""
	}
	// A disk that is down within the repair delay, or has yet to report to this leader, is expected to return.
	others = slices.DeleteFunc(others, func(disk *diskModel) bool { return disk.isDead || disk.isFull() })
	if nodeCount := countDomains(others, (*diskModel).sharesNodeWith); nodeCount < blobapi.ReplicaCount {
		return fmt.Sprintf("draining %q would leave %d nodes with blob disks that work and have space, for %d replicas; add a node first", name, nodeCount, blobapi.ReplicaCount)
	}
	if !a.model.canHoldUploads(slices.DeleteFunc(others, func(disk *diskModel) bool { return disk.isDown })) && a.areNeededForUploads(isLeaving) {
		return fmt.Sprintf("draining %q would stop uploads, because too many of the other blob disks are full or down", name)
	}
	return ""
}

// areNeededForUploads reports whether uploads succeed now, and would fail without the selected disks.
func (a *Assessment) areNeededForUploads(isLeaving func(*diskModel) bool) bool {
	return a.model.canHoldUploads(a.usable) && !a.model.canHoldUploads(slices.DeleteFunc(slices.Clone(a.usable), isLeaving))
}
