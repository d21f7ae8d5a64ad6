// Package s3mock is an in-memory S3 bucket with injected faults, for the tests of a repository's callers.
// It checks no signature, and serves every bucket name from one set of keys.
package s3mock

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// The values of Request.Operation.
const (
	OperationGet    = "GET"
	OperationPut    = "PUT"
	OperationDelete = "DELETE"
	OperationList   = "LIST"
)

// Request describes a request to a FaultFunc.
type Request struct {
	Operation string
	// Key is the prefix of a listing.
	Key string
	// Token is the continuation token of a listing.
	Token string
}

// Fault changes the response to one request. The zero value changes nothing.
type Fault struct {
	// Delay precedes the response.
	Delay time.Duration
	// StatusCode, unless zero, replaces the operation with an error document that has Code.
	StatusCode int
	Code       string
	Header     http.Header
	// MaxBodyBytes, unless zero, breaks the connection once that much of an object is sent.
	MaxBodyBytes int
}

// FaultFunc chooses the fault of a request. Calls are serialized, and must not use the Bucket.
type FaultFunc func(Request) Fault

// Paging is how listings are divided into pages.
type Paging struct {
	// KeyCount is the size of a page. It defaults to 1,000.
	KeyCount int
	// EmptyPageCount truncated pages without keys precede the first key, as for a run of delete markers.
	EmptyPageCount int
	// IsReversed lists the keys in descending order. RepeatsKeys starts each page with the last key of the previous one.
	IsReversed, RepeatsKeys bool
}

type object struct {
	content    []byte
	modifiedAt time.Time
	isArchived bool
}

// Bucket is an http.Handler. The zero value is an empty bucket without faults.
type Bucket struct {
	mutex         sync.Mutex
	objects       map[string]object
	chooseFault   FaultFunc
	paging        Paging
	requestCounts map[string]int
}

// Start serves a new bucket on the loopback device until t ends, sets the repository's
// credential variables, and returns the bucket and its repository location.
func Start(t testing.TB) (_ *Bucket, location string) {
	t.Setenv("SHREDSTORE_BACKUP_ACCESS_KEY_ID", "access")
	t.Setenv("SHREDSTORE_BACKUP_SECRET_ACCESS_KEY", "secret")
	bucket := &Bucket{}
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	return bucket, "s3://bucket?region=test&endpoint=" + server.URL
}

// SetFaults replaces the function that chooses faults, which may be nil.
func (b *Bucket) SetFaults(chooseFault FaultFunc) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chooseFault = chooseFault
}

// DenyDeletions is a FaultFunc for append-only credentials.
func DenyDeletions(request Request) Fault {
	if request.Operation == OperationDelete {
		return Fault{StatusCode: http.StatusForbidden, Code: "AccessDenied"}
	}
	return Fault{}
}

// SetPaging applies to later listings.
func (b *Bucket) SetPaging(paging Paging) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.paging = paging
}

// ArchiveObject moves the object at key, which must exist, to the class GLACIER until it is written again.
func (b *Bucket) ArchiveObject(key string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	stored, exists := b.objects[key]
	if !exists {
		panic(fmt.Sprintf("key %q does not exist", key))
	}
	stored.isArchived = true
	b.objects[key] = stored
}

// ListKeys returns the sorted keys that start with prefix.
func (b *Bucket) ListKeys(prefix string) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.selectKeys(prefix)
}

func (b *Bucket) selectKeys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// CountRequests returns how many requests for operation have arrived, including those that failed.
func (b *Bucket) CountRequests(operation string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.requestCounts[operation]
}

func (b *Bucket) admitRequest(request Request) Fault {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.objects == nil {
		b.objects, b.requestCounts = map[string]object{}, map[string]int{}
	}
	if b.requestCounts[request.Operation]++; b.chooseFault == nil {
		return Fault{}
	}
	return b.chooseFault(request)
}

// ServeHTTP accepts requests in path style.
func (b *Bucket) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	content, err := io.ReadAll(httpRequest.Body)
	if err != nil {
		return
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(httpRequest.URL.Path, "/"), "/")
	request := Request{Operation: httpRequest.Method, Key: key}
	if query := httpRequest.URL.Query(); query.Has("list-type") {
		request = Request{Operation: OperationList, Key: query.Get("prefix"), Token: query.Get("continuation-token")}
	}
	fault := b.admitRequest(request)
	select {
	case <-time.After(fault.Delay):
	case <-httpRequest.Context().Done():
		return
	}
	// The response is built under the mutex and sent without it.
	response := httptest.NewRecorder()
	if fault.StatusCode != 0 {
		writeError(response, fault.StatusCode, fault.Code)
	} else {
		b.runOperation(response, httpRequest, request, content)
	}
	maps.Copy(writer.Header(), response.Header())
	maps.Copy(writer.Header(), fault.Header)
	writer.WriteHeader(response.Code)
	body := response.Body.Bytes()
	if fault.MaxBodyBytes > 0 && response.Code < http.StatusMultipleChoices {
		body = body[:min(len(body), fault.MaxBodyBytes)] // The server closes a connection after a body below its Content-Length.
	}
	_, _ = writer.Write(body)
}

func writeError(writer http.ResponseWriter, statusCode int, code string) {
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "%s<Error><Code>%s</Code><Message>%[2]s</Message></Error>", xml.Header, code)
}

func (b *Bucket) runOperation(writer http.ResponseWriter, httpRequest *http.Request, request Request, content []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch stored, exists := b.objects[request.Key]; {
	case request.Operation == OperationList:
		b.writePage(writer, request)
	case request.Operation == OperationPut && exists && httpRequest.Header.Get("If-None-Match") == "*":
		writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Operation == OperationPut:
		b.objects[request.Key] = object{content: content, modifiedAt: time.Now()}
	case request.Operation == OperationDelete:
		delete(b.objects, request.Key)
		writer.WriteHeader(http.StatusNoContent)
	case !exists:
		writeError(writer, http.StatusNotFound, "NoSuchKey")
	case stored.isArchived:
		writeError(writer, http.StatusForbidden, "InvalidObjectState")
	default:
		writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(stored.content)))
		http.ServeContent(writer, httpRequest, "", stored.modifiedAt, bytes.NewReader(stored.content))
	}
}
