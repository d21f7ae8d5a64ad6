package migration_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

func (f *fixture) expectContent(userID, name, expected string) {
	f.Helper()
	if content, err := f.target.Get(f.Context(), userID, name); err != nil || string(content) != expected {
		f.Fatalf("%s/%s = %q, error = %v, expected %q", userID, name, content, err, expected)
	}
}

func isObjectRead(response *http.Response, key string) bool {
	request := response.Request
	return request.Method == http.MethodGet && request.URL.RawQuery == "" && strings.HasSuffix(request.URL.Path, key)
}

func TestRunAfterCutoverUndoesNoChange(t *testing.T) {
	f := startWithNotes(t)
	harness.RequireNoError(t, f.putSource("native/photo", []byte("added")))
	f.expectMigration(migration.Result{Users: 4, CopiedObjects: 4})
	_, err := f.target.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("halina"), Key: new("note")})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, f.target.Put(t.Context(), "marek", "note", []byte("edited")))
	harness.RequireNoError(t, f.target.Put(t.Context(), "olga", "created", []byte("new")))
	for _, flags := range [][]string{nil, {"--sync", "--yes"}} {
		f.expectRefusal("Another client has written", flags...)
		f.expectNote("halina", "NoSuchKey")
		f.expectContent("marek", "note", "edited")
		f.expectContent("olga", "created", "new")
		f.expectContent("native", "note", "")
		f.expectContent("native", "photo", "added")
	}
}

func TestWriteDuringSyncIsKept(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	harness.RequireNoError(t, f.putSource("marek/note", generateBytes(20)))
	writeNote := sync.OnceValue(func() error { return f.target.Put(t.Context(), "marek", "note", []byte("edited")) })
	f.alterResponse.Store(new(func(response *http.Response) {
		if isObjectRead(response, "marek/note") && writeNote() != nil {
			t.Error(writeNote())
		}
	}))
	f.expectRefusal("Another client has written", "--sync", "--yes")
	f.expectContent("marek", "note", "edited")
}

func TestDirectoryMarkersDoNotLetSyncEmptyASwitchedUser(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 2, CopiedObjects: 2}, f.writeList("halina\nmarek\n"))
	for userID, marker := range map[string]string{"halina": "/", "marek": "/photos/"} {
		f.deleteSource(userID + "/note")
		harness.RequireNoError(t, f.putSource(userID+marker, nil))
	}
	f.expectRefusal("only --sync --file", "--sync", "--yes", "--allow-empty")
	f.expectNote("halina", "")
	f.expectNote("marek", "")
}

func TestSourceThatAnswers410IsAProblem(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	f.refuseRequests(http.StatusGone, func(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, "marek/note") }, func(*http.Response) {})
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 2, Problems: 1})
}

func TestCorruptReadWithoutMD5IsNotCommitted(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	harness.RequireNoError(t, f.putSource("marek/note", []byte("intact")))
	var wasRead atomic.Bool
	f.alterResponse.Store(new(func(response *http.Response) {
		if !isObjectRead(response, "marek/note") {
			return
		}
		if response.Header.Set("ETag", `"opaque"`); !wasRead.Swap(true) {
			_ = response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader([]byte("broken")))
		}
	}))
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3, CopiedWithoutETag: 1})
	f.expectContent("marek", "note", "intact")
}

func TestResponseThatContradictsTheListingIsNotCommitted(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	f.alterResponse.Store(new(func(response *http.Response) {
		if isObjectRead(response, "marek/note") {
			_ = response.Body.Close()
			response.Header, response.ContentLength, response.Body = http.Header{}, -1, io.NopCloser(strings.NewReader("<html>"))
		}
	}))
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 2, Problems: 1})
	f.expectNote("marek", "NoSuchKey")
}
