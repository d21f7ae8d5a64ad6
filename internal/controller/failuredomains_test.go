package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

func TestDomainIsCriticalIfTheRestIsNoMajority(t *testing.T) {
	type domains = []adminapi.CriticalDomain
	// Each letter is a node's zone or host, and a space is none.
	for _, test := range []struct {
		keyZones, keyHosts, replicaZones string
		expected                         domains
	}{
		{"aabbc", "vwxyz", "abc", nil},
		{"   ", "xyz", "   ", nil},
		{"aaabc", "vwxyz", "abc", domains{{Kind: "zone", Name: "a", KeyNodeCount: 3}}},
		{"aabc", "wxyz", "abc", domains{{Kind: "zone", Name: "a", KeyNodeCount: 2}}},
		{"   ", "xxy", "abb", domains{{Kind: "host", Name: "x", KeyNodeCount: 2}, {Kind: "zone", Name: "b", PartitionCount: 1}}},
	} {
		records := &topology.Records{Nodes: map[wire.NodeID]topology.Node{}}
		addNodes := func(zones, hosts string) (voters []wire.ReplicaID) {
			for index := range zones {
				getName := func(names string) string { return strings.TrimSpace(names[index : index+1]) }
				node := placement.Node{Name: fmt.Sprint(len(records.Nodes)), Zone: getName(zones), Host: getName(hosts)}
				records.Nodes[node.ID()] = topology.Node{Node: node}
				voters = append(voters, wire.NewReplicaID(node.ID(), 1))
			}
			return voters
		}
		partition := new(topology.Partition)
		partition.Voters = addNodes(test.replicaZones, "123")
		records.Partitions = append(records.Partitions, partition)
		if actual := listCriticalDomains(records, addNodes(test.keyZones, test.keyHosts), nil); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: critical domains = %+v", test, actual)
		}
	}
}

func TestArchiveSharesOnlyALocationThatContainsIt(t *testing.T) {
	for archive, expected := range map[string]bool{"/mnt/backups": true, "/mnt/backups/keys/": true, "/mnt/backups-keys": false, "": false} {
		if isSameLocation("/mnt/backups/", archive) != expected {
			t.Errorf("isSameLocation(/mnt/backups/, %q) = %t", archive, !expected)
		}
	}
}
