package system

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var erasureSteps = []step{
	{name: "erase a user", weight: 1.5, commands: []string{"erase"}, conditions: []condition{hasUser((*user).isLive)},
		execute: func(r *run) { r.eraseUser(r.chooseUser((*user).isLive), 0, erasureRequest{}) }},
	{name: "request concurrent erasures", weight: 0.5, conditions: []condition{hasRecords, hasUser((*user).isLive)}, execute: requestConcurrentErasures},
	{name: "schedule an erasure", weight: 4, commands: []string{"erase --after"}, conditions: []condition{hasUser((*user).isLive)},
		execute: func(r *run) { r.eraseUser(r.chooseUser((*user).isLive), r.chooseDelay(), erasureRequest{}) }},
	{name: "suspend a user", weight: 2, commands: []string{"erase --suspend"}, conditions: []condition{hasUser((*user).isLive)},
		execute: func(r *run) {
			r.eraseUser(r.chooseUser((*user).isLive), r.chooseDelay(), erasureRequest{suspends: true})
		}},
	{name: "erase an unknown ID", weight: 0.5, commands: []string{"erase --dry-run", "erase --include-unknown"}, execute: eraseUnknownID},
	{name: "delete a bucket", weight: 2, conditions: canWrite, execute: deleteBucket},
	{name: "cancel one key's request", weight: 6, isInEverySeed: true, commands: []string{"erasure cancel"},
		conditions: []condition{hasRecords, hasUser(isCancellable)}, execute: cancelOneRequest},
	{name: "cancel without confirmation", weight: 3, commands: []string{"erasure cancel --file"},
		conditions: []condition{hasRecords, hasUser(isCancellable)}, execute: cancelWithoutConfirmation},
	{name: "cancel all requests", weight: 3, commands: []string{"erasure cancel --dry-run", "erasure cancel --yes"},
		conditions: []condition{hasRecords, hasUser(isCancellable)}, execute: cancelAllRequests},
	{name: "cancel by reference", weight: 2, commands: []string{"erasure cancel --request-reference"},
		conditions: []condition{hasRecords, hasUser(isCancellable)}, execute: cancelByReference},
	{name: "set the minimum delay", weight: 1, commands: []string{"policy --minimum-erasure-delay"}, execute: func(r *run) {
		delay := chooseOne(r, 0, 0, 12*time.Hour, 36*time.Hour)
		r.waitForKeyNodeClocks()
		r.runCLI(0, "policy --yes --minimum-erasure-delay", delay.String())
		r.setMinimumDelay(delay)
	}},
	{name: "set a hold", weight: 5, commands: []string{"hold set"}, conditions: []condition{hasRecords}, execute: setHold},
	{name: "release a hold", weight: 2, commands: []string{"hold release"}, conditions: []condition{hasRecords, hasUser(isHeld)}, execute: releaseHold},
	{name: "release another case", weight: 2, commands: []string{"hold release --reference"},
		conditions: []condition{hasRecords, hasUser(isHeld)}, execute: releaseAnotherCase},
	{name: "compare holds", weight: 6, isInEverySeed: true, commands: []string{"hold list", "hold export"},
		conditions: []condition{hasRecords, hasUser(isHeld)}, execute: compareHolds},
	{name: "verify receipts", weight: 1.5, conditions: []condition{hasRecords, hasUser(wasErasedAsUser)}, execute: verifyReceipts,
		commands: []string{"receipt get", "receipt verify", "receipt trust", "receipt export", "receipt reconcile", "witness log-key"}},
	{name: "audit all files", weight: 0.5, commands: []string{"audit"}, execute: auditFiles,
		conditions: []condition{hasRecords, hasUser(wasErasedAsUser), hasUser((*user).isLive)}},
	{name: "compare events", weight: 0.5, commands: []string{"events"}, conditions: []condition{hasRecords}, execute: compareEvents},
}

