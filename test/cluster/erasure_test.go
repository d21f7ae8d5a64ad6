package cluster

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestErasureWithTwoKeyNodesDown(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	cluster.CreateUsers("halina", "marek")
	for _, sample := range append(listSampleObjects("halina"), listSampleObjects("marek")...) {
		harness.RequireNoError(t, sample.put(t, cluster.NewS3Client(0)))
		harness.RequireNoError(t, sample.check(t, cluster.NewS3Client(1)))
	}

	keyNodes := cluster.ListNodes(wire.RoleKey)
	keyNodes[0].Kill()
	keyNodes[1].Kill()
	cluster.EraseUsers("halina")
	cluster.StartNodes(keyNodes...)
	keyNodes[2].Kill()
	keyNodes[3].Kill()
	keyNodes[4].Kill() // restarted, so that the root must be rebuilt from shares
	gateways := cluster.ListNodes(wire.RoleGateway)
	for _, gateway := range gateways {
		gateway.Kill()
	}
	cluster.StartNodes(append(gateways, keyNodes[4])...)

	for gatewayIndex := range gateways {
		client := cluster.NewS3Client(gatewayIndex)
		for _, sample := range listSampleObjects("marek") {
			harness.RequireNoError(t, sample.check(t, client))
		}
		assertErased(t, client, "halina")
	}
}
