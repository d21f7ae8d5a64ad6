package adminapi

import (
	"fmt"
	"strings"
	"time"
)

// BackupOperation is what a backup job does.
type BackupOperation string

// The operations of backup jobs.
const (
	BackupCreate  BackupOperation = "create"
	BackupVerify  BackupOperation = "verify"
	BackupRestore BackupOperation = "restore"
	BackupPrune   BackupOperation = "prune"
)

// LatestBackupID stands for the newest backup or restore point.
const LatestBackupID = "latest"

// BackupRequest is the body of POST backup-jobs.
type BackupRequest struct {
	// RequestID makes retries idempotent. RunBackupJob generates one if needed.
	RequestID string          `json:"request_id"`
	Operation BackupOperation `json:"operation"`
	// BackupID names the backup or restore point to verify or restore. It may also be LatestBackupID, or a time in RFC 3339
	// for the last one that ended by then. With Overwrite or Rollback, a time is refused if it is over a minute after that
	// one's Backup.RecoveryPoint. A job reports the ID.
	BackupID string `json:"backup_id,omitempty"`
	// DryRun makes a restore or prune count without changing anything. With FromReturned it is the comparison
	// that precedes a discard: it changes no object, but stores which deletions the replicas had.
	DryRun bool `json:"dry_run,omitempty"`

	// Full makes a new backup write every record again, and read back every blob that
	// it shares with earlier ones.
	Full bool `json:"full,omitempty"`
	// Rolling makes a verify check the next part of all backups, within
	// Policy.BackupVerifyBytes, instead of BackupID.
	Rolling bool `json:"rolling,omitempty"`

	// A restore needs one of All, User, Users and Ranges. A job never reports User, Users or
	// Prefix back.
	All  bool   `json:"all,omitempty"`
	User string `json:"user,omitempty"`
	// Users lists up to 10,000 users. Those who are erased are skipped.
	Users []string `json:"users,omitempty"`
	// Prefix limits a restore of User to the objects whose names start with it.
	Prefix string `json:"prefix,omitempty"`
	// Ranges are ranges of storage IDs, as in BackupResult.IncompleteRanges.
	Ranges []string `json:"ranges,omitempty"`
	// FromReturned, instead of a backup and any field but DryRun and DiscardedIDs, repeats the writes and deletions
	// that only the replicas of ListReturnedReplicas have. It undoes no later change.
	FromReturned bool `json:"from_returned,omitempty"`
	// DiscardedIDs, with FromReturned and DryRun, names the returned replicas whose changes a forced discard
	// is about to lose. A replica that returns later then adds no version that those changes may have removed.
	DiscardedIDs []string `json:"discarded_ids,omitempty"`
	// Overwrite makes a restore replace objects that exist.
	Overwrite bool `json:"overwrite,omitempty"`
	// Rollback implies Overwrite, and also deletes the objects that the backup lacks. It needs cluster version 5.
	Rollback bool `json:"rollback,omitempty"`
	// DiscardMinority lets a restore of all users re-create partitions that lost
	// their majority for good although some replica may survive.
	DiscardMinority bool `json:"discard_minority,omitempty"`
	// LostOnly limits a restore of all users to the re-created partitions, so that
	// objects deleted from the others since the backup stay deleted.
	LostOnly bool `json:"lost_only,omitempty"`

	// KeepLast makes a prune keep that many backups, regardless of their age.
	// Zero applies Policy.BackupRetentionSeconds.
	KeepLast int `json:"keep_last,omitempty"`
}

