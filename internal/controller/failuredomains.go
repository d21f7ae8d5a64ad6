package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// domainKinds gives the name of a node's failure domain of each kind, which is empty if the node states none.
var domainKinds = map[string]func(topology.Node) string{
	adminapi.DomainZone: func(node topology.Node) string { return node.Zone },
	adminapi.DomainHost: func(node topology.Node) string { return node.Host },
}

// listCriticalDomains returns the zones and hosts without which the key service or a partition has no majority.
func listCriticalDomains(records *topology.Records, keyVoters []wire.ReplicaID) (critical []adminapi.CriticalDomain) {
	for kind, getName := range domainKinds {
		domains := map[string]adminapi.CriticalDomain{}
		countCritical := func(voters []wire.ReplicaID) map[string]int {
			counts := map[string]int{}
			for _, voter := range voters {
				counts[getName(records.Nodes[voter.Node()])]++
			}
			maps.DeleteFunc(counts, func(name string, count int) bool { return name == "" || len(voters)-count > len(voters)/2 })
			return counts
		}
		for name, count := range countCritical(keyVoters) {
			domains[name] = adminapi.CriticalDomain{KeyNodeCount: count}
		}
		for _, partition := range records.Partitions {
			for name := range countCritical(partition.Voters) {
				domain := domains[name]
				domain.PartitionCount++
				domains[name] = domain
			}
		}
		for name, domain := range domains {
			domain.Kind, domain.Name = kind, name
			critical = append(critical, domain)
		}
	}
	slices.SortFunc(critical, func(a, b adminapi.CriticalDomain) int {
		return cmp.Or(b.KeyNodeCount-a.KeyNodeCount, b.PartitionCount-a.PartitionCount, cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Name, b.Name))
	})
	return critical
}

// listCriticalDomains takes the key nodes from the controller's own group, which mirrors that of the key service.
func (l *leader) listCriticalDomains(o *observation) []adminapi.CriticalDomain {
	return listCriticalDomains(o.Records, l.group.GetStatus().Membership.Voters)
}

var (
	keyMajorityGauge       = describeGauge("key_majority_in_one_domain", "1 if the loss of one zone, or host, would leave no majority of the seal stores.", "domain")
	partitionMajorityGauge = describeGauge("partitions_with_majority_in_one_domain", "Partitions with a majority of their replicas in one zone, or on one host.", "domain")
)

func emitDomainGauges(critical []adminapi.CriticalDomain, emit func(*prometheus.Desc, float64, ...string)) {
	for kind := range domainKinds {
		keyMajority, partitionCount := 0, 0
		for _, domain := range critical {
			if domain.Kind == kind {
				keyMajority, partitionCount = max(keyMajority, min(domain.KeyNodeCount, 1)), partitionCount+domain.PartitionCount
			}
		}
		emit(keyMajorityGauge, float64(keyMajority), kind)
		emit(partitionMajorityGauge, float64(partitionCount), kind)
	}
}
