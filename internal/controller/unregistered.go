package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// listUnregisteredNodes returns the storage nodes and gateways that the key service has stored and records lack, because they
// have not run since the controller was rebuilt. It is empty until getMinIncarnations has succeeded.
func (l *leader) listUnregisteredNodes(records *topology.Records) (nodes []placement.Node) {
	if saved := l.savedNodes.Load(); saved != nil && records.IsRebuilt {
		for _, node := range *saved {
			if _, exists := records.Nodes[node.ID()]; !exists {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// fetchSavedNodes completes listUnregisteredNodes for the first status of a term.
func (l *leader) fetchSavedNodes(ctx context.Context) {
	if l.savedNodes.Load() == nil && l.machine.takeSnapshot().Records.IsRebuilt {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = l.getMinIncarnations(ctx) // The status reports a key service that fails.
	}
}

// listUnnamedNodes returns the nodes of which only a partition lists the ID, because the key archive lacks them too.
func (o *observation) listUnnamedNodes() (ids []wire.NodeID) {
	for id := range o.replicaCounts {
		_, isRecorded := o.Records.Nodes[id]
		if !isRecorded && !slices.ContainsFunc(o.unregisteredNodes, func(node placement.Node) bool { return node.ID() == id }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkCopiesAreKnown is a check of listStopObstacles. The others pass over a partition or volume that rebuilt records have yet to find.
func (o *observation) checkCopiesAreKnown(stopping []wire.NodeID) string {
	for _, node := range o.unregisteredNodes {
		if node.Role == wire.RoleStorage && slices.Contains(stopping, node.ID()) {
			return fmt.Sprintf("node %q has not registered since the key service was recovered, so nothing shows which copies it keeps", node.Name)
		}
	}
	if unplaced := topology.ListUnplacedRanges(o.Records.Partitions); o.Records.IsRebuilt && len(unplaced) > 0 {
		return fmt.Sprintf("the replicas of range %s have not been found since the key service was recovered", unplaced[0])
	}
	return ""
}

// listCurrentNodes returns the value of recoveryState.StorageNodes or Gateways.
func (l *leader) listCurrentNodes(records *topology.Records, role wire.Role) []placement.Node {
	nodes := slices.DeleteFunc(l.listUnregisteredNodes(records), func(node placement.Node) bool { return node.Role != role })
	for _, node := range records.Nodes {
		if node.Role == role && !node.IsRemoved {
			nodes = append(nodes, node.Node)
		}
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}

// findKnownNode is findNode, but also returns an unregistered node that the key service has stored, or whose ID a partition lists.
func (l *leader) findKnownNode(ctx context.Context, name string) (node topology.Node, isRegistered bool, err error) {
	if node, err = l.findNode(name); err == nil {
		return node, true, nil
	}
	if l.machine.takeSnapshot().Records.IsRebuilt {
		if _, err := l.getMinIncarnations(ctx); err != nil { // It fetches savedNodes.
			return node, false, err
		}
	}
	l.machine.read(func() {
		node, err = l.machine.topology.FindRemovableNode(name)
		for _, description := range l.listUnregisteredNodes(&l.machine.topology.Records) {
			if description.Name == name {
				node, err = topology.Node{Node: description}, nil
			}
		}
	})
	return node, false, err
}

// describeUnlistedNode returns a storage node that rebuilt records know nothing of, if request confirms that its name is no typing error.
func describeUnlistedNode(request adminapi.RemoveRequest) (topology.Node, error) {
	if !request.IsUnlisted || request.Node == "" || len(request.Node) > maxDescriptionBytes {
		return topology.Node{}, fmt.Errorf("node %.64q is unknown; if it is a storage node that the key archive lacked at `key-service recover`, "+
			"lock it out with --force --unlisted: %w", request.Node, wire.ErrNotFound)
	}
	return topology.Node{Node: placement.Node{Name: request.Node, Role: wire.RoleStorage}}, nil
}

// newUnregisteredError refuses a change of the unregistered node called name.
func newUnregisteredError(name string) error {
	return fmt.Errorf("node %q has not registered since the key service was recovered, so nothing shows which copies it keeps; "+
		"start it or, if it is lost, run `node remove --force`: %w", name, wire.ErrConflict)
}
