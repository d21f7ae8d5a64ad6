package objects

import (
	"cmp"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// chooseModifiedMillis returns the WriteAttributes.ModifiedMillis of the version that replaces previous, which is
// zero unless the write has read it. A partition dates a write after a future date of its key, but it cannot see the
// encrypted date of a version that was written below wire.ClusterVersion5. The gateway chooses the date in that case.
func chooseModifiedMillis(previous *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) int64 {
	return cmp.Or(chooseSuccessorMillis(previous, now, clusterVersion), storageapi.CommitTime)
}

// keepDeletedDate tells the partition an encrypted future date of deleted, the version that transaction removes.
func keepDeletedDate(transaction *userdata.Transaction, deleted *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) {
	if dateMillis := chooseSuccessorMillis(deleted, now, clusterVersion); dateMillis != 0 {
		transaction.Commit.Mutations[0].Attributes.ReplacedMillis = dateMillis
	}
}

// chooseSuccessorMillis returns the earliest date of the successor of version, or zero unless version has a date after
// now that partitions could follow but cannot read. It adds the second, which a partition omits at the bound of its dates.
func chooseSuccessorMillis(version *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) int64 {
	if clusterVersion < wire.ClusterVersion5 || version.Attributes.ModifiedMillis != 0 || version.ModifiedMillis <= now.UnixMilli() {
		return 0
	}
	return version.ModifiedMillis + time.Second.Milliseconds()
}
