package gateway_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestGatewayWritesWithoutARouteToThePreferredLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: 1, Partitionable: true})
	cluster.CreateUsers("halina")
	s3 := cluster.NewS3Client(0)
	harness.RequireNoError(t, s3.Put(t.Context(), "halina", "note", nil))
	preferredLeader := cluster.GetNode(cluster.ListPartitions()[0].PreferredLeader)
	testutil.WaitUntil(t, harness.Timeout, "the preferred node leads", func() bool { return preferredLeader.ReadMetric("shredstore_raft_leaders") > 0 })
	cluster.Network.Partition(cluster.ListNodes(wire.RoleGateway), []*harness.Node{preferredLeader})
	harness.WaitUntil(t, "a write succeeds", func() error { return s3.Put(t.Context(), "halina", "note", []byte("text")) })
}
