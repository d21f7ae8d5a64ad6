package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// loadedCluster is a cluster under the checker's workload.
type loadedCluster struct {
	*harness.Cluster
	t        *testing.T
	workload *workload
	trust    *trustFile
	// oldDisks holds every data directory that was copied or replaced.
	oldDisks string
	stopLoad func() error
}

func choosePurgeSize() int {
	if harness.IsLongRun() {
		return maxPurgeSize
	}
	return 10
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	c := &loadedCluster{Cluster: harness.Start(t, harness.Options{GatewayCount: 3, Partitionable: true}), t: t, oldDisks: t.TempDir()}
	var err error
	c.trust, err = readTrust(c.TrustFile())
	harness.RequireNoError(t, err)
	c.workload = newWorkload(workloadConfig{
		credentials: credentials{c.AccessKey.ID, c.AccessKey.Secret}, endpoints: c.ListEndpoints(),
		trust: c.trust, clientsPerEndpoint: 3, purgeSize: choosePurgeSize(), finishTimeout: harness.Timeout,
	}, newRecord())
	loadContext, cancel := context.WithCancel(t.Context())
	loadResult := make(chan error)
	go func() { loadResult <- c.workload.run(t.Context(), loadContext.Done()) }()
	c.stopLoad = sync.OnceValue(func() error {
		cancel()
		return <-loadResult
	})
	t.Cleanup(func() {
		if _ = c.stopLoad(); t.Failed() {
			path := filepath.Join(os.TempDir(), "shredstore-record-"+c.workload.history.Marker+".json")
			t.Logf("the record is in %s (error: %v)", path, c.workload.history.writeFile(path))
		}
	})
	c.waitForProgress("the load starts")
	return c
}

