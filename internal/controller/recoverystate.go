package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

const (
	archiveRetryDelay    = 10 * time.Second
	damageArchiveTimeout = 10 * time.Second
)

// recoveryStateMethods can change the recoveryState. They reply only once the key service has it,
// so the event of the change, which waits for the key archive, follows it in the key log.
var recoveryStateMethods = []wire.Method{
	placement.MethodUpdatePolicy, placement.MethodSetPreferredZone, placement.MethodSwapBucketDefaults,
	placement.MethodSetBackupRepository, placement.MethodRemoveNode,
}

// recoveryState is the state that storage nodes cannot report to a rebuilt controller. The key
// service stores it, so it moves with the key archive and a recovery reads nothing else.
type recoveryState struct {
	// Policy is nil if none was saved.
	Policy       *adminapi.Policy `json:"policy"`
	RemovedNodes []placement.Node `json:"removed_nodes,omitempty"`
	// BackupDamage is backup.Queue.Damage. It is empty below wire.ClusterVersion4.
	BackupDamage layers.DamageList `json:"backup_damage,omitempty"`
	// MinIncarnations keeps the replicas from before a restore or recovery from running. Release 0.4.0 omits it.
	MinIncarnations topology.MinIncarnations `json:"min_incarnations,omitempty"`
	// UnconfirmedRanges may have had a later incarnation than MinIncarnations. None of their replicas runs before `partition adopt`.
	UnconfirmedRanges []wire.Range `json:"unconfirmed_ranges,omitempty"`
	// StorageNodes are sorted by name, and not removed. Release 0.4.0 omits them.
	StorageNodes []placement.Node `json:"storage_nodes,omitempty"`
	// Gateways are as StorageNodes. Release 0.6.0 omits them.
	Gateways []placement.Node `json:"gateways,omitempty"`

	// mayBeOutdated is that of the keyapi.ControllerState.
	mayBeOutdated bool
}

// mayLackIncarnations also holds for a state of release 0.4.0 or earlier, which names neither incarnations nor storage nodes.
func (s *recoveryState) mayLackIncarnations() bool {
	return s.mayBeOutdated || len(s.StorageNodes) == 0
}

// isEqual compares the removed nodes by their count, since removals are permanent.
func (s *recoveryState) isEqual(other *recoveryState) bool {
	return reflect.DeepEqual(s.Policy, other.Policy) && len(s.RemovedNodes) == len(other.RemovedNodes) &&
		slices.Equal(s.BackupDamage, other.BackupDamage) && slices.Equal(s.MinIncarnations, other.MinIncarnations) &&
		slices.Equal(s.UnconfirmedRanges, other.UnconfirmedRanges) && slices.Equal(s.StorageNodes, other.StorageNodes) &&
		slices.Equal(s.Gateways, other.Gateways)
}

// indexedRecoveryState is the recoveryState after the entry at logIndex.
type indexedRecoveryState struct {
	recoveryState
	logIndex uint64
}

func (l *leader) getRecoveryState() (current *indexedRecoveryState) {
	l.machine.read(func() {
		current = &indexedRecoveryState{
			recoveryState: recoveryState{Policy: new(l.machine.policy), RemovedNodes: l.machine.topology.ListRemovedNodes()},
			logIndex:      l.machine.appliedIndex,
		}
		current.StorageNodes = l.listCurrentNodes(&l.machine.topology.Records, wire.RoleStorage)
		current.Gateways = l.listCurrentNodes(&l.machine.topology.Records, wire.RoleGateway)
		current.BackupDamage = l.machine.jobs.Damage
		for _, job := range l.machine.jobs.ListUnfinished() {
			if running, isRunning := l.runningJobs.Load(job.ID); isRunning {
				if damage := running.(*runningJob).damage.Load(); damage != nil {
					current.BackupDamage = current.BackupDamage.Add(*damage...)
				}
			}
		}
	})
	return current
}

// archiveDamage precedes the end of a job that has found damage, so that a recovery forgets no file that a job has
// reported. The job also ends if the key archive is unavailable, because the next backup must replace the files.
func (l *leader) archiveDamage(ctx context.Context, running *runningJob, damage layers.DamageList) {
	if len(damage) == 0 || ctx.Err() != nil {
		return
	}
	running.damage.Store(&damage)
	ctx, cancel := context.WithTimeout(ctx, damageArchiveTimeout)
	defer cancel()
	err := l.saveRecoveryState(ctx)
	if err == nil {
		err = l.keys.WaitUntilArchived(ctx)
	}
	if err != nil {
		l.config.Logger.Warn("the key archive does not have the list of damaged backup files yet", "error", err)
	}
}

// saveRecoveryState returns nil once the key service has committed the current recoveryState.
func (l *leader) saveRecoveryState(ctx context.Context) error {
	select {
	case l.recoveryStateLock <- struct{}{}:
		defer func() { <-l.recoveryStateLock }()
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", wire.ErrUnavailable, ctx.Err())
	}
	minIncarnations, err := l.getMinIncarnations(ctx)
	if err != nil {
		return err
	}
	current := l.getRecoveryState()
	current.MinIncarnations, current.UnconfirmedRanges = minIncarnations.MinIncarnations, minIncarnations.unconfirmed
	if current.isEqual(&l.savedRecoveryState) {
		return nil
	}
	document, err := json.Marshal(current.recoveryState)
	if err != nil {
		return err
	}
	l.savedRecoveryState = recoveryState{} // A call that fails may still take effect.
	if err := l.keys.SaveControllerState(ctx, keyapi.ControllerState{LogIndex: current.logIndex, Document: document}); err != nil {
		return fmt.Errorf("pass the policy and the removed nodes to the key service: %w", err)
	}
	l.savedRecoveryState = current.recoveryState
	return nil
}

// fetchRecoveryState returns what the key service has stored. It fails until that has reached wire.ClusterVersion3.
func (l *leader) fetchRecoveryState(ctx context.Context) (fetched recoveryState, exists bool, _ error) {
	saved, err := l.keys.GetControllerState(ctx)
	if saved.Document != nil {
		err = json.Unmarshal(saved.Document, &fetched)
	}
	fetched.mayBeOutdated = saved.MayBeOutdated
	return fetched, saved.Document != nil, err
}

// loadRecoveryState precedes the raise to wire.MinClusterVersion, so it finds the version of the recovered key archive.
func (l *leader) loadRecoveryState(ctx context.Context) (loaded recoveryState, _ error) {
	if l.getClusterVersion() >= wire.ClusterVersion3 {
		if saved, exists, err := l.fetchRecoveryState(ctx); err != nil || exists {
			return saved, err
		}
	}
	if l.config.Settings.BackupRepository == "" {
		return loaded, nil
	}
	status, err := l.keys.GetStatus(ctx)
	if err != nil {
		return loaded, err
	}
	source, err := openArchive(l.config.Settings, l.keys)
	if err == nil {
		source.version = status.ClusterVersion
		loaded.Policy, loaded.RemovedNodes, err = source.loadState(ctx)
	}
	return loaded, err
}

// addRecoveryState completes the first command of a recovered cluster.
func (l *leader) addRecoveryState(ctx context.Context, first *command) error {
	loaded, err := l.loadRecoveryState(ctx)
	// The key archive may predate the removal of a key node that the recovery relies on.
	voters := l.group.GetStatus().Membership.Voters
	first.ArchivedPolicy, first.ArchivedDamage = loaded.Policy, loaded.BackupDamage
	first.Initialize.RemovedNodes = slices.DeleteFunc(loaded.RemovedNodes, func(node placement.Node) bool {
		return slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Node() == node.ID() })
	})
	return err
}
