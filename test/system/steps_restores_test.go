package system

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const proxyOutageDuration = 3 * time.Second

var canRestoreUser = []condition{hasRecords, hasBackup, hasUser((*user).isLive)}

var restoreSteps = []step{
	{name: "restore all users", weight: 4, commands: []string{"backup restore --all"}, conditions: canUseBackup, execute: func(r *run) {
		r.restoreUsers(r.chooseBackup(), r.users, restoreOptions{overwrites: r.random.IntN(3) == 0}, "--all")
	}},
	{name: "restore one user", weight: 4, commands: []string{"backup restore --user"}, conditions: canRestoreUser, execute: func(r *run) {
		u := r.chooseUser((*user).isLive)
		r.restoreUsers(r.chooseBackup(), []*user{u}, restoreOptions{overwrites: r.random.IntN(2) == 0}, "--user", u.id)
	}},
	{name: "send requests during the restore of a user", weight: 3, isInEverySeed: true, conditions: append([]condition{hasBackup}, canWrite...), execute: sendRequestsDuringRestore},
	{name: "restore a list of users", weight: 2, commands: []string{"backup restore --file"}, conditions: canRestoreUser, execute: func(r *run) {
		users := slices.Compact([]*user{r.chooseUser((*user).isLive), r.chooseUser(func(u *user) bool { return u.existed })})
		r.logf("%s", listUserIDs(users))
		path := r.writeFile(strings.Join(listUserIDs(users), "\n") + "\n")
		r.restoreUsers(r.chooseBackup(), users, restoreOptions{overwrites: r.random.IntN(3) == 0}, "--file", path)
	}},
	{name: "restore a prefix", weight: 2, commands: []string{"backup restore --prefix"}, conditions: canRestoreUser, execute: restorePrefix},
	{name: "restore lost blobs", weight: 8, commands: []string{"backup restore --lost-only"},
		conditions: []condition{hasRecords, hasBackup, func(r *run) bool { return r.hasUnreadableBlobs() }},
		execute: func(r *run) {
			r.restoreUsers(r.chooseBackup(), r.users, restoreOptions{isLostOnly: true}, "--all")
		}},
	{name: "count what a restore would do", weight: 1, commands: []string{"backup restore --dry-run"},
		conditions: []condition{hasRecords, hasBackup, func(r *run) bool { return !r.hasUnreadableBlobs() }},
		execute:    countRestoredObjects},
	{name: "restore lost records", weight: 20, isInEverySeed: true, commands: []string{"backup restore --all"},
		conditions: []condition{lacksRecords}, execute: func(r *run) { r.restoreRecords(nil) }},
	{name: "write during an unfinished restore", weight: 30, execute: writeDuringRestore,
		conditions: []condition{func(r *run) bool { return len(r.interruptedBackupIDs) == 1 }}},
	{name: "cancel a restore", weight: 15, commands: []string{"backup cancel"}, conditions: []condition{lacksRecords}, execute: cancelRestore},
	{name: "recover the key service during a restore", weight: 6, conditions: []condition{lacksRecords}, execute: func(r *run) {
		r.waitForArchive()
		r.restoreRecords(func() bool {
			r.recoverKeyService()
			return true
		})
	}},
	{name: "crash a node during a restore", weight: 8, conditions: []condition{lacksRecords}, execute: func(r *run) {
		node := chooseOne(r, r.listActiveNodes(wire.RoleKey|wire.RoleStorage)...)
		r.restoreRecords(func() bool {
			r.logf("kill %s", node.Name)
			node.Kill()
			node.Start()
			return false
		})
	}},
	{name: "answer 404 from a proxy during a restore", weight: 8, conditions: []condition{lacksRecords}, execute: func(r *run) {
		r.restoreRecords(func() bool {
			end := time.Now().Add(proxyOutageDuration)
			r.server.setFaults(s3Faults{getStatus: func(*http.Request) int {
				if time.Now().Before(end) {
					return http.StatusNotFound
				}
				return 0
			}})
			return false
		})
	}},
}

// isFilling reports whether a restore of lost records was interrupted.
func isFilling(r *run) bool { return len(r.interruptedBackupIDs) > 0 }

func (r *run) chooseBackup() backup {
	chosen := chooseOne(r, r.backups[len(r.backups)-1], chooseOne(r, r.backups...))
	if index := slices.IndexFunc(r.backups, func(b backup) bool { return !b.isAmbiguous }); chosen.isAmbiguous && index >= 0 {
		return r.backups[index]
	}
	return chosen
}

func (o restoreOptions) formatCommand(b backup) string {
	command := "backup restore " + b.id + " --yes"
	if o.overwrites {
		command += " --overwrite"
	}
	if o.isLostOnly {
		command += " --lost-only"
	}
	if o.prefix != "" {
		command += " --prefix " + o.prefix
	}
	return command
}

