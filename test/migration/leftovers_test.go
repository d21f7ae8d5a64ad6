package migration_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRepeatedRunAbortsTheUploadOfAKilledOne(t *testing.T) {
	f := startFixture(t)
	f.putSourceParts("halina/video", 5<<20, 100)
	f.insertProxy()
	countUploads := func() int {
		listed, err := f.target.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new("halina")})
		harness.RequireNoError(t, err)
		return len(listed.Uploads)
	}
	secondPartReads := make(chan struct{}, 1)
	f.alterResponse.Store(new(func(response *http.Response) {
		if response.Request.URL.Query().Get("partNumber") == "2" {
			secondPartReads <- struct{}{}
			<-response.Request.Context().Done()
		}
	}))
	command := f.cluster.NewCommand(f.cluster.Executable, f.listArguments()...)
	harness.RequireNoError(t, command.Start())
	<-secondPartReads
	harness.RequireNoError(t, command.Process.Kill())
	if _ = command.Wait(); countUploads() != 1 {
		t.Fatalf("the killed run left %d uploads, expected 1", countUploads())
	}
	f.alterResponse.Store(nil)
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1})
	f.expectCopy("halina", "halina", "video")
	if count := countUploads(); count != 0 {
		t.Errorf("%d uploads remain, which count against the user's quota; expected none", count)
	}
}

func TestTagsThatExceedAHeaderAreCopied(t *testing.T) {
	f := startFixture(t)
	harness.RequireNoError(t, f.putSource("halina/note", []byte("text")))
	f.putSourceParts("halina/video", 5<<20, 100)
	f.insertProxy()
	// MinIO accepts only ASCII tags.
	var tags strings.Builder
	for index := range 10 {
		fmt.Fprintf(&tags, "<Tag><Key>%d</Key><Value>%s</Value></Tag>", index, strings.Repeat("写", 200))
	}
	replaceTags := func(response *http.Response, tagSet string) {
		response.Header.Del("Content-Length")
		response.Body, response.ContentLength = io.NopCloser(strings.NewReader("<Tagging><TagSet>"+tagSet+"</TagSet></Tagging>")), -1
	}
	addLongTags := func(response *http.Response) {
		if response.Request.URL.Query().Has("tagging") {
			replaceTags(response, tags.String())
		}
	}
	f.alterResponse.Store(&addLongTags)
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 2})
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 2}, "--check")

	// A copy without tags is what an interruption after the content leaves.
	harness.RequireNoError(t, f.putSource("halina/photo", []byte("text")))
	f.alterResponse.Store(new(func(response *http.Response) {
		if target := response.Request.URL; target.Query().Has("tagging") && strings.HasSuffix(target.Path, "photo") {
			replaceTags(response, "")
		} else {
			addLongTags(response)
		}
	}))
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 2, CopiedObjects: 1})
	f.alterResponse.Store(&addLongTags)
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 2, Problems: 1}, "--check")
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 3})
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 3}, "--check")
}

func TestMultipartObjectWithAControlCharacterIsCopied(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.putSourceParts("halina/a\x01b", 10)
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1})
}
