package mounts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	nodeCount = 3
	// attemptTimeout bounds a request that the fault may block.
	attemptTimeout = 3 * time.Second
	// witnessDelay exceeds the last seconds of a rollback, which may escape the witnesses.
	witnessDelay = 3 * time.Second
)

// objectBytes gives each user one record and one blob.
var objectBytes = map[string]int{"note": 100, "photo": 100 << 10}

type object struct{ userID, name string }

func (o object) getContent() []byte {
	return bytes.Repeat([]byte(o.userID+"/"+o.name), objectBytes[o.name]/len(o.name))
}

// fixture is a cluster on a private tmpfs, and what it has acknowledged.
type fixture struct {
	*harness.Cluster
	t *testing.T
	// snapshotDirectory holds old copies of this cluster's directories, and foreignDirectory another cluster's.
	archiveDirectory, snapshotDirectory, foreignDirectory string

	objects       []object
	erasedUserIDs []string
}

func startFixture(t *testing.T, hasOwnArchive bool) *fixture {
	harness.MountTemporaryDirectories(t)
	f := &fixture{t: t, snapshotDirectory: t.TempDir()}
	options := harness.Options{KeyNodeCount: nodeCount, StorageNodeCount: nodeCount, GatewayCount: 1}
	if hasOwnArchive {
		f.archiveDirectory = t.TempDir()
		options.ExtraArguments = map[wire.Role][]string{wire.RoleKey: {"--key-archive", f.archiveDirectory}}
	}
	f.Cluster = harness.Start(t, options)
	if !hasOwnArchive {
		f.archiveDirectory = f.BackupRepository
	}
	return f
}

func (f *fixture) addUsers(userIDs ...string) {
	f.CreateUsers(userIDs...)
	for _, userID := range userIDs {
		for name := range objectBytes {
			added := object{userID, name}
			harness.WaitUntil(f.t, "an object is stored", func() error { return f.NewS3Client(0).Put(f.t.Context(), userID, name, added.getContent()) })
			f.objects = append(f.objects, added)
		}
	}
}

func (f *fixture) newSingleAttemptClient() harness.S3Client {
	return f.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
}

// runAttempt calls request with attemptTimeout.
func (f *fixture) runAttempt(request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), attemptTimeout)
	defer cancel()
	return request(ctx)
}

// readObjects fails the test on a wrong answer, and returns the first request that got none.
func (f *fixture) readObjects() error {
	s3Client := f.newSingleAttemptClient()
	read := func(stored object, isErased bool) error {
		return f.runAttempt(func(ctx context.Context) error {
			content, err := s3Client.Get(ctx, stored.userID, stored.name)
			switch code := harness.GetErrorCode(err); {
			case isErased && code == "UserErased", !isErased && err == nil && bytes.Equal(content, stored.getContent()):
				return nil
			case err == nil || code == "NoSuchKey" || code == "NoSuchBucket" || code == "UserErased":
				f.t.Fatalf("GET %v (erased: %t) returned %d bytes and error %v", stored, isErased, len(content), err)
			}
			return fmt.Errorf("GET %v: %w", stored, err)
		})
	}
	for _, stored := range f.objects {
		if err := read(stored, false); err != nil {
			return err
		}
	}
	for _, userID := range f.erasedUserIDs {
		if err := read(object{userID, "note"}, true); err != nil {
			return err
		}
	}
	return nil
}

// requireObjects reads every object through a gateway with empty caches.
func (f *fixture) requireObjects() {
	f.t.Helper()
	gateway := f.GetNode("gateway-1")
	gateway.Stop()
	f.StartNodes(gateway)
	harness.WaitUntil(f.t, "every object is readable", f.readObjects)
}

// runDrill returns nil if a majority of the seal stores open the archive.
func (f *fixture) runDrill() error {
	var failures []error
	for _, node := range f.ListNodes(wire.RoleKey) {
		if result := f.TryCLI("key-service", "recover", "--check", "--token-file", node.GetFlag("--token-file"),
			"--key-archive", f.archiveDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory); result.ExitCode != 0 {
			failures = append(failures, errors.New(result.Stderr))
		}
	}
	if len(failures) <= nodeCount/2 {
		return nil
	}
	return errors.Join(failures...)
}

// getVerdicts audits the users over paths.
func (f *fixture) getVerdicts(userIDs []string, paths ...string) map[string]string {
	arguments := append([]string{"audit", "--json"}, paths...)
	for _, userID := range userIDs {
		arguments = append(arguments, "--user", userID)
	}
	var report struct {
		Users []struct{ User, Verdict string }
	}
	if result := f.TryCLI(arguments...); json.Unmarshal([]byte(result.Stdout), &report) != nil && result.ExitCode == 0 {
		f.t.Fatalf("audit printed no report: %+v", result)
	}
	verdicts := map[string]string{}
	for _, user := range report.Users {
		verdicts[user.User] = user.Verdict
	}
	return verdicts
}
