package partition

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// newPartitionCommand returns a command that concerns no user. Splits keep the start
// of a partition's range, so that is where the command is addressed.
func (r *replica) newPartitionCommand(kind storageapi.CommandKind, argument uint64) *storageapi.Command {
	descriptor, _ := r.partition.GetDescriptor()
	return &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: descriptor.Range.Start}, Argument: argument}
}

// expireIdleState aborts the uploads that have been idle for UploadTimeout, and removes the pins that have not been renewed in time.
func (r *replica) expireIdleState(now time.Time) {
	aborts, removals := map[uint64]*storageapi.Command{}, map[uint64]*storageapi.Command{}
	if r.isLeader.Load() {
		for handle, user := range r.partition.ListUploads() {
			aborts[handle] = &storageapi.Command{
				Kind: storageapi.CommandAbortChunkFiles, Commit: storageapi.Commit{User: user}, Upload: storageapi.UploadDescription{Handle: handle},
			}
		}
		for id, pin := range r.partition.ListPins() {
			removals[pin.RenewalRevision] = r.newPartitionCommand(storageapi.CommandUnpinBlobs, id)
		}
	} else {
		r.idle.SetOpenUploads(nil)
	}
	config := &r.server.config
	pinTimeout := config.getPinTimeout()
	if config.Endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		pinTimeout = config.UploadTimeout // Earlier releases renew a pin less often.
	}
	r.proposeCommands(append(r.idle.SelectDue(aborts, now, config.UploadTimeout), r.idlePins.SelectDue(removals, now, pinTimeout)...))
}

// startLeaderWork finds the leader's open and dead uploads and unfinished changes of rules, and deletes expired records.
func (r *replica) startLeaderWork(now time.Time, entryBudget int) {
	wallTime := r.server.config.Endpoint.GetClock().ToWallTime(now)
	handleExpired := func(items []engine.Item) error {
		if r.isIncomplete() {
			return nil // The holds of the users may not have been reapplied yet.
		}
		return r.deleteExpired(items, now)
	}
	report, err := r.partition.FindWork(r.ctx, engine.WorkRequest{
		Now: wallTime, EntryBudget: entryBudget, HandleExpired: handleExpired, SelectConfig: export.IsPassNeeded,
	})
	if !r.isLeader.Load() {
		return
	}
	if r.isIncomplete() {
		report.SelectedUsers = nil // A pass would miss the records that are still to be restored.
	}
	r.usage.unfinishedRuleChanges.Store(new(report.SelectedUsers[:min(len(report.SelectedUsers), maxReportedRuleChanges)]))
	r.logFailure("find expired records and dead uploads", err)
	// The lost replicas may have committed an upload that the survivor knows as open.
	r.idle.SetOpenUploads(slices.DeleteFunc(report.OpenUploads, func(upload engine.UserUpload) bool {
		return r.isSharedWithEarlierReplicas(upload.Revision)
	}))
	report.DeadUploads = slices.DeleteFunc(report.DeadUploads, r.isPartOfEarlierReplicas)
	r.deletions.Add(&report, time.Now())
}
