package objects

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// chooseModifiedMillis returns the WriteAttributes.ModifiedMillis of the version that replaces previous, which is
// zero unless the write has read it. A partition dates a write after a future date of its key, but it cannot see the
// encrypted date of a version that was written below wire.ClusterVersion5. The gateway chooses the date in that case.
func chooseModifiedMillis(previous *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) int64 {
	if !hasEncryptedFutureDate(previous, now, clusterVersion) {
		return storageapi.CommitTime
	}
	return previous.ModifiedMillis + time.Second.Milliseconds()
}

// keepDeletedDate tells the partition an encrypted future date of deleted, the version that transaction removes.
func keepDeletedDate(transaction *userdata.Transaction, deleted *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) {
	if hasEncryptedFutureDate(deleted, now, clusterVersion) {
		transaction.Commit.Mutations[0].Attributes.ReplacedMillis = deleted.ModifiedMillis
	}
}

// hasEncryptedFutureDate reports whether version has a date after now that partitions could follow but cannot read.
func hasEncryptedFutureDate(version *userdata.Record, now time.Time, clusterVersion wire.ClusterVersion) bool {
	return clusterVersion >= wire.ClusterVersion5 && version.Attributes.ModifiedMillis == 0 && version.ModifiedMillis > now.UnixMilli()
}
