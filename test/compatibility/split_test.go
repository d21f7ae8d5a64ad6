package compatibility

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestReleasedPartitionsSplit(t *testing.T) {
	checkEachFixture(t, func(f *fixture) {
		f.StartNodes(f.ListNodes(wire.AllRoles)...)
		for _, partition := range f.ListPartitions() {
			f.SplitPartition(partition.ID)
		}
		f.checkContents()
	})
}
