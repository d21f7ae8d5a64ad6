package system

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/harness"
)

// s3Server is an S3 endpoint in memory, for the backup repository and the source of migrations.
// A real server would refuse the signatures of a cluster whose clock is days ahead.
type s3Server struct {
	url   string
	clock harness.WallClock

	mu sync.Mutex
	// files is indexed by BUCKET/KEY.
	files  map[string]s3File
	faults s3Faults
}

type s3File struct {
	Key, ETag    string
	Size         int
	LastModified time.Time
	content      []byte
}

type s3Faults struct {
	// getStatus returns the status of a proxy that answers in place of the server, or 0. It may block.
	getStatus func(*http.Request) int
	// unlistedName is omitted from the next listing that has it in a key.
	unlistedName string
}

func startS3Server(t *testing.T, clock harness.WallClock) *s3Server {
	s := &s3Server{clock: clock, files: map[string]s3File{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *s3Server) getLocation(path string) string {
	return "s3://" + path + "?region=us-east-1&endpoint=" + s.url
}

func (s *s3Server) setFaults(faults s3Faults) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = faults
}

func (s *s3Server) putFile(path string, content []byte) s3File {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, key, _ := strings.Cut(path, "/")
	s.files[path] = s3File{key, fmt.Sprintf(`"%x"`, md5.Sum(content)), len(content), s.clock.GetTime().Truncate(time.Second), content}
	return s.files[path]
}

func (s *s3Server) deleteFile(path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, path)
}

func (s *s3Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	path := strings.TrimPrefix(request.URL.Path, "/")
	bucketName, key, _ := strings.Cut(path, "/")
	s.mu.Lock()
	file, exists := s.files[path]
	getStatus := s.faults.getStatus
	s.mu.Unlock()
	if getStatus != nil {
		if status := getStatus(request); status != 0 {
			http.Error(writer, http.StatusText(status), status)
			return
		}
	}
	switch {
	case request.Method == http.MethodPut:
		var body io.Reader = request.Body
		if strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
			body = httputil.NewChunkedReader(body)
		}
		content, err := io.ReadAll(body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("ETag", s.putFile(path, content).ETag)
	case request.Method == http.MethodDelete:
		s.deleteFile(path)
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPost:
		writer.WriteHeader(http.StatusNotImplemented)
	case key == "":
		s.listFiles(writer, request, bucketName)
	case !exists:
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprint(writer, "<Error><Code>NoSuchKey</Code></Error>")
	case request.URL.Query().Has("tagging"):
		fmt.Fprint(writer, "<Tagging><TagSet/></Tagging>")
	default:
		writer.Header().Set("ETag", file.ETag)
		http.ServeContent(writer, request, "", file.LastModified, bytes.NewReader(file.content))
	}
}

// listFiles answers with a single page.
func (s *s3Server) listFiles(writer io.Writer, request *http.Request, bucketName string) {
	type commonPrefix struct{ Prefix string }
	var result struct {
		XMLName        xml.Name `xml:"ListBucketResult"`
		IsTruncated    bool
		Contents       []s3File
		CommonPrefixes []commonPrefix
	}
	query := request.URL.Query()
	prefix, after := query.Get("prefix"), query.Get("start-after")+query.Get("marker")
	s.mu.Lock()
	unlistedName := s.faults.unlistedName
	for _, path := range slices.Sorted(maps.Keys(s.files)) {
		suffix, hasPrefix := strings.CutPrefix(path, bucketName+"/"+prefix)
		directory, _, isNested := strings.Cut(suffix, "/")
		switch {
		case !hasPrefix || s.files[path].Key <= after:
		case unlistedName != "" && strings.Contains(path, unlistedName):
			s.faults.unlistedName = ""
		case isNested && query.Get("delimiter") == "/":
			result.CommonPrefixes = slices.Compact(append(result.CommonPrefixes, commonPrefix{prefix + directory + "/"}))
		default:
			result.Contents = append(result.Contents, s.files[path])
		}
	}
	s.mu.Unlock()
	_ = xml.NewEncoder(writer).Encode(result) // The client may have been killed.
}
