package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// defaultRetainedLogBytes covers some 5 minutes of a 556/s erasure wave.
	defaultRetainedLogBytes = 512 << 20
	minRetainedLogBytes     = 512 << 10
	// maxRoundInterval lets two rounds follow erasure.OverdueTimeout within 24 hours.
	maxRoundInterval = 4 * time.Hour
	// reopenDelay separates attempts that keep failing.
	reopenDelay = 250 * time.Millisecond
	// retryDelay separates attempts to reach peers.
	retryDelay = 50 * time.Millisecond
	// problemLogInterval bounds how often a lasting problem is logged.
	problemLogInterval = 5 * time.Second
)

// node is a running key node. It has at most one replica at a time.
type node struct {
	Config
	scheduler  systemScheduler
	record     *recordFile
	watermarks watermarkTable
	peerClocks peerClockTable
	leader     *transport.LeaderClient
	exchange   keymem.Exchange
	// archive is nil if the cluster has no backup repository.
	archive         *archive.Archive
	signArchiveFile archive.FileSigner
	// getMarkedGeneration is seal.Store.GetMirrorGeneration.
	getMarkedGeneration func() uint64
	// storeTimeout is defaultStoreTimeout, except in tests.
	storeTimeout time.Duration

	// current is nil unless a replica runs.
	current     atomic.Pointer[replica]
	lookupCount atomic.Uint64

	problemMutex sync.Mutex
	problem      string
	// problemLogTimes holds when each activity's problem was last logged.
	problemLogTimes map[string]time.Time
}

// Run serves the key role until ctx ends. It creates the cluster together with the
// other initial key nodes, and rejoins by itself after the loss, rollback or
// corruption of its data directory. It fails only if that or the seal store
// belongs to another node or cluster, or cannot be read.
//
// store is open and may be empty. The caller closes it after Run.
func Run(ctx context.Context, config Config, store *seal.Store) error {
	if err := checkStoreCluster(store, config.Settings.ClusterID); err != nil {
		return err
	}
	n, err := newNode(config)
	if err != nil {
		return err
	}
	n.addPeers(n.record.Get().Peers)
	owner := newStoreOwner(n, store)
	n.registerPeerHandlers(owner)
	n.registerClientHandlers()
	n.registerScheduleHandlers()
	n.registerCredentialHandlers()
	n.reportProblem(ctx, "read the recovered members", n.publishRecoveredTrust(ctx))
	if n.Metrics != nil {
		n.Metrics.MustRegister(collector{owner})
		defer n.Metrics.Unregister(collector{owner})
	}
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { n.saveWatermarks(ctx) })
	background.Go(func() { owner.watchStore(ctx) })
	background.Go(func() { owner.reportStoreTimeouts(ctx) })
	owner.logic.Run(ctx, owner.runReplica)
	return nil
}

func newNode(config Config) (n *node, err error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	if config.RetainedLogBytes < minRetainedLogBytes || config.RoundInterval < 0 || config.RoundInterval > maxRoundInterval {
		return nil, fmt.Errorf("retained log of %d bytes is below %d, or round interval %s is not between 0 and %s: %w",
			config.RetainedLogBytes, minRetainedLogBytes, config.RoundInterval, maxRoundInterval, wire.ErrInvalid)
	}
	if config.CachedUserCount < 0 || config.CachedUserCount > math.MaxInt32 {
		return nil, fmt.Errorf("cached user count %d is not between 0 and %d: %w", config.CachedUserCount, math.MaxInt32, wire.ErrInvalid)
	}
	if config.SetReady == nil {
		config.SetReady = func(bool) {}
	}
	n = &node{Config: config, leader: transport.NewLeaderClient(config.Endpoint), problemLogTimes: map[string]time.Time{}, storeTimeout: defaultStoreTimeout}
	n.scheduler = newSystemScheduler(config.Endpoint.GetClock())
	n.peerClocks.scheduler = n.scheduler
	if config.Settings.GetKeyArchive() != "" {
		if n.archive, err = openArchive(config.Settings); err != nil {
			return nil, err
		}
	}
	if config.instrumentNode != nil {
		config.instrumentNode(n)
	}
	if n.record, err = openRecordFile(config.DataDirectory, config.Settings, config.Name); err != nil && !isRecordAbsent(err) {
		return nil, err
	}
	if errors.Is(err, wire.ErrCorrupt) {
		n.Logger.Warn("the key node starts without its damaged record", "error", err)
	}
	n.watermarks.restore(n.record.Get().Watermarks)
	return n, nil
}

func (n *node) getEnvironment() driver.Environment {
	return driver.Environment{Scheduler: n.scheduler, Network: network{n}, Record: n.record, Logger: n.Logger, ReportProblem: n.reportProblem}
}

func checkStoreCluster(store *seal.Store, expected wire.ClusterID) error {
	if identity, isInitialized := store.Identity(); isInitialized && identity.Cluster != expected {
		return fmt.Errorf("the seal store belongs to cluster %s, expected %s: %w", identity.Cluster, expected, wire.ErrInvalid)
	}
	return nil
}

// addPeers enters other key nodes in the endpoint's directory.
func (n *node) addPeers(peers []wire.NamedAddress) {
	for _, peer := range peers {
		if peer.Name != n.Name && peer.Address != "" {
			n.Endpoint.SetPeer(transport.PeerInfo{ID: peer.ID(), Role: wire.RoleKey, Address: peer.Address})
		}
	}
}

// reportProblem logs why an activity cannot proceed, and keeps the reason for
// the callers that the node refuses. It ignores nil and the effects of ctx ending.
func (n *node) reportProblem(ctx context.Context, activity string, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	n.problemMutex.Lock()
	defer n.problemMutex.Unlock()
	n.problem = err.Error()
	if time.Since(n.problemLogTimes[activity]) >= problemLogInterval {
		n.problemLogTimes[activity] = time.Now()
		n.Logger.Warn("the key node cannot proceed and will try again", "activity", activity, "error", err)
	}
}

func (n *node) newUnavailableError() error {
	n.problemMutex.Lock()
	defer n.problemMutex.Unlock()
	return fmt.Errorf("key node %s is %w: %s", n.Name, wire.ErrUnavailable, cmp.Or(n.problem, "starting"))
}
