package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// selectAdoptable reduces report to the replicas that rebuilt records lack, and that may be the latest of an unplaced range.
func selectAdoptable(report placement.ReplicaReport, records *topology.Records, minimums topology.MinIncarnations) placement.ReplicaReport {
	unplaced := topology.ListUnplacedRanges(records.Partitions)
	report.Replicas = slices.DeleteFunc(slices.Clone(report.Replicas), func(stored placement.StoredReplica) bool {
		partition := records.GetPartition(stored.Partition)
		isRecorded := partition != nil && partition.FindReplica(report.Node) == stored.Replica
		return isRecorded || !containsUser(unplaced, stored.Range.Start) || minimums.Supersedes(report.Incarnations[stored.Partition])
	})
	return report
}

func containsUser(ranges []wire.Range, user wire.StorageID) bool {
	return slices.ContainsFunc(ranges, func(users wire.Range) bool { return users.Contains(user) })
}

// hasAdoptableReplicas reports whether `partition adopt` could start one of the replicas in report.
func (l *leader) hasAdoptableReplicas(ctx context.Context, report placement.ReplicaReport) (bool, error) {
	if len(report.Replicas) == 0 || !l.isRebuilding() {
		return false, nil
	}
	known, err := l.getMinIncarnations(ctx)
	if err != nil {
		return false, err
	}
	return len(selectAdoptable(report, l.machine.takeSnapshot().Records, known.MinIncarnations).Replicas) > 0, nil
}

// fetchStoppedReplicas asks each registered storage node for the replicas that it keeps without running them.
// If some node does not answer, it returns an error together with the other reports.
func (l *leader) fetchStoppedReplicas(ctx context.Context) (reports []placement.ReplicaReport, _ error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	for id, node := range l.machine.takeSnapshot().Records.Nodes {
		if node.Session == 0 || node.IsRemoved {
			continue
		}
		// This node's watcher may not have passed on the address of a node that has just registered.
		l.config.Endpoint.SetPeer(transport.PeerInfo{ID: id, Role: node.Role, Address: node.Address})
		calls.Go(func() error {
			report, err := transport.CallJSON[placement.ReplicaReport](ctx, l.config.Endpoint.To(id), transport.LaneControl, placement.MethodListStoppedReplicas, struct{}{})
			if err != nil {
				return fmt.Errorf("node %q may keep stopped replicas but does not answer (%s); start it with this release, or run `node remove --force` if it is lost: %w",
					node.Name, err.Error(), wire.ErrConflict)
			}
			report.Node = id
			mutex.Lock()
			defer mutex.Unlock()
			reports = append(reports, report)
			return nil
		})
	}
	err := calls.Wait()
	return reports, err
}

// checkStoppedReplicas refuses to replace partitions for which `partition adopt` could start a replica.
func (l *leader) checkStoppedReplicas(ctx context.Context) error {
	if !l.isRebuilding() {
		return nil
	}
	reports, fetchErr := l.fetchStoppedReplicas(ctx)
	for _, report := range reports {
		if isAdoptable, err := l.hasAdoptableReplicas(ctx, report); err != nil {
			return err
		} else if isAdoptable {
			return fmt.Errorf("storage nodes keep stopped replicas that may be newer than the backup; "+
				"`partition adopt` starts them, and --discard-minority keeps them only as returned replicas: %w", wire.ErrConflict)
		}
	}
	if !l.needsAdoption() {
		return nil // The key archive proves that a stopped replica on a silent node has served nobody since.
	}
	return fetchErr
}

// adoptReplicas returns the nodes that keep adoptable replicas. If request confirms them, it starts those replicas.
func (l *leader) adoptReplicas(ctx context.Context, request adminapi.AdoptionRequest) (plan adminapi.AdoptionPlan, _ error) {
	l.adminMutex.Lock()
	defer l.adminMutex.Unlock()
	plan.Nodes = []adminapi.AdoptionNode{}
	if !l.isRebuilding() {
		return plan, nil
	}
	known, err := l.getMinIncarnations(ctx)
	if err != nil {
		return plan, err
	}
	reports, err := l.fetchStoppedReplicas(ctx)
	if err != nil {
		return plan, err
	}
	// A node deletes only replicas of placed partitions, which selectAdoptable omits. None may be deleted between that check and its report.
	l.adoptionMutex.Lock()
	defer l.adoptionMutex.Unlock()
	records := l.machine.takeSnapshot().Records
	var found []placement.RangeIncarnation
	for index := range reports {
		reports[index] = selectAdoptable(reports[index], records, known.MinIncarnations)
		for _, stored := range reports[index].Replicas {
			found = append(found, reports[index].Incarnations[stored.Partition])
		}
	}
	confirmed := known.confirm(found)
	counts := map[string]int{}
	for index, report := range reports {
		reports[index] = selectAdoptable(report, records, confirmed.MinIncarnations)
		counts[records.Nodes[report.Node].Name] = len(reports[index].Replicas)
		plan.ReplicaCount += len(reports[index].Replicas)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		plan.Nodes = append(plan.Nodes, adminapi.AdoptionNode{Name: name, ReplicaCount: counts[name]})
	}
	if len(request.Nodes) == 0 || plan.ReplicaCount == 0 {
		return plan, nil
	}
	for _, name := range request.Nodes {
		if _, exists := counts[name]; !exists {
			return plan, fmt.Errorf("node %.64q is not a registered storage node; run the command again: %w", name, wire.ErrConflict)
		}
	}
	return plan, l.startAdoptedReplicas(ctx, found, reports)
}

// startAdoptedReplicas may be repeated after a failure. The key archive need not have its result, because
// a controller that is rebuilt without that asks for another adoption.
func (l *leader) startAdoptedReplicas(ctx context.Context, found []placement.RangeIncarnation, reports []placement.ReplicaReport) error {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	l.config.Logger.Warn("adopting stopped replicas on an administrator's request", "node_count", len(reports))
	// The key service refuses both calls until it has followed the cluster version.
	for err := l.saveAdoption(ctx, found); err != nil; err = l.saveAdoption(ctx, found) {
		if wait.Sleep(ctx, tickInterval) != nil {
			return err
		}
	}
	var commands errgroup.Group
	for _, report := range reports {
		if report.Incarnations = nil; len(report.Replicas) > 0 {
			commands.Go(func() error {
				return l.changeTopology(wire.WithRequestStep(ctx, report.Node.String()), topology.Command{Replicas: &report})
			})
		}
	}
	return commands.Wait()
}

func (l *leader) saveAdoption(ctx context.Context, found []placement.RangeIncarnation) error {
	for {
		known, err := l.getMinIncarnations(ctx)
		if err != nil {
			return err
		}
		if l.minIncarnations.CompareAndSwap(known, known.confirm(found)) {
			return l.saveRecoveryState(ctx)
		}
	}
}