// waitForWrites waits for acknowledgements of writes that begin after the call.
func (c *loadedCluster) waitForWrites(event string) {
	const expectedCount = 150
	c.t.Helper()
	start := readClock()
	c.t.Logf("%d: %s", start, event)
	harness.WaitUntil(c.t, "writes succeed after "+event, func() error {
		count := c.workload.history.countExchanges(func(e *exchange) bool { return e.Start > start && e.Operation == operationPut && e.isSuccess() })
		if count < expectedCount {
			return fmt.Errorf("%d writes were acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

// waitForProgress also waits for the receipt of a user who is created after the call.
func (c *loadedCluster) waitForProgress(event string) {
	c.t.Helper()
	firstIndex := len(c.workload.temporaryUsers.getItems())
	c.waitForWrites(event)
	harness.WaitUntil(c.t, "receipts are issued after "+event, func() error {
		if users := c.workload.temporaryUsers.getItems()[firstIndex:]; !slices.ContainsFunc(users, func(u *user) bool { return u.hasReceipt.Load() }) {
			return fmt.Errorf("none of %d new users has a receipt", len(users))
		}
		return nil
	})
}

func (c *loadedCluster) waitForPurges(event string) {
	const expectedCount = 10
	c.t.Helper()
	firstIndex := len(c.workload.purgedUsers.getItems())
	c.t.Logf("%d: %s", readClock(), event)
	harness.WaitUntil(c.t, "purges are acknowledged after "+event, func() error {
		if count := len(c.workload.purgedUsers.getItems()) - firstIndex; count < expectedCount {
			return fmt.Errorf("%d purges were acknowledged, expected %d", count, expectedCount)
		}
		return nil
	})
}

// chooseMinority returns the key leader, another key node and a storage node.
func (c *loadedCluster) chooseMinority(round int) []*harness.Node {
	keyNodes, storageNodes := c.ListNodes(wire.RoleKey), c.ListNodes(wire.RoleStorage)
	leader := c.FindKeyLeader()
	return []*harness.Node{leader, keyNodes[(slices.Index(keyNodes, leader)+1)%len(keyNodes)], storageNodes[round%len(storageNodes)]}
}

func applyToNodes(action func(*harness.Node), nodes []*harness.Node) {
	for _, node := range nodes {
		action(node)
	}
}

func (c *loadedCluster) isolateNodes(nodes ...*harness.Node) {
	c.Network.Partition(nodes, slices.DeleteFunc(c.ListNodes(wire.AllRoles), func(node *harness.Node) bool { return slices.Contains(nodes, node) }))
}

func (c *loadedCluster) removeDisk(node *harness.Node) {
	harness.RequireNoError(c.t, os.Rename(node.DataDirectory, filepath.Join(c.oldDisks, fmt.Sprint(node.Name, "-", readClock()))))
}

func (c *loadedCluster) waitForRepair() {
	c.t.Helper()
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	harness.WaitUntil(c.t, "the cluster is repaired", c.CheckRepaired)
}

func (c *loadedCluster) createBackup() string {
	var backup struct{ ID string }
	harness.RequireNoError(c.t, json.Unmarshal([]byte(c.RunCLI("backup", "create", "--json")), &backup))
	return backup.ID
}

// inspectDisks kills every node, and inspects all files that the nodes wrote.
func (c *loadedCluster) inspectDisks() *report {
	applyToNodes((*harness.Node).Kill, c.ListNodes(wire.AllRoles))
	result, err := inspectFiles(c.t.Context(), c.workload.history, c.Executable, []string{c.Directory, c.SealDirectory, c.oldDisks})
	harness.RequireNoError(c.t, err)
	return result
}

func requireViolations(t *testing.T, result *report, expected ...promise) {
	t.Helper()
	if violated := result.listViolatedPromises(); !slices.Equal(violated, expected) {
		t.Fatalf("violated promises = %v, expected %v\n%s", violated, expected, result)
	}
	if len(expected) == 0 {
		t.Logf("\n%s", result)
	}
}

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
	applyToNodes((*harness.Node).Pause, paused)
	// This gateway keeps its cached keys and its connections to the storage nodes.
	c.Network.Partition([]*harness.Node{c.GetNode("gateway-3")}, c.ListNodes(wire.RoleKey))
	c.waitForProgress("a minority and a gateway are paused, and another gateway is cut off")
	applyToNodes((*harness.Node).Resume, paused)
	c.Network.Heal()
	c.waitForRepair()

	c.isolateNodes(c.chooseMinority(1)...)
	c.waitForProgress("a minority is cut off")
	c.Network.Heal()
	c.waitForRepair()

	c.isolateNodes(append(c.chooseMinority(2), c.GetNode("gateway-3"))...)
	c.waitForWrites("a minority is cut off together with a gateway")
	c.Network.Heal()
	c.waitForRepair()

	rolledBack := c.chooseMinority(3)
	applyToNodes((*harness.Node).Kill, rolledBack)
	c.waitForProgress("a minority is killed")
	for _, node := range rolledBack {
		c.removeDisk(node)
		harness.CopyDirectory(t, filepath.Join(c.oldDisks, node.Name), node.DataDirectory)
	}
	c.waitForRepair()
	c.waitForProgress("a minority returns with old disks")

	wiped := c.chooseMinority(4)
	applyToNodes((*harness.Node).Kill, wiped)
	applyToNodes(c.removeDisk, wiped)
	harness.RequireNoError(t, os.Rename(wiped[0].SealDirectory, filepath.Join(c.oldDisks, "seal")))
	c.StartNodes(allNodes...)
	c.RunCLI("node", "confirm", wiped[0].Name)
	c.waitForRepair()
	c.waitForProgress("a minority returns with empty disks, and one node with an empty seal store")

	applyToNodes((*harness.Node).Pause, allNodes)
	applyToNodes((*harness.Node).Kill, allNodes)
	c.waitForRepair()
	c.waitForProgress("all nodes are killed and restarted")
	harness.RequireNoError(t, c.stopLoad())
	requireViolations(t, checkRecord(c.workload.history, c.trust))

	lastBackupID := c.createBackup()
	applyToNodes((*harness.Node).Kill, storageNodes)
	applyToNodes(c.removeDisk, storageNodes)
	applyToNodes((*harness.Node).Start, storageNodes)
	harness.WaitUntil(t, "the controller has noticed the empty disks", func() error {
		if result := c.TryCLI("backup", "restore", lastBackupID, "--all", "--dry-run"); result.ExitCode != 0 {
			return fmt.Errorf("dry run of the restore: %+v", result)
		}
		return nil
	})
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
	c, roundCount := startLoadedCluster(t), 1
	if harness.IsLongRun() {
		roundCount = 10
	}
	for range roundCount {
		leader := c.FindKeyLeader()
		followers := slices.DeleteFunc(c.ListNodes(wire.RoleKey), func(node *harness.Node) bool { return node == leader })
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
	harness.RequireNoError(t, c.stopLoad())
	requireViolations(t, checkRecord(c.workload.history, c.trust))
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
	applyToNodes((*harness.Node).Pause, allNodes)
	applyToNodes((*harness.Node).Freeze, allNodes)
	for original, duplicate := range copies {
		harness.CopyDirectory(t, original, duplicate)
	}
	applyToNodes((*harness.Node).Resume, allNodes)
	c.waitForProgress("the cluster is copied")
	harness.RequireNoError(t, c.stopLoad())
	requireViolations(t, checkRecord(c.workload.history, c.trust))

	logLine, err := json.Marshal(map[string][]byte{"body": getCommonBody(c.workload.history.Marker)})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(filepath.Join(c.oldDisks, "debug.log"), logLine, 0o600))
	requireViolations(t, c.inspectDisks(), promiseUnreadable, promiseCiphertext)

	for original, duplicate := range copies {
		harness.CopyDirectory(t, duplicate, original)
	}
	c.waitForRepair()
	harness.RequireNoError(t, c.workload.reread(t.Context(), false))
	requireViolations(t, checkRecord(c.workload.history, c.trust), promiseDurability, promiseUnreadable, promiseRacingWrite, promiseReceipt)
}
