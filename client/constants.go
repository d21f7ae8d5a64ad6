package client

import "github.com/harbornote/shredstore/internal/api/adminapi"

// The operations of backup jobs.
const (
	BackupCreate  = adminapi.BackupCreate
	BackupVerify  = adminapi.BackupVerify
	BackupRestore = adminapi.BackupRestore
	BackupPrune   = adminapi.BackupPrune
)

// The verdicts of a ClusterStatus, from the best to the worst.
const (
	VerdictHealthy  = adminapi.VerdictHealthy
	VerdictDegraded = adminapi.VerdictDegraded
	VerdictCritical = adminapi.VerdictCritical
)

// The states of a node.
const (
	NodeActive   = adminapi.NodeActive
	NodeDraining = adminapi.NodeDraining
	// NodeDrained is a draining node that holds no replica any more.
	NodeDrained = adminapi.NodeDrained
	// NodeRemoved is permanent: the name is locked out.
	NodeRemoved = adminapi.NodeRemoved
)

// MaxDamageCheckUsers bounds the users of one step.
const MaxDamageCheckUsers = adminapi.MaxDamageCheckUsers

// MaxBatchReceipts is the number of users that one POST receipts request may name.
const MaxBatchReceipts = adminapi.MaxBatchReceipts

// The states of an erasure.
const (
	// ErasurePending means that the request is durable and has no receipt yet.
	ErasurePending = adminapi.ErasurePending
	// ErasureComplete means that the receipt has been issued.
	ErasureComplete = adminapi.ErasureComplete
	// ErasureNotRequested appears only in answers about several users.
	ErasureNotRequested = adminapi.ErasureNotRequested
	// ErasureScheduled means that the erasure starts when it is due, unless it is cancelled.
	ErasureScheduled = adminapi.ErasureScheduled
	// ErasureHeld is ErasureScheduled under a legal hold, whose release it also waits for.
	ErasureHeld = adminapi.ErasureHeld
	// ErasureCancelled means that every request so far was cancelled.
	ErasureCancelled = adminapi.ErasureCancelled
)

// The types of events. Later releases may add more.
const (
	// EventErasureRequested has a DueAt unless the erasure started with the request.
	EventErasureRequested = adminapi.EventErasureRequested
	// EventErasureStarted ends the wait of an erasure that had a DueAt.
	EventErasureStarted   = adminapi.EventErasureStarted
	EventErasureCancelled = adminapi.EventErasureCancelled
	EventReceiptIssued    = adminapi.EventReceiptIssued
	EventHoldSet          = adminapi.EventHoldSet
	EventHoldReleased     = adminapi.EventHoldReleased

	EventAccessKeyCreated    = adminapi.EventAccessKeyCreated
	EventAccessKeyRevoked    = adminapi.EventAccessKeyRevoked
	EventTokenCreated        = adminapi.EventTokenCreated
	EventTokenRevoked        = adminapi.EventTokenRevoked
	EventLegacyTokensRetired = adminapi.EventLegacyTokensRetired
	EventAuthorityRotated    = adminapi.EventAuthorityRotated
	EventNodeEnrolled        = adminapi.EventNodeEnrolled
	EventNodeDrained         = adminapi.EventNodeDrained
	EventNodeRemoved         = adminapi.EventNodeRemoved
	EventNodeConfirmed       = adminapi.EventNodeConfirmed
	EventKeyNodeReplaced     = adminapi.EventKeyNodeReplaced
	EventPolicyChanged       = adminapi.EventPolicyChanged

	EventBucketDefaultsChanged = adminapi.EventBucketDefaultsChanged
	EventRestoreRequested      = adminapi.EventRestoreRequested
	EventRestoreFinished       = adminapi.EventRestoreFinished
	EventPruneRequested        = adminapi.EventPruneRequested
	// EventPruneFinished also follows a scheduled prune.
	EventPruneFinished       = adminapi.EventPruneFinished
	EventBackupJobCancelled  = adminapi.EventBackupJobCancelled
	EventDamageDeleted       = adminapi.EventDamageDeleted
	EventPartitionsRecovered = adminapi.EventPartitionsRecovered
	// EventReplicasAdopted has the details node_count and replica_count.
	EventReplicasAdopted = adminapi.EventReplicasAdopted
	// EventReplicasDiscarded counts returned replicas.
	EventReplicasDiscarded   = adminapi.EventReplicasDiscarded
	EventKeyServiceRecovered = adminapi.EventKeyServiceRecovered
)

// The values of NodeStatus.KeyWiping.
const (
	KeyWipingActive = adminapi.KeyWipingActive
	// KeyWipingInactive means that the binary leaves copies of erased keys in memory.
	KeyWipingInactive = adminapi.KeyWipingInactive
	// KeyWipingSwappable means that the kernel may write keys to a swap device.
	KeyWipingSwappable = adminapi.KeyWipingSwappable
)

// The values of PartitionStatus.State.
const (
	PartitionHealthy         = adminapi.PartitionHealthy
	PartitionUnderReplicated = adminapi.PartitionUnderReplicated
	PartitionMoving          = adminapi.PartitionMoving
	PartitionSplitting       = adminapi.PartitionSplitting
	PartitionUnavailable     = adminapi.PartitionUnavailable
	// PartitionRestoring and PartitionRecovering serve no user yet.
	PartitionRestoring  = adminapi.PartitionRestoring
	PartitionRecovering = adminapi.PartitionRecovering
)

// MaxReferenceBytes bounds the reference of a request.
const MaxReferenceBytes = adminapi.MaxReferenceBytes

const (
	// MaxUserIDBytes is the length limit of a user ID.
	MaxUserIDBytes = adminapi.MaxUserIDBytes
	// MaxBatchUsers is the number of users that one creation or erasure request may name.
	MaxBatchUsers = adminapi.MaxBatchUsers
)

// The outcomes of CreateUsers.
const (
	UserCreated = adminapi.UserCreated
	UserExists  = adminapi.UserExists
	// UserErased means that the ID has a tombstone and can never be created.
	UserErased = adminapi.UserErased
	// UserUnknown appears only in the answer to POST user-states.
	UserUnknown = adminapi.UserUnknown
)
