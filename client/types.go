package client

import "github.com/harbornote/shredstore/internal/api/adminapi"

// AccessKey is a SigV4 credential. It answers POST access-keys.
type AccessKey = adminapi.AccessKey

// CreateAccessKeyRequest is the body of POST access-keys.
type CreateAccessKeyRequest = adminapi.CreateAccessKeyRequest

// AccessKeysResponse answers GET access-keys.
type AccessKeysResponse = adminapi.AccessKeysResponse

// BackupOperation is what a backup job does.
type BackupOperation = adminapi.BackupOperation

// BackupRequest is the body of POST backup-jobs.
type BackupRequest = adminapi.BackupRequest

// BackupResult holds the counts of a job.
type BackupResult = adminapi.BackupResult

// PartialBackup describes the data that was unavailable during a backup. The backup has the
// previous copy of that data instead, if there is one.
type PartialBackup = adminapi.PartialBackup

// BackupProgress is how far a running job has advanced in its current phase.
type BackupProgress = adminapi.BackupProgress

// BackupJob answers POST backup-jobs and GET backup-jobs/ID.
type BackupJob = adminapi.BackupJob

// RestorePointsResponse answers GET restore-points.
type RestorePointsResponse = adminapi.RestorePointsResponse

// ContinuousBackupStatus describes the last round of the continuous backup.
type ContinuousBackupStatus = adminapi.ContinuousBackupStatus

// Backup describes a finished backup, or a restore point.
type Backup = adminapi.Backup

// BackupsResponse answers GET backups.
type BackupsResponse = adminapi.BackupsResponse

// BackupCancellation is the body of POST backup-cancellations.
type BackupCancellation = adminapi.BackupCancellation

// BackupRepositoryRequest is the body of POST backup-repository.
type BackupRepositoryRequest = adminapi.BackupRepositoryRequest

// DrillRequest is the body of POST backup-drills.
type DrillRequest = adminapi.DrillRequest

// DrillCounts says what a restore drill decrypted.
type DrillCounts = adminapi.DrillCounts

// DrillResponse answers a DrillRequest.
type DrillResponse = adminapi.DrillResponse

// Usage is what a user stores, in bytes of content. Open multipart uploads do not count.
type Usage = adminapi.Usage

// BucketDefaults reports the CORS and lifecycle rules of buckets that have none of their own.
type BucketDefaults = adminapi.BucketDefaults

// BucketDefaultsState is the replicated form of BucketDefaults.
type BucketDefaultsState = adminapi.BucketDefaultsState

// LifecycleSweep is the progress of applying default rules to existing objects. Its
// times are Unix times in seconds.
type LifecycleSweep = adminapi.LifecycleSweep

// NodeState is the membership state of a node.
type NodeState = adminapi.NodeState

// NodeStatus describes one node.
type NodeStatus = adminapi.NodeStatus

// PartitionCounts summarizes the health of the partitions. A healthy replica is
// a voter that is up and has caught up since its node started.
type PartitionCounts = adminapi.PartitionCounts

// SlowMove is a partition whose move began more than ten seconds ago.
type SlowMove = adminapi.SlowMove

// BackupStatus describes the data backups.
type BackupStatus = adminapi.BackupStatus

// FormerRepository is a location to which backups no longer go.
type FormerRepository = adminapi.FormerRepository

// ClusterStatus answers GET status.
type ClusterStatus = adminapi.ClusterStatus

// Verdict summarizes the health of a cluster.
type Verdict = adminapi.Verdict

// Problem is one reason for a verdict other than VerdictHealthy.
type Problem = adminapi.Problem

// DrainRequest is the body of POST nodes/drain.
type DrainRequest = adminapi.DrainRequest

// RemoveRequest is the body of POST nodes/remove.
type RemoveRequest = adminapi.RemoveRequest

// CriticalDomain is a zone or host without which the key service, a partition or a volume has no majority.
type CriticalDomain = adminapi.CriticalDomain

// SafeToStopRequest is the body of POST nodes/safe-to-stop.
type SafeToStopRequest = adminapi.SafeToStopRequest

// SafeToStopResponse answers a SafeToStopRequest.
type SafeToStopResponse = adminapi.SafeToStopResponse

// Policy holds the settings of repair and backups that can change at run time.
type Policy = adminapi.Policy

// DamageCheckRequest is the body of POST damage-checks.
type DamageCheckRequest = adminapi.DamageCheckRequest

// DamagedObject is a version, multipart upload or part that cannot be read.
type DamagedObject = adminapi.DamagedObject

// UncheckedUser is a user about whom a check proved nothing.
type UncheckedUser = adminapi.UncheckedUser

// DamageReport is the result of one step, or of several.
type DamageReport = adminapi.DamageReport

// DamageDeletion is the body and the response of POST damage-deletions.
type DamageDeletion = adminapi.DamageDeletion

// ErasureState is the progress of a user's erasure.
type ErasureState = adminapi.ErasureState

// ErasuresRequest is the body of POST erasures.
type ErasuresRequest = adminapi.ErasuresRequest

// Erasure is an accepted erasure request.
type Erasure = adminapi.Erasure

// ErasuresResponse answers POST erasures, in request order.
type ErasuresResponse = adminapi.ErasuresResponse

// ErasureStatus answers GET erasures/USER.
type ErasureStatus = adminapi.ErasureStatus

// ReceiptsRequest is the body of POST receipts[?wait=30s]. The gateway answers
// when no named erasure is pending, or after wait.
type ReceiptsRequest = adminapi.ReceiptsRequest

