package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// mixedVersionDuration is how long each mix of versions serves the load.
const mixedVersionDuration = 2 * time.Second

// startCheckedLoad repeats a short benchmark, which checks every answer and receipt,
// until stop is called.
func startCheckedLoad(t *testing.T, cluster *harness.Cluster, executable string) (stop func()) {
	var isStopped atomic.Bool
	var runs sync.WaitGroup
	runs.Go(func() {
		for !isStopped.Load() && !t.Failed() {
			output, err := cluster.NewCommand(executable, "bench", "--users", "2000", "--rate", "500", "--read-fraction", "0.5",
				"--size", "100..200KiB", "--erasure-rate", "10", "--signup-rate", "5", "--list-rate", "5",
				"--warmup", "0s", "--duration", "30s").CombinedOutput()
			if t.Logf("%s bench:\n%s", executable, output); err != nil {
				t.Errorf("%s bench: %v", executable, err)
			}
		}
	})
	return func() {
		isStopped.Store(true)
		runs.Wait()
	}
}

func getClusterVersion(t *testing.T, cluster *harness.Cluster) (version wire.ClusterVersion) {
	harness.WaitUntil(t, "status answers", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		version = wire.ClusterVersion(status.ClusterVersion)
		return err
	})
	return version
}

// waitForCurrentVersion returns once the controller and the key service have the newest version.
func waitForCurrentVersion(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, "the cluster version is current", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		var keyStatus keyapi.Status
		if err == nil {
			err = json.Unmarshal(status.KeyService, &keyStatus)
		}
		if err == nil && min(wire.ClusterVersion(status.ClusterVersion), keyStatus.ClusterVersion) != wire.MaxClusterVersion {
			err = fmt.Errorf("the controller has version %d and the key service %d", status.ClusterVersion, keyStatus.ClusterVersion)
		}
		return err
	})
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, harness.Version4Release, wire.ClusterVersion4)
}

func TestRollingUpgradeFromVersion5FailsNoRequest(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, harness.Version5Release, wire.ClusterVersion5)
}

func testRollingUpgrade(t *testing.T, release *harness.Release, releaseVersion wire.ClusterVersion) {
	cluster := release.Start(t, harness.Options{ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--drain-delay", "3s"}}})
	defer startCheckedLoad(t, cluster, release.GetExecutable(t))()
	defer startCheckedLoad(t, cluster, cluster.Executable)()
	load := startWorkload(t, cluster)
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		time.Sleep(mixedVersionDuration)
		load.waitForProgress()
		if version := getClusterVersion(t, cluster); version != releaseVersion {
			t.Fatalf("cluster version = %d before the upgrade of %s, expected %d", version, node.Name, releaseVersion)
		}
		load.stopNodeSafely(node)
		node.UseCurrentRelease()
		cluster.StartNodes(node)
		t.Logf("upgraded %s at %s", node.Name, time.Now().Format(time.TimeOnly))
	}
	waitForCurrentVersion(t, cluster)
	time.Sleep(mixedVersionDuration)
	load.stopAndAssertNoFailure()
}

func waitForLog(t *testing.T, node *harness.Node, expected string) {
	t.Helper()
	harness.WaitUntil(t, node.Name+" logs "+expected, func() error {
		if !bytes.Contains(node.ReadLogTail(), []byte(expected)) {
			return errors.New("not in the log")
		}
		return nil
	})
}

func TestOldReleaseIsRefusedAfterUpgrade(t *testing.T) {
	t.Parallel()
	const refusal = "upgrade the node"
	cluster := harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3})
	keyNodes, storageNode, pausedGateway := cluster.ListNodes(wire.RoleKey), cluster.GetNode("storage-3"), cluster.GetNode("gateway-2")
	cluster.GatewayCount = 1
	cluster.SetAccessKey(cluster.AccessKey.ID, cluster.AccessKey.Secret)
	cluster.CreateUsers("halina")
	pausedGateway.Pause()
	upgraded := slices.DeleteFunc(cluster.ListNodes(wire.AllRoles), func(node *harness.Node) bool { return node == pausedGateway })
	harness.KillNodes(upgraded)
	harness.ApplyToNodes(upgraded, (*harness.Node).UseCurrentRelease)
	cluster.StartNodes(slices.DeleteFunc(upgraded, func(node *harness.Node) bool { return node == storageNode })...)
	for range 3 {
		if version := getClusterVersion(t, cluster); version != wire.ClusterVersion4 {
			t.Fatalf("cluster version = %d while %s is down, expected 4", version, storageNode.Name)
		}
		time.Sleep(time.Second)
	}
	cluster.StartNodes(storageNode)
	waitForCurrentVersion(t, cluster)

	// The paused gateway has a valid certificate, but no cached key.
	pausedGateway.Resume()
	oldClient := cluster.NewS3Client(1, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	if err := oldClient.Put(t.Context(), "halina", "note", []byte("text")); err == nil {
		t.Error("a gateway of the previous release accepted a write")
	}
	for _, node := range []*harness.Node{cluster.AddNode(wire.RoleGateway), storageNode, keyNodes[0]} {
		node.Kill()
		node.UseRelease(harness.Version4Release)
		if node == keyNodes[0] { // The old release could not read the converted files.
			harness.RequireNoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".upgraded"))
		}
		node.Start()
		waitForLog(t, node, refusal)
		if node.IsReady(t.Context()) {
			t.Errorf("%s is ready with the previous release", node.Name)
		}
		node.Kill()
		node.UseCurrentRelease()
	}
	harness.RequireNoError(t, errors.Join(os.RemoveAll(keyNodes[0].DataDirectory), os.Rename(keyNodes[0].DataDirectory+".upgraded", keyNodes[0].DataDirectory)))
	pausedGateway.Kill()
	cluster.StartNodes(keyNodes[0], storageNode)

	// A rebuilt controller has the version at once, although a storage node is down.
	cluster.RunCLI("backup", "create")
	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	for _, node := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
		cluster.RunCLI("key-service", "recover", "--token-file", filepath.Join(cluster.Directory, "tokens", "key.token"),
			"--data-dir", node.DataDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory)
	}
	cluster.StartNodes(append(keyNodes, cluster.GetNode("storage-1"), cluster.GetNode("storage-2"), cluster.GetNode("gateway-1"))...)
	if version := getClusterVersion(t, cluster); version != wire.MaxClusterVersion {
		t.Errorf("cluster version = %d after a recovery, expected %d", version, wire.MaxClusterVersion)
	}
}
