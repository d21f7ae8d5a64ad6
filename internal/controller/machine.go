package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const commandVersion = 1

// command is a log entry of the controller group, in JSON. Apply refuses an unknown field at any depth. So a new
// field must be omitted until the cluster version supports it, and a released field must stay for old logs.
type command struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// Request needs wire.ClusterVersion4.
	Request *commandRequest `json:"request,omitempty"`
	topology.Command
	// Volumes needs wire.ClusterVersion2.
	Volumes *volumes.Command `json:"volumes,omitempty"`
	// ArchivedPolicy may accompany Initialize.
	ArchivedPolicy *adminapi.Policy   `json:"archived_policy,omitempty"`
	PolicyChanges  map[string]int64   `json:"policy,omitempty"`
	SubmitJob      *backup.Submission `json:"submit_job,omitempty"`
	FinishJob      *backup.Outcome    `json:"finish_job,omitempty"`
	// ArchivedDamage may accompany Initialize. It needs wire.ClusterVersion4.
	ArchivedDamage layers.DamageList `json:"archived_damage,omitempty"`
	// SaveJobState and SetRepository need wire.ClusterVersion2.
	SaveJobState  *backup.JobState `json:"save_job_state,omitempty"`
	SetRepository string           `json:"set_repository,omitempty"`
	// RestorePointID raises backup.Queue.LastPointID. ContinuousBackupSeconds may accompany Initialize. Both need wire.ClusterVersion5.
	RestorePointID          string `json:"restore_point_id,omitempty"`
	ContinuousBackupSeconds int64  `json:"continuous_backup_seconds,omitempty"`
	// ConfirmPoint needs wire.ClusterVersion6.
	ConfirmPoint *backup.PointConfirmation `json:"confirm_point,omitempty"`
	// SetStorageClass needs wire.ClusterVersion5.
	SetStorageClass *string `json:"set_storage_class,omitempty"`
	// FormerRepository may accompany SetRepository. It needs wire.ClusterVersion5.
	FormerRepository *formerRepository `json:"former_repository,omitempty"`

	SwapBucketDefaults *placement.BucketDefaultsSwap `json:"swap_bucket_defaults,omitempty"`
	// SetPreferredZone needs wire.ClusterVersion2.
	SetPreferredZone *string `json:"set_preferred_zone,omitempty"`
	// SetStopApprovals needs wire.ClusterVersion5.
	SetStopApprovals *stopApprovals `json:"set_stop_approvals,omitempty"`
	// SetMaintenance needs wire.ClusterVersion5.
	SetMaintenance *maintenanceChange `json:"set_maintenance,omitempty"`
}

// machine is the controller group's state machine. Nothing slow runs under its
// mutex, because Apply shares a worker with the key service.
type machine struct {
	initialPartitionCount int

	mutex        sync.RWMutex
	appliedIndex uint64
	topology     *topology.State
	volumes      *volumes.State
	policy       adminapi.Policy
	jobs         backup.Queue
	requests     requestOutcomes

	formerRepositories formerRepositories
	stopApprovals      stopApprovals
	maintenance        maintenanceWindows

	// fileMutex serializes the writers of the state file.
	fileMutex     sync.Mutex
	files         repository.Repository
	durableIndex  atomic.Uint64
	flushRequests chan struct{}

	// ledTerms holds the latest term in which this replica became leader.
	ledTerms    chan *ledTerm
	currentTerm *ledTerm
}

// ledTerm is a context that ends when the replica loses leadership.
type ledTerm struct {
	context.Context
	end    context.CancelFunc
	number uint64
}

// Apply implements multiraft.StateMachine.
func (m *machine) Apply(entries []multiraft.Entry) error {
	for index := range entries {
		entry := &entries[index]
		decoded := command{Version: commandVersion}
		if len(entry.Data) > 0 {
			decoder := json.NewDecoder(bytes.NewReader(entry.Data))
			// A replica that skipped a field of a later release would silently diverge from the others.
			decoder.DisallowUnknownFields()
			if err := decoder.Decode(&decoded); err != nil {
				return fmt.Errorf("decode controller entry %d: %w", entry.Index, err)
			}
		}
		if decoded.Version != commandVersion {
			return fmt.Errorf("controller entry %d has format version %d, expected %d", entry.Index, decoded.Version, commandVersion)
		}
		entry.Result = m.applyCommand(entry.Index, &decoded)
		if entry.Index%flushIntervalEntries == 0 {
			m.RequestFlush()
		}
	}
	return nil
}

