package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/faults/workload"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// These are in the cluster's directory.
	machinesDirectory   = "machines"
	repositoryDirectory = "repository"
	logFileName         = "nodes.log"

	// loadSlowdown makes each worker send about five requests in a virtual second.
	loadSlowdown = 25
	// An object of photoBytes is stored in a volume, and one of noteBytes in its record.
	noteBytes, photoBytes = 1 << 10, 70 << 10
)

var clientIP = netip.AddrFrom4([4]byte{127, 2, 0, 1})

// layout describes a cluster. Zero fields select 5 key nodes, 3 storage nodes, 2 gateways and 4 partitions.
type layout struct {
	keyNodeCount, storageNodeCount, gatewayCount, partitionCount int
	// retainedKeyLogBytes, if small, makes a returning key node need a snapshot.
	retainedKeyLogBytes int64
	// storageSegmentBytes, if small, makes the logs of storage nodes change segments often.
	storageSegmentBytes int64
	// startDelay is the time after midnight UTC of 1 January 2000 at which the cluster is created.
	startDelay time.Duration
}

// cluster is the state of one scenario. Only the scenario's goroutine may use random and add machines.
type cluster struct {
	t         *testing.T
	directory string
	random    *rand.Rand
	network   *simnet.Network
	machines  []*machine
	// admin uses all gateways, and retries.
	admin *client.Client
	// load runs from the start. Its clients record a history, which the end of the scenario checks.
	load *workload.Workload
	// archivedUsers are compared before and after restoreRecoveryPoint.
	archivedUsers []*archivedUsers
	// allowsExits means that a node may exit by itself, as it may after a disk error.
	allowsExits atomic.Bool
	// faultGeneration counts the calls of endFaults.
	faultGeneration atomic.Int64
	// bodyCount starts at the seed, and selects the size of each body of putNotes.
	bodyCount atomic.Uint64
	// deviceUserIDs are the users of newDevice.
	deviceUserIDs []string

	tokens        node.Tokens
	target        workload.Target
	verifier      *receipt.Verifier
	clientSockets *simnet.Process
	monitor       *http.Client
	log           *os.File
	startedAt     time.Time
}

func startCluster(t *testing.T, directory string, seed uint64, layout layout) *cluster {
	time.Sleep(layout.startDelay)
	c := &cluster{t: t, directory: directory, random: rand.New(rand.NewPCG(seed, 1)), network: simnet.New(), startedAt: time.Now()}
	c.log = testutil.RequireValue(os.OpenFile(filepath.Join(directory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	c.bodyCount.Store(seed)
	c.clientSockets = c.network.StartProcess(clientIP)
	c.monitor = c.newHTTPClient()
	c.monitor.Timeout = time.Second
	c.target = workload.Target{
		AccessKey: wire.GenerateAccessKey(wire.AllPermissions), WritePercents: []int{0, 50, 70}, Slowdown: loadSlowdown,
		NewHTTPClient:   func() (*http.Client, error) { return c.newHTTPClient(), nil },
		RestartGateways: c.restartGateways, VerifyReceipt: c.verifyReceipt,
	}
	c.createMachines(layout)
	t.Cleanup(func() { forEach(c.machines, (*machine).kill) })
	var endpoints []string
	for _, gateway := range c.listMachines(wire.RoleGateway) {
		endpoints = append(endpoints, "http://"+gateway.config.Gateway.S3Address)
		c.target.Gateways = append(c.target.Gateways, workload.Gateway{Name: gateway.name, URL: endpoints[len(endpoints)-1], IsRunning: gateway.isRunning})
	}
	c.admin = c.newAdminClient(endpoints...)
	c.waitForRepair()
	trust := testutil.RequireValue(c.admin.GetTrust(t.Context()))
	c.verifier = receipt.NewVerifier(testutil.RequireValue(receipt.ParseTrust(trust)))
	c.load = workload.StartOn(t, c.target, seed)
	c.logEvent("the load has started")
	return c
}

func (c *cluster) createMachines(layout layout) {
	counts := map[wire.Role]int{
		wire.RoleKey: cmp.Or(layout.keyNodeCount, 5), wire.RoleStorage: cmp.Or(layout.storageNodeCount, 3), wire.RoleGateway: cmp.Or(layout.gatewayCount, 2),
	}
	settings := wire.ClusterSettings{
		Region: node.DefaultRegion, InitialStorageNodes: counts[wire.RoleStorage], PartitionCount: cmp.Or(layout.partitionCount, 4),
		BackupRepository: filepath.Join(c.directory, repositoryDirectory),
	}
	for index := range counts[wire.RoleKey] {
		settings.KeyNodes = append(settings.KeyNodes, wire.NamedAddress{
			Name: formatMachineName(wire.RoleKey, index), Address: formatAddress(getMachineIP(wire.RoleKey, index), peerPort),
		})
	}
	c.tokens = testutil.RequireValue(node.CreateCluster(settings, wire.AccessKey{}, time.Time{}))
	testutil.RequireNoError(c.t, c.tokens.WriteFiles(c.directory))
	accessKey := node.FormatAccessKey(c.target.AccessKey.ID, c.target.AccessKey.Secret, node.DefaultRegion)
	testutil.RequireNoError(c.t, os.WriteFile(c.getAccessKeyPath(), accessKey, 0o600))
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		for range counts[role] {
			config := &c.addMachine(role).config
			config.Key.RetainedLogBytes, config.Storage.SegmentBytes = layout.retainedKeyLogBytes, layout.storageSegmentBytes
		}
	}
}

func (c *cluster) getAccessKeyPath() string { return filepath.Join(c.directory, node.AdminFileName) }

// newHTTPClient returns a client that reaches only the simulated network.
func (c *cluster) newHTTPClient() *http.Client {
	const maxIdleConnectionCount = 32
	return &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnectionCount,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return c.clientSockets.Dial(ctx, address)
		},
	}}
}