func isHeld(u *user) bool          { return u.isHeld }
func isErased(u *user) bool        { return u.isErased }
func isScheduled(u *user) bool     { return len(u.requests) > 0 }
func isCancellable(u *user) bool   { return u.existed && isScheduled(u) }
func wasErasedAsUser(u *user) bool { return u.existed && u.isErased }

// chooseDelay returns no whole number of days, so nothing becomes due while a step runs.
func (r *run) chooseDelay() time.Duration { return chooseOne(r, 0, day, 4*day, 30*day) + day/2 }

func (r *run) eraseUser(u *user, delay time.Duration, request erasureRequest) {
	key, arguments := chooseOne(r, r.adminKey, r.supportKey), []string{u.id}
	if delay > 0 {
		arguments = append(arguments, "--after", delay.String())
	}
	if request.suspends {
		arguments = append(arguments, "--suspend")
	}
	if !u.existed {
		arguments = append(arguments, "--include-unknown")
	}
	r.waitForKeyNodeClocks()
	r.runCLIWithKey(key, 0, "erase --yes", arguments...)
	r.requestErasure(u, key.id, delay, request)
}

// requestConcurrentErasures sends one request for each user, so that the key leader merges some into one command.
func requestConcurrentErasures(r *run) {
	const newUserCount = 7
	users := []*user{r.chooseUser((*user).isLive)}
	for range newUserCount {
		users = append(users, r.addUser(true))
	}
	r.runCLI(0, "user create", listUserIDs(users[1:])...)
	key := chooseOne(r, r.adminKey, r.supportKey)
	r.waitForKeyNodeClocks()
	r.logf("POST erasures for each of %q", listUserIDs(users))
	harness.RequireNoError(r.t, runConcurrently(users, func(u *user) error {
		eraser := r.cluster.NewRecordingClient(key.id, key.secret)
		eraser.GetTime = r.clock.GetTime
		_, err := eraser.RequestErasures(r.t.Context(), u.id)
		return err
	}))
	for _, u := range users {
		r.requestErasure(u, key.id, 0, erasureRequest{})
	}
}

func eraseUnknownID(r *run) {
	u := r.addUser(false)
	r.runCLI(1, "erase --dry-run", u.id)
	r.runCLI(1, "erase --yes", listUserIDs(r.users)...)
	r.eraseUser(u, chooseOne(r, 0, r.chooseDelay()), erasureRequest{})
	r.runCLI(1, "user create", u.id)
}

func deleteBucket(r *run) {
	u := r.chooseUser((*user).isServed)
	for len(u.objects) > 0 {
		r.deleteVersion(u, *u.listVersions()[0])
	}
	r.waitForKeyNodeClocks()
	r.logf("DELETE %s", u.id)
	wasSent := false
	r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
		_, err := gateway.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &u.id})
		if wasSent && harness.GetErrorCode(err) == "NoSuchBucket" {
			return nil
		}
		wasSent = true
		return err
	})
	r.requestErasure(u, r.adminKey.id, deletedBucketDelay, erasureRequest{closesBucket: true})
}

func (m *model) cancelRequests(u *user, accessKeyIDs ...string) {
	requestCount := len(u.requests)
	for _, id := range accessKeyIDs {
		if _, isRequested := u.requests[id]; isRequested {
			u.cancelledKeyIDs = append(slices.Clip(u.cancelledKeyIDs), id)
			delete(u.requests, id)
		}
	}
	if len(u.requests) < requestCount {
		u.wasCancelled = true
		m.eventCounts["erasure_cancelled"]++
	}
}

func cancelOneRequest(r *run) {
	u, key := r.chooseUser(isCancellable), chooseOne(r, r.adminKey, r.supportKey)
	r.cancelRequests(u, key.id)
	if key == r.supportKey {
		r.runCLIWithKey(key, getExitCode(isScheduled(u)), "erasure cancel", u.id)
	} else {
		isWrongKey := len(u.requests) > 0 && !slices.Contains(u.cancelledKeyIDs, key.id)
		r.runCLI(getExitCode(!u.wasCancelled || isWrongKey), "erasure cancel", u.id, "--access-key", key.id)
	}
}

