// Package benchtest provides an in-memory stand-in for a gateway, for tests of
// the client, its commands and the load generator. It checks no signatures.
package benchtest

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/client"
)

const listingPageSize = 1000

// Server is a linearizable store. An erasure completes when it is polled a second time.
type Server struct {
	routes *http.ServeMux

	mu      sync.Mutex
	buckets map[string]map[string][]byte
	// pollCounts has an entry for every requested erasure.
	pollCounts map[string]int
}

// NewServer returns an empty store.
func NewServer() *Server {
	s := &Server{routes: http.NewServeMux(), buckets: map[string]map[string][]byte{}, pollCounts: map[string]int{}}
	s.handleBatch("users", "users", func(userID string) any { return client.User{User: userID, State: s.createUser(userID)} })
	s.handleBatch("user-states", "users", func(userID string) any { return client.UserStatus{User: userID, Existed: s.buckets[userID] != nil} })
	s.handleBatch("erasures", "erasures", s.requestErasure)
	s.handleBatch("receipts", "erasures", s.pollErasure)
	s.routes.HandleFunc("PUT /{bucket}", func(_ http.ResponseWriter, r *http.Request) { s.createUser(r.PathValue("bucket")) })
	s.handleBucket("GET /{bucket}", listObjects)
	s.handleBucket("PUT /{bucket}/{key}", putObject)
	s.handleBucket("DELETE /{bucket}/{key}", deleteObject)
	s.handleBucket("GET /{bucket}/{key}", getObject)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.routes.ServeHTTP(w, r)
}

// ListErasedUsers returns, sorted, the users whose erasure was requested.
func (s *Server) ListErasedUsers() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.pollCounts))
}

// VerifyReceipt checks a receipt of Server, which is the user ID as a JSON string.
func VerifyReceipt(userID string, receipt []byte) error {
	if string(receipt) != strconv.Quote(userID) {
		return fmt.Errorf("receipt %s is not for user %q", receipt, userID)
	}
	return nil
}

func (s *Server) handleBatch(path, resultField string, handleUser func(userID string) any) {
	s.routes.HandleFunc("POST "+client.PathPrefix+path, func(w http.ResponseWriter, r *http.Request) {
		var request client.UsersRequest
		if json.NewDecoder(r.Body).Decode(&request) != nil || len(request.Users) > client.MaxBatchUsers {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		var results []any
		for _, userID := range request.Users {
			results = append(results, handleUser(userID))
		}
		_ = json.NewEncoder(w).Encode(map[string]any{resultField: results}) // The client reports a failed write.
	})
}

func (s *Server) createUser(userID string) client.UserState {
	if _, isErased := s.pollCounts[userID]; isErased {
		return client.UserErased
	}
	if s.buckets[userID] != nil {
		return client.UserExists
	}
	s.buckets[userID] = map[string][]byte{}
	return client.UserCreated
}

func (s *Server) requestErasure(userID string) any {
	s.pollCounts[userID] = 0
	return client.Erasure{User: userID, State: client.ErasurePending, Existed: s.buckets[userID] != nil}
}

func (s *Server) pollErasure(userID string) any {
	if _, isRequested := s.pollCounts[userID]; !isRequested {
		return client.ErasureStatus{User: userID, State: client.ErasureNotRequested}
	}
	if s.pollCounts[userID]++; s.pollCounts[userID] == 1 {
		return client.ErasureStatus{User: userID, State: client.ErasurePending}
	}
	return client.ErasureStatus{User: userID, State: client.ErasureComplete, Receipt: []byte(strconv.Quote(userID))}
}

func (s *Server) handleBucket(pattern string, handle func(http.ResponseWriter, *http.Request, map[string][]byte)) {
	s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		objects := s.buckets[r.PathValue("bucket")]
		switch _, isErased := s.pollCounts[r.PathValue("bucket")]; {
		case isErased:
			w.WriteHeader(http.StatusGone)
		case objects == nil:
			http.Error(w, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
		default:
			handle(w, r, objects)
		}
	})
}

func putObject(w http.ResponseWriter, r *http.Request, objects map[string][]byte) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	objects[r.PathValue("key")] = body
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
}

func deleteObject(w http.ResponseWriter, r *http.Request, objects map[string][]byte) {
	delete(objects, r.PathValue("key"))
	w.WriteHeader(http.StatusNoContent)
}

func getObject(w http.ResponseWriter, r *http.Request, objects map[string][]byte) {
	body, exists := objects[r.PathValue("key")]
	if !exists {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

func listObjects(w http.ResponseWriter, r *http.Request, objects map[string][]byte) {
	query := r.URL.Query()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool {
		return !strings.HasPrefix(key, query.Get("prefix")) || key <= query.Get("start-after")
	})
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", len(keys) > listingPageSize)
	for _, key := range keys[:min(len(keys), listingPageSize)] {
		fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(objects[key]))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}