// ReceiptsResponse answers POST receipts, in request order.
type ReceiptsResponse = adminapi.ReceiptsResponse

// Event is one entry of the event log.
type Event = adminapi.Event

// EventsResponse answers GET events.
type EventsResponse = adminapi.EventsResponse

// HeldVersion is a version of an object that was overwritten, deleted or expired while
// its user was under a legal hold, or any version of a suspended user.
type HeldVersion = adminapi.HeldVersion

// HeldVersionsResponse is the response of GET held-versions/USER. A page may be empty.
type HeldVersionsResponse = adminapi.HeldVersionsResponse

// HeldContentResponse is the response of GET held-versions/USER/ID.
type HeldContentResponse = adminapi.HeldContentResponse

// ConfirmRequest is the body of POST nodes/confirm, and of its response.
type ConfirmRequest = adminapi.ConfirmRequest

// PartitionStatus describes one partition.
type PartitionStatus = adminapi.PartitionStatus

// SplitRequest names a partition at its current Generation, which makes it idempotent.
type SplitRequest = adminapi.SplitRequest

// PartitionsResponse lists partitions in the order of their ranges.
type PartitionsResponse = adminapi.PartitionsResponse

// Survivor is the replica from which a partition without a majority can continue.
type Survivor = adminapi.Survivor

// SkippedPartition is a partition without a majority that a recovery cannot help.
type SkippedPartition = adminapi.SkippedPartition

// RecoveryPlan describes the partitions that have no majority.
type RecoveryPlan = adminapi.RecoveryPlan

// AdoptionPlan describes the stopped replicas that an adoption starts.
type AdoptionPlan = adminapi.AdoptionPlan

// AdoptionNode is one storage node of an AdoptionPlan.
type AdoptionNode = adminapi.AdoptionNode

// AdoptionRequest confirms that Nodes run on their latest data directories. Without any it only asks for the plan.
type AdoptionRequest = adminapi.AdoptionRequest

// RecoveryRequest confirms the Survivors of a RecoveryPlan. Without any it only asks for the plan.
type RecoveryRequest = adminapi.RecoveryRequest

// ReturnedReplica is a replica that came back after its partition was re-created or recovered.
type ReturnedReplica = adminapi.ReturnedReplica

// ReturnedReplicasResponse lists returned replicas in the order of their ranges.
type ReturnedReplicasResponse = adminapi.ReturnedReplicasResponse

// DiscardReturnedRequest is the body of POST partitions/returned/discard.
type DiscardReturnedRequest = adminapi.DiscardReturnedRequest

// LogEntriesResponse answers GET receipt-log/entries?start=INDEX.
type LogEntriesResponse = adminapi.LogEntriesResponse

// CheckpointsResponse answers GET receipt-log/checkpoints?after=SIZE.
type CheckpointsResponse = adminapi.CheckpointsResponse

// Publication answers GET receipt-log/publication?old=SIZE.
type Publication = adminapi.Publication

// UserSalt links a user to entries of the receipt log; see receipt.ComputeSubject.
type UserSalt = adminapi.UserSalt

// SaltsResponse answers POST receipt-log/salts.
type SaltsResponse = adminapi.SaltsResponse

// ScheduledRequest is one access key's request for an erasure that had to wait.
type ScheduledRequest = adminapi.ScheduledRequest

// Schedule is what precedes, or preceded, the erasure of one user. Its State is
// ErasureNotRequested for a user who is only held.
type Schedule = adminapi.Schedule

// Hold is the legal hold of one reference.
type Hold = adminapi.Hold

// SchedulesResponse answers the requests of this file.
type SchedulesResponse = adminapi.SchedulesResponse

// HoldsRequest is the body of POST holds and POST hold-releases.
type HoldsRequest = adminapi.HoldsRequest

// CancellationsRequest is the body of POST erasure-cancellations.
type CancellationsRequest = adminapi.CancellationsRequest

// ErasurePolicy answers POST erasure-policy.
type ErasurePolicy = adminapi.ErasurePolicy

// ErasurePolicyRequest is the body of POST erasure-policy.
type ErasurePolicyRequest = adminapi.ErasurePolicyRequest

// JoinToken lets nodes of one role join the cluster. It answers POST tokens.
type JoinToken = adminapi.JoinToken

// CreateTokenRequest is the body of POST tokens.
type CreateTokenRequest = adminapi.CreateTokenRequest

// TokensResponse answers GET tokens.
type TokensResponse = adminapi.TokensResponse

// AuthorityStatus answers GET authority. A rotation is in progress while Generation
// is below TargetGeneration.
type AuthorityStatus = adminapi.AuthorityStatus

// UserState is the outcome of a request to create a user.
type UserState = adminapi.UserState

// UsersRequest is the body of POST users and POST erasures.
type UsersRequest = adminapi.UsersRequest

// User is the outcome of creating one user.
type User = adminapi.User

// UsersResponse answers POST users, in request order.
type UsersResponse = adminapi.UsersResponse

// UserStatus is the current state of one ID.
type UserStatus = adminapi.UserStatus

// UserStatesResponse answers POST user-states, in request order.
type UserStatesResponse = adminapi.UserStatesResponse

// VolumeCounts summarizes the health of the volumes, which hold the bytes of large objects. A
// current replica is on a disk that has just passed a write, and agrees with the other replicas.
type VolumeCounts = adminapi.VolumeCounts

// DiskStatus describes one blob directory of a storage node.
type DiskStatus = adminapi.DiskStatus

// PreferredZoneRequest is the body of POST preferred-zone.
type PreferredZoneRequest = adminapi.PreferredZoneRequest
