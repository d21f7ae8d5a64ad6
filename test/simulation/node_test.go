package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	peerPort, metricsPort, s3Port = 7000, 7001, 9000
	zoneCount                     = 3
	// shutdownTimeout is that of the systemd unit.
	shutdownTimeout = 90 * time.Second
)

// machine runs one node. Its methods are safe for concurrent use.
type machine struct {
	cluster *cluster
	name    string
	role    wire.Role
	ip      netip.Addr
	clock   *clock.Clock
	disk    *simdisk.Disk
	// config applies to the next start.
	config node.Config
	// cpuTime is the time.Duration that the node reports. Only a scenario raises it.
	cpuTime atomic.Int64

	mutex sync.Mutex
	// process is nil while the node is down.
	process *process
	random  *rand.Rand
}

// process is one run of a node.
type process struct {
	sockets  *simnet.Process
	files    *simdisk.Process
	stop     context.CancelFunc
	exited   chan struct{}
	isKilled atomic.Bool
}

func formatMachineName(role wire.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// getMachineIP returns a loopback address, on which a gateway may serve plain HTTP. No socket uses it.
func getMachineIP(role wire.Role, index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(role), byte(index + 1)})
}

func formatAddress(ip netip.Addr, port uint16) string { return netip.AddrPortFrom(ip, port).String() }

// addMachine returns a machine that is not started.
func (c *cluster) addMachine(role wire.Role) *machine {
	index := len(c.listMachines(role))
	m := &machine{
		cluster: c, name: formatMachineName(role, index), role: role, ip: getMachineIP(role, index),
		clock: clock.NewSimulated(), disk: simdisk.New(), random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
	}
	m.config = node.Config{
		Token: c.tokens[role], Name: m.name, Host: m.name, Zone: fmt.Sprint("zone-", index%zoneCount+1),
		ListenAddress: formatAddress(m.ip, peerPort), MetricsAddress: formatAddress(m.ip, metricsPort),
	}
	directory := filepath.Join(c.directory, machinesDirectory, m.name)
	testutil.RequireNoError(c.t, os.MkdirAll(directory, 0o700))
	switch role {
	case wire.RoleKey:
		m.config.DataDirectory = filepath.Join(directory, "data")
		m.config.Key = node.KeyOptions{
			SealStore: "file", SealDirectory: filepath.Join(directory, "seal"), AllowsVolatileStore: true,
			StartMarkerFile: filepath.Join(directory, "start-marker"), DevAccessKeyFile: c.getAccessKeyPath(),
		}
	case wire.RoleStorage:
		m.config.DataDirectory = filepath.Join(directory, "data")
	default:
		m.config.Gateway.S3Address = formatAddress(m.ip, s3Port)
	}
	c.machines = append(c.machines, m)
	return m
}

func (m *machine) String() string { return m.name }

func (m *machine) isRunning() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process != nil
}

// start does nothing if the node is running, and does not wait until it is ready.
func (m *machine) start() {
	time.Sleep(time.Millisecond) // System calls that a killed process had begun end first.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{sockets: m.cluster.network.StartProcess(m.ip), files: m.disk.StartProcess(), stop: cancel, exited: make(chan struct{})}
	m.process = p
	config := m.config
	config.Logger = slog.New(slog.NewTextHandler(logWriter{m.cluster, p}, nil))
	config.Environment = node.Environment{
		GetCPUTime: func() time.Duration { return time.Duration(m.cpuTime.Load()) },
		Listen:     p.sockets.Listen, FS: p.files, Clock: m.clock,
		Dial: func(ctx context.Context, peer transport.PeerInfo) (net.Conn, error) {
			return p.sockets.Dial(ctx, peer.Address)
		},
		Exit: func(status int) {
			m.handleExit(p, fmt.Errorf("exit status %d", status))
			select {}
		},
	}
	go func() { m.handleExit(p, node.Run(ctx, config)) }()
}

func (m *machine) handleExit(p *process, err error) {
	if m.endProcess(p) && err != nil {
		m.cluster.logEvent("%s exited: %v", m, err)
		if !m.cluster.allowsExits.Load() {
			m.cluster.t.Errorf("%s exited: %v", m, err)
		}
	}
}

// endProcess reports whether p was still running.
func (m *machine) endProcess(p *process) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != p {
		return false
	}
	m.killLocked(false)
	return true
}

func (m *machine) killLocked(isPowerLoss bool) {
	p := m.process
	if p == nil {
		return
	}
	p.isKilled.Store(true)
	p.sockets.Kill(isPowerLoss)
	if err := p.files.Kill(); err != nil {
		m.cluster.t.Errorf("kill %s: %v", m, err)
	}
	p.stop() // This only frees resources: the process can no longer reach its disk or a peer.
	close(p.exited)
	m.process = nil
}

// kill is SIGKILL: unsynced writes survive, and connections close.
func (m *machine) kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked(false)
}

// losePower loses unsynced writes, and leaves connections silent.
func (m *machine) losePower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked(true)
	if err := m.disk.LosePower(m.random); err != nil {
		m.cluster.t.Errorf("cut the power of %s: %v", m, err)
	}
}

// pause keeps the node from sending and receiving for duration, and returns at once.
func (m *machine) pause(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != nil {
		m.process.sockets.Pause(duration)
	}
}

// beginStop is SIGTERM. It returns nil if the node is down.
func (m *machine) beginStop() (exited <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process == nil {
		return nil
	}
	m.process.stop()
	return m.process.exited
}

// stop is beginStop, but returns once the node has exited.
func (m *machine) stop() {
	exited := m.beginStop()
	if exited == nil {
		return
	}
	select {
	case <-exited:
	case <-time.After(shutdownTimeout):
		m.cluster.t.Errorf("%s did not stop within %s", m, shutdownTimeout)
		m.kill()
	}
}

// wipeDataDirectory cuts the power and replaces the data disk with an empty one. A seal store stays.
func (m *machine) wipeDataDirectory() {
	m.losePower()
	time.Sleep(time.Millisecond)
	testutil.RequireNoError(m.cluster.t, os.RemoveAll(m.config.DataDirectory))
}

// copyDataDirectory takes a snapshot of one virtual instant, and returns its path. Only the scenario's goroutine may call it.
func (m *machine) copyDataDirectory() string {
	synctest.Wait()
	snapshot := m.config.DataDirectory + ".snapshot"
	harness.CopyDirectory(m.cluster.t, m.config.DataDirectory, snapshot)
	return snapshot
}

func (m *machine) setSyncDelay(delay time.Duration) {
	m.disk.UpdateCondition(func(condition *simdisk.Condition) { condition.SyncDelay = delay })
}

// reportLogWrite tells the running node's I/O scheduler of a write that a log on its device has made.
func (m *machine) reportLogWrite(sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.process.files.GetScheduler().RecordLogWrite(sizeBytes)
}

// logWriter drops the lines of a killed process.
type logWriter struct {
	cluster *cluster
	process *process
}

func (w logWriter) Write(line []byte) (int, error) {
	if w.process.isKilled.Load() {
		return len(line), nil
	}
	return w.cluster.log.Write(line)
}
