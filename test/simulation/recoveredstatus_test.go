package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestStatusListsAnUnreachableGatewayAfterARecovery(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		keyNodes, gateway := c.listMachines(wire.RoleKey), c.listMachines(wire.RoleGateway)[1]
		time.Sleep(10 * time.Second)
		forEach(keyNodes, (*machine).wipeDataDirectory)
		forEach(keyNodes, c.recoverKeyNode)
		c.cutLinks([]*machine{gateway}, keyNodes)
		forEach(keyNodes, (*machine).start)
		var status client.ClusterStatus
		c.waitUntil("the status is available", func() (err error) {
			status, err = c.newAdminClient(c.target.Gateways[0].URL).GetStatus(c.t.Context())
			return err
		})
		if !slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return node.Name == gateway.name && !node.IsUp }) {
			c.t.Errorf("nodes = %+v, expected %s among those that are down", status.Nodes, gateway)
		}
	})
}
