package migration

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

func TestOnlyAResultWithTheExpectedETagCompletesAnUpload(t *testing.T) {
	partSum := md5.Sum([]byte("part"))
	formatResult := func(etag string) string {
		return "<CompleteMultipartUploadResult><ETag>" + etag + "</ETag></CompleteMultipartUploadResult>"
	}
	formatError := func(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
	for name, test := range map[string]struct {
		body           string
		isComplete     bool
		expectedStatus int
	}{
		"result":           {body: formatResult(fmt.Sprintf(`"%x-1"`, md5.Sum(partSum[:]))), isComplete: true},
		"other ETag":       {body: formatResult(`"0-1"`)},
		"no document":      {},
		"transient error":  {body: formatError("ServiceUnavailable"), expectedStatus: http.StatusInternalServerError},
		"failed condition": {body: formatError("PreconditionFailed"), expectedStatus: http.StatusPreconditionFailed},
		"erased user":      {body: formatError("UserErased"), expectedStatus: http.StatusGone},
	} {
		t.Run(name, func(t *testing.T) {
			var isAborted atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Query().Has("uploads"):
					_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
				case r.Method == http.MethodDelete:
					isAborted.Store(true)
				default:
					_, _ = io.WriteString(w, `<?xml version="1.0" encoding="UTF-8"?>   `+test.body)
				}
			}))
			defer server.Close()
			target := location{bucket: "halina", key: "video", service: &service{
				endpoints: []url.URL{{Scheme: "http", Host: server.Listener.Addr().String()}},
				signer:    sigv4.NewSigner("id", "secret", "region"), client: server.Client(), isTarget: true,
			}}
			err := target.writeParts(t.Context(), multipartWrite{partCount: 1, writePart: func(int, url.Values) ([]byte, error) { return partSum[:], nil }})
			if (err == nil) != test.isComplete || isAborted.Load() == test.isComplete {
				t.Errorf("error = %v and aborted = %t, expected complete = %t", err, isAborted.Load(), test.isComplete)
			}
			if test.expectedStatus != 0 && !hasStatus(err, test.expectedStatus) {
				t.Errorf("error = %v, expected status %d", err, test.expectedStatus)
			}
		})
	}
}
