package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
)

// These equal the thresholds of the alerts in deploy/prometheus.
const (
	maxErasureWait   = 3 * time.Hour
	maxKeyArchiveLag = 5 * time.Minute
)

// maxNamedNodes is the number of nodes that one problem names.
const maxNamedNodes = 3

// problemList collects the reasons for a verdict.
type problemList []adminapi.Problem

func (p *problemList) addIf(isPresent bool, severity adminapi.Verdict, description string) {
	if isPresent {
		*p = append(*p, adminapi.Problem{Severity: severity, Description: description})
	}
}

func (p *problemList) addCount(count int, severity adminapi.Verdict, label string) {
	p.addIf(count > 0, severity, fmt.Sprintf("%s: %d", label, count))
}

// assessCluster returns the critical problems first. keyStatus is nil if the key service did not answer.
func assessCluster(status *adminapi.ClusterStatus, keyStatus *keyapi.Status, isDevelopment bool) (adminapi.Verdict, []adminapi.Problem) {
	var problems problemList
	problems.addDataProblems(status)
	problems.addKeyProblems(keyStatus)
	for _, domain := range status.CriticalDomains {
		problems.addIf(domain.KeyNodeCount > 0 && !isDevelopment, adminapi.VerdictDegraded,
			fmt.Sprintf("the key majority depends on %s %s", domain.Kind, domain.Name))
	}
	problems.addNodeProblems(status.Nodes)
	problems.addIf(status.Backup.LastError != "", adminapi.VerdictDegraded, "the last backup job failed or found damage")
	if continuous := status.Backup.Continuous; continuous != nil {
		problems.addIf(continuous.Error != "", adminapi.VerdictDegraded, "the continuous backup does not advance")
		problems.addCount(int(continuous.LostObjects), adminapi.VerdictDegraded, "objects that restore points lack (see `damage list`)")
	}
	if len(problems) == 0 {
		return adminapi.VerdictHealthy, nil
	}
	ranks := map[adminapi.Verdict]int{adminapi.VerdictDegraded: 1}
	slices.SortStableFunc(problems, func(a, b adminapi.Problem) int { return ranks[a.Severity] - ranks[b.Severity] })
	return problems[0].Severity, problems
}

func (p *problemList) addDataProblems(status *adminapi.ClusterStatus) {
	p.addCount(status.Partitions.Unavailable, adminapi.VerdictCritical, "unavailable partitions")
	p.addCount(status.Volumes.Unavailable, adminapi.VerdictCritical, "unavailable volumes")
	p.addCount(status.Volumes.Lost+status.Volumes.Incomplete, adminapi.VerdictCritical, "lost or possibly incomplete volumes")
	p.addCount(status.Volumes.WithoutIntactReplica, adminapi.VerdictCritical, "volumes with damaged chunks on every replica")
	p.addIf(status.NeedsAdoption, adminapi.VerdictCritical, "partitions wait for `partition adopt`")
	p.addIf(status.Volumes.Open == 0, adminapi.VerdictCritical, "no volume is open for large objects")
	p.addCount(status.Partitions.UnderReplicated, adminapi.VerdictDegraded, "under-replicated partitions")
	p.addCount(status.Volumes.UnderReplicated, adminapi.VerdictDegraded, "under-replicated volumes")
	p.addCount(countEndangeredVolumes(status, adminapi.DomainZone), adminapi.VerdictDegraded, "volumes with a majority in one zone")
	p.addCount(countEndangeredVolumes(status, adminapi.DomainHost), adminapi.VerdictDegraded, "volumes with a majority on one host")
	p.addCount(int(status.Volumes.DamagedChunks), adminapi.VerdictDegraded, "damaged copies of chunks")
	p.addCount(status.ReturnedReplicas, adminapi.VerdictDegraded, "returned replicas that await a decision")
	p.addCount(status.PartitionsWithMissingReplicas, adminapi.VerdictDegraded, "partitions that wait for lost replicas")
}

func (p *problemList) addKeyProblems(status *keyapi.Status) {
	if status == nil || !status.RootOpen {
		p.addIf(true, adminapi.VerdictCritical, "no key leader holds the root")
		return
	}
	withoutShareCount := 0
	for _, member := range status.Members {
		if !member.HasShare || member.Problem != "" {
			withoutShareCount++
		}
	}
	archive := status.Archive
	p.addIf(status.OldestPendingSeconds > maxErasureWait.Seconds(), adminapi.VerdictCritical, "an erasure has waited over 3 hours for its receipt")
	p.addIf(archive.Enabled && !archive.Recoverable, adminapi.VerdictCritical, "the key archive is not recoverable")
	p.addIf(archive.LagSeconds > maxKeyArchiveLag.Seconds(), adminapi.VerdictCritical, "the key archive is over 5 minutes behind")
	p.addCount(len(archive.NewerMirrors), adminapi.VerdictCritical, "mirrors with changes that the last recovery lacked")
	p.addCount(withoutShareCount, adminapi.VerdictDegraded, "key nodes without a usable root share")
	p.addCount(len(status.WaitingNodes), adminapi.VerdictDegraded, "key nodes that wait for `node confirm`")
	p.addCount(len(archive.Mirrors)-archive.CountCurrentMirrors(), adminapi.VerdictDegraded, "archive mirrors that are unreachable or behind")
}

func (p *problemList) addNodeProblems(nodes []adminapi.NodeStatus) {
	addNodes := func(severity adminapi.Verdict, label string, isAffected func(adminapi.NodeStatus) bool) {
		var names []string
		for _, node := range nodes {
			if node.State != adminapi.NodeRemoved && node.State != adminapi.NodeDrained && isAffected(node) {
				names = append(names, node.Name)
			}
		}
		description := label + ": " + strings.Join(names[:min(len(names), maxNamedNodes)], ", ")
		if len(names) > maxNamedNodes {
			description += fmt.Sprintf(" and %d more", len(names)-maxNamedNodes)
		}
		p.addIf(len(names) > 0, severity, description)
	}
	isImpaired := func(disk adminapi.DiskStatus) bool {
		return disk.State != adminapi.NodeDrained && (disk.IsFull || disk.Problem != "")
	}
	addNodes(adminapi.VerdictCritical, "the last scrub found records beyond repair (see `damage list`)", func(node adminapi.NodeStatus) bool {
		return node.DamagedRecordCount > 0
	})
	addNodes(adminapi.VerdictDegraded, "down", func(node adminapi.NodeStatus) bool { return !node.IsUp })
	addNodes(adminapi.VerdictDegraded, "slow", func(node adminapi.NodeStatus) bool { return node.Slowness != "" })
	addNodes(adminapi.VerdictDegraded, "wrong clock", func(node adminapi.NodeStatus) bool { return node.ClockOffsetSeconds != 0 })
	addNodes(adminapi.VerdictDegraded, "full or failed disk", func(node adminapi.NodeStatus) bool {
		return node.IsUp && (node.IsDiskFull || slices.ContainsFunc(node.BlobDisks, isImpaired))
	})
}
