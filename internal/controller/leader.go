package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	watermarkInterval = time.Second
	// planningPauseFactor makes planning use at most a tenth of a core.
	planningPauseFactor = 9
	// mirrorTimeout is how long a node may lead although its key replica has no leader.
	mirrorTimeout          = 5 * time.Second
	keyLeaderCheckInterval = time.Second
)

// leader is the controller's activity during one term.
type leader struct {
	*Controller
	heartbeats  *heartbeatTable
	volumes     *volumes.Leader
	usage       usageTable
	ruleChanges ruleChangeTable
	splits      splitState
	// reachability holds the results of checkReachability.
	reachability reachabilityTable
	// runningJobs maps the ID of each job in progress to its client.BackupProgress.
	runningJobs sync.Map
	// unloggedStarts maps the request ID of a restore to its *backup.Start until it runs. It is used only below wire.ClusterVersion5.
	unloggedStarts sync.Map
	probe          repositoryProbe
	archiver       *backup.Archiver
	rounds         roundSchedule
	// formerProbes measures the repositories to which backups no longer go.
	formerProbes formerRepositoryProbes
	stopLeases   stopLeases
	probeLimiter *rate.Limiter
	// lastInheritedJobID is the last job that an earlier leader may have started.
	lastInheritedJobID string
	// adminMutex keeps two removals from both relying on the other's node.
	adminMutex        sync.Mutex
	activities        sync.WaitGroup
	watermarksSavedAt time.Time
	// adoptionMutex keeps assessCopies from permitting a deletion during adoptReplicas.
	adoptionMutex sync.RWMutex
	// recoveryStateLock guards savedRecoveryState, which the key service is known to have.
	recoveryStateLock  chan struct{}
	savedRecoveryState recoveryState
	// minIncarnations is nil until getMinIncarnations has succeeded.
	minIncarnations atomic.Pointer[versionedIncarnations]
	// savedNodes is recoveryState.StorageNodes and Gateways at the start of the term. It is set before minIncarnations.
	savedNodes atomic.Pointer[[]placement.Node]
	// publishedRemovalCount is the number of removed nodes that the key service is known to have.
	publishedRemovalCount int
	// mirroredAt is when the node's key replica was last current.
	mirroredAt         time.Time
	keyLeaderCheckedAt time.Time
	// layout belongs to the goroutine of planPlacement.
	layout topology.Layout
	// settledInput is the last input for which the planner found nothing to do.
	settledInput  planningInput
	settledHealth map[wire.NodeID]topology.Health
}

// planningInput identifies what the planner reads, except for the nodes' health.
type planningInput struct {
	version         placement.Version
	maxMovesPerNode int64
	demand          *topology.Demand
	preferredZone   string
}

func newLeader(c *Controller) *leader {
	l := &leader{Controller: c, heartbeats: newContactTable(time.Now()), splits: splitState{retryAt: map[wire.PartitionID]time.Time{}}}
	l.stopLeases.grantedAt = map[string]time.Time{}
	l.probeLimiter = rate.NewLimiter(probesPerSecond, maxProbeBurstCount)
	l.recoveryStateLock = make(chan struct{}, 1)
	l.splits.demand.Store(&topology.Demand{})
	l.volumes = volumes.NewLeader(l)
	return l
}

