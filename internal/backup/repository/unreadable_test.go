package repository

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// openFaultyBucket serves "content" for each request that injectFault does not answer. Two failures make a file damaged.
func openFaultyBucket(t *testing.T, injectFault func(http.ResponseWriter, *http.Request) bool) Repository {
	t.Setenv(AccessKeyVariable, "access")
	t.Setenv(SecretKeyVariable, "secret")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat)); !injectFault(writer, request) {
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("content"))
		}
	}))
	t.Cleanup(server.Close)
	files := testutil.RequireValue(OpenBackups("s3://bucket?region=test&endpoint="+server.URL, wire.ClusterID{}))
	files.(*bucket).unreadable.timeout = 0
	return files
}

func TestReadThatGetsAnErrorDocumentWithStatus200IsRetried(t *testing.T) {
	for _, body := range []string{"\n<Error><Code>InternalError</Code></Error>", "<!DOCTYPE html><html><body>Maintenance</body></html>"} {
		var requestCount atomic.Int64
		files := openFaultyBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
			isFaulty := strings.HasSuffix(request.URL.Path, "/file") && requestCount.Add(1)%2 == 1
			if isFaulty {
				fmt.Fprint(writer, body)
			}
			return isFaulty
		})
		if content, err := files.Get(t.Context(), "file"); string(content) != "content" {
			t.Errorf("Get = %q, %v, expected the content", content, err)
		}
		if content, err := files.GetRange(t.Context(), "file", 3, 4); string(content) != "tent" {
			t.Errorf("GetRange = %q, %v, expected the last 4 bytes", content, err)
		}
	}
}

func TestOnlyAFileThatFailsAloneIsDamaged(t *testing.T) {
	for _, test := range []struct {
		code, failingSuffix string
		expected            error
	}{
		{"SlowDownRead", "/file", wire.ErrCorrupt},
		{"SlowDownRead", "", nil},
		{"SlowDown", "/file", nil},
	} {
		var attemptCount atomic.Int64
		files := openFaultyBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
			if !strings.HasSuffix(request.URL.Path, test.failingSuffix) || strings.HasSuffix(request.URL.Path, "/file") && attemptCount.Add(1) > 3 {
				return false
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", test.code)
			return true
		})
		_, err := files.Get(t.Context(), "file")
		testutil.RequireError(t, err, test.expected)
	}
}

func TestFileInADirectoryIsDamagedAfterRepeatedMediumErrors(t *testing.T) {
	files := testutil.RequireValue(OpenBackups(t.TempDir(), wire.ClusterID{})).(*directory)
	files.unreadable.timeout = 0
	testutil.RequireNoError(t, WriteMarker(t.Context(), files, wire.ClusterID{}))
	for failureCount, expected := range []error{nil, nil, wire.ErrCorrupt} {
		testutil.RequireError(t, files.readFile(t.Context(), "file", func(*os.Root) error {
			if failureCount--; failureCount >= 0 {
				return syscall.EIO
			}
			return nil
		}), expected)
	}
}
