package migration_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

// refuseRequests makes the source answer the requests that isRefused selects with status.
func (f *fixture) refuseRequests(status int, isRefused func(*http.Request) bool, alterOthers func(*http.Response)) {
	f.alterResponse.Store(new(func(response *http.Response) {
		if response.Header.Del("X-Amz-Tagging-Count"); !isRefused(response.Request) {
			alterOthers(response)
			return
		}
		_ = response.Body.Close()
		response.StatusCode, response.Header, response.Body, response.ContentLength = status, http.Header{}, http.NoBody, 0
	}))
}

func TestSourceWithOnlyPlainReads(t *testing.T) {
	t.Parallel()
	const noteCount = 1001 // More than one page.
	f := startFixture(t)
	f.insertProxy()
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range noteCount {
		writers.Go(func() error { return f.putSource(fmt.Sprint("7/note-", index), generateBytes(10)) })
	}
	harness.RequireNoError(t, writers.Wait())
	for _, name := range []string{"7/chunked", "7/opaque-etag"} {
		harness.RequireNoError(t, f.putSource(name, generateBytes(100_000)))
	}
	f.putSourceParts("7/video", 5<<20, 1)
	f.refuseRequests(http.StatusNotImplemented, func(request *http.Request) bool {
		query := request.URL.Query()
		return request.Method != http.MethodGet || query.Has("tagging") || query.Has("partNumber") || query.Has("list-type")
	}, func(response *http.Response) {
		if strings.HasSuffix(response.Request.URL.Path, "chunked") {
			response.Header.Del("Content-Length")
		} else if strings.HasSuffix(response.Request.URL.Path, "opaque-etag") {
			response.Header.Set("ETag", `"`+strings.Repeat("0", 32)+`"`)
		}
	})
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: noteCount + 3, CopiedWithoutETag: 3})
	f.deleteSource("7/note-0")
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: noteCount + 2, DeletedObjects: 1}, "--sync", "--yes")
	for _, name := range []string{"chunked", "opaque-etag", "video"} {
		original, err := f.source.Get(t.Context(), sourceBucket, "users/7/"+name)
		harness.RequireNoError(t, err)
		if copied, err := f.target.Get(t.Context(), "7", name); err != nil || string(copied) != string(original) {
			t.Errorf("%s: the copy of %d bytes differs from the source's %d, error = %v", name, len(copied), len(original), err)
		}
	}
}

func TestUnreadableTagsAreReportedAndTheContentIsCopied(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	f.refuseRequests(http.StatusForbidden, func(request *http.Request) bool { return request.URL.Query().Has("tagging") }, func(*http.Response) {})
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3, Problems: 3})
	f.expectRefusal("withholds", "--check")
	f.alterResponse.Store(nil)
	f.expectMigration(migration.Result{Users: 3, OtherUsers: 1, CopiedObjects: 3}, "--sync", "--yes")
	f.expectCopy("olga", "olga", "note")
}