// run leads the cluster until ctx ends.
func (l *leader) run(ctx context.Context) {
	for l.initializeState(ctx) != nil {
		if wait.Sleep(ctx, tickInterval) != nil {
			return
		}
	}
	for _, job := range l.machine.takeSnapshot().Jobs.ListRunnable() {
		l.lastInheritedJobID = job.ID
	}
	l.config.Logger.Info("became controller leader")
	l.mirroredAt, l.archiver = time.Now(), backup.NewArchiver(ctx, l)
	l.leader.Store(l)
	steps := []func(context.Context) error{
		l.mirrorKeyGroup,
		l.commitReports,
		l.raiseClusterVersion,
		l.planPlacement,
		l.volumes.RunPlanner,
		l.finishRecoveries,
		l.followDemand,
		l.sweepVolumes,
		l.checkLostVolumes,
		l.checkIncompleteVolumes,
		l.checkReachability,
		l.startJobs,
		l.writeRestorePoints,
		l.probeRepository,
		l.probeFormerRepositories,
		l.saveRecoveryState,
		l.followRemovals,
		l.expireStopApprovals,
	}
	for _, step := range steps {
		l.activities.Go(func() {
			for wait.Sleep(ctx, tickInterval) == nil {
				if err := step(ctx); err != nil && !wire.IsTransient(err) && ctx.Err() == nil {
					l.config.Logger.Warn("controller step failed", "error", err)
				}
			}
		})
	}
	<-ctx.Done()
	l.leader.Store(nil)
	l.activities.Wait()
}

// initializeState commits the first command, unless an earlier leader has. A recovered
// cluster waits for its archive, because it would otherwise admit removed nodes.
func (l *leader) initializeState(ctx context.Context) error {
	first := command{Command: topology.Command{Initialize: &topology.Initialization{HistoryID: rand.Uint64() | 1, IsRebuilt: l.config.IsRecovered}}}
	first.ContinuousBackupSeconds = l.config.Settings.ContinuousBackupSeconds
	if first.Initialize.RecordNodeCount = l.config.Settings.InitialRecordNodes; l.config.IsRecovered && first.Initialize.RecordNodeCount > 0 {
		first.Initialize.RecordNodeCount = topology.UnknownRecordNodes
	}
	if l.config.IsRecovered && l.machine.takeSnapshot().Records.Version.HistoryID == 0 {
		if err := l.addRecoveryState(ctx, &first); err != nil {
			l.config.Logger.Error("reading the archived policy and removed nodes failed; repair or delete a damaged file", "error", err)
			_ = wait.Sleep(ctx, archiveRetryDelay)
			return err
		}
	}
	if _, err := l.propose(ctx, first); err != nil {
		return err
	}
	// This follows the recovery, which accepts the untagged files of release 0.2.0 only below version 2.
	return l.commitClusterVersion(ctx, wire.MinClusterVersion)
}

// propose returns the result of a command once it has been applied. Of the commands that are
// proposed with one wire.RequestIdentity in ctx, only the first takes effect.
func (l *leader) propose(ctx context.Context, c command) (any, error) {
	c.Version, c.Time = commandVersion, cmp.Or(c.Time, l.getCommandTime()).UTC()
	// A split names its generation and a job its own request ID, so a late copy of either changes nothing.
	if c.Request == nil && c.Splits == nil && c.SubmitJob == nil {
		c.Request = l.describeRequest(ctx, c.listSettings()...)
	}
	data, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	result, err := l.group.ProposeAndWait(ctx, data)
	if refusal, isRefused := result.(error); isRefused {
		return nil, refusal
	}
	return result, err
}

func (l *leader) changeTopology(ctx context.Context, change topology.Command) error {
	if change.Splits != nil || change.FillGaps {
		change.MinNewPartition = topology.GetMinNewPartition(l.config.KeyIncarnation)
	}
	_, err := l.propose(ctx, command{Command: change})
	return err
}

// mirrorKeyGroup follows the members in the node's key replica. A replica that
// missed its own removal never learns of it, so without a key leader the node
// transfers the controller's leadership.
func (l *leader) mirrorKeyGroup(context.Context) error {
	keyGroup := l.config.Host.GetGroup(wire.KeyServiceGroup)
	if keyGroup == nil {
		return nil
	}
	status := keyGroup.GetStatus()
	if !status.IsLeader && time.Since(l.keyLeaderCheckedAt) >= keyLeaderCheckInterval {
		l.keyLeaderCheckedAt = time.Now()
		keyGroup.ReadIndex(func(uint64, error) {}) // A follower then checks that its leader answers.
	}
	if !status.IsRecovering && status.Leader != 0 && len(status.Membership.Voters) > 0 {
		l.mirroredAt = time.Now()
		own := l.group.GetStatus()
		l.group.SetTarget(l.config.PlanMembership(own.Membership.Voters, own.Lagging))
	} else if time.Since(l.mirroredAt) >= mirrorTimeout {
		voters := l.group.GetStatus().Membership.Voters
		l.group.TransferLeadership(voters[rand.IntN(len(voters))].Node())
	}
	return nil
}

