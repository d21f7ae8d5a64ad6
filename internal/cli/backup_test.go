package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOnlyAKnownJobIsSaidToContinue(t *testing.T) {
	for statusCode, expectedContinues := range map[int]bool{http.StatusNotFound: false, http.StatusForbidden: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				_ = json.NewEncoder(w).Encode(client.BackupJob{ID: "job"})
			} else {
				w.WriteHeader(statusCode)
			}
		}))
		t.Cleanup(server.Close)
		cluster := testutil.RequireValue(client.New(client.Config{Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret"}))
		t.Cleanup(cluster.Close)
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.SetErr(io.Discard)
		_, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore})
		if err == nil || strings.Contains(err.Error(), "continues") != expectedContinues {
			t.Errorf("status %d: error = %v, expected one that says the job continues = %t", statusCode, err, expectedContinues)
		}
	}
}

func TestRestoreToATimeStatesTheGapAndRefusesToReplaceAcrossALongOne(t *testing.T) {
	selected := client.Backup{ID: "20270108T142958.000ZP", RecoveryPoint: time.Date(2027, time.January, 8, 14, 29, 50, 0, time.UTC)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(selected) }))
	t.Cleanup(server.Close)
	cluster := testutil.RequireValue(client.New(client.Config{Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret"}))
	t.Cleanup(cluster.Close)
	for _, testCase := range []struct {
		selector, expectedText string
		request                client.BackupRequest
		isRefused              bool
	}{
		{"2027-01-08T14:30:00Z", "of the 10s before", client.BackupRequest{Rollback: true}, false},
		{"2027-01-08T16:30:00Z", "of the 2h0m10s before", client.BackupRequest{}, false},
		{"2027-01-08T16:30:00Z", "of the 2h0m10s before", client.BackupRequest{Rollback: true, DryRun: true}, true},
		{"2027-01-08T16:30:00Z", "of the 2h0m10s before", client.BackupRequest{Overwrite: true}, true},
		{client.LatestBackupID, "", client.BackupRequest{Rollback: true}, false},
	} {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.SetErr(&output)
		_, err := selectRestoreSource(command, cluster, &testCase.request, testCase.selector)
		if err != nil {
			output.WriteString(err.Error())
		}
		if isRefused := err != nil; isRefused != testCase.isRefused || !strings.Contains(output.String(), testCase.expectedText) {
			t.Errorf("%+v: isRefused = %t, output = %q", testCase, isRefused, output.String())
		}
	}
}
