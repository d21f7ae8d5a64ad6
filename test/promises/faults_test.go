package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	allNodes, storageNodes := c.ListNodes(wire.AllRoles), c.ListNodes(wire.RoleStorage)
	firstBackupID := c.createBackup()
	for _, node := range c.ListNodes(wire.RoleKey | wire.RoleStorage) {
		node.Freeze()
		harness.CopyDirectory(t, node.DataDirectory, filepath.Join(c.oldDisks, node.Name))
		node.Resume()
	}

	paused := append(c.chooseMinority(0), c.GetNode("gateway-2"))
	harness.ApplyToNodes(paused, (*harness.Node).Pause)
	// This gateway keeps its cached keys and its connections to the storage nodes.
	c.Network.Partition([]*harness.Node{c.GetNode("gateway-3")}, c.ListNodes(wire.RoleKey))
	c.waitForProgress("a minority and a gateway are paused, and another gateway is cut off")
	harness.ApplyToNodes(paused, (*harness.Node).Resume)
	c.Network.Heal()
	c.waitForRepair()

	isolated := c.chooseMinority(1)
	c.isolateNodes(isolated...)
	c.recordOutage(outage{}, func() { c.waitForDetection("a minority is cut off") }, isolated...)
	c.Network.Heal()
	c.waitForRepair()

	c.isolateNodes(append(c.chooseMinority(2), c.GetNode("gateway-3"))...)
	c.waitForWrites("a minority is cut off together with a gateway")
	c.Network.Heal()
	c.waitForRepair()

	rolledBack := c.chooseMinority(3)
	harness.ApplyToNodes(rolledBack, (*harness.Node).Kill)
	c.waitForProgress("a minority is killed")
	for _, node := range rolledBack {
		c.removeDisk(node)
		harness.CopyDirectory(t, filepath.Join(c.oldDisks, node.Name), node.DataDirectory)
	}
	c.waitForRepair()
	c.waitForProgress("a minority returns with old disks")

	wiped := c.chooseMinority(4)
	harness.ApplyToNodes(wiped, (*harness.Node).Kill)
	harness.ApplyToNodes(wiped, c.removeDisk)
	harness.RequireNoError(t, os.Rename(wiped[0].SealDirectory, filepath.Join(c.oldDisks, "seal")))
	c.StartNodes(allNodes...)
	c.RunCLI("node", "confirm", wiped[0].Name)
	c.waitForRepair()
	c.waitForProgress("a minority returns with empty disks, and one node with an empty seal store")

	harness.ApplyToNodes(allNodes, (*harness.Node).Pause)
	harness.ApplyToNodes(allNodes, (*harness.Node).Kill)
	c.waitForRepair()
	c.waitForProgress("all nodes are killed and restarted")
	c.requireValidRecord(evidenceReportedOutages, evidenceRefusedStops, evidenceSuspendedRequests, evidenceCancellations, evidenceHolds, evidenceHeldVersions)

	lastBackupID := c.createBackup()
	harness.ApplyToNodes(storageNodes, (*harness.Node).Kill)
	harness.ApplyToNodes(storageNodes, c.removeDisk)
	harness.ApplyToNodes(storageNodes, (*harness.Node).Start)
	c.waitForCommand("backup", "restore", lastBackupID, "--all", "--dry-run") // It fails until the controller has noticed the empty disks.
	c.RunCLI("backup", "restore", lastBackupID, "--all", "--yes")
	c.RunCLI("backup", "restore", firstBackupID, "--all", "--yes")
	harness.RequireNoError(t, c.workload.reread(t.Context(), true))
	requireViolations(t, checkRecord(c.workload.history, c.trust))
	requireViolations(t, c.inspectDisks())
}

// TestPromisesHoldAcrossKeyLeaderChanges includes a deposed leader that is the only key
// node that one gateway reaches, while its successor acknowledges erasures.
func TestPromisesHoldAcrossKeyLeaderChanges(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	for range chooseRoundCount(10) {
		leader := c.FindKeyLeader()
		followers := c.listOtherNodes(wire.RoleKey, leader)
		c.Network.Partition([]*harness.Node{leader, c.GetNode("gateway-3")}, append(followers, c.GetNode("gateway-1"), c.GetNode("gateway-2")))
		// The next leader's fences would hide a key that the deposed leader released.
		c.Network.Partition(followers, c.ListNodes(wire.RoleStorage))
		c.waitForPurges("the key leader and a gateway are cut off from the other key nodes and gateways")
		c.Network.Heal()
		c.waitForRepair()

		leader = c.FindKeyLeader()
		leader.Pause()
		c.waitForPurges("the key leader is paused")
		leader.Resume()
		c.waitForRepair()

		leader = c.FindKeyLeader()
		leader.Kill()
		c.waitForPurges("the key leader is killed")
		harness.CopyDirectory(t, leader.DataDirectory, filepath.Join(c.oldDisks, leader.Name))
		c.waitForRepair()
	}
	c.requireValidRecord()
	requireViolations(t, c.inspectDisks())
}

