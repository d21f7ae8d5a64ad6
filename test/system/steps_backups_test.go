package system

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

var canUseBackup = []condition{hasRecords, hasBackup}

var backupSteps = []step{
	{name: "back up", weight: 9, isInEverySeed: true, commands: []string{"backup create", "backup list"}, conditions: []condition{hasRecords},
		execute: func(r *run) {
			r.createBackup(chooseOne(r, "backup create", "backup create", "backup create", "backup create --full"), r.isBlobUnlocated)
		}},
	{name: "back up while the blob nodes are down", weight: 0.7, commands: []string{"backup create"}, execute: createPartialBackup,
		conditions: []condition{hasRecords, hasSeparateBlobNodes, func(r *run) bool { return !r.hasUnreadableBlobs() }}},
	{name: "verify the backups", weight: 1, commands: []string{"backup verify --decrypt", "backup verify --rolling"},
		conditions: canUseBackup, execute: verifyBackups},
	{name: "prune", weight: 2, commands: []string{"backup prune --keep-last", "backup prune --dry-run"}, conditions: canUseBackup, execute: pruneBackups},
	{name: "prune while a listing omits a manifest", weight: 1, commands: []string{"backup prune"}, conditions: canUseBackup,
		execute: func(r *run) {
			r.server.setFaults(s3Faults{unlistedName: "backups/" + chooseOne(r, r.backups...).id})
			r.tryCLI("backup prune") // No backup has expired, and the prune may refuse.
			r.server.setFaults(s3Faults{})
			verifyBackups(r)
		}},
	{name: "move to an empty repository", weight: 0.4, commands: []string{"policy --backup-repository"}, conditions: canUseBackup,
		execute: func(r *run) {
			r.runCLI(0, "policy --yes --backup-repository", r.server.getLocation(r.generateName("backups/moved")))
			r.backups = nil
			r.compareBackupList(r.listBackups())
			r.forgetFormerRepositories()
		}},
}

// forgetFormerRepositories follows a move, whose abandoned backups status must report until they are forgotten.
func (r *run) forgetFormerRepositories() {
	if !supportsCommand(r.cluster.Executable, "policy --forget-repository") {
		return
	}
	listReported := func() []client.FormerRepository {
		return parseJSON[client.ClusterStatus](r, r.tryCLI("status --json").Stdout).Backup.FormerRepositories
	}
	var reported []client.FormerRepository
	harness.WaitUntil(r.t, "status reports the former repository", func() error {
		if reported = listReported(); len(reported) == 0 {
			return errors.New("status reports none")
		}
		return nil
	})
	for _, former := range reported {
		r.runCLI(0, "policy --forget-repository", former.Location)
		if slices.ContainsFunc(listReported(), func(other client.FormerRepository) bool { return other.Location == former.Location }) {
			r.t.Fatalf("status still reports %s, expected it to be forgotten", former.Location)
		}
	}
}

func (r *run) listBackups() []client.Backup {
	return parseJSON[client.BackupsResponse](r, r.requireExitCode("backup list", r.tryCLI("backup list --json"), 0)).Backups
}

func (r *run) compareBackupList(listed []client.Backup) {
	if !slices.EqualFunc(listed, r.backups, func(actual client.Backup, expected backup) bool {
		return actual.ID == expected.id && (actual.Partial != nil) == expected.isPartial && actual.Error == ""
	}) {
		r.t.Fatalf("backups = %+v, expected %+v", listed, r.backups)
	}
}

// createBackup runs command, and adds the newest listed backup to the model.
func (r *run) createBackup(command string, isUnavailable func(version) bool) {
	created, expected := r.buildBackup(isUnavailable)
	result := r.tryCLI(command)
	listed := r.listBackups()
	if len(listed) == 0 {
		r.t.Fatalf("%s = %+v, but no backup is listed", command, result)
	}
	newest := listed[len(listed)-1]
	created.id, created.isPartial = newest.ID, newest.Partial != nil
	r.requireOutcome(command, result, r.getBackupOutcome(created, listed))
	if expected != mayFail && created.isPartial != (expected == mustFail) {
		r.t.Fatalf("%s = %+v, expected a partial backup: %t", command, result, expected == mustFail)
	}
	if !created.isPartial && newest.DamagedObjects == 0 && slices.Contains(slices.Collect(maps.Values(created.omissions)), mustFail) {
		r.t.Fatalf("%s = %+v, expected it to report the objects that it lacks", command, result)
	}
	r.logf("created %s", created.id)
	r.backups = append(r.backups, created)
	r.compareBackupList(listed)
}

// getBackupOutcome returns the outcome of the command that has created the last of listed.
// It fails for a partial backup, and for the first one that omits an object.
func (r *run) getBackupOutcome(created backup, listed []client.Backup) outcome {
	omittedCount := listed[len(listed)-1].DamagedObjects
	switch {
	case created.isPartial:
		return mustFail
	case omittedCount == 0:
		return mustSucceed
	case len(listed) == 1 || len(r.backups) == 0 || omittedCount > listed[len(listed)-2].DamagedObjects:
		return mustFail
	}
	previous := r.backups[len(r.backups)-1]
	for userID, omission := range created.omissions {
		if omission == mustFail && previous.omissions[userID] == mustSucceed {
			return mustFail
		}
	}
	return mayFail
}

// createPartialBackup takes over two minutes if a photo is in no backup yet.
func createPartialBackup(r *run) {
	harness.KillNodes(r.blobNodes)
	r.createBackup("backup create", version.hasBlob)
	r.waitUntilRepaired()
}

func verifyBackups(r *run) {
	r.compareBackupList(r.listBackups())
	for _, b := range r.backups {
		r.runCLI(0, "backup verify --decrypt", b.id)
	}
	if hasBackup(r) {
		r.runCLI(0, "backup verify --rolling")
	}
}

func pruneBackups(r *run) {
	keptCount := 1 + r.random.IntN(3)
	var kept []backup
	hasCompleteBackup := false
	for _, b := range slices.Backward(r.backups) {
		if len(kept) < keptCount || (!hasCompleteBackup && !b.isPartial) {
			kept = slices.Insert(kept, 0, b)
			hasCompleteBackup = hasCompleteBackup || !b.isPartial
		}
	}
	if !r.includesLeastDamagedBackup(kept) {
		r.runCLI(1, "backup prune --dry-run --keep-last", fmt.Sprint(keptCount))
		return
	}
	r.runCLI(0, "backup prune --dry-run --keep-last", fmt.Sprint(keptCount))
	r.compareBackupList(r.listBackups())
	r.runCLI(0, "backup prune --yes --keep-last", fmt.Sprint(keptCount))
	r.eventCounts["prune_requested"]++
	r.backups = kept
	verifyBackups(r)
}

// includesLeastDamagedBackup reports whether no listed backup lacks fewer damaged objects than each of kept.
func (r *run) includesLeastDamagedBackup(kept []backup) bool {
	listed := r.listBackups()
	return slices.ContainsFunc(listed, func(candidate client.Backup) bool {
		return slices.ContainsFunc(kept, func(b backup) bool { return b.id == candidate.ID }) &&
			!slices.ContainsFunc(listed, func(other client.Backup) bool { return other.DamagedObjects < candidate.DamagedObjects })
	})
}
