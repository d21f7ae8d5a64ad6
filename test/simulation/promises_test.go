package simulation

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/faults/history"
)

// userDataMarkers are parts of the workload's user IDs and object names.
var userDataMarkers = []string{"permanent-", "racer-", "probe-", "album-", "/item-", watchedPrefix}

// outcome is what remains of a cluster once its nodes have been killed.
type outcome struct {
	directory     string
	operations    []*history.Operation
	verifyReceipt history.ReceiptVerifier
}

// finish ends every fault, waits for the receipts, reads everything back, and kills the nodes.
func (c *cluster) finish() *outcome {
	c.endFaults()
	c.waitForRepair()
	operations := c.load.CompleteHistory()
	if c.restoreRecoveryPoint() {
		operations = c.load.CompleteHistory()
	}
	c.readDeviceVersions()
	forEach(c.machines, (*machine).kill)
	c.logEvent("finished after %s of virtual time", time.Since(c.startedAt).Round(time.Second))
	time.Sleep(time.Second)
	return &outcome{directory: c.directory, operations: operations, verifyReceipt: c.verifyReceipt}
}

// checkPromises checks P1, P3 and P4 on the history, P2 on the history and the files, and P5 on the files.
func (o *outcome) checkPromises(t *testing.T) {
	for _, violation := range history.Check(o.operations, o.verifyReceipt) {
		t.Error(violation)
	}
	auditUsers(t, o.directory, o.operations)
	checkBlobRefs(t, o.directory)
	for _, path := range append(listStoredPaths(o.directory), filepath.Join(o.directory, logFileName)) {
		searchForUserData(t, path)
	}
	if t.Failed() {
		var lines []string
		for _, operation := range o.operations {
			lines = append(lines, operation.String())
		}
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(o.directory, "history.jsonl"), []byte(strings.Join(lines, "\n")), 0o600))
	}
}

// checkReceiptTimes requires that each receipt so far is dated between the start of the load and its delivery.
func (c *cluster) checkReceiptTimes(tolerance time.Duration) {
	loadStartedAt := time.Now().Add(-c.load.Recorder.GetTime())
	for _, operation := range c.load.Recorder.ListOperations() {
		if operation.Reply.Receipt == "" {
			continue
		}
		result := testutil.RequireValue(c.verifier.VerifyJSON([]byte(operation.Reply.Receipt)))
		for _, date := range []time.Time{result.RequestedAt, result.CompletedAt} {
			if elapsed := date.Sub(loadStartedAt); elapsed < -tolerance || elapsed > operation.End+tolerance {
				c.t.Errorf("the receipt of %s has the time %s, but was delivered at %s", operation.User, date, loadStartedAt.Add(operation.End))
			}
		}
	}
}

// auditUsers plays the adversary of the threat model, who has every file and seal store. No node may be running.
func auditUsers(t *testing.T, directory string, operations []*history.Operation) {
	isCreated, mayBeErased, hasReceipt := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, operation := range operations {
		switch {
		case operation.Reply.Receipt != "":
			isCreated[operation.User], hasReceipt[operation.User] = true, true
		case operation.Kind == history.CreateUser && operation.Reply.Status == history.OK:
			isCreated[operation.User] = true
		case operation.Kind == history.RequestErasure || operation.Kind == history.ScheduleErasure:
			mayBeErased[operation.User] = true
		}
	}
	report, err := audit.Run(t.Context(), audit.Sources{Paths: listStoredPaths(directory)}, slices.Collect(maps.Keys(isCreated)))
	testutil.RequireNoError(t, err)
	verdictCounts := map[audit.Verdict]int{}
	for _, user := range report.Users {
		verdictCounts[user.Verdict]++
		if hasReceipt[user.User] && (user.KeyRecovered || user.ObjectsDecrypted+user.ChunksDecrypted > 0) {
			t.Errorf("audit after the receipt = %+v", user)
		} else if !mayBeErased[user.User] && !user.KeyRecovered {
			t.Errorf("audit of a live user = %+v", user)
		}
	}
	t.Logf("audit verdicts: %v", verdictCounts)
}

func listStoredPaths(directory string) []string {
	return []string{filepath.Join(directory, machinesDirectory), filepath.Join(directory, repositoryDirectory)}
}

func searchForUserData(t *testing.T, root string) {
	testutil.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, marker := range userDataMarkers {
			if bytes.Contains(content, []byte(marker)) || strings.Contains(strings.TrimPrefix(path, root), marker) {
				t.Errorf("%s contains the user data %q", path, marker)
			}
		}
		return err
	}))
}
