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
	hasEncryptedFutureDate := previous.Attributes.ModifiedMillis == 0 && previous.ModifiedMillis > now.UnixMilli()
	if !hasEncryptedFutureDate || clusterVersion < wire.ClusterVersion5 {
		return storageapi.CommitTime
	}
	return previous.ModifiedMillis + time.Second.Milliseconds()
}
