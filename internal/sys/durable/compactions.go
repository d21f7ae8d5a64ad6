package durable

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// grantInterval bounds how late a higher compaction concurrency takes effect.
const grantInterval = 100 * time.Millisecond

// OpenPebble is pebble.Open, but starts no compaction unless it succeeds. A failed
// pebble.Open frees its caches and unlocks directory while its compactions still
// run (journal/fault-tests.md). It also fails if directory holds tables but no
// manifest marker, where Pebble would create an empty database and delete the tables.
func OpenPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := &compactionScheduler{grantRequests: make(chan struct{}, 1), unregistered: make(chan struct{})}
	options = options.Clone()
	options.Experimental.CompactionScheduler = scheduler
	names, _ := options.FS.List(directory) // pebble.Open creates or reports the directory.
	options.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	database, err := pebble.Open(directory, options)
	if err == nil {
		scheduler.granter.Go(scheduler.runGrants)
	}
	return database, err
}

// compactionScheduler implements pebble.CompactionScheduler and its grant handle. Like
// the default scheduler, it grants the concurrency that the database itself allows.
type compactionScheduler struct {
	database                    pebble.DBForCompaction
	runningCount                atomic.Int64
	grantRequests, unregistered chan struct{}
	granter                     sync.WaitGroup
}

func (s *compactionScheduler) runGrants() {
	for ticks := time.Tick(grantInterval); ; s.grantCompactions() {
		select {
		case <-s.unregistered:
			return
		case <-s.grantRequests:
		case <-ticks:
		}
	}
}

func (s *compactionScheduler) grantCompactions() {
	for s.runningCount.Load() < int64(s.database.GetAllowedWithoutPermission()) {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.database.Schedule(s) {
			return
		}
		s.runningCount.Add(1)
	}
}

func (s *compactionScheduler) requestGrants() {
	select {
	case s.grantRequests <- struct{}{}:
	default:
	}
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	close(s.unregistered)
	s.granter.Wait()
}

// TrySchedule leaves every compaction waiting for runGrants.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.requestGrants()
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.requestGrants() }

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.requestGrants()
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
