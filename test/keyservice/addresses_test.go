package keyservice

import (
	"net"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNodesThatMissedReplacementFindTheNewMember(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	outgoing, restarted, paused, gateway := keyNodes[0], keyNodes[1], keyNodes[4], cluster.GetNode("gateway-1")
	paused.Pause()
	gateway.Pause()
	incoming := cluster.AddNode(wire.RoleKey)
	incoming.Command = append(incoming.Command, "--replaces", outgoing.Name)
	cluster.StartNodes(incoming)
	requireRetired(t, outgoing) // Until then the group has six voters, of which three are no majority.
	restarted.Kill()
	// A new gateway's lease gives the new member the longest log of the last majority, so only it can win.
	cluster.StartNodes(cluster.AddNode(wire.RoleGateway))
	keyNodes[2].Kill()
	keyNodes[3].Kill()
	restarted.Start()
	paused.Resume()
	gateway.Resume()
	harness.WaitUntil(t, "the paused gateway reaches the leader", func() error {
		_, err := cluster.GetKeyStatus()
		return err
	})
	cluster.EraseUsers("halina")
}

func TestInitialKeyNodeRejoinsOnAnotherPort(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	moved := keyNodes[0]
	host, _, err := net.SplitHostPort(getFlagValue(moved, "--listen"))
	harness.RequireNoError(t, err)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	harness.RequireNoError(t, err)
	moved.Stop()
	harness.RequireNoError(t, listener.Close())
	moved.Command[slices.Index(moved.Command, "--listen")+1] = listener.Addr().String()
	cluster.StartNodes(moved)
	keyNodes[1].Kill()
	keyNodes[2].Kill()
	cluster.EraseUsers("halina")
}
