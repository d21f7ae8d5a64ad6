package topology

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// generationMargin is skipped when the versions that an earlier controller
// issued are unknown, so that no replica ID is issued twice.
const generationMargin = 1024

// Partition is the record of one partition.
type Partition struct {
	placement.Assignment
	// Voters are the group's voters as last reported by its leader.
	Voters []wire.ReplicaID `json:"voters,omitempty"`
	// Lost lists possible members whose store is gone.
	Lost []wire.ReplicaID `json:"lost,omitempty"`
	// ReplacedOrder is the order of the incarnation that the current one has replaced. It is nil if a
	// command below wire.ClusterVersion5 replaced it, or if rebuilt records have forgotten it.
	ReplacedOrder *uint64 `json:"replaced_order,omitempty"`
	// CreatedIndex and ModifiedIndex are log indexes of the controller.
	CreatedIndex  uint64 `json:"created,omitempty"`
	ModifiedIndex uint64 `json:"modified"`
}

// IsPlaced reports whether the partition's membership is known.
func (p *Partition) IsPlaced() bool { return len(p.Target) > 0 }

// GetMajority returns the number of voters that the group needs.
func (p *Partition) GetMajority() int { return len(p.Voters)/2 + 1 }

func (p *Partition) clone() *Partition {
	clone := *p
	clone.Target, clone.Outgoing, clone.Lost = slices.Clone(p.Target), slices.Clone(p.Outgoing), slices.Clone(p.Lost)
	return &clone
}

// findUnusedVersion returns a version above every generation that may exist.
func (p *Partition) findUnusedVersion() uint32 {
	version := p.Version
	for _, replica := range slices.Concat(p.Outgoing, p.Voters) {
		version = max(version, replica.Generation())
	}
	return version + generationMargin
}

// getMinVersion returns the least version of a partition that is re-created, recovered or adopted in keyIncarnation. Each incarnation of the key
// service starts a higher range, because rebuilt records lack the generations of lost and superseded replicas.
func getMinVersion(keyIncarnation uint64) uint32 {
	const versionsPerKeyIncarnation = 64 * generationMargin
	const maxKeyIncarnation = wire.MaxGeneration / 2 / versionsPerKeyIncarnation
	return uint32(min(max(keyIncarnation, 1), maxKeyIncarnation)-1) * versionsPerKeyIncarnation
}

// getNextDescriptor returns the descriptor for a new incarnation. It supersedes those
// of a pending split, which the old incarnation may have applied.
func (p *Partition) getNextDescriptor() placement.Descriptor {
	descriptor := p.Descriptor
	if p.Split != nil {
		descriptor.Generation += 2
	}
	return descriptor
}

// getMinOriginIndex returns the least OriginIndex of the next incarnation, even if a clock went back.
func (p *Partition) getMinOriginIndex() uint64 {
	if p.OriginIndex == 0 {
		return 0
	}
	return p.OriginIndex + placement.IncarnationIndexGap
}

func (p *Partition) create(move Move, creation *Creation, logIndex uint64) {
	assignment := placement.Assignment{Partition: p.Partition, Descriptor: p.getNextDescriptor(), Version: 1, PreferredLeader: move.Leader, GraceEnd: creation.GraceEnd}
	if creation.OriginIndex != 0 {
		assignment.OriginIndex = max(creation.OriginIndex, p.getMinOriginIndex())
	}
	if creation.Incarnation != 0 {
		assignment.Incarnation, assignment.Version = creation.Incarnation, p.findUnusedVersion()
		if creation.OriginIndex != 0 { // The entry is of wire.ClusterVersion4.
			assignment.Version = max(assignment.Version, getMinVersion(placement.GetKeyIncarnation(creation.Incarnation)))
		}
		assignment.IsFilling = assignment.GetIncarnationOrder() != 0
		assignment.IsRestoring, assignment.HasMissingReplicas = !assignment.IsFilling, assignment.IsFilling
	}
	for _, node := range move.Nodes {
		assignment.Target = append(assignment.Target, wire.NewReplicaID(node, assignment.Version))
	}
	slices.Sort(assignment.Target)
	assignment.InitialVoters = assignment.Target
	*p = Partition{Assignment: assignment, Voters: assignment.Target, CreatedIndex: logIndex, ReplacedOrder: p.getNextReplacedOrder(creation.RecordsReplacedOrder)}
}

// getNextReplacedOrder returns the ReplacedOrder of a new incarnation. It is nil unless isRecorded, and
// for a rebuilt record of which no replica has reported the incarnation.
func (p *Partition) getNextReplacedOrder(isRecorded bool) *uint64 {
	if !isRecorded || !p.IsPlaced() {
		return nil
	}
	return new(p.GetIncarnationOrder())
}