func (c *cluster) newAdminClient(endpoints ...string) *client.Client {
	return testutil.RequireValue(client.New(client.Config{
		Endpoints: endpoints, HTTPClient: c.newHTTPClient(), AccessKeyID: c.target.AccessKey.ID, SecretAccessKey: c.target.AccessKey.Secret,
	}))
}

// newS3Client returns a client that retries and records nothing. It must use only users of its own.
func (c *cluster) newS3Client(gatewayIndex int) harness.S3Client {
	return harness.S3Client{Client: c.target.NewS3Client(c.target.Gateways[gatewayIndex], c.newHTTPClient())}
}

func (c *cluster) verifyReceipt(userID string, encoded []byte) error {
	result, err := c.verifier.VerifyJSON(encoded)
	if err == nil && result.User != userID {
		err = fmt.Errorf("receipt names user %q, expected %q", result.User, userID)
	}
	return err
}

// logEvent writes to the test's output and to nodes.log.
func (c *cluster) logEvent(format string, arguments ...any) {
	c.t.Helper()
	message := fmt.Sprintf(format, arguments...)
	c.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), message)
	fmt.Fprintf(c.log, "time=%s SCENARIO %s\n", time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), message)
}

func (c *cluster) listMachines(roles wire.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.role&roles == 0 })
}

func (c *cluster) getMachine(name string) *machine {
	index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.name == name })
	if index < 0 {
		c.t.Fatalf("no machine is called %q", name)
	}
	return c.machines[index]
}

// listOthers returns the machines of roles that are not among excluded.
func (c *cluster) listOthers(roles wire.Role, excluded ...*machine) []*machine {
	return slices.DeleteFunc(c.listMachines(roles), func(m *machine) bool { return slices.Contains(excluded, m) })
}

// forEach calls action for all machines at once.
func forEach(machines []*machine, action func(*machine)) {
	var actions sync.WaitGroup
	for _, m := range machines {
		actions.Go(func() { action(m) })
	}
	actions.Wait()
}

// waitUntil polls check until it returns nil, and ends the scenario after harness.Timeout of virtual time.
func (c *cluster) waitUntil(condition string, check func() error) {
	c.t.Helper()
	harness.WaitUntil(c.t, condition, check)
}

func (c *cluster) waitForSignal(condition string, signal <-chan struct{}) {
	c.t.Helper()
	select {
	case <-signal:
	case <-time.After(harness.Timeout):
		c.t.Fatalf("timed out after %s waiting until %s", harness.Timeout, condition)
	}
}

func (c *cluster) checkReady(machines []*machine) error {
	for _, m := range machines {
		if err := c.checkReadiness(m.config.MetricsAddress); err != nil {
			return fmt.Errorf("%s: %w", m, err)
		}
	}
	return nil
}

func (c *cluster) checkReadiness(address string) error {
	response, err := c.monitor.Get("http://" + address + "/readyz")
	if err != nil {
		return err
	}
	if err := response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, errors.New("not ready"))
	}
	return nil
}

func (c *cluster) restartGateways() {
	gateways := c.listMachines(wire.RoleGateway)
	forEach(gateways, (*machine).stop)
	forEach(gateways, (*machine).start)
	c.waitUntil("the gateways are ready", func() error { return c.checkReady(gateways) })
}

func (c *cluster) getStatus() (status client.ClusterStatus, keyStatus keyapi.Status, err error) {
	if status, err = c.admin.GetStatus(c.t.Context()); err != nil {
		return status, keyStatus, err
	}
	if status.KeyServiceError != "" {
		return status, keyStatus, errors.New(status.KeyServiceError)
	}
	return status, keyStatus, json.Unmarshal(status.KeyService, &keyStatus)
}

// findLeaders returns the leaders of the key service and of the controller.
func (c *cluster) findLeaders() (keyLeader, controllerLeader *machine) {
	c.t.Helper()
	var status client.ClusterStatus
	var keyStatus keyapi.Status
	c.waitUntil("both key groups have a leader", func() (err error) {
		status, keyStatus, err = c.getStatus()
		return err
	})
	return c.getMachine(keyStatus.Leader), c.getMachine(status.ControllerLeader)
}

// waitForRepair starts the nodes that are down, as systemd would. It returns once every partition
// and volume is fully replicated, and every key node votes and holds a share of the root.
func (c *cluster) waitForRepair() {
	c.t.Helper()
	c.waitUntil("the cluster has repaired itself", func() error {
		forEach(c.machines, (*machine).start)
		if err := c.checkReady(c.machines); err != nil {
			return err
		}
		status, keyStatus, err := c.getStatus()
		if err != nil {
			return err
		}
		return harness.CheckRedundancy(status, keyStatus)
	})
}

// requireProgress returns once writes to all partitions have succeeded, and an erasure has got its receipt.
func (c *cluster) requireProgress() {
	c.t.Helper()
	c.load.ProbeWrites(noteBytes)
	c.load.ProbeWrites(photoBytes)
	c.load.ProbeErasure(func() {})
	c.sleepUpTo(2 * time.Second)
}

// waitUntilSafeToStop returns once every replica outside machines is current.
func (c *cluster) waitUntilSafeToStop(machines []*machine) {
	c.t.Helper()
	var names []string
	for _, m := range machines {
		names = append(names, m.name)
	}
	c.waitUntil("the machines are safe to stop", func() error {
		response, err := c.admin.PreviewSafeToStop(c.t.Context(), names...)
		if err == nil && !response.IsSafe {
			return fmt.Errorf("%v is not: %v", names, response.Reasons)
		}
		return err
	})
}
