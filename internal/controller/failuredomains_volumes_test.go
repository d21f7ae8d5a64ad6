package controller

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

func TestVolumeMajorityInOneDomainIsReported(t *testing.T) {
	// Each letter is a storage node's zone or host. The first three nodes hold five volumes.
	for _, test := range []struct {
		zones, hosts    string
		expectedDomains string
		expectedVerdict adminapi.Verdict
	}{
		{"abca", "wxyz", "", adminapi.VerdictHealthy},
		{"abac", "wxyz", "zone a 5;", adminapi.VerdictDegraded},
		{"abca", "xxyz", "host x 5;", adminapi.VerdictDegraded},
		{"abab", "wxyz", "zone a 5;", adminapi.VerdictHealthy},
	} {
		records := &topology.Records{Nodes: map[wire.NodeID]topology.Node{}}
		status := adminapi.ClusterStatus{Volumes: adminapi.VolumeCounts{Open: 1}}
		var nodeIDs []wire.NodeID
		for index := range test.zones {
			node := placement.Node{Name: fmt.Sprint(index), Zone: test.zones[index : index+1], Host: test.hosts[index : index+1]}
			records.Nodes[node.ID()], nodeIDs = topology.Node{Node: node}, append(nodeIDs, node.ID())
			status.Nodes = append(status.Nodes, adminapi.NodeStatus{Role: wire.RoleStorage.String(), Zone: node.Zone, Host: node.Host, IsUp: true})
		}
		status.CriticalDomains = listCriticalDomains(records, nil, map[[blobapi.ReplicaCount]wire.NodeID]int{[blobapi.ReplicaCount]wire.NodeID(nodeIDs): 5})
		domains := ""
		for _, domain := range status.CriticalDomains {
			domains += fmt.Sprintf("%s %s %d;", domain.Kind, domain.Name, domain.VolumeCount)
		}
		if verdict, _ := assessCluster(&status, &keyapi.Status{RootOpen: true}, false); domains != test.expectedDomains || verdict != test.expectedVerdict {
			t.Errorf("%+v: critical domains = %q, verdict = %s", test, domains, verdict)
		}
	}
}
