package controller

import (
	"cmp"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// listUnregisteredNodes returns the storage nodes that the key service has stored and records lack, because they
// have not run since the controller was rebuilt. It is empty until getMinIncarnations has succeeded.
func (l *leader) listUnregisteredNodes(records *topology.Records) (nodes []placement.Node) {
	if saved := l.savedStorageNodes.Load(); saved != nil && records.IsRebuilt {
		for _, node := range *saved {
			if _, exists := records.Nodes[node.ID()]; !exists {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// listCurrentStorageNodes returns the value of recoveryState.StorageNodes.
func (l *leader) listCurrentStorageNodes(records *topology.Records) []placement.Node {
	nodes := l.listUnregisteredNodes(records)
	for _, node := range records.Nodes {
		if node.Role == wire.RoleStorage && !node.IsRemoved {
			nodes = append(nodes, node.Node)
		}
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}

// findUnregisteredNode returns the storage node called name if the key service has stored it, or a partition lists its ID.
func (l *leader) findUnregisteredNode(name string) (node topology.Node, err error) {
	l.machine.read(func() {
		node, err = l.machine.topology.FindRemovableNode(name)
		for _, description := range l.listUnregisteredNodes(&l.machine.topology.Records) {
			if description.Name == name {
				node, err = topology.Node{Node: description}, nil
			}
		}
	})
	return node, err
}
