package migration_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

const specialName = "notes/żółw 100%+<a>&\"b\"'=?#.txt"

func (f *fixture) expectRefusal(message string, flags ...string) {
	f.Helper()
	if outcome := f.cluster.TryCLI(f.listArguments(flags...)...); outcome.ExitCode != 1 || !strings.Contains(outcome.Stderr, message) {
		f.Fatalf("migrate %q = %+v, expected a refusal with %q", flags, outcome, message)
	}
}

func (f *fixture) writeMap(rows string) string {
	path := filepath.Join(f.TempDir(), "users.csv")
	harness.RequireNoError(f, os.WriteFile(path, []byte("source,user\n"+rows), 0o600))
	return path
}

// corruptFirstReads flips one bit of the first response for each object and part.
func (f *fixture) corruptFirstReads() {
	var seen sync.Map
	f.alterResponse.Store(new(func(response *http.Response) {
		request := response.Request
		if request.Method != http.MethodGet || response.Header.Get("ETag") == "" || response.ContentLength == 0 {
			return
		}
		if _, isRepeated := seen.LoadOrStore(request.URL.String(), true); !isRepeated {
			body, _ := io.ReadAll(response.Body)
			body[len(body)/2] ^= 1
			response.Body = io.NopCloser(bytes.NewReader(body))
		}
	}))
}

func TestMigrationFromFirstCopyToCutover(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.insertProxy()
	for key, size := range map[string]int{"7/": 0, "7/empty": 0, "7/" + specialName: 1000, "7/photo": 2 << 20, "Marek@example.test/note": 10, "closed/note": 10} {
		harness.RequireNoError(t, f.putSource(key, generateBytes(size)))
	}
	f.putSourceParts("7/video", 6<<20, 5<<20, 1)
	f.cluster.CreateUsers("closed")
	f.cluster.EraseUsers("closed")

	f.expectRefusal("Marek@example.test")
	f.expectRefusal("erasing either would erase both", "--map", f.writeMap("7,7\nclosed,closed\nMarek@example.test,7\n"))
	f.expectRefusal("not confirmed", "--sync", "--skip-unassigned")
	userMap := "--map=" + f.writeMap("7,7\nclosed,closed\nMarek@example.test,marek\n")
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, Problems: 5}, userMap, "--check")
	if _, err := f.target.Get(t.Context(), "7", "photo"); harness.GetErrorCode(err) != "NoSuchBucket" {
		t.Fatalf("after the refusals and the check: error = %v, expected NoSuchBucket", err)
	}

	f.corruptFirstReads()
	f.expectMigration(migration.Result{Users: 1, ErasedUsers: 1, UnassignedNames: 1, CopiedObjects: 4}, "--skip-unassigned")
	f.alterResponse.Store(nil)
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, CopiedObjects: 1, UnchangedObjects: 4}, userMap)
	f.expectCopy("Marek@example.test", "marek", "note")
	for _, name := range []string{"empty", specialName, "photo", "video"} {
		f.expectCopy("7", "7", name)
	}

	// The app keeps using the source until the cutover.
	harness.RequireNoError(t, f.putSource("7/photo", generateBytes(2<<20)))
	_, err := f.source.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(sourceBucket), Key: new("users/7/empty")})
	harness.RequireNoError(t, err)
	_, err = f.source.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: new(sourceBucket), Key: new("users/7/video")})
	harness.RequireNoError(t, err)
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, UnchangedObjects: 2, Problems: 2}, userMap) // The photo's content and the video's tags differ.
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, UnchangedObjects: 2, Problems: 3}, userMap, "--check")
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, UnchangedObjects: 2, CopiedObjects: 2, DeletedObjects: 1}, userMap, "--sync", "--yes")
	f.expectMigration(migration.Result{Users: 2, ErasedUsers: 1, UnchangedObjects: 4}, userMap, "--check")
	f.expectCopy("7", "7", "photo")
	f.expectCopy("7", "7", "video")

	f.cluster.EraseUsers("7")
	f.expectCopy("Marek@example.test", "marek", "note")
}

// fillSource gives the first user a tenth of the objects, and each other user 100.
// One object in 200 is a photo of 1 MiB, and the others are notes of 1 KiB.
func (f *fixture) fillSource(objectCount int64) (userCount int64) {
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range objectCount {
		writers.Go(func() error {
			size := 1 << 10
			if index%200 == 0 {
				size = 1 << 20
			}
			return f.putSource(fmt.Sprintf("%d/%d", max(0, index-objectCount/10+100)/100, index), generateBytes(size))
		})
	}
	harness.RequireNoError(f, writers.Wait())
	return (objectCount-objectCount/10)/100 + 1
}

func TestKilledMigrationResumes(t *testing.T) {
	t.Parallel()
	const objectCount = 2000
	f := startFixture(t)
	userCount := f.fillSource(objectCount)
	f.insertProxy()
	command := f.cluster.NewCommand(harness.GetExecutable(t), f.listArguments()...)
	harness.RequireNoError(t, command.Start())
	var responseCount atomic.Int64
	f.alterResponse.Store(new(func(*http.Response) {
		if responseCount.Add(1) == objectCount {
			_ = command.Process.Kill() // Wait reports the outcome.
		}
	}))
	if command.Wait() == nil {
		t.Fatal("the migration ended before it was killed")
	}
	var resumed migration.Result
	harness.RequireNoError(t, json.Unmarshal([]byte(f.cluster.RunCLI(f.listArguments()...)), &resumed))
	if resumed.CopiedObjects == 0 || resumed.UnchangedObjects == 0 || resumed.CopiedObjects+resumed.UnchangedObjects != objectCount {
		t.Fatalf("second run = %+v, expected it to copy the rest of %d objects", resumed, objectCount)
	}
	f.expectMigration(migration.Result{Users: userCount, UnchangedObjects: objectCount}, "--check")
	f.expectCopy("0", "0", "0")
}

// TestLargeMigration logs the times in journal/migration.md.
func TestLargeMigration(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("set SHREDSTORE_LONG_TESTS=1")
	}
	for _, objectCount := range []int64{1000, 100_000} {
		t.Run(fmt.Sprint(objectCount), func(t *testing.T) {
			f := startFixture(t)
			userCount := f.fillSource(objectCount)
			timeMigration := func(name string, expected migration.Result, flags ...string) {
				startedAt := time.Now()
				f.expectMigration(expected, flags...)
				t.Logf("%s of %d objects and %d users: %s", name, objectCount, userCount, time.Since(startedAt).Round(10*time.Millisecond))
			}
			timeMigration("copy", migration.Result{Users: userCount, CopiedObjects: objectCount})
			timeMigration("repeated copy", migration.Result{Users: userCount, UnchangedObjects: objectCount})
			timeMigration("check", migration.Result{Users: userCount, UnchangedObjects: objectCount}, "--check")
		})
	}
}
