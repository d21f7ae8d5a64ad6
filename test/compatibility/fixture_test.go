// Package compatibility tests that this version reads what earlier releases wrote.
// testdata/README.md describes the fixtures.
package compatibility

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/devcluster"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	partitionCount       = 2
	expectationsFileName = "expected.json"
	objectTags           = "album=summer"
)

func TestMain(m *testing.M) { harness.Main(m) }

// expectations says what a fixture holds.
type expectations struct {
	Objects     []object
	Upload      upload
	ErasedUsers []string
	LastBackup  struct{ ID string }
	ReadKey     struct{ ID, Secret string }
	// Version3 is nil in the fixtures before release 0.4.0.
	Version3 *version3State
}

type object struct {
	User, Name string
	VersionID  *string
	SizeBytes  int
	// Expiration is the header x-amz-expiration.
	Expiration string
}

// upload is an unfinished multipart upload with one part.
type upload struct {
	Object       object
	ID, PartETag string
}

func (o object) generateBody() (body []byte) {
	for len(body) < o.SizeBytes {
		body = fmt.Appendf(body, "%s/%s at %d\n", o.User, o.Name, len(body))
	}
	return body[:o.SizeBytes]
}

func (o object) getMetadata() map[string]string { return map[string]string{"owner": o.User} }

type fixture struct {
	*harness.Cluster
	t        *testing.T
	expected expectations
}

// openFixture returns a stopped cluster with the files of an archive.
func openFixture(t *testing.T, archivePath string) *fixture {
	f := &fixture{Cluster: harness.New(t, harness.Options{PartitionCount: partitionCount}), t: t}
	runTar(t, "--extract", "--no-same-owner", "--file", archivePath, "--directory", filepath.Dir(f.Directory))
	encoded, err := os.ReadFile(f.getEvidencePath(expectationsFileName))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, json.Unmarshal(encoded, &f.expected))
	f.Layout, err = devcluster.Prepare(f.Options)
	harness.RequireNoError(t, err)
	f.Client, err = f.NewClient()
	harness.RequireNoError(t, err)
	return f
}

func (f *fixture) getEvidencePath(name string) string {
	return filepath.Join(filepath.Dir(f.Directory), "evidence", name)
}

func (f *fixture) runForJSON(output any, arguments ...string) {
	f.t.Helper()
	harness.RequireNoError(f.t, json.Unmarshal([]byte(f.RunCLI(append(arguments, "--json")...)), output))
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %v: %v\n%s", arguments, err, output)
	}
}
