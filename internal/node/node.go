// Package node creates clusters and wires the packages of one role into a
// running process.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// Config configures one node. Token selects the role.
type Config struct {
	Token pki.Token
	// Name identifies the node across restarts. It defaults to AdvertiseAddress.
	Name string
	// Zone and Host are the failure domains over which replicas are spread.
	Zone, Host string
	// ListenAddress accepts other nodes, which dial AdvertiseAddress. That
	// defaults to ListenAddress, with the host name in place of a wildcard.
	ListenAddress, AdvertiseAddress string
	// JoinAddresses are key nodes to try besides those named in Token.
	JoinAddresses []string
	// MetricsAddress serves /metrics, /healthz and /readyz unless it is empty.
	MetricsAddress string
	// DataDirectory is required for key and storage nodes.
	DataDirectory string
	// CPUCount limits the threads that run Go code at once. Zero uses every core.
	CPUCount int

	Wiping  WipingOptions
	Key     KeyOptions
	Storage StorageOptions
	Gateway GatewayOptions
	Logger  *slog.Logger

	Environment Environment
}

// instance holds what the roles of a running node have in common.
type instance struct {
	Config
	self         placement.Node
	boundAddress string
	// pinnedDataDirectory leads to DataDirectory as it was at the start. It is empty on a gateway.
	pinnedDataDirectory string
	credentials         *pki.Credentials
	// identityKey is nil except on a storage node.
	identityKey ed25519.PrivateKey
	// proofChanges fires when a key node has proved a new signing key.
	proofChanges  chan struct{}
	controller    *placement.Client
	endpoint      *transport.Endpoint
	watcher       *placement.Watcher
	volumeWatcher *blobclient.Watcher
	blobs         *blobclient.Client
	metrics       *prometheus.Registry
	readiness     readiness
	// background holds the tasks that end with the node's context.
	background sync.WaitGroup
}

