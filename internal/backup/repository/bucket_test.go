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
