package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func TestRecoveryIsCompleteOnlyWithAMajority(t *testing.T) {
	for _, test := range []struct {
		states       []string
		timeout      time.Duration
		expectsError bool
	}{
		{[]string{client.PartitionRecovering, client.PartitionUnavailable}, 0, true},
		{[]string{client.PartitionUnavailable, client.PartitionUnderReplicated}, time.Hour, false},
	} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			state := test.states[min(int(requestCount.Add(1)), len(test.states))-1]
			// Partition 2 has no survivor, so the command does not wait for it.
			partitions := []client.PartitionStatus{{ID: 1, State: state}, {ID: 2, State: client.PartitionUnavailable}}
			_ = json.NewEncoder(w).Encode(map[string]any{"partitions": partitions})
		}))
		t.Cleanup(server.Close)
		cluster, err := client.New(client.Config{Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(cluster.Close)
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.SetErr(io.Discard)
		err = waitForRecovery(command, cluster, client.RecoveryPlan{Survivors: []client.Survivor{{ID: 1}}}, test.timeout)
		if (err != nil) != test.expectsError || requestCount.Load() != 2 {
			t.Errorf("states %v: error = %v after %d requests, expected 2 requests and failure = %t", test.states, err, requestCount.Load(), test.expectsError)
		}
	}
}

func TestRepeatedRecoveryWaitsForTheUnfinishedOne(t *testing.T) {
	states := []string{client.PartitionRecovering, client.PartitionUnavailable, client.PartitionHealthy}
	var listCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Partition 2 has lost the survivor of its recovery, so the command does not wait for it.
		if r.Method == http.MethodPost {
			_ = json.NewEncoder(w).Encode(client.RecoveryPlan{Skipped: []client.SkippedPartition{{ID: 2}}})
			return
		}
		state := states[min(int(listCount.Add(1)), len(states))-1]
		partitions := []client.PartitionStatus{{ID: 1, State: state}, {ID: 2, State: client.PartitionRecovering}}
		_ = json.NewEncoder(w).Encode(map[string]any{"partitions": partitions})
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"SHREDSTORE_ENDPOINTS": server.URL, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"} {
		t.Setenv(name, value)
	}
	command := newPartitionRecoverCommand()
	command.SetArgs([]string{"--yes"})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	if expected := "1 partitions cannot be recovered"; err == nil || err.Error() != expected || listCount.Load() < int64(len(states)) {
		t.Errorf("error = %v after %d listings, expected %q after %d", err, listCount.Load(), expected, len(states))
	}
}
