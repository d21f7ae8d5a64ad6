package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestNodeThatIsDownDuringARebuildIsListedAndRemovable(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const name = "blobs-1"
		c := startTestCluster(t)
		c.waitForVersion4()
		// Like a node with --blobs-only, it is admitted and registers no store.
		c.startNode(name, wire.RoleStorage, func(context.Context, *transport.Endpoint, *placement.Watcher) error { return nil })
		isListed := func(l *leader, state adminapi.NodeState) bool {
			return slices.ContainsFunc(l.observe(l.heartbeats.createdAt).describeNodes(), func(node adminapi.NodeStatus) bool {
				return node.Name == name && node.Address != "" && node.State == state && !node.IsUp
			})
		}
		// The second rebuild reads what a controller has saved that never saw the node.
		for range 2 {
			c.waitUntilLeaderSatisfies("the node is listed and archived", func(l *leader) bool {
				return isListed(l, adminapi.NodeActive) && l.saveRecoveryState(c.ctx) == nil && l.keys.WaitUntilArchived(c.ctx) == nil
			})
			c.wipeNodes(name)
			c.rebuildControllers()
			c.waitForVersion4()
		}
		for node, expected := range map[string]string{name: "has not registered since", "blobs-2": wire.ErrNotFound.Error()} {
			c.waitUntilLeaderSatisfies("the removal of "+node+" is refused", func(l *leader) bool {
				_, err := l.removeNode(c.ctx, adminapi.RemoveRequest{Node: node, Force: node != name})
				if err == nil {
					t.Fatalf("node %q was removed", node)
				}
				return strings.Contains(err.Error(), expected)
			})
		}
		c.waitUntilLeaderSatisfies("the drain is refused and the stop is assessed", func(l *leader) bool {
			_, drainErr := l.drainNode(c.ctx, adminapi.DrainRequest{Node: name})
			_, stopErr := l.checkSafeToStop(c.ctx, adminapi.SafeToStopRequest{Nodes: []string{name}})
			if drainErr == nil || errors.Is(drainErr, wire.ErrNotFound) || errors.Is(stopErr, wire.ErrNotFound) {
				t.Fatalf("drain error = %v, safe-to-stop error = %v, expected ErrConflict and nil", drainErr, stopErr)
			}
			return errors.Is(drainErr, wire.ErrConflict) && stopErr == nil
		})
		c.waitUntilLeaderSatisfies("the node is removed", func(l *leader) bool {
			_, err := l.removeNode(c.ctx, adminapi.RemoveRequest{Node: name, Force: true})
			return err == nil && isListed(l, adminapi.NodeRemoved)
		})
	})
}

// The storage nodes may be serving, although they have yet to reach the rebuilt controller.
func TestNoStorageNodeIsSafeToStopWhileItsCopiesAreUnknown(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForVersion4()
		c.archiveStorageNodes()
		for _, name := range storageNodeNames {
			c.stoppers[name]()
		}
		c.rebuildControllers()
		checkStop := func(names ...string) (response adminapi.SafeToStopResponse) {
			c.waitUntilLeaderSatisfies("the stop is assessed", func(l *leader) bool {
				var err error
				response, err = l.checkSafeToStop(c.ctx, adminapi.SafeToStopRequest{Nodes: names, IsCheckOnly: true})
				return err == nil
			})
			return response
		}
		if response := checkStop(storageNodeNames...); response.IsSafe {
			t.Errorf("response for all storage nodes = %+v, expected a refusal", response)
		}
		for _, name := range storageNodeNames {
			c.startStorageNode(name)
		}
		c.waitForPartitions(0)
		testutil.WaitUntil(t, testTimeout, "one storage node is safe to stop", func() bool { return checkStop(storageNodeNames[0]).IsSafe })
	})
}
