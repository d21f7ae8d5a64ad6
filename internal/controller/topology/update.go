package topology

import (
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// GetViewVersion returns the version of the last change that concerns a storage
// node.
func (s *State) GetViewVersion(node wire.NodeID) placement.Version {
	return placement.Version{HistoryID: s.Version.HistoryID, Index: max(s.viewIndexes[node], s.sharedViewIndex)}
}

// BuildUpdate returns what a watcher at version since lacks. A storage node gets
// only its own partitions and peers; other roles get every change.
func (s *State) BuildUpdate(viewer wire.NodeID, role wire.Role, since placement.Version) placement.Update {
	_, isKnown := s.Nodes[viewer]
	update := placement.Update{Version: since, ClusterVersion: s.ClusterVersion, IsCallerUnknown: !isKnown}
	isStorage := role == wire.RoleStorage
	if since.Covers(s.Version) || (isStorage && since.Covers(s.GetViewVersion(viewer))) {
		return update
	}
	if since.HistoryID != s.Version.HistoryID {
		since.Index = 0
	}
	update.Version, update.IsFull = s.Version, isStorage || since.Index == 0
	for id, node := range s.Nodes {
		switch {
		case node.ModifiedIndex <= since.Index:
		case node.IsRemoved:
			update.RemovedNodes = append(update.RemovedNodes, id)
		case node.Role == wire.RoleKey || (node.Role == wire.RoleStorage && !isStorage):
			update.Nodes = append(update.Nodes, node.Node)
		}
	}
	if isStorage {
		s.addOwnPartitions(&update, viewer)
		return update
	}
	for _, partition := range s.Partitions {
		if partition.ModifiedIndex > since.Index {
			update.Assignments = append(update.Assignments, partition.Assignment)
		}
	}
	return update
}

func (s *State) addOwnPartitions(update *placement.Update, viewer wire.NodeID) {
	isListed := map[wire.NodeID]bool{}
	for id := range s.partitionsByNode[viewer] {
		update.Assignments = append(update.Assignments, s.GetPartition(id).Assignment)
		for replica := range s.GetPartition(id).Replicas() {
			if peer, exists := s.Nodes[replica.Node()]; exists && !peer.IsRemoved && !isListed[replica.Node()] {
				isListed[replica.Node()] = true
				update.Nodes = append(update.Nodes, peer.Node)
			}
		}
	}
}
