package bench

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/bench/benchtest"
	"github.com/harbornote/shredstore/internal/bench/report"
)

func TestReceiptBacklogAddsNoPolls(t *testing.T) {
	t.Parallel()
	const erasureCount = 80
	var waitingCount atomic.Int64
	server, backlogEnded := benchtest.NewServer(), make(chan struct{})
	config := newTestConfig(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/receipts") {
			select {
			case <-backlogEnded:
			default:
				waitingCount.Add(1)
				<-backlogEnded
			}
		}
		server.ServeHTTP(w, r)
	})))
	config.Rate, config.ErasureRate, config.Duration = 10, 10, erasureCount*waveBatchInterval
	config.ReportProgress = func(message string, _ ...any) {
		if message == "Waiting for receipts" {
			close(backlogEnded)
		}
	}
	result := runConfig(t, config)
	if count := waitingCount.Load(); count > maxFirstPollCount {
		t.Errorf("%d concurrent polls, expected at most %d", count, maxFirstPollCount)
	}
	timedCount := result.Total.GetStatistics(report.Receipt).Succeeded
	if checks := result.Checks; checks.Err() != nil || checks.ReceiptsVerified != erasureCount || timedCount != erasureCount {
		t.Errorf("%d receipts verified and %d timed, error = %v, expected %d", checks.ReceiptsVerified, timedCount, checks.Err(), erasureCount)
	}
}
