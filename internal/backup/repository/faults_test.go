package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const photoName = "blobs/00/00/photo"

var photoContent = bytes.Repeat([]byte("0123456789"), 1000)

// pipeListener accepts in-memory connections, which a synctest bubble can wait for.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// openWithTransport is OpenBackups for a bucket whose requests go only to transport.
func openWithTransport(t *testing.T, location string, transport http.RoundTripper) *bucket {
	t.Setenv(AccessKeyVariable, "access")
	t.Setenv(SecretKeyVariable, "secret")
	files := testutil.RequireValue(OpenBackups(location, wire.ClusterID{})).(*bucket)
	files.transport = transport
	testutil.RequireNoError(t, files.selectRegion(files.region))
	return files
}

// runWithMock runs a subtest in virtual time, with the product's own timeouts. The bucket has a marker and a photo.
func runWithMock(t *testing.T, name string, test func(*testing.T, *s3mock.Bucket, Repository)) {
	t.Run(name, func(t *testing.T) {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			mock, listener := &s3mock.Bucket{}, make(pipeListener)
			server := &http.Server{Handler: mock}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				listener <- serverEnd
				return clientEnd, nil
			}}
			defer transport.CloseIdleConnections()
			files := openWithTransport(t, "s3://bucket?region=test&endpoint=http://127.0.0.1", transport)
			testutil.RequireNoError(t, errors.Join(WriteMarker(t.Context(), files, wire.ClusterID{}), files.Put(t.Context(), photoName, photoContent)))
			test(t, mock, files)
		})
	})
}

// failKeys gives fault to the requests for the keys with prefix, for duration from now.
func failKeys(mock *s3mock.Bucket, prefix string, duration time.Duration, fault s3mock.Fault) {
	endsAt := time.Now().Add(duration)
	mock.SetFaults(func(request s3mock.Request) s3mock.Fault {
		if strings.HasPrefix(request.Key, prefix) && time.Now().Before(endsAt) {
			return fault
		}
		return s3mock.Fault{}
	})
}

func failReads(mock *s3mock.Bucket, prefix string, fault s3mock.Fault) {
	mock.SetFaults(func(request s3mock.Request) s3mock.Fault {
		if request.Operation == s3mock.OperationGet && strings.HasPrefix(request.Key, prefix) {
			return fault
		}
		return s3mock.Fault{}
	})
}

func newFault(statusCode int, code string) s3mock.Fault {
	return s3mock.Fault{StatusCode: statusCode, Code: code}
}

func requirePhoto(t *testing.T, files Repository) {
	t.Helper()
	if content, err := files.Get(t.Context(), photoName); !bytes.Equal(content, photoContent) {
		t.Fatalf("Get returned %d bytes and error %v, expected the photo", len(content), err)
	}
}

func requireReadClass(t *testing.T, files Repository, name string, expected ErrorClass) error {
	t.Helper()
	_, err := files.Get(t.Context(), name)
	if class := ClassifyError(err); class != expected || errors.Is(err, wire.ErrCorrupt) != (expected == ClassDamaged) {
		t.Fatalf("Get(%q) has class %d and error %v, expected class %d", name, class, err, expected)
	}
	return err
}

func TestEveryCallOutlastsRetriedErrors(t *testing.T) {
	for duration, faults := range map[time.Duration][]s3mock.Fault{
		10 * time.Minute: {
			newFault(503, "SlowDown"), newFault(503, "ServiceUnavailable"), newFault(503, "RequestLimitExceeded"), newFault(503, ""),
			newFault(503, "SlowDownRead"), newFault(429, "TooManyRequests"), newFault(400, "ThrottlingException"),
			newFault(400, "KMS.ThrottlingException"), newFault(403, "RequestThrottled"), newFault(509, "BandwidthLimitExceeded"),
		},
		25 * time.Second: {
			newFault(409, "OperationAborted"), newFault(409, "ConditionalRequestConflict"), newFault(307, "TemporaryRedirect"),
			newFault(400, "RequestTimeout"), newFault(500, "InternalError"), newFault(502, ""), newFault(504, ""),
		},
		5 * time.Minute: {{StatusCode: 200, Code: "SlowDown", Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}}},
	} {
		for _, fault := range faults {
			runWithMock(t, fmt.Sprint(fault.StatusCode, fault.Code), func(t *testing.T, mock *s3mock.Bucket, files Repository) {
				failKeys(mock, "blobs/", duration, fault)
				requirePhoto(t, files)
				failKeys(mock, "blobs/", duration, fault)
				testutil.RequireNoError(t, files.Put(t.Context(), "blobs/new", photoContent))
				failKeys(mock, "blobs/", duration, fault)
				testutil.RequireNoError(t, files.Delete(t.Context(), photoName))
				failKeys(mock, "blobs/", duration, fault)
				if listed, err := files.List(t.Context(), "blobs/"); len(listed) != 1 || listed[0].Name != "blobs/new" {
					t.Errorf("List = %v, %v, expected only blobs/new", listed, err)
				}
			})
		}
	}
}

