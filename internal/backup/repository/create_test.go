package repository_test

import (
	"net/http"
	"testing"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestExclusiveWriteAcceptsOnlyItsOwnContent(t *testing.T) {
	bucket, location := s3mock.Start(t)
	files := testutil.RequireValue(repository.Open(location))
	createFile := func(name, content string) error {
		return repository.PutOutsideReserve(t.Context(), files, name, []byte(content), repository.WriteOptions{IsExclusive: true})
	}
	testutil.RequireNoError(t, createFile("file", "first"))
	testutil.RequireNoError(t, createFile("file", "first"))
	testutil.RequireError(t, createFile("file", "second"), repository.ErrExists)
	if content := testutil.RequireValue(files.Get(t.Context(), "file")); string(content) != "first" {
		t.Errorf("content = %q, expected the first", content)
	}

	// A server without conditional writes refuses the header.
	hasRefused := false
	bucket.SetFaults(func(s3mock.Request) s3mock.Fault {
		if hasRefused {
			return s3mock.Fault{}
		}
		hasRefused = true
		return s3mock.Fault{StatusCode: http.StatusNotImplemented, Code: "NotImplemented"}
	})
	testutil.RequireNoError(t, createFile("file", "third"))
}
