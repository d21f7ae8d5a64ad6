package keyservice

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
)

// Storage is the part of *storageclient.Client that the key service uses.
type Storage interface {
	// Fence returns one error per user, nil once the fence is durable.
	Fence(ctx context.Context, users []wire.StorageID) []error
	// SetHolds returns one error per user, nil once the change is durable.
	SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error
	// ReleaseHolds is SetHolds without isHeld, and also deletes the versions that the holds kept.
	ReleaseHolds(ctx context.Context, users []wire.StorageID, sequence uint64) []error
	// GetSeenPosition returns the latest position that the partition of user has reported.
	GetSeenPosition(user wire.StorageID) storageapi.PartitionPosition
	// ListFences returns the first fenced users in users, and what is still to be listed.
	ListFences(ctx context.Context, users wire.Range) (fenced []wire.StorageID, remaining []wire.Range, err error)
	// ListPartitions returns the known partitions in the order of their ranges.
	ListPartitions() []*placement.Partition
}

// ControllerConfig is what the controller replica shares with the key service
// replica.
type ControllerConfig struct {
	Host          *multiraft.Host
	Replica       wire.ReplicaID
	InitialVoters []wire.ReplicaID
	// Directory is discarded together with the log of Host.
	Directory string
	// IsRecovered means that the cluster was rebuilt from the key archive.
	IsRecovered bool
	// Incarnation grows with each such rebuild.
	Incarnation uint64
	// PlanMembership is membership.PlanMembership for the state of this node's key replica.
	// It returns no voters until that state is of the current incarnation.
	PlanMembership func(currentVoters, lagging []wire.ReplicaID) (voters, learners []wire.ReplicaID)
}

// Config configures a key node.
type Config struct {
	Name string
	// Address is where peers reach Endpoint.
	Address       string
	DataDirectory string
	// Disk, which may be nil, probes DataDirectory.
	Disk *diskprobe.Monitor
	// Endpoint must know this node and at least one other key node. Run adds the
	// other members.
	Endpoint *transport.Endpoint
	Settings wire.ClusterSettings
	// GetClusterVersion returns the controller's version. If it is nil, the
	// cluster stays at Settings.InitialVersion.
	GetClusterVersion func() wire.ClusterVersion
	// InitialAccessKey is stored when the cluster is created.
	InitialAccessKey wire.AccessKey
	// Token is the node's join token. Without one the node issues no certificates.
	Token pki.Token
	// AdmitNode records an enrolling node with the controller, or refuses it.
	AdmitNode func(context.Context, placement.Node) error
	// Replaces names the member that this node replaces. It is ignored once Name
	// is a member.
	Replaces string
	// CheckFirstStart, if set, returns an error if the cluster may have been created
	// before, which keeps this node from creating it.
	CheckFirstStart func() error
	// RoundInterval overrides the time between seal rounds, which is otherwise
	// the longest seal.RoundInterval of any member.
	RoundInterval time.Duration
	// RetainedLogBytes bounds the log that is kept so that a returning member
	// needs no snapshot: 512 MiB by default.
	RetainedLogBytes int64
	// ExpectedUserCount makes this node, while it leads, deepen the key tree as that many users would. It is zero because
	// the tree deepens by itself. Set it ahead of a fast growth, so that the work precedes the load (journal/tree-deepening.md).
	ExpectedUserCount uint64
	// CachedUserCount, FS and Exit are as in database.Config. FS also holds the log.
	CachedUserCount int
	FS              vfs.FS
	Exit            func(status int)
	Storage         Storage
	// ListStorageNodes, if set, reads the controller's archived document.
	ListStorageNodes func(document []byte) []placement.Node
	// StartController, if set, is called for each replica that the node opens.
	// stop is called before the host closes.
	StartController func(ControllerConfig) (stop func(), err error)

	Logger *slog.Logger
	// Metrics and SetReady may be nil.
	Metrics  prometheus.Registerer
	SetReady func(bool)

	// instrumentNode, which only tests set, is called once the archive is open.
	instrumentNode func(*node)
	// omitsMirrors is for tests without storage nodes.
	omitsMirrors bool
	// minIndexedUserCount, unless zero, replaces defaultMinIndexedUserCount. Only tests set it.
	minIndexedUserCount uint64
}
