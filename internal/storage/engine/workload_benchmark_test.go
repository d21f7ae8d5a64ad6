package engine

import (
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The app workload of docs/benchmarking.md at 80,000 writes/s, as one of three nodes sees it.
const (
	appUserCount, appSessionCount, appSessionSeconds = 1_000_000, 20_000, 30
	appPartitionCount, appLedPartitionCount          = 12, 4
	appWritesPerSecond, appReadsPerSecond            = 80_000, 75_000
	appListingsPerSecond, appDeletesPerSecond        = 8_300, 3_300
	appFlushSeconds, appReclaimSeconds               = 5, 15
	// appRoundsPerSecond is how often the kinds of requests take turns.
	appRoundsPerSecond = 10
)

type appUser struct {
	id          wire.StorageID
	partition   *Partition
	objectCount int
	// listedIndex is the position of the user's cached listing.
	listedIndex uint64
}

// appWorkload drives an engine without payloads, as fast as it can.
type appWorkload struct {
	*testing.B
	engine    *Engine
	random    *rand.Rand
	users     []appUser
	sessions  []*appUser
	durations map[string]time.Duration
	address   values.Address
	note      Entry
}

func newAppWorkload(b *testing.B) *appWorkload {
	engine, err := Open(Config{
		Directory: b.TempDir(), FS: vfs.Default, Log: newMemoryLog(), Logger: slog.New(slog.DiscardHandler),
		InitialPartitionCount: appPartitionCount, OnFailure: func(err error) { b.Error(err) },
	})
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { testutil.RequireNoError(b, engine.Close()) })
	w := &appWorkload{
		B: b, engine: engine, random: rand.New(rand.NewPCG(1, 2)), users: make([]appUser, appUserCount),
		durations: make(map[string]time.Duration), address: values.NewAddress(1000, 0),
		note: Entry{Meta: make([]byte, 80), Pointer: values.Pointer{MetaLength: 80, ValueLength: 1700}},
	}
	w.note.Attributes.ModifiedMillis = 1 << 41
	for id := range wire.PartitionID(appPartitionCount) {
		testutil.RequireNoError(b, engine.OpenPartition(id).Bootstrap(engine.GetInitialDescriptor(id)))
	}
	for index := range w.users {
		user := &w.users[index]
		binary.BigEndian.PutUint64(user.id[:], w.random.Uint64())
		user.partition, _ = engine.findPartitionFrom(user.id)
		user.objectCount = 1
		testutil.RequireNoError(b, w.putNote(&appRequest{appUser: user}))
	}
	for range appSessionCount {
		w.sessions = append(w.sessions, &w.users[w.random.IntN(appUserCount)])
	}
	return w
}

// drawUser approximates Zipf 0.9 among the sessions, and takes a tenth from all users.
func (w *appWorkload) drawUser() *appUser {
	if w.random.IntN(10) == 0 {
		return &w.users[w.random.IntN(appUserCount)]
	}
	return w.sessions[int(math.Pow(1+w.random.Float64()*(math.Pow(appSessionCount, 0.1)-1), 10))-1]
}

type appRequest struct {
	*appUser
	key [storageapi.ObjectIDBytes]byte
}

// runRequests adds the time of one round of serve to the duration of name. Only a write may create an object.
func (w *appWorkload) runRequests(name string, perSecond int, needsLeader bool, serve func(*appRequest) error) {
	var requests []appRequest
	for range perSecond / appRoundsPerSecond {
		request := appRequest{appUser: w.drawUser()}
		object := w.random.IntN(max(request.objectCount, 1))
		if name == "put" && (request.objectCount == 0 || w.random.IntN(10) == 0) {
			object, request.objectCount = request.objectCount, request.objectCount+1
		}
		binary.BigEndian.PutUint64(request.key[:], uint64(object)*0x9e3779b97f4a7c15)
		if !needsLeader || request.objectCount > 0 && request.partition.id < appLedPartitionCount {
			requests = append(requests, request)
		}
	}
	w.measure(name, func() (err error) {
		for index := 0; index < len(requests) && err == nil; index++ {
			err = serve(&requests[index])
		}
		return err
	})
}

func (w *appWorkload) measure(name string, run func() error) {
	startedAt := time.Now()
	testutil.RequireNoError(w, run())
	w.durations[name] += time.Since(startedAt)
}

func (w *appWorkload) applyEntry(request *appRequest, entry *Entry) error {
	index := request.partition.GetAppliedIndex() + 1
	return request.partition.Update(index, func(transaction Transaction) (err error) {
		if entry.Revision = storageapi.NewRevision(index, 0); entry.Deleted {
			_, err = transaction.Get(request.id, request.key[:])
		}
		transaction.Put(request.id, request.key[:], entry)
		return err
	})
}

func (w *appWorkload) putNote(request *appRequest) error {
	w.address += 1880
	w.note.Pointer.Address = w.address
	return w.applyEntry(request, &w.note)
}

func (w *appWorkload) runRound() {
	for range appSessionCount / appSessionSeconds / appRoundsPerSecond {
		w.sessions[w.random.IntN(appSessionCount)] = &w.users[w.random.IntN(appUserCount)]
	}
	w.runRequests("put", appWritesPerSecond, false, w.putNote)
	w.runRequests("delete", appDeletesPerSecond, false, func(request *appRequest) error {
		return w.applyEntry(request, &Entry{Deleted: true})
	})
	w.runRequests("get", appReadsPerSecond, true, func(request *appRequest) error {
		_, _, err := request.partition.Get(request.id, request.key[:])
		return err
	})
	w.runRequests("scan", appListingsPerSecond, true, func(request *appRequest) error {
		scan := storageapi.Scan{User: request.id, Limit: storageapi.MaxScanRecords}
		scan.Since.Index = request.listedIndex
		page, err := request.partition.Scan(&scan, math.MaxInt)
		request.listedIndex = page.AppliedIndex
		return err
	})
}

// BenchmarkAppWorkload counts seconds of the workload, so run it with -benchtime 600x. It reports
// milliseconds of work, and megabytes written to the index, for each of them.
func BenchmarkAppWorkload(b *testing.B) {
	w := newAppWorkload(b)
	for second := 1; b.Loop(); second++ {
		for range appRoundsPerSecond {
			w.runRound()
		}
		if second%appFlushSeconds == 0 {
			w.measure("flush", w.engine.Flush)
			testutil.WaitUntil(b, time.Minute, "the index is compacted", func() bool { return w.engine.database.Metrics().Compact.NumInProgress == 0 })
		}
		if second%appReclaimSeconds == 0 {
			w.measure("mark", func() error {
				_, err := w.engine.Reclaim(b.Context(), time.Now(), math.MaxInt64)
				return err
			})
		}
	}
	metrics, seconds := w.engine.database.Metrics(), float64(b.N)
	w.durations["compact"] = metrics.Compact.Duration
	for name, duration := range w.durations {
		b.ReportMetric(1000*duration.Seconds()/seconds, name+"-ms")
	}
	b.ReportMetric(float64(w.engine.startedFlushCount.Load())/seconds, "flushes")
	b.ReportMetric(float64(metrics.Total().TableBytesIngested)/1e6/seconds, "flushed-MB")
	b.ReportMetric(float64(metrics.Total().TableBytesCompacted)/1e6/seconds, "compacted-MB")
}