// restoreUsers restores into intact partitions.
func (r *run) restoreUsers(b backup, users []*user, options restoreOptions, selection ...string) {
	r.logf("%s %s", options.formatCommand(b), strings.Join(selection, " "))
	var result harness.Result
	harness.WaitUntil(r.t, "the defaults have been applied to the restored users", func() error {
		// A gateway has only this long to apply them ahead of the sweep. The model expects the result of the last restore.
		const sweepTimeout = 5 * time.Second
		startedAt := time.Now()
		result = r.tryCLI(options.formatCommand(b), selection...)
		if time.Since(startedAt) >= sweepTimeout && strings.Contains(result.Stderr, "default rules that are still being applied") {
			r.eventCounts["restore_requested"]++
			return errors.New(result.Stderr)
		}
		return nil
	})
	r.compareRestore(b, users, options, result)
}

// compareRestore applies a finished restore to the model. It must have failed if one of the users' blobs stays unreadable.
func (r *run) compareRestore(b backup, users []*user, options restoreOptions, result harness.Result) {
	expected := mustSucceed
	if !options.isLostOnly {
		expected = b.getOutcome(users)
	}
	for _, u := range slices.DeleteFunc(slices.Clone(users), isErased) {
		r.restoreBucket(u, b, options)
		var unreadable []version
		for _, v := range u.listUnreadableBlobs() {
			if slices.Contains(b.unreclaimedBlobs, v.getBlobNumber()) {
				expected = max(expected, mayFail)
				defer r.observeRepair(u, v)
			} else {
				unreadable = append(unreadable, *v)
			}
		}
		expected = max(expected, u.getReadOutcome(unreadable))
	}
	r.requireOutcome("backup restore", result, expected)
	r.eventCounts["restore_requested"]++
}

// observeRepair learns from `damage list` whether a restore has repaired v.
func (r *run) observeRepair(u *user, v *version) {
	damaged := parseJSON[client.DamageReport](r, r.tryCLI("damage list --json", u.id).Stdout).Damaged
	isHeld := !slices.Contains(u.listVersions(), v)
	if !slices.ContainsFunc(damaged, func(object client.DamagedObject) bool {
		return object.Key == v.key && cmp.Or(object.VersionID, nullVersionID) == v.id && object.IsHeld == isHeld
	}) {
		v.blob = blobIntact
	}
}

// getOutcome returns the outcome of reading users from the backup.
func (b backup) getOutcome(users []*user) (expected outcome) {
	for _, u := range users {
		if u.isErased {
			expected = max(expected, min(b.omissions[u.id], mayFail))
		} else {
			expected = max(expected, b.omissions[u.id])
		}
	}
	return expected
}

func countRestoredObjects(r *run) {
	b := r.chooseBackup()
	expected := b.getOutcome(r.users)
	for _, u := range r.users {
		expected = max(expected, u.getReadOutcome(nil))
	}
	r.requireOutcome("backup restore", r.tryCLI("backup restore --all --overwrite --dry-run", b.id), expected)
}

func restorePrefix(r *run) {
	b, u := r.chooseBackup(), r.chooseUser((*user).isLive)
	options := restoreOptions{prefix: chooseOne(r, "album/", "trash/"), overwrites: r.random.IntN(2) == 0}
	if slices.ContainsFunc(b.getBucket(u).listKeys(), func(key string) bool { return strings.HasPrefix(key, options.prefix) }) {
		r.restoreUsers(b, []*user{u}, options, "--user", u.id)
	} else { // The command may refuse a prefix without objects.
		r.tryCLI(options.formatCommand(b), "--user", u.id)
	}
}

func sendRequestsDuringRestore(r *run) {
	b, u, options := r.chooseBackup(), r.chooseUser((*user).isServed), restoreOptions{overwrites: r.random.IntN(2) == 0}
	abortUpload := r.beginUpload(u)
	stalled, resume := r.stallRepository(0)
	defer resume()
	r.logf("%s --user %s", options.formatCommand(b), u.id)
	_, results := r.startCLI(r.adminKey, options.formatCommand(b), "--user", u.id)
	var result harness.Result
	select {
	case result = <-results:
	case <-stalled:
		before := u.clone()
		r.putObject(u)
		r.deleteObject(u)
		options.changedKeys = slices.DeleteFunc(slices.Clone(objectKeys), func(key string) bool { return u.changeCounts[key] == before.changeCounts[key] })
		resume()
		result = <-results
	}
	r.compareRestore(b, []*user{u}, options, result)
	abortUpload()
}

func cancelRestore(r *run) {
	r.restoreRecords(func() bool {
		r.runCLI(0, "backup cancel")
		return true
	})
	r.runCLI(1, "backup cancel")
}