// BackupResult holds the counts of a job.
type BackupResult struct {
	WrittenBytes    int64    `json:"written_bytes"`
	VerifiedBytes   int64    `json:"verified_bytes"`
	RestoredObjects uint64   `json:"restored_objects"`
	ExistingObjects uint64   `json:"existing_objects"`
	ErasedObjects   uint64   `json:"erased_objects"`
	DeletedBytes    int64    `json:"deleted_bytes"`
	DeletedBackups  []string `json:"deleted_backups,omitempty"`
	// RemovedObjects counts the objects that a rollback has deleted. A rollback to the restore point UndoID undoes it.
	RemovedObjects uint64 `json:"removed_objects,omitempty"`
	UndoID         string `json:"undo_id,omitempty"`
	// RecreatedPartitions counts the lost partitions that a restore replaced.
	RecreatedPartitions int `json:"recreated_partitions"`
	// DamagedObjects counts the objects that a backup left out because no replica had an
	// intact copy, or that a restore left out because the backup has none.
	DamagedObjects uint64 `json:"damaged_objects,omitempty"`
	// PreviouslyOmittedObjects counts the DamagedObjects of a backup that the previous backup lacks too.
	// It is zero below cluster version 5.
	PreviouslyOmittedObjects uint64 `json:"previously_omitted_objects,omitempty"`
	// DamagedFiles names the first damaged or missing files that the job found.
	DamagedFiles []string `json:"damaged_files,omitempty"`
	// IncompleteRanges covers the storage IDs of the users whom a restore could not
	// restore completely.
	IncompleteRanges []string `json:"incomplete_ranges,omitempty"`
	// DivergedUsers counts the users whom a restore of lost partitions left as they were,
	// because they have written since another backup restored them. DivergedRanges has a
	// range of storage IDs for each of the first 20.
	DivergedUsers  uint64   `json:"diverged_users,omitempty"`
	DivergedRanges []string `json:"diverged_ranges,omitempty"`
	// UnorderedObjects counts the objects that were not restored or recovered, because
	// the cluster cannot tell whether they were changed or deleted later, or have expired.
	UnorderedObjects uint64 `json:"unordered_objects,omitempty"`
	// AddedVersionCount counts the older versions that a restore has added to existing objects within lost spans. A client may have
	// deleted them after the backup. AddedVersions names the first 1,000 as STORAGE_ID/VERSION_ID, in hexadecimal.
	AddedVersionCount uint64   `json:"added_version_count,omitempty"`
	AddedVersions     []string `json:"added_versions,omitempty"`
	// HasComparedAll means that a job with FromReturned has read every returned replica to its end. LeftSpans then includes
	// the objects that it has left, as ranges of storage IDs and object IDs in hexadecimal.
	HasComparedAll bool     `json:"compared_all,omitempty"`
	LeftSpans      []string `json:"left_spans,omitempty"`
	// ComparisonDigest identifies the returned replicas and partitions that a dry run has compared.
	ComparisonDigest string `json:"comparison_digest,omitempty"`
	// RepairedVersions counts the existing versions whose lost, damaged or unavailable chunks
	// a restore replaced, and UnrepairedVersions those for which the backup has no copy.
	RepairedVersions   uint64 `json:"repaired_versions,omitempty"`
	UnrepairedVersions uint64 `json:"unrepaired_versions,omitempty"`
	// Partial is set if the job wrote a partial backup, or restored users whom one could not copy.
	Partial *PartialBackup `json:"partial,omitempty"`
}

// PartialBackup describes the data that was unavailable during a backup. The backup has the
// previous copy of that data instead, if there is one.
type PartialBackup struct {
	// UnavailableRanges covers the storage IDs of the partitions that could not be read.
	UnavailableRanges []string `json:"unavailable_ranges,omitempty"`
	// UnavailableObjects counts the other objects, of which a chunk could not be read.
	UnavailableObjects int64 `json:"unavailable_objects,omitempty"`
	// OldestCopyAt is when the oldest of the previous copies was made, or zero if there is none.
	OldestCopyAt time.Time `json:"oldest_copy_at,omitzero"`
}

func (p *PartialBackup) String() string {
	var parts []string
	if len(p.UnavailableRanges) > 0 {
		parts = append(parts, "the users in "+strings.Join(p.UnavailableRanges, ","))
	}
	if p.UnavailableObjects > 0 {
		parts = append(parts, fmt.Sprintf("%d objects", p.UnavailableObjects))
	}
	description := strings.Join(parts, " and ") + " were unavailable, and "
	if p.OldestCopyAt.IsZero() {
		return description + "have no earlier copy"
	}
	return description + "their copies date from " + p.OldestCopyAt.Format(time.RFC3339) + " or later"
}

// BackupProgress is how far a running job has advanced in its current phase.
type BackupProgress struct {
	Phase string `json:"phase"`
	// IsStarting means that a restore has yet to record its start in some partition, and may undo what
	// clients write there until then. Once it is false, the restore undoes no later request.
	// It is always false for a job that was accepted at cluster version 5 or later.
	IsStarting bool `json:"starting,omitempty"`
	// DonePartitions and TotalPartitions count the tasks since the job last started.
	DonePartitions  int `json:"done_partitions"`
	TotalPartitions int `json:"total_partitions"`
	// Percent is the share of the phase's users that are done.
	Percent int `json:"percent"`
	// TransferredBytes is the phase's traffic to and from the repository.
	TransferredBytes int64 `json:"transferred_bytes"`
}

// BackupJob answers POST backup-jobs and GET backup-jobs/ID.
type BackupJob struct {
	// ID is also the ID of the backup that a create job writes.
	ID         string         `json:"id"`
	Request    BackupRequest  `json:"request"`
	IsFinished bool           `json:"finished"`
	Progress   BackupProgress `json:"progress,omitzero"`
	// Error is empty if the finished job succeeded.
	Error  string       `json:"error,omitempty"`
	Result BackupResult `json:"result"`
}

// JobNotAcceptedCode is the error code of a POST backup-jobs that has created no job, and may succeed later.
const JobNotAcceptedCode = "JobNotAccepted"

