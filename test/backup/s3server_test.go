package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/test/harness"
)

// exportS3Credentials sets the credentials of every S3 server and node that the tests start.
func exportS3Credentials() {
	_ = os.Setenv(repository.AccessKeyVariable, "backup-test")
	_ = os.Setenv(repository.SecretKeyVariable, rand.Text())
}

// startS3Server runs MinIO on loopback, and returns its address.
func startS3Server(t testing.TB) string {
	return harness.StartMinIO(t, os.Getenv(repository.AccessKeyVariable), os.Getenv(repository.SecretKeyVariable), "backups")
}

// s3Fault is what an s3Proxy does to a request.
type s3Fault int

const (
	faultNone s3Fault = iota
	// faultReset closes the connection in the middle of the response.
	faultReset
	// faultStall sends half of the response, and then nothing.
	faultStall
	faultSlowDown
	faultStorageFull
)

// s3Proxy forwards requests to a MinIO server, injects faults and counts traffic.
type s3Proxy struct {
	// location is the URL of a repository behind the proxy.
	location    string
	selectFault atomic.Pointer[func(*http.Request) s3Fault]

	faultCount, getCount, readBytes, writtenBytes atomic.Int64
}

func startS3Proxy(t testing.TB) *s3Proxy {
	proxy := &s3Proxy{}
	proxy.injectFaults(func(*http.Request) s3Fault { return faultNone })
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startS3Server(t)})
	forwarder.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.serveRequest(forwarder, writer, request)
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	proxy.location = "s3://backups/cluster-1?endpoint=" + server.URL
	return proxy
}

func (p *s3Proxy) injectFaults(selectFault func(*http.Request) s3Fault) {
	p.selectFault.Store(&selectFault)
}

// blockNextBlob blocks every request for the next blob file that is read or written, retries
// included, until unblock is called. blockTimeout only ends a test that would otherwise deadlock.
func (p *s3Proxy) blockNextBlob() (unblock func()) {
	const blockTimeout = 2 * time.Minute
	ctx, cancel := context.WithTimeout(context.Background(), blockTimeout)
	var blockedPath atomic.Pointer[string]
	p.injectFaults(func(request *http.Request) s3Fault {
		path := request.URL.Path
		if !strings.Contains(path, "/blobs/") {
			return faultNone
		}
		if blockedPath.CompareAndSwap(nil, &path); *blockedPath.Load() != path {
			return faultNone
		}
		// The server detects a closed connection only after the body has been read.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return faultReset
		}
		if len(body) > 0 {
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		select {
		case <-ctx.Done():
		case <-request.Context().Done():
		}
		return faultNone
	})
	return cancel
}

func (p *s3Proxy) serveRequest(forwarder http.Handler, writer http.ResponseWriter, request *http.Request) {
	fault := (*p.selectFault.Load())(request)
	if fault != faultNone {
		p.faultCount.Add(1)
	}
	if fault == faultSlowDown || fault == faultStorageFull {
		status, code := http.StatusServiceUnavailable, "SlowDown"
		if fault == faultStorageFull {
			status, code = http.StatusInsufficientStorage, "XMinioStorageFull"
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
		return
	}
	response := httptest.NewRecorder()
	forwarder.ServeHTTP(response, request)
	body := response.Body.Bytes()
	if p.writtenBytes.Add(max(request.ContentLength, 0)); request.Method == http.MethodGet {
		p.getCount.Add(1)
		p.readBytes.Add(int64(len(body)))
	}
	if fault == faultNone || len(body) > 0 {
		for name, values := range response.Header() {
			writer.Header()[name] = values
		}
		writer.WriteHeader(response.Code)
		if fault == faultNone {
			_, _ = writer.Write(body)
			return
		}
		_, _ = writer.Write(body[:len(body)/2])
		_ = http.NewResponseController(writer).Flush()
	}
	if fault == faultStall {
		<-request.Context().Done()
	}
	panic(http.ErrAbortHandler)
}

// injectEvery returns a selector that gives fault to one request in period.
func injectEvery(period int64, fault s3Fault) func(*http.Request) s3Fault {
	var requestCount atomic.Int64
	return func(*http.Request) s3Fault {
		if requestCount.Add(1)%period == 0 {
			return fault
		}
		return faultNone
	}
}
