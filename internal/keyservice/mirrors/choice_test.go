package mirrors

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestChooseNodes(t *testing.T) {
	type nodes = []wire.NodeID
	for name, test := range map[string]struct {
		current, failed, expected nodes
		voters                    []nodes
	}{
		"no partition yet":          {},
		"first choice":              {voters: []nodes{{3, 1, 2}, {4, 5, 6}}, expected: nodes{1, 2, 3}},
		"replicas have moved":       {current: nodes{1, 2, 3}, voters: []nodes{{1, 2, 4}, {3, 5, 6}}, expected: nodes{1, 2, 3}},
		"drained node":              {current: nodes{1, 2, 3}, voters: []nodes{{4, 5, 6}, {1, 2, 4}}, expected: nodes{1, 2, 4}},
		"failed node":               {current: nodes{1, 2, 3}, failed: nodes{1}, voters: []nodes{{1, 2, 3}, {4, 5, 6}, {2, 3, 4}}, expected: nodes{2, 3, 4}},
		"no better partition":       {current: nodes{1, 2, 3}, failed: nodes{1}, voters: []nodes{{1, 4, 5}, {1, 2, 3}}, expected: nodes{1, 2, 3}},
		"controller is being built": {current: nodes{1, 2, 3}, voters: []nodes{{4, 5, 6}, {}}, expected: nodes{1, 2, 3}},
	} {
		var partitions []*placement.Partition
		for _, voters := range test.voters {
			partition := &placement.Partition{}
			for _, node := range voters {
				partition.Target = append(partition.Target, wire.NewReplicaID(node, 1))
			}
			partitions = append(partitions, partition)
		}
		hasFailed := func(node wire.NodeID) bool { return slices.Contains(test.failed, node) }
		if actual := ChooseNodes(test.current, partitions, hasFailed); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: nodes = %v, expected %v", name, actual, test.expected)
		}
	}
}