// CanceledJobError is the whole BackupJob.Error of a canceled job. It is stored and sent as a code, so it must not change.
const CanceledJobError = "canceled by an administrator"

// IsCanceled reports whether an administrator's request ended the job.
func (j *BackupJob) IsCanceled() bool { return j.Error == CanceledJobError }

// Backup describes a finished backup, or a restore point. It answers GET backups/SELECTOR, which is as BackupRequest.BackupID.
type Backup struct {
	ID        string    `json:"id"`
	StartedAt time.Time `json:"started_at"`
	// RecoveryPoint is set only if a time has selected the backup. It has every write that was acknowledged before
	// RecoveryPoint, except for data of which it has no copy. That follows StartedAt if later rounds of the continuous backup
	// found no change, and is no later than Partial.OldestCopyAt.
	RecoveryPoint time.Time `json:"recovery_point,omitzero"`
	// TotalBytes is the size of the backup's records and blobs, and WrittenBytes what
	// it added to the repository.
	TotalBytes   int64 `json:"total_bytes"`
	WrittenBytes int64 `json:"written_bytes"`
	// DamagedObjects were left out, because no replica had an intact copy.
	DamagedObjects uint64 `json:"damaged_objects,omitempty"`
	// Partial is nil if the backup is complete.
	Partial *PartialBackup `json:"partial,omitempty"`
	// IsAuthenticated is false for the backups of releases up to 0.2.0.
	IsAuthenticated bool `json:"authenticated"`
	// Error is set if the backup's manifest is damaged.
	Error string `json:"error,omitempty"`
}

// BackupsResponse answers GET backups.
type BackupsResponse struct {
	Backups []Backup `json:"backups"`
}

// RestorePointsResponse answers GET restore-points.
type RestorePointsResponse struct {
	// IDs are ordered oldest first. Each is accepted as a BackupRequest.BackupID.
	IDs []string `json:"ids"`
}

// ContinuousBackupStatus describes the last round of the continuous backup.
type ContinuousBackupStatus struct {
	// LastID is the newest restore point. It has every write that was acknowledged before RecoveryPoint.
	LastID        string    `json:"last_id,omitempty"`
	RecoveryPoint time.Time `json:"recovery_point,omitzero"`
	// PendingObjects counts the objects that wait to be copied, and so hold back RecoveryPoint.
	PendingObjects int64 `json:"pending_objects,omitempty"`
	// LostObjects counts the objects that LastID lacks because the cluster has no intact copy. Each round tries them again.
	LostObjects int64 `json:"lost_objects,omitempty"`
	// Error says why the round has not advanced RecoveryPoint.
	Error string `json:"error,omitempty"`
}

// BackupCancellation is the body of POST backup-cancellations.
type BackupCancellation struct {
	JobID string `json:"job_id"`
}

// BackupRepositoryRequest is the body of POST backup-repository.
type BackupRepositoryRequest struct {
	Location string `json:"location,omitempty"`
	// ForgottenLocation, instead of Location, ends the reports about a FormerRepository.
	ForgottenLocation string `json:"forgotten_location,omitempty"`
	// StorageClass, instead of both, sets Policy.BackupStorageClass.
	StorageClass *string `json:"storage_class,omitempty"`
}

// DrillRequest is the body of POST backup-drills.
type DrillRequest struct {
	BackupID       string `json:"backup_id"`
	FirstPartition int    `json:"first_partition"`
	// MaxPartitions bounds the partitions of this step. Zero leaves it to the server.
	MaxPartitions int `json:"max_partitions,omitempty"`
}

// DrillCounts says what a restore drill decrypted.
type DrillCounts struct {
	DecryptedUsers   int64 `json:"decrypted_users"`
	DecryptedRecords int64 `json:"decrypted_records"`
	DecryptedBytes   int64 `json:"decrypted_bytes"`
	// ErasedUsers have ciphertext in the backup, but no key.
	ErasedUsers int64 `json:"erased_users"`
	// LostUsers have ciphertext in the backup and neither a key nor a tombstone,
	// because a recovery of the key service lost their creation.
	LostUsers int64 `json:"lost_users"`
}

// Add adds other to c.
func (c *DrillCounts) Add(other DrillCounts) {
	c.DecryptedUsers += other.DecryptedUsers
	c.DecryptedRecords += other.DecryptedRecords
	c.DecryptedBytes += other.DecryptedBytes
	c.ErasedUsers += other.ErasedUsers
	c.LostUsers += other.LostUsers
}

// DrillResponse answers a DrillRequest.
type DrillResponse struct {
	DrillCounts
	// NextPartition equals PartitionCount after the last step.
	NextPartition  int `json:"next_partition"`
	PartitionCount int `json:"partition_count"`
}
