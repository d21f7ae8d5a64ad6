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

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// exportHeldVersions returns the contents of the user's held versions by key.
func (f *fixture) exportHeldVersions(userID string) map[string][][]byte {
	f.t.Helper()
	directory := filepath.Join(f.t.TempDir(), "held")
	f.RunCLI("hold", "export", userID, "--kept-only", "--output", directory)
	return f.readExportedVersions(directory)
}

func (f *fixture) readExportedVersions(directory string) map[string][][]byte {
	f.t.Helper()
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
	f.waitUntilNoVersionIsHeld("halina")
}

func (f *fixture) waitUntilNoVersionIsHeld(userID string) {
	f.t.Helper()
	harness.WaitUntil(f.t, "the held versions are deleted", func() error {
		for version, err := range f.Client.ListHeldVersions(f.t.Context(), userID) {
			return errors.Join(fmt.Errorf("version of %q", version.Key), err)
		}
		return nil
	})
}

func TestRecoveryReappliesTheHoldsAndReleasesThatTheSurvivorMissed(t *testing.T) {
	users := []string{"held-before", "held-meanwhile", "released-meanwhile"}
	f, photo := newFixture(t).start(users...), generateBody("photo", 200<<10)
	f.RunCLI("hold", "set", "held-before", "released-meanwhile")
	for _, user := range users {
		f.put(user, "photo", photo)
	}
	f.put("held-before", "photo", []byte("note"))
	f.put("released-meanwhile", "photo", []byte("note"))
	f.waitForChunks(len(users))
	nodes := f.ListNodes(wire.RoleStorage)
	// Each of the partitions' next entries needs the survivor, which thus has all earlier ones.
	nodes[1].Stop()
	f.RunCLI("hold", "set", "held-before", "released-meanwhile")
	harness.WaitUntil(t, "a write succeeds", func() error { return f.s3.Put(t.Context(), "held-meanwhile", "note", nil) })
	f.StartNodes(nodes[1])
	harness.WaitUntil(t, "the cluster is repaired", f.CheckRepaired)
	nodes[0].Stop()
	f.RunCLI("hold", "set", "held-meanwhile")
	f.RunCLI("hold", "release", "released-meanwhile", "--yes")
	for _, node := range nodes[1:] {
		node.Kill()
		for _, store := range node.ListStores() {
			harness.RequireNoError(t, os.RemoveAll(store))
		}
	}
	f.StartNodes(nodes...)
	harness.WaitUntil(t, "the controller finds a survivor of each partition", func() error {
		plan, err := f.Client.RecoverPartitions(t.Context(), client.RecoveryRequest{})
		if err == nil && len(plan.Survivors) != partitionCount {
			err = fmt.Errorf("plan = %+v", plan)
		}
		return err
	})
	f.RunCLI("partition", "recover", "--yes")

	for _, user := range users {
		harness.WaitUntil(t, user+" is served", func() error { _, err := f.s3.Get(t.Context(), user, "photo"); return err })
		f.deleteObject(user, "photo")
	}
	f.waitUntilNoVersionIsHeld("released-meanwhile")
	for user, expected := range map[string][][]byte{"held-before": {photo, []byte("note")}, "held-meanwhile": {photo}} {
		if actual := f.exportHeldVersions(user); !reflect.DeepEqual(actual, map[string][][]byte{"photo": expected}) {
			t.Errorf("held versions of %s = %.20q, expected %.20q", user, actual, expected)
		}
	}
}