func TestLastingReadErrorIsDamageOnlyIfItConcernsOneFile(t *testing.T) {
	for _, test := range []struct {
		fault         s3mock.Fault
		expectedAlone ErrorClass
	}{
		{newFault(500, "InternalError"), ClassDamaged},
		{newFault(503, "SlowDownRead"), ClassDamaged},
		{newFault(403, "AccessDenied"), ClassDamaged},
		{newFault(400, "KMS.DisabledException"), ClassDamaged},
		{newFault(503, "SlowDown"), ClassUnavailable},
		{newFault(503, "ServiceUnavailable"), ClassUnavailable},
		{newFault(409, "OperationAborted"), ClassUnavailable},
		{newFault(404, "NoSuchBucket"), ClassUnavailable},
		{newFault(301, "PermanentRedirect"), ClassUnavailable},
		{newFault(400, "ExpiredToken"), ClassUnavailable},
		{s3mock.Fault{Delay: time.Hour}, ClassUnavailable},
	} {
		runWithMock(t, fmt.Sprint(test.fault.StatusCode, test.fault.Code), func(t *testing.T, mock *s3mock.Bucket, files Repository) {
			failReads(mock, photoName, test.fault)
			_ = requireReadClass(t, files, photoName, test.expectedAlone)
			for _, prefix := range []string{"blobs/", ""} {
				failReads(mock, prefix, test.fault)
				_ = requireReadClass(t, files, photoName, ClassUnavailable)
			}
		})
	}
}

func TestPermanentAnswers(t *testing.T) {
	runWithMock(t, "archived", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		mock.ArchiveObject(photoName)
		testutil.RequireError(t, requireReadClass(t, files, photoName, ClassDamaged), ErrArchived)
		if listed, err := files.List(t.Context(), "blobs/"); len(listed) != 1 || !listed[0].MayBeArchived {
			t.Errorf("List = %v, %v, expected 1 archived file", listed, err)
		}
	})
	runWithMock(t, "denied read of a missing key", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		failReads(mock, "blobs/00/00/p", newFault(403, "AccessDenied"))
		_ = requireReadClass(t, files, "blobs/00/00/p", ClassAbsent)
		failKeys(mock, "", time.Hour, newFault(403, "AccessDenied"))
		_ = requireReadClass(t, files, "blobs/00/00/p", ClassUnavailable)
	})
	runWithMock(t, "denied deletion", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		mock.SetFaults(s3mock.DenyDeletions)
		err := files.Delete(t.Context(), photoName)
		if count := mock.CountRequests(s3mock.OperationDelete); !IsDenied(err) || ClassifyError(err) != ClassUnavailable || count != 1 {
			t.Errorf("Delete = %v after %d requests, expected a denial after 1", err, count)
		}
	})
}

func TestRetryAfterDelaysTheNextAttempt(t *testing.T) {
	runWithMock(t, "seconds", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		failKeys(mock, "", 20*time.Second, s3mock.Fault{StatusCode: 429, Header: http.Header{"Retry-After": {"30"}}})
		if requirePhoto(t, files); mock.CountRequests(s3mock.OperationGet) != 2 {
			t.Errorf("the read took %d requests, expected 2", mock.CountRequests(s3mock.OperationGet))
		}
	})
	runWithMock(t, "limited by the caller", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		const outageDuration, maxDelay = 20 * time.Second, 2 * time.Second
		failKeys(mock, "", outageDuration, s3mock.Fault{StatusCode: 503, Header: http.Header{"Retry-After": {"60"}}})
		startedAt := time.Now()
		err := files.Put(WithMaxRetryDelay(t.Context(), maxDelay), photoName, photoContent)
		if err != nil || time.Since(startedAt) > outageDuration+maxDelay {
			t.Errorf("Put = %v after %s, expected success within %s", err, time.Since(startedAt), outageDuration+maxDelay)
		}
	})
}

