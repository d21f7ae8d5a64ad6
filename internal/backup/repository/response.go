package repository

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// maxDocumentBytes exceeds a page of a listing, which has at most 1,000 keys of 1 KiB.
const maxDocumentBytes = 32 << 20

// responseChecker turns a response whose body contradicts its status into a transient error. The S3
// library takes any 404 for NoSuchKey, any 200 for a stored file, and any XML for the last page of a listing.
type responseChecker struct{ http.RoundTripper }

func (c responseChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	monitor := getMonitor(request.Context())
	monitor.recordActivity()
	monitor.retryAfter.Store(int64(parseRetryAfter(response.Header.Get("Retry-After"))))
	isExpected := selectBodyCheck(request, response.StatusCode)
	if isExpected == nil {
		return response, nil
	}
	body, err := io.ReadAll(io.LimitReader(&monitoredReader{Reader: response.Body, monitor: monitor}, maxDocumentBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if !isExpected(body) {
		return nil, newUnexpectedBodyError(response.StatusCode, body)
	}
	if request.Method == http.MethodDelete && response.StatusCode == http.StatusOK {
		response.StatusCode = http.StatusNoContent // The library accepts no other status.
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// newUnexpectedBodyError keeps the code of an error document that has a success status, which may be throttling.
func newUnexpectedBodyError(statusCode int, body []byte) error {
	document := minio.ErrorResponse{StatusCode: http.StatusOK}
	if xml.Unmarshal(body, &document) == nil && document.Code != "" {
		return fmt.Errorf("the response has status %d and the error code %.64q: %w", statusCode, document.Code, document)
	}
	return fmt.Errorf("the response has status %d, but its body %.200q is not what S3 sends with that status", statusCode, body)
}

// parseRetryAfter returns at most maxRetryAfter, and no positive delay for a value that is empty or malformed.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	retryAt, _ := http.ParseTime(value)
	return min(time.Until(retryAt), maxRetryAfter)
}

// selectBodyCheck returns nil if the response to request with statusCode may have any body.
func selectBodyCheck(request *http.Request, statusCode int) func(body []byte) bool {
	switch query := request.URL.Query(); {
	case statusCode == http.StatusNotFound:
		return isErrorDocument
	case statusCode != http.StatusOK:
		return nil
	case request.Method != http.MethodGet:
		return func(body []byte) bool { return len(bytes.TrimSpace(body)) == 0 }
	case query.Has("list-type"):
		return func(body []byte) bool { return getRootElement(body) == "ListBucketResult" }
	case query.Has("versions"):
		return func(body []byte) bool { return getRootElement(body) == "ListVersionsResult" }
	case query.Has("location"):
		return func(body []byte) bool { return !isErrorPage(body) }
	}
	return nil
}

// isErrorPage reports whether body is an S3 error document or HTML. No file of a repository is either.
func isErrorPage(body []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(body, "\ufeff \t\r\n"), []byte("<")) && (isErrorDocument(body) || strings.EqualFold(getRootElement(body), "html"))
}

func isErrorDocument(body []byte) bool {
	var document minio.ErrorResponse
	return xml.Unmarshal(body, &document) == nil && document.Code != ""
}

// getRootElement returns the name of the first XML element of body, or an empty string.
func getRootElement(body []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(body)); ; {
		token, err := decoder.Token()
		if element, isStart := token.(xml.StartElement); isStart || err != nil {
			return element.Name.Local
		}
	}
}
