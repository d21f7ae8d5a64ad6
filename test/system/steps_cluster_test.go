package system

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var clusterSteps = []step{
	{name: "split a partition", weight: 1, commands: []string{"partition list", "partition split"}, conditions: []condition{hasRecords},
		execute: func(r *run) {
			r.waitForSuccess("partition split", fmt.Sprint(chooseOne(r, r.listPartitions()...).ID))
			r.waitUntilRepaired()
		}},
	{name: "restart a node safely", weight: 1, commands: []string{"node safe-to-stop", "node maintenance"}, conditions: []condition{hasRecords, hasNoReturnedRecords},
		execute: restartNodeSafely},
	{name: "replace a storage node", weight: 0.5, commands: []string{"node drain-disk", "node drain", "node remove"}, execute: replaceStorageNode,
		conditions: []condition{hasRecords, hasNoReturnedRecords, hasNoUnmountedBlobs, func(r *run) bool {
			return !hasSeparateBlobNodes(r) && !r.hasUnmountedRecords && !r.hasUnreadableBlobs()
		}}},
	{name: "replace a key node", weight: 0.5, commands: []string{"node confirm"}, conditions: []condition{hasRecords}, execute: replaceKeyNode},
	{name: "deepen the key tree", weight: 0.5, conditions: []condition{hasRecords}, execute: deepenKeyTree},
	{name: "rewrite the key archive", weight: 0.5, commands: []string{"key-service confirm-archive"}, execute: func(r *run) {
		r.runCLI(0, "key-service confirm-archive --yes --token-file", r.cluster.GetNode("key-1").GetFlag("--token-file"))
	}},
	{name: "change the policy", weight: 1, commands: []string{"policy"}, execute: func(r *run) {
		comparePolicy(r)
		r.maxMovesPerNode = 5 + r.random.IntN(20)
		r.runCLI(0, "policy --max-moves-per-node", fmt.Sprint(r.maxMovesPerNode))
	}},
	// The steps wait for receipts in real time, so the lease stays short.
	{name: "change the gateway lease", weight: 0.5, commands: []string{"policy --gateway-lease"}, execute: func(r *run) {
		if supportsCommand(r.cluster.Executable, "policy --gateway-lease") {
			r.runCLI(0, "policy --gateway-lease", chooseOne(r, "30s", "31s"))
		}
	}},
}

// requireAllNodes returns the steps of groups, each of which first starts a node that was left down.
func requireAllNodes(groups ...[]step) []step {
	steps := slices.Concat(groups...)
	for index, original := range steps {
		steps[index].execute = func(r *run) {
			if slices.ContainsFunc(r.listActiveNodes(wire.AllRoles), func(node *harness.Node) bool { return !node.IsRunning() }) {
				r.waitUntilRepaired()
			}
			original.execute(r)
		}
	}
	return steps
}

func hasSeparateBlobNodes(r *run) bool { return r.recordNodes[0] != r.blobNodes[0] }

// listActiveNodes leaves out the nodes that were removed.
func (r *run) listActiveNodes(roles wire.Role) []*harness.Node {
	return slices.DeleteFunc(r.cluster.ListNodes(roles), func(node *harness.Node) bool {
		return node.Role == wire.RoleStorage.String() && !slices.Contains(r.recordNodes, node) && !slices.Contains(r.blobNodes, node)
	})
}

func (r *run) listPartitions() []client.PartitionStatus {
	return parseJSON[client.PartitionsResponse](r, r.runCLI(0, "partition list --json")).Partitions
}

func checkPartitionsLost(status clusterStatus) error {
	if status.Partitions.Unavailable < status.Partitions.Total {
		return fmt.Errorf("partitions = %+v, expected only unavailable ones", status.Partitions)
	}
	return nil
}