func cancelWithoutConfirmation(r *run) {
	u := r.chooseUser(isCancellable)
	path := r.writeFile(u.id + "\n")
	r.logf("%s", u.id)
	if _, needsConfirmation := u.requests[r.supportKey.id]; !needsConfirmation {
		r.runCLI(0, "erasure cancel --file", path)
		r.cancelRequests(u, r.adminKey.id)
	} else if result := r.tryCLI("erasure cancel --file", path); result.ExitCode == 0 {
		r.t.Fatalf("erasure cancel dropped another key's request without confirmation: %+v", result)
	}
}

func cancelAllRequests(r *run) {
	u := r.chooseUser(isCancellable)
	r.runCLI(0, "erasure cancel --dry-run", u.id)
	r.compareErasures()
	r.runCLI(0, "erasure cancel --yes", u.id)
	r.cancelRequests(u, r.adminKey.id, r.supportKey.id)
}

func setHold(r *run) { r.holdUser(chooseOne(r, r.users...)) }

func (r *run) holdUser(u *user) {
	r.runCLI(getExitCode(!u.isLive()), "hold set", u.id)
	if u.isLive() && !u.isHeld {
		u.isHeld = true
		r.eventCounts["hold_set"]++
	}
}

// releaseAnotherCase leaves the user's own hold, and the versions that it has kept.
func releaseAnotherCase(r *run) {
	u := r.chooseUser(isHeld)
	r.runCLI(0, "hold set --reference other-case", u.id)
	r.runCLI(1, "hold release --yes", u.id)
	r.runCLI(0, "hold release --yes --reference other-case", u.id)
	r.eventCounts["hold_set"]++
	r.eventCounts["hold_released"]++
}

// cancelByReference leaves the user's other requests, also those of the same key.
func cancelByReference(r *run) {
	u := r.chooseUser(isCancellable)
	r.waitForKeyNodeClocks()
	r.runCLI(0, "erase --yes --after 1h --reference mistake", u.id)
	r.runCLI(0, "erasure cancel --request-reference mistake", u.id)
	u.wasCancelled, u.cancelledKeyIDs = true, append(slices.Clip(u.cancelledKeyIDs), r.adminKey.id)
	r.eventCounts["erasure_cancelled"]++
}

func releaseHold(r *run) {
	u := r.chooseUser(isHeld)
	recorder := r.cluster.NewRecordingClient(r.adminKey.id, r.adminKey.secret)
	recorder.GetTime = r.clock.GetTime
	_, err := recorder.SetHolds(r.t.Context(), client.HoldsRequest{Users: []string{u.id}})
	harness.RequireNoError(r.t, err)
	// Neither a late copy nor an abandoned request may hold the user again.
	sendCopy := recorder.CopyLastRequest()
	if recorder.PostLate("holds", client.HoldsRequest{Users: []string{u.id}}, func() { r.runCLI(0, "hold release --yes", u.id) }) == nil {
		r.t.Fatal("a hold that was signed before the release succeeded after it")
	}
	sendCopy()
	u.isHeld, u.releaseCount = false, u.releaseCount+1
	u.holdNumber = u.releaseCount
	u.releaseVersions(u.bucket)
	r.eventCounts["hold_released"]++
}

func compareHolds(r *run) {
	users := r.listUsers(isHeld)
	if listed := parseJSON[client.SchedulesResponse](r, r.runCLI(0, "hold list --json")).Users; len(listed) != len(users) {
		r.t.Fatalf("holds = %+v, expected those of %q", listed, listUserIDs(users))
	}
	for _, u := range users {
		r.compareHoldExport(u)
	}
}

// listExportedVersions returns what `hold export` must save. A version counts once for each set of tags.
func (u *user) listExportedVersions() []version {
	getIndex := func(v version) string { return fmt.Sprint(v.writeNumber, v.isTagged) }
	exported := map[string]version{}
	for _, v := range u.heldVersions {
		exported[getIndex(v)] = v
	}
	for _, v := range u.listVersions() {
		if (u.isServed() || u.getErrorCode() == "UserSuspended") && !v.isMarker() {
			exported[getIndex(*v)] = *v
		}
	}
	return slices.Collect(maps.Values(exported))
}

