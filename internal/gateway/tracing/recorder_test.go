package tracing

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const traceParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

type fixture struct {
	*Recorder
	output         bytes.Buffer
	isLookupFailed atomic.Bool
	lookupCount    atomic.Int64
}

func getSubject(userID string) string { return fmt.Sprintf("%x", userID) }

func newFixture() *fixture {
	f := new(fixture)
	f.Recorder = NewRecorder(Config{
		Logger: slog.New(slog.NewTextHandler(&f.output, nil)), GetNodeName: wire.NodeID.String,
		FindSubjects: func(_ context.Context, userIDs []string) (subjects []string, _ error) {
			if f.lookupCount.Add(int64(len(userIDs))); f.isLookupFailed.Load() {
				return nil, wire.ErrUnavailable
			}
			for _, userID := range userIDs {
				subjects = append(subjects, getSubject(userID))
			}
			return subjects, nil
		},
	})
	return f
}

func runWithRecorder(t *testing.T, test func(*testing.T, *fixture)) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		f := newFixture()
		go f.Run(t.Context())
		test(t, f)
	})
}

// addRequest records a request that has spent duration in the key stage, and returns its ID.
func (f *fixture) addRequest(userID string, status int, duration time.Duration, traceParent string) string {
	request := Request{
		ID: fmt.Sprintf("%016x", rand.Uint64()), Operation: "PutObject", Status: status, UserID: userID, TraceParent: traceParent,
		ReceivedAt: time.Now().Add(-duration), Stages: new(stages.Record),
	}
	request.Stages.Start(request.ReceivedAt)
	request.Stages.EndStage(stages.Key)
	f.RecordRequest(&request)
	return request.ID
}

func waitForFlush() {
	time.Sleep(2 * flushInterval)
	synctest.Wait()
}

func TestQuerySelectsTraces(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, f *fixture) {
		slow := f.addRequest("halina", http.StatusOK, time.Second, "")
		time.Sleep(time.Minute)
		failed := f.addRequest("halina", http.StatusServiceUnavailable, 60*time.Millisecond, "")
		denied := f.addRequest("marek", http.StatusForbidden, time.Millisecond, "")
		missing := f.addRequest("marek", http.StatusNotFound, 0, "")
		f.addRequest("halina", http.StatusOK, adminapi.SlowRequestThreshold-1, "")
		for query, expected := range map[adminapi.TraceQuery][]string{
			{}:                                   {slow, failed, denied},
			{SlowerThan: 100 * time.Millisecond}: {slow},
			{OnlyErrors: true}:                   {failed, denied, missing},
			{OnlyErrors: true, UserID: "halina"}: {failed},
			{RequestID: denied}:                  {denied},
			{MaxAge: time.Second}:                {failed, denied},
			{Limit: 1}:                           {denied},
		} {
			list, actual := f.ListTraces(query), []string{}
			for _, trace := range list.Traces {
				actual = append(actual, trace.RequestID)
			}
			if fmt.Sprint(actual) != fmt.Sprint(expected) || list.Truncated != (query.Limit > 0) {
				t.Errorf("query %+v: IDs = %v, truncated = %t, expected %v", query, actual, list.Truncated, expected)
			}
		}
	})
}

func TestLogNamesTheSubjectAndOnlyAValidTraceParent(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, f *fixture) {
		id := f.addRequest("halina", http.StatusOK, time.Second, traceParent+"-halina")
		f.addRequest("halina", http.StatusInternalServerError, 0, "halina")
		waitForFlush()
		log := f.output.String()
		for _, expected := range []string{"request_id=" + id, "subject=" + getSubject("halina"), "traceparent=" + traceParent + " ", "key_ms=1000", "failed request"} {
			if !strings.Contains(log, expected) || strings.Contains(log, "halina") {
				t.Errorf("log = %s, expected %q and no user ID", log, expected)
			}
		}
	})
}

