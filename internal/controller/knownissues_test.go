package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestKnownIssueReturningDiskSuppliesNoValueAfterItsPartitionHasMoved(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		l := createLostValue(t)
		l.startNodeWithVolumes("storage-4")
		time.Sleep(3 * time.Second)
		testutil.RequireValue(transport.CallJSON[adminapi.NodeStatus](l.ctx, l.admin, transport.LaneControl, placement.MethodDrainNode, adminapi.DrainRequest{Node: intactNode}))
		testutil.WaitUntil(t, testTimeout/4, "the node has no replica", func() bool {
			for _, node := range l.waitForPartitions(0).Nodes {
				if node.Name == intactNode {
					return node.ReplicaCount == 0
				}
			}
			return false
		})
		l.returnDisk(false)
		time.Sleep(testTimeout / 2)
		err := l.readValue()
		if err != nil && !errors.Is(err, wire.ErrCorrupt) {
			t.Fatal(err)
		}
		testutil.ExpectKnownIssue(t, "DISK-5", err != nil, "Get() = %v after the intact copy has returned", err)
	})
}
