package bench

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/bench/benchtest"
	"github.com/harbornote/shredstore/internal/bench/model"
)

// preloadDataSet stores five notes for each user from two shards, and returns the configuration that reuses them.
func preloadDataSet(t *testing.T, handler http.Handler) Config {
	config := newTestConfig(t, httptest.NewServer(handler))
	config.UserPrefix, config.UserCount, config.ErasureRate, config.Rate = "bench-old", 40, 5, 1000
	config.NoteSizes = model.Sizes{MinBytes: 100, MaxBytes: 2000}
	config.ReadFraction, config.RangeFraction, config.ListFraction, config.DeleteFraction = 0.4, 0.2, 0.1, 0.1
	setup := config
	setup.SetupOnly, setup.PreloadCount, setup.ShardCount = true, 5, 2
	for setup.ShardIndex = range setup.ShardCount {
		runConfig(t, setup)
	}
	config.ReusesObjects = true
	return config
}

func TestSuccessiveRunsReusePreloadedObjects(t *testing.T) {
	t.Parallel()
	config := preloadDataSet(t, benchtest.NewServer())
	for _, config.PreloadCount = range []int{0, 5, 0} {
		if checks := runConfig(t, config).Checks; checks.Err() != nil || len(checks.Errors) > 0 {
			t.Fatalf("checks = %+v, expected no failure", checks)
		}
	}
	config.UserPrefix = "bench-new"
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "no preloaded objects") {
		t.Errorf("error = %v without a preload, expected one that says so", err)
	}
}

func TestWrongAnswersAboutReusedObjectsAreDetected(t *testing.T) {
	const lastNote = "shared-note-1000000004"
	for expected, handler := range map[string]http.Handler{
		"lost write":    rewriteResponses("GET .*/"+lastNote, replaceStatus(http.StatusOK, http.StatusNotFound)),
		"listing omits": rewriteResponses("list-type", replaceInBody("<Key>"+lastNote+"</Key>", "")),
		"matches no version": rewriteResponses("GET .*/"+lastNote, func(response *httptest.ResponseRecorder) {
			if body := response.Body.Bytes(); len(body) > 0 {
				body[len(body)-1] ^= 1
			}
		}),
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			config := preloadDataSet(t, handler)
			config.PreloadCount, config.ReadFraction, config.ListFraction, config.DeleteFraction = 5, 0.5, 0.5, 0
			if answers := runConfig(t, config).Checks.WrongAnswers; !strings.Contains(strings.Join(answers, "\n"), expected) {
				t.Errorf("wrong answers = %q, expected %q", answers, expected)
			}
		})
	}
}

func TestRoutingSendsEachUserToOneEndpoint(t *testing.T) {
	t.Parallel()
	store := benchtest.NewServer()
	var hostByBucket, hosts sync.Map
	var writeCount, divertedCount atomic.Int32
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return // The store would refuse it, and the endpoints would become unready one after the other.
		}
		if r.Method == http.MethodPut {
			bucket := strings.Split(r.URL.Path, "/")[1]
			writeCount.Add(1)
			if host, _ := hostByBucket.LoadOrStore(bucket, r.Host); host != r.Host {
				divertedCount.Add(1)
			}
			hosts.Store("http://"+r.Host, true)
		}
		store.ServeHTTP(w, r)
	})
	second := httptest.NewServer(handler)
	defer second.Close()
	config := newTestConfig(t, httptest.NewServer(handler))
	config.Client.Endpoints = append(config.Client.Endpoints, second.URL)
	// With at most one other request in flight, the bound on an endpoint's load diverts nothing.
	config.RoutesByUser, config.MaxConnections, config.PreloadCount = true, 2, 1
	runConfig(t, config)
	// The preload is the first write of each user.
	if loadCount := writeCount.Load() - int32(config.UserCount); loadCount <= 0 || divertedCount.Load() != 0 {
		t.Errorf("%d of %d writes went to another endpoint than their user's preload, expected none", divertedCount.Load(), loadCount)
	}
	for _, endpoint := range config.Client.Endpoints {
		if _, isUsed := hosts.Load(endpoint); !isUsed {
			t.Errorf("endpoint %s received no write", endpoint)
		}
	}
}

func TestDeletionNeverNamesTheNextNoteToBeCreated(t *testing.T) {
	for _, sharedCount := range []int{0, 3} {
		r := &run{config: Config{ReusesObjects: true}, names: names{sharedNoteCount: uint32(sharedCount)}, objects: model.NewObjects(1)}
		r.objects.AddStoredNotes(0, sharedCount)
		deleted := r.pickNoteToDelete(0)
		created, _ := r.objects.BeginWrite(0, model.Note, true)
		if deleted.Index <= created.Index || r.pickNoteToDelete(0) != created {
			t.Errorf("deletions named %v before and %v after the creation of %v", deleted, r.pickNoteToDelete(0), created)
		}
	}
}
