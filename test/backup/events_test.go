package backup

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreEventsNameTheirSubjects(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 3)
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[2])
	var subjects []string
	schedules, err := d.Client.GetSchedules(t.Context(), d.userIDs[:2]...)
	harness.RequireNoError(t, err)
	for _, schedule := range schedules {
		subjects = append(subjects, schedule.Subject)
	}
	listFile := filepath.Join(t.TempDir(), "users.txt")
	harness.RequireNoError(t, os.WriteFile(listFile, []byte(strings.Join(d.userIDs, "\n")), 0o600))
	expectedByJob := map[string][]string{
		d.runJob("restore", backup.ID, "--user", d.userIDs[0], "--yes").ID: subjects[:1],
		d.runJob("restore", backup.ID, "--file", listFile, "--yes").ID:     slices.Sorted(slices.Values(subjects)),
		d.runJob("restore", backup.ID, "--all", "--yes").ID:                {""},
	}
	actual := map[[2]string][]string{}
	for line := range strings.Lines(d.RunCLI("events", "--json")) {
		var event client.Event
		harness.RequireNoError(t, json.Unmarshal([]byte(line), &event))
		key := [2]string{event.Type, event.Details["job"]}
		actual[key] = append(actual[key], event.Subject)
	}
	for jobID, expected := range expectedByJob {
		for _, eventType := range []string{client.EventRestoreRequested, client.EventRestoreFinished} {
			// An event may be logged twice.
			if named := slices.Compact(slices.Sorted(slices.Values(actual[[2]string{eventType, jobID}]))); !slices.Equal(named, expected) {
				t.Errorf("the %s events of job %s name %q, expected %q", eventType, jobID, named, expected)
			}
		}
	}
}
