package compatibility

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// expirationDays is long enough that nothing in a fixture expires.
const expirationDays = 30_000

// version3State is what fixtures hold from cluster version 3 on. Both of its users are
// under a legal hold, so their erasures never start.
type version3State struct {
	// HeldVersions are the retained and then the live version of a suspended user.
	HeldVersions  []object
	DeletedBucket string
	// ReturnedObject is only in a returned replica.
	ReturnedObject object
	TokenID        string
}

func (f *fixture) setLifecycleRules(userID string) {
	defaultsPath := filepath.Join(f.t.TempDir(), "defaults.json")
	defaults := fmt.Appendf(nil, `{"Rules": [{"ID": "default", "Status": "Enabled", "Filter": {"Prefix": "photos/"}, "Expiration": {"Days": %d}}]}`, expirationDays)
	harness.RequireNoError(f.t, os.WriteFile(defaultsPath, defaults, 0o600))
	f.RunCLI("bucket-defaults", "set", defaultsPath, "--yes")
	rule := types.LifecycleRule{
		ID: new("own"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("note")},
		Expiration: &types.LifecycleExpiration{Days: new(int32(expirationDays))},
	}
	_, err := f.NewS3Client(0).PutBucketLifecycleConfiguration(f.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &userID, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	})
	harness.RequireNoError(f.t, err)
}

func (f *fixture) addRestrictedUsers() {
	state := f.expected.Version3
	state.DeletedBucket = "piotr"
	f.CreateUsers("irena", state.DeletedBucket)
	harness.WaitUntil(f.t, "the gateway applies the default rules", func() error {
		if probe := f.putObject(state.DeletedBucket, "photos/probe", 0); probe.Expiration == "" {
			return fmt.Errorf("%+v does not expire", probe)
		}
		return nil
	})
	_, err := f.NewS3Client(0).DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: &state.DeletedBucket, Key: new("photos/probe")})
	harness.RequireNoError(f.t, err)
	f.RunCLI("hold", "set", "irena", state.DeletedBucket)
	state.HeldVersions = []object{f.putObject("irena", "note", 600), f.putObject("irena", "note", 700)}
	f.RunCLI("erase", "irena", "--after", "30d", "--suspend", "--reference", "TICKET-4711", "--yes")
	_, err = f.NewS3Client(0).DeleteBucket(f.t.Context(), &s3.DeleteBucketInput{Bucket: &state.DeletedBucket})
	harness.RequireNoError(f.t, err)
}

func (f *fixture) changeClusterSettings() {
	var token struct{ ID string }
	f.runForJSON(&token, "token", "create", "--role", "storage", "--uses", "2")
	f.expected.Version3.TokenID = token.ID
	f.RunCLI("policy", "--max-moves-per-node", "7")
	f.SplitPartition(0)
}

// restoreLostPartitions leaves re-created partitions, adopted chunks and one node's returned replicas.
func (f *fixture) restoreLostPartitions() {
	var backup struct{ ID string }
	f.runForJSON(&backup, "backup", "create")
	nodes, lostDirectory := f.ListNodes(wire.RoleStorage), f.t.TempDir()
	returning, returningStore := nodes[0], nodes[0].ListStores()[0]
	nodes[2].Stop() // The majority for the next write then includes the returning node.
	f.expected.Version3.ReturnedObject = f.putObject("olga", "after-the-backup", 800)
	harness.KillNodes(nodes[:2])
	for _, node := range nodes {
		harness.RequireNoError(f.t, os.Rename(node.ListStores()[0], filepath.Join(lostDirectory, node.Name)))
	}
	f.StartNodes(nodes...)
	f.RunCLI("backup", "restore", backup.ID, "--all", "--lost-only", "--yes")
	harness.WaitUntil(f.t, "the partitions are restored", f.CheckRepaired)

	returning.Stop()
	harness.RequireNoError(f.t, os.RemoveAll(returning.ListStores()[0]))
	harness.RequireNoError(f.t, os.Rename(filepath.Join(lostDirectory, returning.Name), returningStore))
	f.StartNodes(returning)
	f.waitForReturnedReplicas()
}

func (f *fixture) waitForReturnedReplicas() {
	harness.WaitUntil(f.t, "the returned replicas are kept and replaced", func() error {
		response, err := f.Client.ListReturnedReplicas(f.t.Context())
		if err != nil || len(response.Replicas) == 0 {
			return fmt.Errorf("returned replicas = %+v: %w", response, err)
		}
		return f.CheckRepaired()
	})
}

func (f *fixture) checkReturnedReplicas() {
	f.waitForReturnedReplicas()
	expectedExitCode, expectedMessage := 0, ""
	if hasTombstoneHorizon := filepath.Base(f.t.Name()) >= "0.5"; !hasTombstoneHorizon {
		// The version of olga's note that became noncurrent after the restore cannot be matched with the returned one, whose ID is encrypted.
		expectedExitCode, expectedMessage = 1, "recovered 1 object; did not recover 1 object that may have been changed or deleted later"
	}
	if result := f.TryCLI("partition", "returned", "recover", "--yes"); result.ExitCode != expectedExitCode || !strings.Contains(result.Stderr, expectedMessage) {
		f.t.Fatalf("partition returned recover = %+v, expected exit code %d and %q", result, expectedExitCode, expectedMessage)
	}
	f.checkObject(f.expected.Version3.ReturnedObject)
}

// checkVersion3State checks what the data directories and the repository both hold.
func (f *fixture) checkVersion3State() {
	t, state, s3Client := f.t, f.expected.Version3, f.NewS3Client(0)
	suspendedUser := state.HeldVersions[0].User
	for userID, expectedCode := range map[string]string{suspendedUser: "UserSuspended", state.DeletedBucket: "NoSuchBucket"} {
		if _, err := s3Client.Get(t.Context(), userID, "note"); harness.GetErrorCode(err) != expectedCode {
			t.Errorf("read of %s: error = %v, expected %s", userID, err, expectedCode)
		}
	}
	outputDirectory := filepath.Join(t.TempDir(), "held")
	f.RunCLI("hold", "export", suspendedUser, "--output", outputDirectory)
	for index, version := range state.HeldVersions {
		body, err := os.ReadFile(filepath.Join(outputDirectory, fmt.Sprintf("%08d", index+1)))
		if !bytes.Equal(body, version.generateBody()) {
			t.Errorf("held version %+v has %d bytes (error: %v)", version, len(body), err)
		}
	}
	for command, expectedText := range map[string]string{"events": "TICKET-4711", "token list": state.TokenID, "policy --json": `"max_moves_per_node": 7`} {
		if output := f.RunCLI(strings.Fields(command)...); !strings.Contains(output, expectedText) {
			t.Errorf("%s printed %q, expected %q", command, output, expectedText)
		}
	}
	f.RunCLI("erasure", "cancel", suspendedUser)
	f.checkObject(state.HeldVersions[1])
}
