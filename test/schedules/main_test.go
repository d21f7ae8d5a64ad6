// Package schedules tests scheduled erasures, legal holds and the event log on real processes.
package schedules

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const noteName = "note.txt"

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*harness.Cluster
	t        *testing.T
	gateways []harness.S3Client
}

func startWithUsers(t *testing.T, userIDs ...string) *fixture {
	t.Parallel()
	f := &fixture{Cluster: harness.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 4}), t: t}
	f.gateways = []harness.S3Client{f.NewS3Client(0), f.NewS3Client(1)}
	f.CreateUsers(userIDs...)
	for _, userID := range userIDs {
		harness.RequireNoError(t, f.gateways[0].Put(t.Context(), userID, noteName, []byte(userID)))
	}
	return f
}

// newKey returns an access key with permissions and a client that uses it.
func (f *fixture) newKey(permissions ...string) (client.AccessKey, *client.Client) {
	key, err := f.Client.CreateAccessKey(f.t.Context(), client.CreateAccessKeyRequest{Permissions: permissions})
	harness.RequireNoError(f.t, err)
	config := client.Config{Endpoints: []string{f.ListNodes(wire.RoleGateway)[0].S3URL}, AccessKeyID: key.ID, SecretAccessKey: key.Secret}
	created, err := client.New(config)
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(created.Close)
	harness.WaitUntil(f.t, "the gateway knows the key", func() error {
		_, err := created.GetTrust(f.t.Context())
		return err
	})
	return key, created
}

// newSingleAttemptClient returns a client that sends each request once, to the first gateway.
func (f *fixture) newSingleAttemptClient() *client.Client {
	created, err := client.New(client.Config{
		Endpoints: []string{f.ListNodes(wire.RoleGateway)[0].S3URL}, AccessKeyID: f.AccessKey.ID, SecretAccessKey: f.AccessKey.Secret,
		AttemptTimeout: harness.Timeout, RetryTimeout: time.Nanosecond,
	})
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

// expectCLI runs a command line, whose arguments contain no spaces.
func (f *fixture) expectCLI(commandLine string, expectedCode int, expectedOutput string) {
	f.t.Helper()
	if result := f.TryCLI(strings.Fields(commandLine)...); result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedOutput) {
		f.t.Fatalf("%s: %+v, expected exit code %d and %q", commandLine, result, expectedCode, expectedOutput)
	}
}

func (f *fixture) getSchedule(userID string) client.Schedule {
	f.t.Helper()
	schedules, err := f.Client.GetSchedules(f.t.Context(), userID)
	harness.RequireNoError(f.t, err)
	return schedules[0]
}

// expectNote reads the user's note through each gateway. expectedCode is empty for success.
func (f *fixture) expectNote(userID, expectedCode string) {
	f.t.Helper()
	for index, gateway := range f.gateways {
		body, err := gateway.Get(f.t.Context(), userID, noteName)
		if harness.GetErrorCode(err) != expectedCode || (expectedCode == "" && string(body) != userID) {
			f.t.Fatalf("note of %s at gateway %d = %q, %v, expected error code %q", userID, index, body, err, expectedCode)
		}
	}
}

func (f *fixture) listEvents(arguments ...string) (events []client.Event) {
	f.t.Helper()
	for line := range strings.Lines(f.RunCLI(append([]string{"events", "--json"}, arguments...)...)) {
		var event client.Event
		harness.RequireNoError(f.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func (f *fixture) createBackup() string {
	var backup struct{ ID string }
	harness.RequireNoError(f.t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
	return backup.ID
}