// Run serves the role of config.Token until ctx ends, and then returns nil. It changes no setting
// of the process, so several nodes can share one; see RunProcess.
func Run(ctx context.Context, config Config) error {
	n, err := newInstance(ctx, config)
	if err != nil {
		return err
	}
	if err := n.checkClusterVersion(ctx); err != nil {
		return err
	}
	if config.DataDirectory != "" {
		lock, err := lockDirectory(n.Environment.FS, config.DataDirectory)
		if err != nil {
			return err
		}
		defer lock.Close()
		n.pinnedDataDirectory = durable.GetPinnedPath(lock)
	}
	stopMetrics, err := n.serveMetrics()
	if err != nil {
		return err
	}
	defer stopMetrics()
	context.AfterFunc(ctx, func() { n.readiness.isStopping.Store(true) })
	listener, err := n.Environment.Listen(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for other nodes: %w", err)
	}
	n.boundAddress = listener.Addr().String()
	stopSaving, err := n.startSavingCredentials()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer stopSaving()
	if err := n.adoptAuthorityFile(ctx); err != nil {
		return errors.Join(err, listener.Close())
	}
	endpointConfig := transport.Config{Credentials: n.credentials, Logger: n.Logger, Dial: n.Environment.newDialer(listener), Clock: n.Environment.Clock}
	if err := n.adoptSurveyedAuthority(ctx, endpointConfig); err != nil {
		return errors.Join(err, listener.Close())
	}
	n.endpoint = transport.NewEndpoint(endpointConfig)
	defer n.endpoint.Close()
	n.endpoint.GetMonitor().SetCPUTimeReporter(n.Environment.GetCPUTime)
	n.controller = placement.NewClient(n.endpoint)
	n.endpoint.Serve(listener)
	n.Logger.Info("node started", "address", n.self.Address, "node_id", n.self.ID().String())
	if err := n.runRole(ctx); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newInstance(ctx context.Context, config Config) (*instance, error) {
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	host, port, err := net.SplitHostPort(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address %q is not HOST:PORT: %w", config.ListenAddress, wire.ErrInvalid)
	}
	if isWildcardHost(host) {
		host = hostName
	}
	address := cmp.Or(config.AdvertiseAddress, net.JoinHostPort(host, port))
	self := placement.Node{
		Name: cmp.Or(config.Name, address), Address: address,
		Role: config.Token.Role, Zone: config.Zone, Host: cmp.Or(config.Host, hostName),
	}
	if self.Role == wire.RoleKey {
		matchInitialKeyNode(ctx, config, &self)
	}
	if err := validateNamedAddress(wire.NamedAddress{Name: self.Name, Address: self.Address}); err != nil {
		return nil, err
	}
	config.Environment = config.Environment.withDefaults()
	config.Logger = config.Logger.With("node", self.Name)
	credentials, err := config.Token.NewCredentials(self.Name)
	return &instance{Config: config, self: self, credentials: credentials, proofChanges: make(chan struct{}, 1), metrics: prometheus.NewRegistry()}, err
}

// matchInitialKeyNode completes self from the list given to `init`, so that an
// initial key node needs only its name or only its address.
func matchInitialKeyNode(ctx context.Context, config Config, self *placement.Node) {
	for _, initial := range config.Token.Settings.KeyNodes {
		if config.Name == "" && initial.Address == self.Address {
			self.Name = initial.Name
		}
		if config.AdvertiseAddress == "" && initial.Name == config.Name {
			self.Address = cmp.Or(adaptInitialAddress(ctx, initial.Address, config.ListenAddress), self.Address)
		}
	}
}

// adaptInitialAddress returns initialAddress unless its host is this machine, because address
// translation may forward it to listenAddress. Otherwise it returns that host with the port of
// listenAddress, or an empty string if the node listens on none of the host's IP addresses.
func adaptInitialAddress(ctx context.Context, initialAddress, listenAddress string) string {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	initialHost, _, _ := net.SplitHostPort(initialAddress) // Both addresses have been validated.
	listenHost, port, _ := net.SplitHostPort(listenAddress)
	initialIPs, initialErr := net.DefaultResolver.LookupIP(ctx, "ip", initialHost)
	coversInitialHost := func(host string) bool {
		ips, err := resolveListenHost(ctx, host)
		return err == nil && slices.ContainsFunc(initialIPs, func(ip net.IP) bool {
			return slices.ContainsFunc(ips, ip.Equal) || ip.IsLoopback() && isWildcardHost(host)
		})
	}
	switch {
	case initialErr != nil || !coversInitialHost(net.IPv4zero.String()):
		return initialAddress
	case coversInitialHost(listenHost):
		return net.JoinHostPort(initialHost, port)
	default:
		return ""
	}
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func resolveListenHost(ctx context.Context, host string) (ips []net.IP, _ error) {
	if !isWildcardHost(host) {
		return net.DefaultResolver.LookupIP(ctx, "ip", host)
	}
	addresses, err := net.InterfaceAddrs()
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP {
			ips = append(ips, network.IP)
		}
	}
	return ips, err
}

func (n *instance) runRole(ctx context.Context) error {
	// Background tasks outlive ctx, because a role still needs current placement
	// while it shuts down.
	backgroundCtx, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	defer n.background.Wait()
	defer stopBackground()
	n.addSeeds(backgroundCtx)
	var isWatching atomic.Bool
	n.background.Go(func() {
		n.followKeyNodes(backgroundCtx, func() bool { return isWatching.Load() && n.watcher.GetMap().Version != placement.Version{} })
	})
	if n.self.Role != wire.RoleKey { // A key node first needs its seal store.
		if err := n.retryUntilAdmitted(ctx, n.obtainCertificate); err != nil {
			return err
		}
		n.background.Go(func() { n.maintainCertificate(backgroundCtx) })
	}
	// A key node stops once its files are no longer the ones that a restart would
	// find. A storage node probes each of its stores instead.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var disk *diskprobe.Monitor
	if n.self.Role == wire.RoleKey {
		var err error
		if disk, err = diskprobe.Start(backgroundCtx, n.Environment.FS, n.DataDirectory, stop); err != nil {
			return err
		}
	}
	n.watcher = placement.NewWatcher(placement.WatcherConfig{
		Endpoint: n.endpoint, Self: n.self, PartitionCount: n.Token.Settings.PartitionCount, IsReady: n.readiness.isReady,
		InitialVersion: n.Token.Settings.InitialVersion, DescribeKeyWiping: n.describeKeyWiping, Disk: disk, Logger: n.Logger,
		ObserveClusterVersion: n.endpoint.RaiseClusterVersion,
	})
	isWatching.Store(true)
	n.endpoint.WatchKeyNodes()
	n.background.Go(func() { n.watcher.Run(backgroundCtx) })
	n.startVolumeWatcher(backgroundCtx)
	switch n.self.Role {
	case wire.RoleKey:
		return cmp.Or(n.runKeyNode(ctx, disk), context.Cause(ctx))
	case wire.RoleStorage:
		return n.runStorageNode(ctx)
	default:
		return n.runGateway(ctx)
	}
}

// LockDirectory creates directory and locks it against other processes until
// the returned file is closed.
func LockDirectory(directory string) (durable.File, error) {
	return lockDirectory(vfs.Default, directory)
}

func lockDirectory(filesystem vfs.FS, directory string) (durable.File, error) {
	if err := durable.CreateDirectory(filesystem, directory); err != nil {
		return nil, err
	}
	file, err := durable.OpenFile(filesystem, directory, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s is in use by another process: %w", directory, err), file.Close())
	}
	return file, nil
}