func (r *run) compareHoldExport(u *user) {
	required, directory := u.listExportedVersions(), r.generatePath()
	r.logf("hold export %s", u.id)
	r.requireOutcome("hold export", r.tryCLI("hold export", u.id, "--output", directory), u.getReadOutcome(required))
	listing, err := os.ReadFile(filepath.Join(directory, "versions.jsonl"))
	harness.RequireNoError(r.t, err)
	for line := range strings.Lines(string(listing)) {
		entry := parseJSON[struct{ File, Key string }](r, line)
		body, err := os.ReadFile(filepath.Join(directory, entry.File))
		harness.RequireNoError(r.t, err)
		isExported := func(v version) bool { return v.key == entry.Key && bytes.Equal(body, generateBody(v.content)) }
		if index := slices.IndexFunc(required, func(v version) bool { return isExported(v) && !isUnreadable(v) }); index >= 0 {
			required = slices.Delete(required, index, index+1)
		} else if !slices.ContainsFunc(u.unreclaimed, func(v version) bool { return isExported(v) && !v.isReleased }) {
			r.t.Fatalf("hold export of %s has %s %.12q, expected only %v:\n%s", u.id, entry.Key, body, u.listExportedVersions(), listing)
		}
	}
	if missing := slices.DeleteFunc(required, isUnreadable); len(missing) > 0 {
		r.t.Fatalf("hold export of %s lacks %v:\n%s", u.id, missing, listing)
	}
}

func verifyReceipts(r *run) {
	erasedIDs := listUserIDs(r.listUsers(wasErasedAsUser))
	id, export := chooseOne(r, erasedIDs...), r.generatePath()
	receiptPath := r.writeFile(r.runCLI(0, "receipt get", id))
	r.runCLI(0, "receipt verify", receiptPath, "--user", id)
	r.runCLI(0, "receipt verify", receiptPath, "--trust", r.writeFile(r.runCLI(0, "receipt trust")))
	r.runCLI(0, "receipt export --output "+export, erasedIDs...)
	// A receipt is late if days passed while it was pending.
	r.runCLI(0, "receipt reconcile --deadline 30d --export "+export, erasedIDs...)
	for _, u := range r.listUsers((*user).isLive) {
		r.runCLI(1, "receipt reconcile --export "+export, u.id)
	}
	r.runCLI(0, "witness log-key")
}

// auditFiles requires that the files of the stopped cluster yield the key of every live user, and of no erased one.
func auditFiles(r *run) {
	nodes, users := r.listActiveNodes(wire.RoleKey|wire.RoleStorage), r.listUsers(func(u *user) bool { return u.existed })
	harness.KillNodes(nodes)
	result := r.tryCLI("audit --json --user "+strings.Join(listUserIDs(users), " --user "), r.cluster.Directory, r.cluster.SealDirectory)
	type verdict struct {
		IsKeyRecovered bool `json:"key_recovered"`
	}
	verdicts := parseJSON[struct{ Users []verdict }](r, result.Stdout).Users
	if !slices.EqualFunc(verdicts, users, func(v verdict, u *user) bool { return v.IsKeyRecovered == u.isLive() }) {
		r.t.Fatalf("audit = %+v, expected the keys of %q only", result, listUserIDs(r.listUsers((*user).isLive)))
	}
	r.waitUntilRepaired()
}

func compareEvents(r *run) {
	counts := map[string]int{}
	for line := range strings.Lines(r.runCLI(0, "events --json")) {
		counts[parseJSON[client.Event](r, line).Type]++
	}
	for eventType, expected := range r.eventCounts {
		if counts[eventType] < expected {
			r.t.Fatalf("the log has %d events of type %s, expected at least %d", counts[eventType], eventType, expected)
		}
	}
}
