package system

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

var canWriteRestorePoint = append([]condition{func(r *run) bool {
	return !r.hasUnreadableBlobs() && !slices.ContainsFunc(r.listAllBlobs(), func(v *version) bool { return isUnreadable(*v) })
}}, canWrite...)

var restorePointSteps = []step{
	{name: "restore from a restore point", weight: 2, commands: []string{"backup points", "backup restore --at"}, conditions: canWriteRestorePoint,
		execute: func(r *run) {
			point := r.createRestorePoint()
			u, options := r.chooseUser((*user).isServed), restoreOptions{overwrites: r.random.IntN(2) == 0}
			r.putObject(u)
			r.deleteObject(u)
			r.restoreUsers(backup{id: "--at latest", buckets: point.buckets, incarnationNumber: point.incarnationNumber, historyNumber: point.historyNumber}, []*user{u}, options, "--user", u.id)
		}},
	{name: "roll back to a restore point", weight: 3, commands: []string{"backup restore --rollback"}, conditions: canWriteRestorePoint,
		execute: func(r *run) {
			point := r.createRestorePoint()
			u := r.chooseUser((*user).isServed)
			r.putObject(u)
			r.deleteObject(u)
			r.putObject(u)
			undone := u.clone()
			undoID := r.rollBackUser(u, point.id, point.getBucket(u), chooseOne(r, "--all", "--user="+u.id))
			if r.random.IntN(2) == 0 {
				r.compareWithModel()
				r.rollBackUser(u, undoID, undone, "--user="+u.id)
			}
		}},
}

// stopInitialRounds turns the continuous backup off once no round is running. One that outlasted the change would
// copy the first photos, which a later backup then has even if the cluster has lost them.
func (r *run) stopInitialRounds() {
	const defaultPeriod, maxRoundDuration = 15 * time.Second, 30 * time.Second
	r.runCLI(0, "policy --continuous-backup 1h")
	changedAt := time.Now()
	harness.WaitUntil(r.t, "the last round has ended", func() error {
		status := parseJSON[client.ClusterStatus](r, r.tryCLI("status --json").Stdout).Backup.Continuous
		// No round can have begun between a recent one and the change.
		if status != nil && status.Error == "" && changedAt.Sub(status.RecoveryPoint) < defaultPeriod || time.Since(changedAt) > maxRoundDuration {
			return nil
		}
		return fmt.Errorf("continuous backup = %+v", status)
	})
	r.runCLI(0, "policy --continuous-backup 0")
}

// createRestorePoint returns one that has some requests more than a new backup.
func (r *run) createRestorePoint() backup {
	r.createBackup("backup create", r.isBlobUnlocated)
	putObjects(r)
	r.deleteObject(r.chooseUser((*user).isServed))
	point, _ := r.buildBackup(r.isBlobUnlocated)
	lastWriteAt := r.clock.GetTime().Add(time.Second) // The cluster time may be ahead of the last reading.
	r.runCLI(0, "policy --continuous-backup 1s")
	harness.WaitUntil(r.t, "the recovery point has passed the last write", func() error {
		status := parseJSON[client.ClusterStatus](r, r.tryCLI("status --json").Stdout).Backup.Continuous
		if status == nil || status.RecoveryPoint.Before(lastWriteAt) {
			return fmt.Errorf("continuous backup = %+v", status)
		}
		point.id = status.LastID
		return nil
	})
	r.runCLI(0, "policy --continuous-backup 0")
	time.Sleep(time.Second) // A round may have begun.
	if ids := parseJSON[client.RestorePointsResponse](r, r.tryCLI("backup points --json").Stdout).IDs; !slices.Contains(ids, point.id) {
		r.t.Fatalf("restore points = %v, expected %s among them", ids, point.id)
	}
	return point
}

// rollBackUser returns the restore point that undoes the rollback. No other user may have changed since the one with id.
func (r *run) rollBackUser(u *user, id string, saved *bucket, selection string) (undoID string) {
	r.logf("roll %s back to %s with %s", u.id, id, selection)
	result := r.tryCLI("backup restore --rollback --yes --json", id, selection)
	r.requireOutcome("backup restore", result, mustSucceed)
	r.eventCounts["restore_requested"]++
	restored := r.readBackup(u, saved)
	for _, key := range objectKeys {
		if !u.hasSameObject(saved, key) {
			u.replaceObject(key, restored.objects[key])
			u.changedKeys[key], u.rewrittenKeys[key], u.overwrittenKeys[key] = true, true, true
			u.changeCounts[key]++
		}
	}
	return parseJSON[client.BackupJob](r, result.Stdout).Result.UndoID
}