// waitUntilRepaired starts all nodes, and returns once everything that the model has not lost is fully replicated.
func (r *run) waitUntilRepaired() {
	nodes := r.listActiveNodes(wire.AllRoles)
	r.cluster.StartNodes(nodes...)
	r.waitForStatus("the cluster is repaired", func(status clusterStatus) error {
		for _, node := range nodes {
			if !slices.ContainsFunc(status.Nodes, func(listed client.NodeStatus) bool { return listed.Name == node.Name && listed.IsUp }) {
				return fmt.Errorf("%s is down", node.Name)
			}
		}
		keys, volumes := status.KeyService, status.Volumes
		for _, member := range keys.Members {
			if !member.Voter || !member.HasShare || !keys.RootOpen || keys.Replacement != "" {
				return fmt.Errorf("key service = %+v", keys)
			}
		}
		switch {
		case isFilling(r) || r.isRestoreRunning:
			return nil
		case r.areRecordsLost:
			return checkPartitionsLost(status)
		case status.Partitions.Total == 0 || status.Partitions.Unavailable+status.Partitions.UnderReplicated+status.Partitions.Moving > 0:
			return fmt.Errorf("partitions = %+v", status.Partitions)
		case max(volumes.UnderReplicated, volumes.Unavailable) > volumes.Lost || volumes.Moving > 0 || volumes.Open == 0 || volumes.IsLostCountPartial:
			return fmt.Errorf("volumes = %+v", volumes)
		}
		return nil
	})
}

func restartNodeSafely(r *run) {
	r.runCLI(0, "node maintenance --for 10m", r.recordNodes[0].Name)
	defer r.runCLI(0, "node maintenance --end", r.recordNodes[0].Name)
	r.runCLI(1, "node safe-to-stop", r.recordNodes[0].Name, r.recordNodes[1].Name)
	r.runCLI(1, "node safe-to-stop key-1 key-2")
	node := chooseOne(r, r.listActiveNodes(wire.AllRoles)...)
	if r.hasUnreadableBlobs() {
		r.runCLI(1, "node safe-to-stop", chooseOne(r, r.blobNodes...).Name)
		return
	}
	r.waitForSuccess("node safe-to-stop", node.Name)
	node.Stop()
	r.waitUntilRepaired()
}

func replaceStorageNode(r *run) {
	index := r.random.IntN(len(r.recordNodes))
	replaced, added := r.recordNodes[index], r.cluster.AddNode(wire.RoleStorage)
	added.SetFlag("--zone", replaced.GetFlag("--zone"))
	r.prepareNode(added)
	r.cluster.StartNodes(added)
	node, err := r.cluster.Client.GetNode(r.t.Context(), replaced.Name)
	harness.RequireNoError(r.t, err)
	r.runCLI(0, "node drain-disk", replaced.Name, node.BlobDisks[0].Directory)
	r.runCLI(0, "node drain", replaced.Name)
	r.runCLI(0, "node remove", replaced.Name)
	replaced.Kill()
	r.recordNodes[index], r.blobNodes[index] = added, added
	r.eventCounts["node_removed"]++
	r.waitUntilRepaired()
}

func replaceKeyNode(r *run) {
	node := chooseOne(r, r.listActiveNodes(wire.RoleKey)...)
	node.SetFlag("--token-file", r.writeFile(r.runCLI(0, "token create --role key")))
	node.Kill()
	r.removeDirectories(node.DataDirectory, node.SealDirectory)
	r.cluster.StartNodes(node)
	r.runCLI(0, "node confirm", node.Name)
	r.waitUntilRepaired()
	r.eventCounts["key_node_replaced"]++
}

// deepenKeyTree leaves the model unchanged. An audit finds the earlier wrappings of users who are erased later.
func deepenKeyTree(r *run) {
	if !supportsCommand(r.cluster.Executable, "serve --expected-users") {
		return
	}
	depth := chooseOne(r, 12.0, 13.0)
	keyNodes := r.listActiveNodes(wire.RoleKey)
	harness.KillNodes(keyNodes)
	for _, node := range keyNodes {
		node.Command = append(node.Command, "--expected-users", map[float64]string{12: "400000000", 13: "1000000000"}[depth]) // The last one counts.
	}
	r.waitUntilRepaired()
	r.waitForStatus("the key tree is deeper", func(status clusterStatus) error {
		if status.KeyService.TreeDepth < depth {
			return fmt.Errorf("depth = %g, expected %g", status.KeyService.TreeDepth, depth)
		}
		return nil
	})
}

func comparePolicy(r *run) {
	r.waitForKeyNodeClocks()
	type policy struct {
		MaxMovesPerNode       int   `json:"max_moves_per_node"`
		BackupIntervalSeconds int   `json:"backup_interval_seconds"`
		MinimumDelaySeconds   int64 `json:"minimum_erasure_delay_seconds"`
	}
	expected := policy{MaxMovesPerNode: r.maxMovesPerNode, MinimumDelaySeconds: int64(r.minimumDelay / time.Second)}
	if actual := parseJSON[policy](r, r.runCLI(0, "policy --json")); actual != expected {
		r.t.Fatalf("policy = %+v, expected %+v", actual, expected)
	}
}
