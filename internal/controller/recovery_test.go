package controller

import (
	"errors"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestConfirmationRemainsValidOnlyIfTheSurvivorsLogGrows(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForPartitions(0)
		c.wipeNodes("storage-2", "storage-3")
		c.startStorageNode("storage-2")
		c.startStorageNode("storage-3")
		requestRecovery := func(confirmed []adminapi.Survivor) (adminapi.RecoveryPlan, error) {
			return transport.CallJSON[adminapi.RecoveryPlan](c.ctx, c.admin, transport.LaneControl, placement.MethodRecoverPartitions, adminapi.RecoveryRequest{Survivors: confirmed})
		}
		var survivors []adminapi.Survivor
		testutil.WaitUntil(t, testTimeout, "every partition has a survivor", func() bool {
			plan, err := requestRecovery(nil)
			survivors = plan.Survivors
			return err == nil && len(survivors) == testPartitionCount
		})
		first := survivors[0]
		for name, replacement := range map[string][]adminapi.Survivor{
			"unconfirmed partition": nil,
			"different node":        {{ID: first.ID, Node: "storage-2", LastIndex: first.LastIndex}},
			"truncated log":         {{ID: first.ID, Node: first.Node, LastIndex: first.LastIndex + 1000}},
		} {
			if _, err := requestRecovery(slices.Concat(replacement, survivors[1:])); !errors.Is(err, wire.ErrConflict) {
				t.Fatalf("%s: error = %v, expected ErrConflict", name, err)
			}
		}
		survivors[0].LastIndex-- // The plan before the survivor's last append.
		_, err := requestRecovery(survivors)
		testutil.RequireNoError(t, err)
	})
}
