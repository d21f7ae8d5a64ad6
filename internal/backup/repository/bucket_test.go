package repository

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestPlainNotFoundResponseIsRetried(t *testing.T) {
	t.Setenv(AccessKeyVariable, "access")
	t.Setenv(SecretKeyVariable, "secret")
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case requestCount.Add(1)%2 == 1:
			http.NotFound(writer, request)
		case request.Method == http.MethodDelete:
			writer.WriteHeader(http.StatusNoContent)
		case strings.HasSuffix(request.URL.Path, "/missing"):
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, xml.Header+"<Error><Code>NoSuchKey</Code></Error>")
		default:
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("content"))
		}
	}))
	defer server.Close()
	files := testutil.RequireValue(Open("s3://bucket?region=test&endpoint=" + server.URL))

	if content, err := files.Get(t.Context(), "present"); string(content) != "content" {
		t.Errorf("Get returned %q and error %v, expected the content", content, err)
	}
	_, err := files.Get(t.Context(), "missing")
	testutil.RequireError(t, err, wire.ErrNotFound)
	testutil.RequireNoError(t, files.Delete(t.Context(), "present"))
	if count := requestCount.Load(); count != 6 {
		t.Errorf("the server received %d requests, expected 2 for each of 3 calls", count)
	}
}

func TestStatus200WithUnexpectedBodyIsRetried(t *testing.T) {
	t.Setenv(AccessKeyVariable, "access")
	t.Setenv(SecretKeyVariable, "secret")
	for _, body := range []string{xml.Header + "<Error><Code>InternalError</Code></Error>", "<html><body>Maintenance</body></html>"} {
		var requestCount, changeCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case requestCount.Add(1)%2 == 1:
				fmt.Fprint(writer, body)
			case request.Method == http.MethodPut:
				changeCount.Add(1)
			case request.Method == http.MethodDelete:
				changeCount.Add(1)
				writer.WriteHeader(http.StatusNoContent)
			default:
				fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>file</Key></Contents></ListBucketResult>")
			}
		}))
		files := testutil.RequireValue(Open("s3://bucket?region=test&endpoint=" + server.URL))
		testutil.RequireNoError(t, files.Put(t.Context(), "file", []byte("content")))
		testutil.RequireNoError(t, files.Delete(t.Context(), "other"))
		if listed, err := files.List(t.Context(), ""); len(listed) != 1 || changeCount.Load() != 2 {
			t.Errorf("body %q: listing = %v, %v after %d changes, expected 1 file after 2 changes", body, listed, err, changeCount.Load())
		}
		server.Close()
	}
}