// applyCommand returns nil, an error, or the backup.Job of a submission.
func (m *machine) applyCommand(logIndex uint64, c *command) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.appliedIndex = logIndex; c.Request != nil {
		return m.applyOnce(logIndex, c)
	}
	return m.applyChange(logIndex, c)
}

// applyChange needs m.mutex.
func (m *machine) applyChange(logIndex uint64, c *command) any {
	if m.jobs.CreatedAt.IsZero() {
		m.jobs.CreatedAt = c.Time
	}
	if c.Initialize != nil && m.topology.Version.HistoryID == 0 {
		m.policy.ContinuousBackupSeconds = c.ContinuousBackupSeconds
	}
	if c.Initialize != nil && c.Initialize.IsRebuilt && m.topology.Version.HistoryID == 0 {
		m.jobs.Damage = c.ArchivedDamage
		if c.ArchivedPolicy != nil {
			m.policy = *c.ArchivedPolicy
		} else {
			// The lost policy may have kept backups for longer than the default does.
			m.policy.BackupRetentionSeconds = maxPolicySeconds
		}
	}
	switch {
	case c.Volumes != nil:
		return m.applyVolumeCommand(logIndex, c.Volumes)
	case c.PolicyChanges != nil:
		return applyPolicyChanges(&m.policy, c.PolicyChanges)
	case c.SwapBucketDefaults != nil:
		applyBucketDefaultsSwap(&m.policy.BucketDefaults, c.SwapBucketDefaults)
		return nil
	case c.SetPreferredZone != nil:
		m.policy.PreferredZone = *c.SetPreferredZone
		return nil
	case c.SetMaintenance != nil:
		m.maintenance = m.maintenance.withChange(c.SetMaintenance, c.Time)
		return nil
	case c.SetStopApprovals != nil:
		m.stopApprovals = *c.SetStopApprovals
		return nil
	case c.SubmitJob != nil:
		job, err := m.jobs.Submit(*c.SubmitJob, c.Time)
		if err != nil {
			return err
		}
		return job
	case c.SetStorageClass != nil:
		m.policy.BackupStorageClass = *c.SetStorageClass
		return nil
	case c.RestorePointID != "":
		m.jobs.LastPointID = max(m.jobs.LastPointID, c.RestorePointID)
		return nil
	case c.ConfirmPoint != nil:
		m.jobs.Confirmation = *c.ConfirmPoint
		return nil
	case c.SaveJobState != nil:
		m.jobs.SaveState(*c.SaveJobState)
		return nil
	case c.SetRepository != "" || c.FormerRepository != nil:
		return m.applyRepositoryChange(c)
	case c.FinishJob != nil:
		job := m.jobs.Finish(*c.FinishJob)
		if job != nil && (job.Error == "" || c.FinishJob.IsRestoreComplete) && job.Request.Operation == adminapi.BackupRestore && job.Request.All && !job.Request.DryRun && !job.Request.Rollback {
			m.topology.FinishRestore(logIndex)
		}
		return nil
	default:
		return m.topology.Apply(logIndex, &c.Command)
	}
}

// ObserveLeadership implements multiraft.StateMachine.
func (m *machine) ObserveLeadership(leadership multiraft.Leadership) {
	if m.currentTerm != nil && (!leadership.IsLeader || m.currentTerm.number != leadership.Term) {
		m.currentTerm.end()
		m.currentTerm = nil
	}
	if m.currentTerm != nil || !leadership.IsLeader {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.currentTerm = &ledTerm{Context: ctx, end: cancel, number: leadership.Term}
	select {
	case <-m.ledTerms:
	default:
	}
	m.ledTerms <- m.currentTerm
}

// read calls inspect while no command is being applied.
func (m *machine) read(inspect func()) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	inspect()
}
