package manifests

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// exportHeldVersions returns the contents of the user's held versions by key.
func (f *fixture) exportHeldVersions(userID string) map[string][][]byte {
	f.t.Helper()
	directory := filepath.Join(f.t.TempDir(), "held")
	f.RunCLI("hold", "export", userID, "--output", directory)
	index, err := os.ReadFile(filepath.Join(directory, "versions.jsonl"))
	harness.RequireNoError(f.t, err)
	contents := map[string][][]byte{}
	for line := range bytes.Lines(index) {
		var version struct{ File, Key string }
		harness.RequireNoError(f.t, json.Unmarshal(line, &version))
		content, err := os.ReadFile(filepath.Join(directory, version.File))
		harness.RequireNoError(f.t, err)
		contents[version.Key] = append(contents[version.Key], content)
	}
	return contents
}

func TestHeldVersionsSurviveTheLossOfEveryStorageNode(t *testing.T) {
	f, video := newFixture(t).start("halina", "marek"), generateBody("video", 9<<20+1)
	f.put("halina", "../video", video)
	f.put("halina", "note", []byte("first"))
	f.put("halina", "empty", nil)
	f.RunCLI("hold", "set", "halina")
	f.deleteObject("halina", "../video")
	f.RunCLI("backup", "create")
	f.deleteObject("halina", "empty")
	f.put("halina", "note", []byte("current"))
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(f.RunCLI("backup", "create", "--json")), &backup))
	f.RunCLI("backup", "verify", backup.ID, "--decrypt")

	nodes := f.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		harness.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	f.StartNodes(nodes...)
	f.RunCLI("backup", "restore", backup.ID, "--all", "--yes")
	f.expectObject("halina", "note", []byte("current"))
	f.put("halina", "note", []byte("after the restore"))
	expected := map[string][][]byte{"../video": {video}, "empty": {{}}, "note": {[]byte("first"), []byte("current")}}
	if actual := f.exportHeldVersions("halina"); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("held versions = %.20q, expected %.20q", actual, expected)
	}

	var key struct{ ID, Secret string }
	harness.RequireNoError(t, json.Unmarshal([]byte(f.RunCLI("access-key", "create", "--permissions", "hold", "--json")), &key))
	command := f.NewCommand(f.Executable, "hold", "export", "halina", "--output", filepath.Join(t.TempDir(), "denied"))
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID="+key.ID, "AWS_SECRET_ACCESS_KEY="+key.Secret)
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "read permission") {
		t.Fatalf("export with only the hold permission: error = %v, output = %s", err, output)
	}

	f.RunCLI("hold", "release", "halina", "--yes")
	harness.WaitUntil(t, "the held versions are deleted", func() error {
		for version, err := range f.Client.ListHeldVersions(t.Context(), "halina") {
			return errors.Join(fmt.Errorf("version of %q", version.Key), err)
		}
		return nil
	})
}
