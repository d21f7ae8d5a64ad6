package node

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/agent"
)

// findPreviousOwner returns the name of the other storage node whose data directory this storage node has, or "".
func (n *instance) findPreviousOwner() string {
	saved, err := n.readCredentials()
	if n.self.Role != wire.RoleStorage || err != nil || saved.Name == n.self.Name || len(saved.IdentitySeed) == 0 {
		return ""
	}
	return saved.Name
}

func (n *instance) newOwnerError(owner string) error {
	return fmt.Errorf("data directory %s belongs to node %s, expected %s or a removed storage node; check its mount: %w",
		n.DataDirectory, owner, n.self.Name, wire.ErrConflict)
}

// takeOverDataDirectory makes the data directory of a removed storage node this node's, and refuses that of any
// other node. The credentials change last, so a crash repeats it.
func (n *instance) takeOverDataDirectory(ctx context.Context) error {
	owner := n.findPreviousOwner()
	if owner == "" {
		return nil
	}
	verdict, err := n.controller.AssessStores(ctx, placement.StoreQuery{PreviousOwner: wire.NewNodeID(owner)})
	if err != nil {
		return err
	} else if !verdict.IsPreviousOwnerRemoved {
		return n.newOwnerError(owner)
	}
	n.Logger.Warn("taking over the data directory of a removed node; its replicas will not run again", "directory", n.DataDirectory, "removed_node", owner)
	if err := agent.TakeOverStores(n.pinnedDataDirectory, n.Token.Settings.ClusterID, wire.NewNodeID(owner), n.self.ID()); err != nil {
		return err
	}
	return n.saveCredentials(n.credentials.GetTrust())
}
