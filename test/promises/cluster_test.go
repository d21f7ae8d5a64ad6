package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

const smallPurgeSize = 10

func choosePurgeSize() int {
	if harness.IsLongRun() {
		return maxPurgeSize
	}
	return smallPurgeSize
}

func chooseRoundCount(longRunCount int) int {
	if harness.IsLongRun() {
		return longRunCount
	}
	return 1
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	return startLoad(t, harness.New(t, harness.Options{GatewayCount: 3, Partitionable: true}), choosePurgeSize())
}

// startLoad starts the nodes of cluster that are not running, and then the workload.
func startLoad(t *testing.T, cluster *harness.Cluster, purgeSize int) *loadedCluster {
	c := &loadedCluster{Cluster: cluster, t: t, oldDisks: t.TempDir()}
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, c.WriteClientFiles(t.Context()))
	metricsURLs := map[string]string{}
	for _, node := range c.ListNodes(wire.AllRoles) {
		metricsURLs[node.Name] = node.MetricsURL
	}
	var err error
	c.trust, err = readTrust(c.TrustFile())
	harness.RequireNoError(t, err)
	c.workload = newWorkload(workloadConfig{
		credentials: credentials{c.AccessKey.ID, c.AccessKey.Secret}, endpoints: c.ListEndpoints(),
		trust: c.trust, clientsPerEndpoint: 3, purgeSize: purgeSize, finishTimeout: harness.Timeout, metricsURLs: metricsURLs,
		spansUpgrade: c.ListNodes(wire.RoleGateway)[0].RunsEarlierRelease(),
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

// addClients runs sendRequests in clientCount further goroutines of each gateway, until stop is called.
func (c *loadedCluster) addClients(clientCount int, interval time.Duration, sendRequests func(context.Context, *client)) (stop func()) {
	running, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	for _, gatewayClient := range slices.Repeat(c.workload.clients, clientCount) {
		clients.Go(func() {
			for ; running.Err() == nil; time.Sleep(interval) {
				sendRequests(c.t.Context(), gatewayClient)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// waitForExchanges waits for expectedCount matching exchanges that begin after the call.
func (c *loadedCluster) waitForExchanges(condition string, expectedCount int, isMatch func(*exchange) bool) {
	c.t.Helper()
	start := readClock()
	c.t.Logf("%d: waiting until %s", start, condition)
	harness.WaitUntil(c.t, condition, func() error {
		count := c.workload.history.countExchanges(func(e *exchange) bool { return e.Start > start && isMatch(e) })
		if count < expectedCount {
			return fmt.Errorf("%d exchanges match, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (c *loadedCluster) waitForWrites(event string) {
	const expectedCount = 150
	c.t.Helper()
	c.waitForExchanges("writes succeed after "+event, expectedCount, func(e *exchange) bool { return e.Operation == operationPut && e.isSuccess() })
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

func (c *loadedCluster) listOtherNodes(roles wire.Role, excluded ...*harness.Node) []*harness.Node {
	return slices.DeleteFunc(c.ListNodes(roles), func(node *harness.Node) bool { return slices.Contains(excluded, node) })
}

func (c *loadedCluster) isolateNodes(nodes ...*harness.Node) {
	c.Network.Partition(nodes, c.listOtherNodes(wire.AllRoles, nodes...))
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
func (c *loadedCluster) inspectDisks(tpmDevices ...string) *report {
	harness.ApplyToNodes(c.ListNodes(wire.AllRoles), (*harness.Node).Kill)
	result, err := inspectFiles(c.t.Context(), c.workload.history, c.Executable, []string{c.Directory, c.SealDirectory, c.oldDisks}, tpmDevices)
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

// requireValidRecord ends the load, and requires no violation and each of expectedEvidence.
func (c *loadedCluster) requireValidRecord(expectedEvidence ...string) {
	c.t.Helper()
	if err := c.stopLoad(); err != nil {
		c.t.Error(err)
	}
	result := checkRecord(c.workload.history, c.trust)
	requireViolations(c.t, result)
	for _, evidence := range expectedEvidence {
		if !strings.Contains(result.String(), evidence) {
			c.t.Errorf("the record has no %s", evidence)
		}
	}
}

func (c *loadedCluster) splitRandomPartition() {
	partitions := c.ListPartitions()
	c.SplitPartition(partitions[rand.N(len(partitions))].ID)
}

// recordOutage declares that nodes, whose /healthz may still answer, have failed throughout the call of wait.
func (c *loadedCluster) recordOutage(template outage, wait func(), nodes ...*harness.Node) {
	template.Start = readClock()
	wait()
	for _, node := range nodes {
		template.Node, template.End = node.Name, readClock()
		c.workload.history.addOutage(template)
	}
}

// waitForDetection is waitForProgress, but lasts until `status` must have noticed a fault that preceded the call.
func (c *loadedCluster) waitForDetection(event string) {
	c.t.Helper()
	deadline := time.Now().Add(detectionTime + 4*time.Second)
	c.waitForProgress(event)
	time.Sleep(time.Until(deadline))
}

func (c *loadedCluster) waitUntilSafeToStop(nodes ...*harness.Node) {
	c.t.Helper()
	arguments := []string{"node", "safe-to-stop", "--check-only"}
	for _, node := range nodes {
		arguments = append(arguments, node.Name)
	}
	c.waitForCommand(arguments...)
}

func (c *loadedCluster) waitForCommand(arguments ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, fmt.Sprint(arguments, " succeeds"), func() error {
		if result := c.TryCLI(arguments...); result.ExitCode != 0 {
			return fmt.Errorf("result = %+v", result)
		}
		return nil
	})
}
