package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// domainKinds gives the name of a node's failure domain of each kind, which is empty if the node states none.
var domainKinds = map[string]func(placement.Node) string{
	adminapi.DomainZone: func(node placement.Node) string { return node.Zone },
	adminapi.DomainHost: func(node placement.Node) string { return node.Host },
}

// listCriticalDomains returns the zones and hosts without which the key service, a partition or a volume has no
// majority. volumeCounts is volumes.Assessment.VolumeCountsByNodes.
func listCriticalDomains(
	records *topology.Records, keyVoters []wire.ReplicaID, volumeCounts map[[blobapi.ReplicaCount]wire.NodeID]int,
) (critical []adminapi.CriticalDomain) {
	for kind, getName := range domainKinds {
		domains := map[string]adminapi.CriticalDomain{}
		countCritical := func(members []wire.NodeID) map[string]int {
			counts := map[string]int{}
			for _, member := range members {
				counts[getName(records.Nodes[member].Node)]++
			}
			maps.DeleteFunc(counts, func(name string, count int) bool { return name == "" || len(members)-count > len(members)/2 })
			return counts
		}
		for name, count := range countCritical(listVoterNodes(keyVoters)) {
			domains[name] = adminapi.CriticalDomain{KeyNodeCount: count}
		}
		for _, partition := range records.Partitions {
			for name := range countCritical(listVoterNodes(partition.Voters)) {
				domain := domains[name]
				domain.PartitionCount++
				domains[name] = domain
			}
		}
		for members, volumeCount := range volumeCounts {
			for name := range countCritical(slices.DeleteFunc(members[:], func(member wire.NodeID) bool { return member == 0 })) {
				domain := domains[name]
				domain.VolumeCount += volumeCount
				domains[name] = domain
			}
		}
		for name, domain := range domains {
			domain.Kind, domain.Name = kind, name
			critical = append(critical, domain)
		}
	}
	slices.SortFunc(critical, func(a, b adminapi.CriticalDomain) int {
		return cmp.Or(b.KeyNodeCount-a.KeyNodeCount, b.PartitionCount-a.PartitionCount, b.VolumeCount-a.VolumeCount,
			cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Name, b.Name))
	})
	return critical
}

// listCriticalDomains takes the key nodes from the controller's own group, which mirrors that of the key service.
func (l *leader) listCriticalDomains(o *observation) []adminapi.CriticalDomain {
	return listCriticalDomains(o.Records, l.group.GetStatus().Membership.Voters, o.assessVolumes().VolumeCountsByNodes)
}

func listVoterNodes(voters []wire.ReplicaID) []wire.NodeID {
	nodes := make([]wire.NodeID, len(voters))
	for index, voter := range voters {
		nodes[index] = voter.Node()
	}
	return nodes
}

// countEndangeredVolumes counts the volumes with a majority in one domain of a kind. It returns zero if the storage
// nodes have too few such domains for any group to survive the loss of each, which is a permitted configuration.
func countEndangeredVolumes(status *adminapi.ClusterStatus, kind string) (volumeCount int) {
	names := map[string]bool{}
	for _, node := range status.Nodes {
		name := domainKinds[kind](placement.Node{Zone: node.Zone, Host: node.Host})
		if name != "" && node.Role == wire.RoleStorage.String() && node.State != adminapi.NodeRemoved && node.State != adminapi.NodeDrained {
			names[name] = true
		}
	}
	for _, domain := range status.CriticalDomains {
		if domain.Kind == kind && len(names) >= blobapi.ReplicaCount {
			volumeCount += domain.VolumeCount
		}
	}
	return volumeCount
}

var (
	keyMajorityGauge       = describeGauge("key_majority_in_one_domain", "1 if the loss of one zone, or host, would leave no majority of the seal stores.", "domain")
	partitionMajorityGauge = describeGauge("partitions_with_majority_in_one_domain", "Partitions with a majority of their replicas in one zone, or on one host.", "domain")
	volumeMajorityGauge    = describeGauge("volumes_with_majority_in_one_domain", "Volumes with a majority of their replicas in one zone, or on one host.", "domain")
)

func emitDomainGauges(critical []adminapi.CriticalDomain, emit func(*prometheus.Desc, float64, ...string)) {
	for kind := range domainKinds {
		keyMajority, partitionCount, volumeCount := 0, 0, 0
		for _, domain := range critical {
			if domain.Kind == kind {
				keyMajority, partitionCount = max(keyMajority, min(domain.KeyNodeCount, 1)), partitionCount+domain.PartitionCount
				volumeCount += domain.VolumeCount
			}
		}
		emit(keyMajorityGauge, float64(keyMajority), kind)
		emit(partitionMajorityGauge, float64(partitionCount), kind)
		emit(volumeMajorityGauge, float64(volumeCount), kind)
	}
}
