package controller

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
)

func TestVerdictFollowsTheWorstProblem(t *testing.T) {
	type status = adminapi.ClusterStatus
	for name, test := range map[string]struct {
		change   func(*status)
		expected adminapi.Verdict
	}{
		"no problem":        {func(*status) {}, adminapi.VerdictHealthy},
		"drained node down": {func(s *status) { s.Nodes[0].IsUp, s.Nodes[0].State = false, adminapi.NodeDrained }, adminapi.VerdictHealthy},
		"node down":         {func(s *status) { s.Nodes[0].IsUp = false }, adminapi.VerdictDegraded},
		"one damaged copy":  {func(s *status) { s.Volumes.DamagedChunks = 1 }, adminapi.VerdictDegraded},
		"no intact copy":    {func(s *status) { s.Volumes.DamagedChunks, s.Volumes.WithoutIntactReplica = 3, 1 }, adminapi.VerdictCritical},
		"damaged records":   {func(s *status) { s.Partitions.UnderReplicated, s.Nodes[0].DamagedRecordCount = 1, 1 }, adminapi.VerdictCritical},
	} {
		cluster := status{Nodes: []adminapi.NodeStatus{{Name: "storage-1", IsUp: true}}, Volumes: adminapi.VolumeCounts{Open: 1}}
		test.change(&cluster)
		if verdict, problems := assessCluster(&cluster, &keyapi.Status{RootOpen: true}, false); verdict != test.expected {
			t.Errorf("%s: verdict = %s with %+v, expected %s", name, verdict, problems, test.expected)
		}
	}
}

func TestKeyMajorityInOneDomainIsDegradedOutsideDevelopment(t *testing.T) {
	for _, kind := range []string{adminapi.DomainZone, adminapi.DomainHost} {
		status := adminapi.ClusterStatus{
			Volumes: adminapi.VolumeCounts{Open: 1}, CriticalDomains: []adminapi.CriticalDomain{{Kind: kind, Name: "a", KeyNodeCount: 2}},
		}
		for isDevelopment, expected := range map[bool]adminapi.Verdict{false: adminapi.VerdictDegraded, true: adminapi.VerdictHealthy} {
			if verdict, _ := assessCluster(&status, &keyapi.Status{RootOpen: true}, isDevelopment); verdict != expected {
				t.Errorf("%s, isDevelopment = %t: verdict = %s, expected %s", kind, isDevelopment, verdict, expected)
			}
		}
	}
}
