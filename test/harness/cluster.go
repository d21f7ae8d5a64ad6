// Package harness runs clusters of real shredstore processes for tests. Each
// cluster has its own range of loopback addresses and each node its own IP, so
// tests can run in parallel.
package harness

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/devcluster"
	"github.com/harbornote/shredstore/test/scheduler"
)

const (
	// Timeout bounds every wait. It is generous because tests assert no speed.
	Timeout = 2 * time.Minute

	// maxLongRunClusterCount bounds the disk usage of a long run, in which a cluster needs about 4 GB.
	maxLongRunClusterCount = 2
	failureLogBytes        = 3000

	reservationPort = "6999"
	nodePort        = "7000"
	proxyPort       = "7001"
	metricsPort     = "7002"
	s3Port          = "7003"
)

// hostOctets holds the inclusive range of the last IP octet of each role's nodes.
var hostOctets = map[wire.Role]struct{ first, last int }{
	wire.RoleKey: {11, 40}, wire.RoleGateway: {41, 60}, wire.RoleStorage: {61, 255},
}

// Options configure Start. The zero value gives 5 key nodes, 3 storage nodes
// and 2 gateways.
type Options struct {
	KeyNodeCount, StorageNodeCount, GatewayCount, PartitionCount int
	// Executable runs the nodes and commands. It defaults to a binary built from this tree.
	Executable string
	// DiskCount is the number of blob directories of each storage node.
	DiskCount int
	// HTTPS makes the gateways serve TLS; see Layout.CertificateFile.
	HTTPS bool
	// BackupRepository defaults to a directory inside the cluster's.
	BackupRepository string
	// ExtraArguments are appended to the serve command of each node of a role.
	ExtraArguments map[wire.Role][]string
	// Partitionable routes traffic between nodes through Cluster.Network.
	Partitionable bool
	// ZoneRoundTrip delays the traffic between nodes of different zones. It needs Partitionable.
	ZoneRoundTrip time.Duration
}

// Cluster is a running cluster. Its nodes are named key-1, storage-1,
// gateway-1 and so on. Methods that can fail end the test.
type Cluster struct {
	*devcluster.Layout
	// Client has every permission and fails over between the gateways.
	Client *client.Client
	// Network is nil unless Options.Partitionable is set.
	Network *Network

	t        testing.TB
	ipPrefix string
	mu       sync.Mutex
	nodes    []*Node
}

// Start returns a cluster that serves requests. It is killed, and its files are
// removed, when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	RequireNoError(t, c.WriteClientFiles(t.Context()))
	return c
}

// New is like Start, but starts no process and writes no trust file.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	ReserveMachine(t)
	c := &Cluster{t: t, ipPrefix: reserveIPPrefix(t)}
	if options.Partitionable {
		c.Network = newNetwork(t, options.ZoneRoundTrip)
	}
	if options.Executable == "" {
		options.Executable = GetExecutable(t)
	}
	directory := t.TempDir()
	var err error
	c.Layout, err = devcluster.Prepare(devcluster.Options{
		Directory: filepath.Join(directory, "cluster"), SealDirectory: filepath.Join(directory, "seal"),
		Executable: options.Executable, GetAddresses: c.getAddresses, HTTPS: options.HTTPS, DiskCount: options.DiskCount,
		KeyNodeCount: options.KeyNodeCount, StorageNodeCount: options.StorageNodeCount,
		GatewayCount: options.GatewayCount, PartitionCount: options.PartitionCount,
		BackupRepository: options.BackupRepository, ExtraArguments: options.ExtraArguments,
	})
	RequireNoError(t, err)
	c.Client, err = c.NewClient()
	RequireNoError(t, err)
	t.Cleanup(c.shutDown)
	for _, spec := range c.Layout.ListNodes() {
		role, err := wire.ParseRole(spec.Role)
		RequireNoError(t, err)
		c.AddNode(role)
	}
	return c
}

// ReserveMachine waits until the machine has the resources for the cluster of t. New calls it.
func ReserveMachine(t testing.TB) {
	t.Helper()
	if IsLongRun() {
		scheduler.ReserveAtLeast(t, float64(runtime.NumCPU())/maxLongRunClusterCount)
	} else {
		scheduler.Reserve(t)
	}
}

// reserveIPPrefix returns the first three octets of a loopback range that no
// other test uses.
func reserveIPPrefix(t testing.TB) string {
	var prefix string
	WaitUntil(t, "a loopback range is free", func() error {
		prefix = fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(256))
		listener, err := net.Listen("tcp", net.JoinHostPort(prefix+"1", reservationPort))
		if err == nil {
			t.Cleanup(func() { _ = listener.Close() })
		}
		return err
	})
	return prefix
}

func (c *Cluster) getIP(role wire.Role, index int) string {
	octets := hostOctets[role]
	if maxNodeCount := octets.last - octets.first + 1; index >= maxNodeCount {
		c.t.Fatalf("%v node %d has no address: a test cluster has at most %d nodes of that role", role, index+1, maxNodeCount)
	}
	return fmt.Sprint(c.ipPrefix, octets.first+index)
}

func (c *Cluster) getAddresses(_ *devcluster.Layout, role wire.Role, index int) devcluster.Addresses {
	host := c.getIP(role, index) + ":"
	addresses := devcluster.Addresses{Listen: host + nodePort, Metrics: host + metricsPort, S3: host + s3Port}
	if c.Network != nil {
		addresses.Advertise = host + proxyPort
	}
	return addresses
}

// AddNode describes one more node of role. It does not start it.
func (c *Cluster) AddNode(role wire.Role) *Node {
	index := len(c.ListNodes(role))
	node := &Node{NodeSpec: c.DescribeNode(role, index), IP: c.getIP(role, index), role: role, t: c.t}
	if c.Network != nil {
		c.Network.addNode(node)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

// ListNodes returns the nodes, running or not, that have one of roles.
func (c *Cluster) ListNodes(roles wire.Role) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return node.role&roles == 0 })
}

// GetNode returns the node called name.
func (c *Cluster) GetNode(name string) *Node {
	c.t.Helper()
	nodes := c.ListNodes(wire.AllRoles)
	index := slices.IndexFunc(nodes, func(node *Node) bool { return node.Name == name })
	if index < 0 {
		c.t.Fatalf("no node is called %q", name)
	}
	return nodes[index]
}

// StartNodes starts those of nodes that are not running, and waits until all
// of nodes are ready.
func (c *Cluster) StartNodes(nodes ...*Node) {
	c.t.Helper()
	var processes []*devcluster.Process
	for _, node := range nodes {
		node.Start()
		processes = append(processes, node.process.Load())
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	RequireNoError(c.t, devcluster.WaitUntilReady(ctx, processes, io.Discard))
}

func (c *Cluster) shutDown() {
	c.Client.Close()
	nodes := c.ListNodes(wire.AllRoles)
	KillNodes(nodes)
	ApplyToNodes(nodes, (*Node).reportPanic)
	if c.t.Failed() {
		c.reportLogs()
	}
}

// reportLogs prints the end of each log, and keeps the whole logs.
func (c *Cluster) reportLogs() {
	for _, node := range c.ListNodes(wire.AllRoles) {
		tail := node.ReadLogTail()
		c.t.Logf("end of the log of %s:\n%s", node.Name, tail[max(len(tail)-failureLogBytes, 0):])
	}
	directory, err := os.MkdirTemp("", "shredstore-test-logs-")
	if err == nil && os.CopyFS(directory, os.DirFS(filepath.Join(c.Directory, "logs"))) == nil {
		c.t.Logf("whole logs are in %s", directory)
	}
}