func TestFloodIsBoundedAndHidesNoFailure(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, f *fixture) {
		const floodCount = 3 * maxTracesPerClass
		failed := f.addRequest("halina", http.StatusServiceUnavailable, 0, "")
		for index := range floodCount {
			f.addRequest(fmt.Sprint("user-", index), http.StatusOK, time.Second, "")
		}
		waitForFlush()
		list := f.ListTraces(adminapi.TraceQuery{Limit: adminapi.MaxTraceLimit})
		if len(list.Traces) != maxTracesPerClass+1 || list.Traces[maxTracesPerClass].RequestID != failed {
			t.Errorf("%d traces, expected %d that end with the failure", len(list.Traces), maxTracesPerClass+1)
		}
		if lineCount := strings.Count(f.output.String(), "\n"); lineCount != logBurstLines+1 {
			t.Errorf("%d log lines, expected %d", lineCount, logBurstLines+1)
		}
		if limit := int64(2 * (maxOptionalLookups + maxOfferedUsers + logBurstLines)); f.lookupCount.Load() > limit {
			t.Errorf("%d lookups, expected at most %d", f.lookupCount.Load(), limit)
		}
		if seconds := f.SummarizeSeconds().Seconds; len(seconds) != 1 || seconds[0].LongestStages["key"] != floodCount {
			t.Errorf("summary = %+v, expected %d requests in one second", seconds, floodCount)
		}
	})
}

func TestTopFindsAHotUserAmongManyAfterLookupsFailed(t *testing.T) {
	runWithRecorder(t, func(t *testing.T, f *fixture) {
		const requestsPerSecond, hotUserDivisor = 10_000, 20
		for second := range 25 {
			f.isLookupFailed.Store(second < 5)
			for index := range requestsPerSecond {
				userID := fmt.Sprint("user-", rand.Uint32())
				if index%hotUserDivisor == hotUserDivisor-1 {
					userID = "halina"
				}
				f.addRequest(userID, http.StatusOK, 0, "")
			}
			time.Sleep(time.Second)
		}
		// The sampling error has a standard deviation of 3.5%.
		first := MergeTops([]adminapi.Top{f.ComputeTop(), f.ComputeTop()}).Users[0]
		if first.Subject != getSubject("halina") || first.RequestsPerSecond < 750 || first.RequestsPerSecond > 1250 {
			t.Errorf("busiest user of two gateways = %+v, expected halina with about 1000 requests/s", first)
		}
		time.Sleep(2 * windowDuration)
		if top := f.ComputeTop(); len(top.Users) > 0 {
			t.Errorf("an idle gateway reports %+v", top.Users)
		}
	})
}

// recordFastWrite makes the calls of a small PUT, whose record is part of its pooled state.
func recordFastWrite(recorder *Recorder, record *stages.Record, userID string, partition wire.PartitionID) {
	startedAt := time.Now()
	record.Start(startedAt)
	for _, stage := range []stages.Stage{stages.Queue, stages.Gateway, stages.Key, stages.Gateway} {
		record.EndStage(stage)
	}
	record.EndCall(partition, &stages.Call{Node: 1, StartedAt: startedAt, SentAt: startedAt, RepliedAt: startedAt})
	record.EndStage(stages.Gateway)
	recorder.RecordRequest(&Request{ID: "0123456789abcdef"[:1+rand.IntN(16)], Status: http.StatusOK, UserID: userID, SizeBytes: 1024, Stages: record})
}

func TestFastRequestNeedsNoAllocationAndNoLock(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		f, record := newFixture(), new(stages.Record)
		f.load.offerCount.Store(maxOfferedUsers)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if count := testing.AllocsPerRun(1000, func() { recordFastWrite(f.Recorder, record, "halina", 0) }); count != 0 {
			t.Errorf("%v allocations, expected none", count)
		}
	})
}

func BenchmarkFastWrite(b *testing.B) {
	f := newFixture()
	go f.Run(b.Context())
	userIDs := make([]string, 1<<12)
	for index := range userIDs {
		userIDs[index] = fmt.Sprint("user-", index)
	}
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		record := new(stages.Record)
		for iterations.Next() {
			index := rand.IntN(len(userIDs))
			recordFastWrite(f.Recorder, record, userIDs[index], wire.PartitionID(index%16))
		}
	})
}
