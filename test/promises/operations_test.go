package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/test/harness"
)

// Each mix of releases also loses a leader, so that both releases lead and follow each other.
func TestPromisesHoldDuringRollingUpgrade(t *testing.T) {
	t.Parallel()
	c := startLoad(t, harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 4, Partitionable: true}), smallPurgeSize)
	oldBackupID := c.createBackup()
	for _, node := range c.ListNodes(wire.AllRoles) {
		c.waitUntilSafeToStop(node)
		node.Stop()
		node.UseCurrentRelease()
		c.waitForRepair()
		switch node.Role {
		case wire.RoleKey.String():
			c.FindKeyLeader().Kill()
		case wire.RoleStorage.String():
			c.splitRandomPartition()
			c.isolateWithGateway(c.choosePartitionLeader())
			time.Sleep(failoverTime)
			c.Network.Heal()
		}
		c.waitForProgress(node.Name + " is upgraded")
		c.waitForRepair()
	}
	c.waitForExchanges("users are suspended at the new cluster version", 20, (*exchange).isSuspended)
	c.requireValidRecord(evidenceSuspendedRequests, evidenceCancellations, evidenceHeldVersions)
	c.RunCLI("backup", "restore", oldBackupID, "--all", "--yes")
	harness.RequireNoError(t, c.workload.reread(t.Context(), true))
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}

func TestPromisesHoldWithEmulatedTPMs(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{PartitionCount: 4, ExtraArguments: map[wire.Role][]string{wire.RoleKey: {"--round-interval", "1s"}}})
	keyNodes, emulators := cluster.ListNodes(wire.RoleKey), map[*harness.Node]*sealtest.Emulator{}
	harness.RequireNoError(t, os.MkdirAll(cluster.SealDirectory, 0o700)) // It stays empty.
	var devices []string
	for _, node := range keyNodes {
		emulators[node] = sealtest.StartEmulator(t)
		devices = append(devices, emulators[node].SocketPath)
		node.SetFlag("--seal-store", "tpm")
		node.SetFlag("--seal-dir", emulators[node].SocketPath)
		node.Command[slices.Index(node.Command, "--seal-dir")] = "--tpm-device"
	}
	c := startLoad(t, cluster, smallPurgeSize)

	stale := c.chooseMinority(0)[:2]
	harness.KillNodes(stale)
	for _, node := range stale {
		harness.CopyDirectory(t, node.DataDirectory, filepath.Join(c.oldDisks, node.Name))
		emulators[node].Restart()
	}
	c.waitForDetection("two key nodes and their TPMs are killed")
	c.waitForRepair()

	leader := c.FindKeyLeader()
	emulators[leader].Clear()
	c.waitForProgress("the leader's TPM is cleared")
	c.waitUntilSafeToStop(c.listOtherNodes(wire.RoleKey, leader)[:2]...)

	harness.KillNodes(keyNodes)
	harness.ApplyToNodes(keyNodes, func(node *harness.Node) { emulators[node].Restart() })
	c.StartNodes(append(c.listOtherNodes(wire.RoleKey, leader)[2:], leader)...)
	c.waitForProgress("all TPMs are killed, and a bare majority with the cleared one returns")
	c.waitForRepair()
	c.requireValidRecord(evidenceReportedOutages, evidenceRefusedStops)
	requireViolations(t, c.inspectDisks(devices...))
}

func TestPromisesHoldUnderOverload(t *testing.T) {
	t.Parallel()
	const floodClientCount, expectedRefusalCount = 1500, 2000
	c := startLoad(t, harness.New(t, harness.Options{
		KeyNodeCount: 3, PartitionCount: 4, ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--cpus", "1"}, wire.RoleStorage: {"--cpus", "1"}},
	}), smallPurgeSize)
	stopFlood := c.addClients(floodClientCount, retryDelay, c.workload.sendRandomRequest)
	c.waitForProgress("the flood starts")
	harness.ApplyToNodes(c.ListNodes(wire.RoleStorage), (*harness.Node).Pause)
	c.waitForExchanges("the gateways refuse the excess", expectedRefusalCount, func(e *exchange) bool { return e.Code == "SlowDown" })
	harness.ApplyToNodes(c.ListNodes(wire.RoleStorage), (*harness.Node).Resume)
	c.waitForWrites("the storage nodes resume")
	c.choosePartitionLeader().Kill()
	c.waitForProgress("a partition leader is killed during the overload")
	stopFlood()
	c.waitForRepair()
	c.requireValidRecord(evidenceSlowDowns)
}
