package keyservice

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestKeyNodeWithTheNameOfAStorageNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek")
	incoming := cluster.AddNode(wire.RoleKey)
	incoming.Command[slices.Index(incoming.Command, "--name")+1] = cluster.ListNodes(wire.RoleStorage)[0].Name
	incoming.Command = append(incoming.Command, "--replaces", cluster.ListNodes(wire.RoleKey)[0].Name)
	incoming.Start()
	waitForLogText(t, incoming, "join the cluster as key node")
	waitForLogText(t, incoming, "choose another name")
	cluster.EraseUsers("marek")
}
