package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
