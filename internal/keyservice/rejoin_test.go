package keyservice

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func copyDirectory(t testing.TB, source, destination string) {
	t.Helper()
	testutil.RequireNoError(t, os.RemoveAll(destination))
	testutil.RequireNoError(t, os.CopyFS(destination, os.DirFS(source)))
}

func damageFiles(t testing.TB, pattern string) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("pattern %s matches no file: %v", pattern, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		content[20] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
}

func (c *testCluster) readRecord(node *testNode) *membership.NodeRecord {
	file, err := openRecordFile(node.dataDirectory, c.settings, node.name)
	testutil.RequireNoError(c.t, err)
	return file.Get()
}

// waitForRefusal waits until calls fail with a message that contains expected.
func (c *testCluster) waitForRefusal(expected string) {
	c.t.Helper()
	var callTimeout time.Duration
	testutil.WaitUntil(c.t, testTimeout, "the key nodes say "+expected, func() bool {
		callTimeout += 100 * time.Millisecond // A call that ends before any reply has no message.
		ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
		defer cancel()
		_, err := c.client.CheckUsers(ctx, []string{"halina"})
		requireErrorClass(c.t, err, wire.ErrUnavailable)
		return strings.Contains(err.Error(), expected)
	})
}

// nodeFaults each damage a stopped node.
var nodeFaults = map[string]func(c *testCluster, node *testNode){
	"empty data directory": func(c *testCluster, node *testNode) {
		testutil.RequireNoError(c.t, os.RemoveAll(node.dataDirectory))
	},
	"damaged record": func(c *testCluster, node *testNode) {
		damageFiles(c.t, filepath.Join(node.dataDirectory, recordFileName))
	},
	"damaged table": func(c *testCluster, node *testNode) {
		damageFiles(c.t, filepath.Join(node.dataDirectory, "*", database.DirectoryName, "*"+database.TableExtension))
	},
	"rollback that the seal store shows": func(c *testCluster, node *testNode) {
		c.rollBackAcross(node, func() { c.eraseUser("erased-meanwhile") })
	},
	"rollback that only peers show": func(c *testCluster, node *testNode) {
		c.rollBackAcross(node, func() { c.createUser("created-meanwhile") })
	},
	"empty seal store": func(_ *testCluster, node *testNode) { node.device = &sealtest.Device{} },
	"empty data directory and seal store": func(c *testCluster, node *testNode) {
		node.device = &sealtest.Device{}
		testutil.RequireNoError(c.t, os.RemoveAll(node.dataDirectory))
	},
	"lost seal key": func(c *testCluster, node *testNode) {
		store := c.openStore(node)
		for _, key := range store.ListKeys() {
			testutil.RequireNoError(c.t, store.DestroyKey(key.ID))
		}
	},
}

// rollBackAcross runs the stopped node during change, then restores its directory.
func (c *testCluster) rollBackAcross(node *testNode, change func()) {
	saved := c.t.TempDir()
	copyDirectory(c.t, node.dataDirectory, saved)
	c.startNodes(node)
	c.waitUntilHealthy(c.nodes...)
	change()
	testutil.WaitUntil(c.t, testTimeout, "a peer has recorded the second boot", func() bool {
		return c.readRecord(c.nodes[1]).Watermarks[wire.NewNodeID(node.name)].Position.BootCount > 1
	})
	c.stopNodes(node)
	copyDirectory(c.t, saved, node.dataDirectory)
}

func TestDamagedNodeRejoins(t *testing.T) {
	t.Parallel()
	for name, damageNode := range nodeFaults {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startCluster(t, 3)
				storageID := c.createUser("marek")
				c.createUser("halina")
				c.eraseUser("halina")
				c.waitUntilHealthy(c.nodes...)
				damaged := c.nodes[0]
				c.stopNodes(damaged)
				damageNode(c, damaged)
				c.startNodes(damaged)
				c.confirmAfterSealFault(name, damaged)
				testutil.WaitUntil(t, testTimeout, "the node has a new replica", func() bool {
					file, _ := openRecordFile(damaged.dataDirectory, c.settings, damaged.name)
					return file.Get().Replica.Generation() > 0
				})
				c.waitUntilHealthy(c.nodes...)

				// The bare majority that remains needs the vote, share and signature of the node.
				c.stopNodes(c.nodes...)
				c.startNodes(c.nodes[:2]...)
				c.requireLive("marek", storageID)
				c.requireErased("halina")
				c.waitForReceipt("halina")
				c.eraseUser("marek")
			})
		})
	}
}

func TestWrongSealMountWithoutQuorumDestroysNothing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID := c.createUser("marek")
		c.waitUntilHealthy(c.nodes...)
		c.stopNodes(c.nodes...)
		var devices []*sealtest.Device
		for _, node := range c.nodes {
			devices, node.device = append(devices, node.device), &sealtest.Device{}
		}
		c.startNodes(c.nodes...)
		c.waitForRefusal("check its mount")
		c.stopNodes(c.nodes...)
		for index, node := range c.nodes {
			node.device = devices[index]
		}
		c.startNodes(c.nodes...)
		c.requireLive("marek", storageID)
	})
}

func TestEmptyDataDirectoriesDoNotCreateANewCluster(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.waitUntilHealthy(c.nodes...)
		c.stopNodes(c.nodes...)
		before := c.nodes[0].device.Clone()
		c.removeDataDirectories(c.nodes...)
		c.startNodes(c.nodes...)
		c.waitForRefusal("key-service recover")
		c.stopNodes(c.nodes...)
		if !reflect.DeepEqual(c.nodes[0].device.Clone(), before) {
			t.Fatal("the seal store changed")
		}
	})
}

func TestDeadNodeIsReplacedByAnotherName(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		storageID := c.createUser("marek")
		c.waitUntilHealthy(c.nodes...)
		outgoing, incoming := c.nodes[0], c.addNode()
		c.stopNodes(outgoing)
		incoming.replaces = outgoing.name
		c.startNodes(incoming)
		c.waitUntilHealthy(c.nodes[1:]...)

		c.startNodes(outgoing)
		testutil.WaitUntil(t, testTimeout, "the returning node has retired", func() bool { return c.readRecord(outgoing).IsRetired })
		c.stopNodes(c.nodes...)
		if _, hasSigningKey := c.openStore(outgoing).Identity(); hasSigningKey {
			t.Fatal("the retired node kept its signing key")
		}
		c.startNodes(c.nodes[2:]...)
		c.requireLive("marek", storageID)
		c.eraseUser("marek")
	})
}

func TestIsolatedLeaderServesNoErasedKey(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		c.waitUntilHealthy(c.nodes...)
		deposed := c.findLeader()
		staleGateway := c.network.AddEndpoint("gateway-2", wire.RoleGateway)
		for _, node := range c.nodes {
			if node != deposed {
				c.network.Cut(wire.NewNodeID(node.name), wire.NewNodeID(deposed.name))
				c.network.Cut(wire.NewNodeID(node.name), staleGateway.ID())
			}
		}
		c.requestErasures("halina")
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := keyclient.New(staleGateway).LookupKey(ctx, "halina")
		requireErrorClass(t, err, wire.ErrUnavailable)
		c.waitForReceipt("halina")
		c.network.Heal()
		c.waitUntilHealthy(c.nodes...)
		c.requireErased("halina")
	})
}
