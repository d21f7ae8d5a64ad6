package compatibility

import "testing"

func TestReleasedPartitionsSplit(t *testing.T) {
	checkEachFixture(t, func(f *fixture) {
		f.startAllNodes()
		for _, partition := range f.ListPartitions() {
			f.SplitPartition(partition.ID)
		}
		f.checkContents()
	})
}
