package migration_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

func (f *fixture) deleteSource(key string) {
	_, err := f.source.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: new(sourceBucket), Key: new("users/" + key)})
	harness.RequireNoError(f, err)
}

func (f *fixture) expectNote(userID, expectedCode string) {
	f.Helper()
	if _, err := f.target.Get(f.Context(), userID, "note"); harness.GetErrorCode(err) != expectedCode {
		f.Fatalf("note of %s: error = %v, expected the code %q", userID, err, expectedCode)
	}
}

func (f *fixture) writeList(content string) string {
	path := filepath.Join(f.TempDir(), "batch.txt")
	harness.RequireNoError(f, os.WriteFile(path, []byte(content), 0o600))
	return "--file=" + path
}

// startWithNotes gives a note to three users of the source, and to the user "native" of the cluster.
func startWithNotes(t *testing.T) *fixture {
	t.Parallel()
	f := startFixture(t)
	for _, name := range []string{"halina", "marek", "olga"} {
		harness.RequireNoError(t, f.putSource(name+"/note", generateBytes(10)))
	}
	f.cluster.CreateUsers("native")
	harness.RequireNoError(t, f.target.Put(t.Context(), "native", "note", nil))
	return f
}

func TestUserWhoDeletedEverything(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	f.deleteSource("marek/note")
	f.expectRefusal("users/marek/note", "--check")
	f.cluster.RunCLI(f.listArguments("--sync", "--yes", "--allow-empty")...)
	f.expectNote("marek", "NoSuchKey")
	f.expectNote("native", "")
	f.cluster.RunCLI(f.listArguments("--check")...)
}

func TestListedUsersSwitchInBatches(t *testing.T) {
	f := startWithNotes(t)
	batch := f.writeList("halina\nmarek\nempty\n")
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 2}, batch)
	f.expectNote("olga", "NoSuchBucket")
	f.expectNote("empty", "NoSuchKey")
	f.expectMigration(migration.Result{Users: 3, UnchangedObjects: 2}, batch, "--check")
	f.expectRefusal("has no row for 2", batch, "--map", f.writeMap("halina,halina\n"))
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, f.writeList("u-1\n"), "--map", f.writeMap("olga,u-1\nmarek,u-2\n"))
	f.expectCopy("olga", "u-1", "note")

	// Neither a wrong list nor a run without one empties a user who may be live on the cluster.
	f.deleteSource("marek/note")
	for range 2 {
		f.expectRefusal("nothing was deleted", f.writeList("native\n"), "--sync", "--yes", "--allow-empty")
		f.expectRefusal("only --sync --file", "--sync", "--yes", "--allow-empty")
	}
	for _, userID := range []string{"native", "marek", "u-1"} {
		f.expectNote(userID, "")
	}
	f.expectMigration(migration.Result{Users: 3, UnchangedObjects: 1, DeletedObjects: 1}, batch, "--sync", "--yes", "--allow-empty")
	f.deleteSource("halina/note")
	f.deleteSource("olga/note")
	f.expectRefusal("has no keys", batch, "--sync", "--yes")
}

func TestListWithoutAnySourceObjectFails(t *testing.T) {
	f := startWithNotes(t)
	for _, flags := range [][]string{nil, {"--sync", "--yes"}, {"--check"}} {
		f.expectRefusal("has no object for any", append(flags, f.writeList("zofia\npiotr\n"))...)
	}
}

func TestSyncEmptiesNoBatchThatTheSourceHasLost(t *testing.T) {
	f := startWithNotes(t)
	batch := f.writeList("halina\nmarek\n")
	f.expectMigration(migration.Result{Users: 2, CopiedObjects: 2}, batch)
	f.deleteSource("halina/note")
	f.deleteSource("marek/note")
	f.expectRefusal("nothing was deleted", batch, "--sync", "--yes", "--allow-empty")
	f.expectNote("halina", "")
	f.expectNote("marek", "")
	f.expectMigration(migration.Result{Users: 1, DeletedObjects: 1}, f.writeList("marek\n"), "--sync", "--yes", "--allow-empty")
	f.expectNote("marek", "NoSuchKey")
}

func TestSecondPrefixIsNotCopiedToTheSameUser(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, f.writeList("u-1\n"), "--map", f.writeMap("olga,u-1\n"))
	f.expectRefusal("copied another prefix", f.writeList("u-1\n"), "--map", f.writeMap("marek,u-1\n"), "--sync", "--yes")
	f.expectCopy("olga", "u-1", "note")
}

func TestCheckReportsASuspendedUserWithoutSourceObjects(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	f.deleteSource("marek/note")
	f.cluster.RunCLI("erase", "marek", "--after", "30d", "--suspend", "--yes")
	f.expectRefusal("UserSuspended", "--check")
}

func TestSyncRefusesASourceWithOnlyDirectoryMarkers(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	for _, name := range []string{"halina", "marek", "olga"} {
		f.deleteSource(name + "/note")
		harness.RequireNoError(t, f.putSource(name+"/", nil))
	}
	f.expectRefusal("only directory markers", "--sync", "--yes")
	f.expectNote("marek", "")
}

func TestPaddedSourceNameWithoutObjectsIsReported(t *testing.T) {
	f := startWithNotes(t)
	f.expectRefusal("surrounding spaces", f.writeList("u-1\nu-2\n"), "--map", f.writeMap("\"olga \",u-1\nmarek,u-2\n"))
}

func TestSyncEmptiesAUserOnlyIfAllowed(t *testing.T) {
	for _, list := range []string{"", "marek\n", "halina\nmarek\n"} {
		t.Run(list, func(t *testing.T) {
			f := startWithNotes(t)
			flags := []string{"--sync", "--yes"}
			if list != "" {
				flags = append(flags, f.writeList(list))
			}
			f.cluster.RunCLI(f.listArguments(flags...)...)
			f.deleteSource("marek/note")
			f.expectRefusal("--allow-empty", flags...)
			f.expectNote("marek", "")
			f.cluster.RunCLI(f.listArguments(append(flags, "--allow-empty")...)...)
			f.expectNote("marek", "NoSuchKey")
		})
	}
}