// commitReports logs the memberships that heartbeats reported and, once per
// watermarkInterval, the positions of all storage nodes in one entry.
func (l *leader) commitReports(ctx context.Context) error {
	change := topology.Command{Memberships: l.heartbeats.takeMemberships()}
	if len(change.Memberships) > 0 {
		change.KeyIncarnation = l.config.KeyIncarnation
	}
	if time.Since(l.watermarksSavedAt) >= watermarkInterval {
		l.watermarksSavedAt = time.Now()
		contacts := l.heartbeats.copyHeartbeats()
		l.machine.read(func() {
			for node, contact := range contacts {
				if watermark := contact.getWatermark(node); l.machine.topology.IsWatermarkNew(watermark) {
					change.Watermarks = append(change.Watermarks, watermark)
				}
			}
		})
	}
	if len(change.Memberships)+len(change.Watermarks) == 0 {
		return nil
	}
	return l.changeTopology(ctx, change)
}

// planPlacement runs the planner if its input has changed.
func (l *leader) planPlacement(ctx context.Context) error {
	startedAt := time.Now()
	var input planningInput
	l.machine.read(func() {
		input = planningInput{l.machine.topology.Version, l.machine.policy.MaxMovesPerNode, l.splits.demand.Load(), l.machine.policy.PreferredZone}
	})
	health := l.assessHealth()
	if input == l.settledInput && maps.Equal(health, l.settledHealth) {
		return nil
	}
	records := l.machine.takeSnapshot().Records
	var change topology.Command
	if records.IsRebuilt || records.Partitions[0].IsPlaced() {
		demand := *input.demand
		demand.PreferredZone = input.preferredZone
		change.Moves = l.layout.PlanMoves(records, health, demand, int(input.maxMovesPerNode))
	} else if moves := topology.PlanCreation(records, health, records.Partitions, l.countInitialRecordNodes(health)); moves != nil {
		l.config.Logger.Info("placing partitions", "partition_count", len(moves))
		change.Create = &topology.Creation{Partitions: moves}
	}
	pause := planningPauseFactor * time.Since(startedAt)
	if change.Moves == nil && change.Create == nil {
		l.settledInput, l.settledHealth = input, health
	} else if err := l.changeTopology(ctx, change); err != nil {
		return err
	}
	return wait.Sleep(ctx, min(pause, downTimeout))
}

// assessHealth classifies every storage node that is admitted or holds a replica.
func (l *leader) assessHealth() map[wire.NodeID]topology.Health {
	var nodes []wire.NodeID
	var repairDelay time.Duration
	isInMaintenance, now := map[wire.NodeID]bool{}, l.getCommandTime()
	l.machine.read(func() {
		for name := range l.machine.maintenance {
			isInMaintenance[wire.NewNodeID(name)] = l.machine.maintenance.isOpen(name, now)
		}
		nodes, repairDelay = l.machine.topology.ListStorageNodes(), time.Duration(l.machine.policy.RepairDelaySeconds)*time.Second
	})
	health := l.heartbeats.assessHealth(nodes, repairDelay, time.Now())
	for id, node := range health {
		node.IsUnreachable = node.IsUp && l.reachability.getEntry(id).isUnreachableFromPeers()
		node.IsDead = node.IsDead && !isInMaintenance[id]
		health[id] = node
	}
	return health
}
