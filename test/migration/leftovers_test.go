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
	f.alterResponse.Store(new(func(response *http.Response) {
		if response.Request.URL.Query().Has("tagging") {
			response.Header.Del("Content-Length")
			response.Body, response.ContentLength = io.NopCloser(strings.NewReader("<Tagging><TagSet>"+tags.String()+"</TagSet></Tagging>")), -1
		}
	}))
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 2})
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 2}, "--check")
}
