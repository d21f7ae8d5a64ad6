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
		err = waitForRecovery(command, cluster, []client.Survivor{{ID: 1}}, test.timeout)
		if (err != nil) != test.expectsError || requestCount.Load() != 2 {
			t.Errorf("states %v: error = %v after %d requests, expected 2 requests and failure = %t", test.states, err, requestCount.Load(), test.expectsError)
		}
	}
}