func TestRestoreReplacesCachedObjects(t *testing.T) {
	t.Parallel()
	const userID = "halina"
	cluster := &loadedCluster{Cluster: harness.Start(t, harness.Options{GatewayCount: 1}), t: t}
	c := &client{credentials: credentials{cluster.AccessKey.ID, cluster.AccessKey.Secret}, endpoint: cluster.ListEndpoints()[0], history: newRecord()}
	requireDigests := func(expected map[string]string) {
		t.Helper()
		for name, digest := range expected {
			for range 4 {
				if e := c.retryRequest(t.Context(), operationGet, userID, name); e.Digest != digest || e.Defect != "" {
					t.Fatalf("%s: digest = %q with defect %q, expected %q", e, e.Digest, e.Defect, digest)
				}
			}
		}
	}
	writeAndRead := func(kind operation, note, photo []byte) map[string]string {
		digests := map[string]string{}
		for name, body := range map[string][]byte{"note": note, "photo": photo} {
			harness.WaitUntil(t, "the write of "+name+" succeeds", func() error {
				e := c.sendRequest(t.Context(), kind, userID, name, body)
				if digests[name] = e.Digest; !e.isSuccess() {
					return fmt.Errorf("%s %s", e, e.Error)
				}
				return nil
			})
		}
		requireDigests(digests)
		return digests
	}
	cluster.CreateUsers(userID)
	original := writeAndRead(operationPut, []byte("original"), generateText("original", 2<<20))
	backupID := cluster.createBackup()
	writeAndRead(operationPut, []byte("replaced"), generateText("replaced", 2<<20))
	cluster.RunCLI("backup", "restore", backupID, "--all", "--overwrite", "--yes")
	requireDigests(original)
	writeAndRead(operationDelete, nil, nil)
	cluster.RunCLI("backup", "restore", backupID, "--all", "--yes")
	requireDigests(original)
	cluster.EraseUsers(userID)
	cluster.RunCLI("backup", "restore", backupID, "--all", "--overwrite", "--yes")
	requireDigests(map[string]string{"note": absentDigest, "photo": absentDigest})
}

// TestCheckerReportsBrokenAssumptions does what the documents forbid: it copies
// the seal stores, and later rolls the whole cluster back.
func TestCheckerReportsBrokenAssumptions(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t)
	allNodes := c.ListNodes(wire.AllRoles)
	copies := map[string]string{c.Directory: filepath.Join(c.oldDisks, "cluster"), c.SealDirectory: filepath.Join(c.oldDisks, "seal")}
	harness.ApplyToNodes(allNodes, (*harness.Node).Pause)
	harness.ApplyToNodes(allNodes, (*harness.Node).Freeze)
	for original, duplicate := range copies {
		harness.CopyDirectory(t, original, duplicate)
	}
	harness.ApplyToNodes(allNodes, (*harness.Node).Resume)
	c.waitForProgress("the cluster is copied")
	c.waitForExchanges("users are suspended", 30, func(e *exchange) bool { return e.Operation == operationSuspend })
	c.requireValidRecord()

	logLine, err := json.Marshal(map[string][]byte{"body": getCommonBody(c.workload.history.Marker)})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(filepath.Join(c.oldDisks, "debug.log"), logLine, 0o600))
	requireViolations(t, c.inspectDisks(), promiseUnreadable, promiseCiphertext)

	for original, duplicate := range copies {
		harness.CopyDirectory(t, duplicate, original)
	}
	c.StartOnCopiedRepository()
	c.waitForRepair()
	harness.RequireNoError(t, c.workload.reread(t.Context(), false))
	requireViolations(t, checkRecord(c.workload.history, c.trust), promiseDurability, promiseUnreadable, promiseRacingWrite, promiseReceipt, promiseSuspension)
}