// MayFollowLaterIncarnation reports whether another incarnation may have come between the one of order and the current one.
func (p *Partition) MayFollowLaterIncarnation(order uint64) bool {
	return p.ReplacedOrder == nil || *p.ReplacedOrder > order
}

func (p *Partition) applyMove(move Move) {
	p.PreferredLeader = move.Leader
	if target := p.resolveTarget(move.Nodes); !slices.Equal(target, p.Target) {
		p.changeTarget(target)
	}
}

// resolveTarget returns the replicas for the next version. A node keeps the
// replica that it runs, which may still be a voter.
func (p *Partition) resolveTarget(nodes []wire.NodeID) []wire.ReplicaID {
	target := make([]wire.ReplicaID, len(nodes))
	for index, node := range nodes {
		if target[index] = p.FindReplica(node); target[index] == 0 {
			target[index] = wire.NewReplicaID(node, p.Version+1)
		}
	}
	slices.Sort(target)
	return slices.Compact(target)
}

func (p *Partition) changeTarget(target []wire.ReplicaID) {
	p.Outgoing = slices.DeleteFunc(slices.Collect(p.Replicas()), func(replica wire.ReplicaID) bool {
		return slices.Contains(target, replica)
	})
	p.Target, p.IsChanging = target, true
	p.Version++
}

// IsReportUseful reports whether applying report would change its partition.
func (r *Records) IsReportUseful(report placement.MembershipReport) bool {
	return r.isMembershipUseful(report) || r.isGroupStateUseful(report)
}

// isGroupStateUseful accepts the state of a rebuilt record only together with the voters,
// because groups of two incarnations may report.
func (r *Records) isGroupStateUseful(report placement.MembershipReport) bool {
	partition := r.GetPartition(report.Partition)
	if partition == nil || report.Group.IncarnationOrder == 0 || report.Group == partition.GetGroupState() {
		return false
	}
	if !partition.IsPlaced() {
		return r.isMembershipUseful(report)
	}
	return report.Group.IncarnationOrder == partition.Incarnation
}

func (r *Records) isMembershipUseful(report placement.MembershipReport) bool {
	partition := r.GetPartition(report.Partition)
	if partition == nil || len(report.Voters) == 0 {
		return false
	}
	// The child of a pending split may have any of the replicas that a report releases.
	return partition.IsChanging && partition.Split == nil && partition.Version == report.Version &&
		(!partition.IsPlaced() || slices.Equal(report.Voters, partition.Target))
}

func (s *State) applyReport(partition *Partition, report placement.MembershipReport, keyIncarnation uint64) {
	partition.Voters = report.Voters
	if !partition.IsPlaced() {
		s.adoptVoters(partition, report.Members, keyIncarnation)
		return
	}
	partition.Outgoing, partition.Lost, partition.IsChanging = nil, nil, false
	isMember := func(replica wire.ReplicaID) bool { return slices.Contains(partition.Target, replica) }
	if !slices.ContainsFunc(partition.InitialVoters, isMember) {
		partition.InitialVoters = nil
	}
}

// adoptVoters makes the voters that a group elected its leader with the target
// of a rebuilt record. Raft, not the controller, resolves which of the replicas
// found on disks are current. Those outside members are released, because they may belong to another incarnation.
func (s *State) adoptVoters(partition *Partition, members []wire.ReplicaID, keyIncarnation uint64) {
	for _, voter := range partition.Voters {
		switch running := partition.FindReplica(voter.Node()); {
		case running == voter:
		case running == 0 && s.Nodes[voter.Node()].Store.ID == 0:
			// The node has not registered yet; registerStore will check its disk.
			partition.Outgoing = append(partition.Outgoing, voter)
		default:
			partition.Lost = append(partition.Lost, voter)
		}
	}
	partition.Version = max(partition.findUnusedVersion(), getMinVersion(keyIncarnation))
	if len(members) > 0 {
		isNonMember := func(replica wire.ReplicaID) bool { return !slices.Contains(members, replica) }
		partition.Outgoing, partition.Lost = slices.DeleteFunc(partition.Outgoing, isNonMember), slices.DeleteFunc(partition.Lost, isNonMember)
	}
	partition.changeTarget(partition.resolveTarget(listNodes(partition.Voters)))
	partition.PreferredLeader = partition.Target[int(partition.Partition)%len(partition.Target)].Node()
}

func listNodes(replicas []wire.ReplicaID) []wire.NodeID {
	nodes := make([]wire.NodeID, len(replicas))
	for index, replica := range replicas {
		nodes[index] = replica.Node()
	}
	return nodes
}