// stallRepository blocks the reads of backed-up data after the first readCount, until resume is called. They then fail.
func (r *run) stallRepository(readCount int64) (stalled <-chan struct{}, resume func()) {
	stalledSignal, resumed := make(chan struct{}), make(chan struct{})
	reportStall := sync.OnceFunc(func() { close(stalledSignal) })
	var remainingReads atomic.Int64
	remainingReads.Store(readCount)
	r.server.setFaults(s3Faults{getStatus: func(request *http.Request) int {
		isData := strings.HasSuffix(request.URL.Path, ".records") || strings.Contains(request.URL.Path, "/blobs/")
		if !isData || request.Method != http.MethodGet || remainingReads.Add(-1) >= 0 {
			return 0
		}
		reportStall()
		<-resumed
		return http.StatusBadGateway
	}})
	return stalledSignal, sync.OnceFunc(func() {
		remainingReads.Store(1 << 62)
		close(resumed)
	})
}

// restoreRecords restores the lost partitions. If interrupt is not nil, it is called while the
// job waits for the repository, unless the job ends first. It returns whether it ended the job.
func (r *run) restoreRecords(interrupt func() bool) {
	b, options := r.chooseBackup(), restoreOptions{isLostOnly: r.random.IntN(3) > 0}
	if len(r.interruptedBackupIDs) == 0 {
		r.defaultRuleGraceEnd = r.now.Add(restoreGracePeriod)
	}
	var stalled <-chan struct{}
	resume := func() {}
	if interrupt != nil {
		stalled, resume = r.stallRepository(chooseOne[int64](r, 0, 1, 2, 3, 5))
	}
	defer resume()
	r.logf("%s --all", options.formatCommand(b))
	process, results := r.startCLI(r.adminKey, options.formatCommand(b), "--all")
	var result harness.Result
	wasEnded := false
	select {
	case result = <-results:
	case <-stalled:
		time.Sleep(pollInterval) // The job imports what it has read.
		r.logf("the job waits for the repository")
		r.isRestoreRunning = true
		wasEnded = interrupt()
		r.isRestoreRunning = false
		if wasEnded {
			_ = process.Kill() // It may have exited.
		}
		resume()
		result = <-results
	}
	expected, lostSpans := b.getOutcome(r.users), map[*user]outcome{}
	for _, u := range r.listUsers((*user).isLive) {
		switch {
		case u.writtenOverBackupID != "":
			if u.writtenOverBackupID != b.id {
				expected = mustFail
			}
		case wasEnded:
			u.candidates = append(u.candidates, r.readBackup(u, b.getBucket(u)))
		default:
			lostSpans[u] = b.omissions[u.id]
			u.startIncarnation(r.readBackup(u, b.getBucket(u)))
		}
	}
	if wasEnded {
		r.interruptedBackupIDs = append(r.interruptedBackupIDs, b.id)
		return
	}
	if hasUser(hasWrittenDuringRestore)(r) && slices.ContainsFunc(r.interruptedBackupIDs, func(id string) bool { return id != b.id }) {
		expected = max(expected, mayFail) // The partition remembers only the last backup.
	}
	r.requireOutcome("backup restore", result, expected)
	r.areRecordsLost, r.interruptedBackupIDs = false, nil
	if !hasUser(func(u *user) bool { return hasWrittenDuringRestore(u) && u.writtenOverBackupID != b.id })(r) {
		r.incarnation.source = b
	}
	for _, u := range r.users {
		u.candidates, u.writtenOverBackupID = nil, ""
	}
	r.waitUntilRepaired()
	for _, u := range r.listUsers((*user).isLive) {
		r.deleteLostSpans(u, lostSpans[u])
	}
}

// deleteLostSpans gives up what a restore of lost partitions has omitted of u, whose listings fail until then.
func (r *run) deleteLostSpans(u *user, omission outcome) {
	if omission != mustFail && omission != mayFail {
		return
	}
	result := r.tryCLI("damage delete --yes", u.id, strings.Repeat("0", 32))
	if result.ExitCode == 0 {
		r.eventCounts["damage_deleted"]++
	} else if omission == mustFail {
		r.requireExitCode("damage delete", result, 0)
	}
}

func hasWrittenDuringRestore(u *user) bool { return u.writtenOverBackupID != "" }

// writeDuringRestore writes for a user whom the interrupted restore has completed, if there is one.
func writeDuringRestore(r *run) {
	for _, u := range r.listUsers((*user).isServed) {
		if r.retryRequest(probeTimeout, func(ctx context.Context) error { return getError(readBucket(ctx, r.gateways[0], u.id)) }) == nil {
			if !hasWrittenDuringRestore(u) {
				u.startIncarnation(u.candidates[0])
			}
			u.writtenOverBackupID = r.interruptedBackupIDs[0]
			r.putObject(u)
			return
		}
	}
}
