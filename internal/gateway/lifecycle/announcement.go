package lifecycle

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// WithdrawEarlyAnnouncement clears storageapi.Expiry.IsAnnounced of stored if its time has not come, as after a backward step
// of the clocks. The leader then announces the expiry again, and so reaches the devices whose cursors have passed stored.
func WithdrawEarlyAnnouncement(r *userdata.Request, stored *storageapi.Record) error {
	hint := stored.Expiry
	hint.IsAnnounced = false
	announcementTime := hint.GetAnnouncementTime()
	interval, _ := r.Storage.GetClusterInterval() // After an error, no time has passed by it.
	if announcementTime == 0 || storageapi.HasPassed(announcementTime, interval.Earliest.Unix()) {
		return nil
	}
	_, err := r.Storage.Commit(r.Context, &storageapi.Commit{
		User: r.KeyHandle.StorageID(), IgnoreConfig: true, IsInternal: true,
		Conditions: []storageapi.Condition{{Key: stored.Key, Revision: stored.Revision}},
		Mutations:  []storageapi.Mutation{{Operation: storageapi.OperationSetExpiry, Key: stored.Key, Expiry: hint}},
	})
	if errors.Is(err, storageapi.ErrConditionFailed) {
		return nil // A later pass reports the record's change.
	}
	return err
}
