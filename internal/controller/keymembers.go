package controller

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// followKeyMembers adds to nodes the members that have not announced themselves to a rebuilt
// controller, and omits the stopped key nodes that others have replaced.
func (o *observation) followKeyMembers(nodes []adminapi.NodeStatus, keyStatus *keyapi.Status) []adminapi.NodeStatus {
	for _, member := range keyStatus.Members {
		if !slices.ContainsFunc(nodes, func(node adminapi.NodeStatus) bool { return node.Name == member.Name }) {
			added := o.describeRecord(member.Node, topology.Node{Node: placement.Node{Name: member.Name, Role: wire.RoleKey, Address: member.Address}})
			added.IsUp = member.Reachable
			nodes = append(nodes, added)
		}
	}
	return sortNodes(slices.DeleteFunc(nodes, func(node adminapi.NodeStatus) bool {
		isMember := slices.ContainsFunc(keyStatus.Members, func(member keyapi.MemberStatus) bool { return member.Name == node.Name })
		return node.Role == wire.RoleKey.String() && node.State == adminapi.NodeActive && !node.IsUp && !isMember && keyStatus.Replacement == ""
	}))
}