func TestBrokenDownloadContinues(t *testing.T) {
	runWithMock(t, "same file", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
		failReads(mock, photoName, s3mock.Fault{Delay: 9 * time.Second, MaxBodyBytes: 77})
		requirePhoto(t, files)
		if content, err := files.GetRange(t.Context(), photoName, 13, 900); !bytes.Equal(content, photoContent[13:913]) {
			t.Errorf("GetRange returned %d bytes and error %v, expected 900 bytes of the photo", len(content), err)
		}
	})
	for _, replacement := range [][]byte{[]byte("short"), bytes.Repeat([]byte("x"), len(photoContent))} {
		runWithMock(t, "replaced file", func(t *testing.T, mock *s3mock.Bucket, files Repository) {
			failReads(mock, photoName, s3mock.Fault{Delay: time.Second, MaxBodyBytes: 1000})
			time.AfterFunc(3*time.Second, func() { _ = files.Put(t.Context(), photoName, replacement) })
			if content, err := files.Get(t.Context(), photoName); !bytes.Equal(content, replacement) {
				t.Errorf("Get = %.40q, %v, expected only the new content", content, err)
			}
		})
	}
}

func TestListingSurvivesUnusualPages(t *testing.T) {
	failEachPage := func(fault s3mock.Fault, failureCount int) s3mock.FaultFunc {
		attemptCounts := map[string]int{}
		return func(request s3mock.Request) s3mock.Fault {
			if attemptCounts[request.Token]++; attemptCounts[request.Token] <= failureCount {
				return fault
			}
			return s3mock.Fault{}
		}
	}
	hasExpired := false
	expireToken := func(request s3mock.Request) s3mock.Fault {
		if !hasExpired && strings.HasPrefix(request.Token, "2:") {
			hasExpired = true
			return newFault(400, "InvalidArgument")
		}
		return s3mock.Fault{}
	}
	for name, test := range map[string]struct {
		paging      s3mock.Paging
		chooseFault s3mock.FaultFunc
	}{
		"empty pages":        {s3mock.Paging{EmptyPageCount: 450}, failEachPage(s3mock.Fault{Delay: 5 * time.Second}, 1000)},
		"slow pages":         {s3mock.Paging{KeyCount: 3}, failEachPage(s3mock.Fault{Delay: 45 * time.Second}, 1000)},
		"failing pages":      {s3mock.Paging{KeyCount: 1, EmptyPageCount: 50}, failEachPage(newFault(500, "InternalError"), 8)},
		"throttled pages":    {s3mock.Paging{KeyCount: 1, IsReversed: true}, failEachPage(newFault(503, "SlowDown"), 100)},
		"overlapping pages":  {s3mock.Paging{KeyCount: 2, RepeatsKeys: true}, nil},
		"token that expires": {s3mock.Paging{KeyCount: 2}, expireToken},
	} {
		runWithMock(t, name, func(t *testing.T, mock *s3mock.Bucket, files Repository) {
			var expected []File
			for index := range 10 {
				expected = append(expected, File{Name: fmt.Sprint("records/", index), SizeBytes: 1})
				testutil.RequireNoError(t, files.Put(t.Context(), expected[index].Name, []byte("x")))
			}
			mock.SetPaging(test.paging)
			mock.SetFaults(test.chooseFault)
			progressCount := 0
			listed, err := files.List(WithProgressCallback(t.Context(), func() { progressCount++ }), "records/")
			if !slices.Equal(listed, expected) || progressCount < max(test.paging.EmptyPageCount, 1) {
				t.Errorf("List = %v, %v with %d reports of progress, expected %v", listed, err, progressCount, expected)
			}
		})
	}
}
