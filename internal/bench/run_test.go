package bench

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/benchtest"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

func newTestConfig(t *testing.T, server *httptest.Server) Config {
	t.Cleanup(server.Close)
	config := NewStandardConfig()
	config.Client = client.Config{
		Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret",
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	config.VerifyReceipt = benchtest.VerifyReceipt
	config.UserCount, config.Rate, config.ErasureRate = 200, 300, 50
	config.Duration, config.Warmup, config.Timeout = time.Second, 0, time.Minute
	return config
}

func runConfig(t *testing.T, config Config) *report.Report {
	t.Helper()
	result, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// runUntil doubles config.Duration until isConclusive or a run reaches its rate, at most four times.
// A process that gets no CPU during a short run sends few requests or none.
func runUntil(t *testing.T, config Config, isConclusive func(*report.Report) bool) *report.Report {
	t.Helper()
	wasStarved := func(result *report.Report) bool {
		const minFraction = 0.95
		var answeredCount int64
		for _, kind := range []report.Kind{report.Write, report.Read} {
			s := result.Total.GetStatistics(kind)
			answeredCount += s.Completed + s.Erased + s.Rejected + s.Failed
		}
		return config.Rate == 0 || float64(answeredCount) < minFraction*config.Rate*config.Duration.Seconds()
	}
	result := runConfig(t, config)
	for retryCount := 0; retryCount < 4 && !isConclusive(result) && wasStarved(result); retryCount++ {
		config.Duration *= 2
		config.ErasureRate /= 2 // The number of erased users stays the same.
		result = runConfig(t, config)
	}
	return result
}

func TestCorrectServerPassesEveryVariation(t *testing.T) {
	for name, test := range map[string]struct {
		usesTLS       bool
		configure     func(*Config)
		expectedKinds []report.Kind
	}{
		"standard": {false, func(*Config) {}, []report.Kind{report.Write, report.Erasure, report.Receipt}},
		// After a stall, hundreds of concurrent handshakes would exceed the dial timeout.
		"https": {true, func(c *Config) { c.ReadFraction, c.MaxConnections = 0.5, 4 }, []report.Kind{report.Write, report.Read}},
		"all streams": {false, func(c *Config) {
			c.NoteSizes, c.PhotoSizes = model.Sizes{MinBytes: 16, MaxBytes: 64 << 10}, model.Sizes{MinBytes: 100 << 10, MaxBytes: 100 << 10}
			c.ReadFraction, c.RangeFraction = 0.5, 0.5
			c.PhotoRate, c.SignupRate, c.ListRate, c.MaxUserRate = 30, 30, 30, 10
		}, []report.Kind{report.Write, report.Read, report.Range, report.Photo, report.Signup, report.List}},
		"app": {false, func(c *Config) {
			c.Workload, c.Rate, c.Duration = NewAppWorkload(), 1000, 2*time.Second
			c.UserCount, c.SessionCount, c.SessionDuration, c.ErasureRate, c.PhotoLifetime = 500, 20, time.Second, 20, time.Second
			c.PhotoRate, c.PhotoSizes.MaxBytes = 20, 1<<20
		}, []report.Kind{report.Write, report.Read, report.List, report.Delete, report.Photo, report.PhotoRead, report.Signup}},
		"deletes of a hot user": {false, func(c *Config) {
			c.Distribution, c.Rate, c.Concurrency, c.PreloadCount, c.OverwriteFraction = DistributionHot, 0, 32, 5, 1
			c.ReadFraction, c.ListFraction, c.DeleteFraction = 0.3, 0.2, 0.2
		}, []report.Kind{report.Write, report.Read, report.List, report.Delete}},
		"hot user in a closed loop": {false, func(c *Config) {
			c.Distribution, c.Rate, c.Concurrency, c.ReadFraction, c.OverwriteFraction = DistributionHot, 0, 64, 0.5, 1
		}, []report.Kind{report.Write, report.Read}},
		"paginated listing": {false, func(c *Config) {
			c.Distribution, c.PreloadCount, c.FullListing = DistributionHot, 2500, true
		}, []report.Kind{report.Write}},
		"generic S3 server": {false, func(c *Config) {
			c.Bucket, c.ErasureRate, c.Distribution, c.ListRate = "shared", 0, DistributionUniform, 30
		}, []report.Kind{report.Write, report.List}},
	} {
		t.Run(name, func(t *testing.T) {
			// The variations run in sequence, since together they can delay a dial past its timeout.
			newServer := httptest.NewServer
			if test.usesTLS {
				newServer = httptest.NewTLSServer
			}
			config := newTestConfig(t, newServer(benchtest.NewServer()))
			test.configure(&config)
			result := runUntil(t, config, func(result *report.Report) bool {
				isMissing := func(kind report.Kind) bool { return result.Total.GetStatistics(kind).Succeeded == 0 }
				hasFailed := func(kind report.Kind) bool { return result.Total.GetStatistics(kind).Failed > 0 }
				return result.Checks.Err() != nil || len(result.Checks.Errors) > 0 ||
					slices.ContainsFunc(test.expectedKinds, hasFailed) ||
					!slices.ContainsFunc(test.expectedKinds, isMissing) && (result.Checks.ErasuresRequested > 0 || config.ErasureRate == 0)
			})
			if result.Checks.Err() != nil || len(result.Checks.Errors) > 0 || (result.Checks.ReceiptsVerified > 0) != (config.ErasureRate > 0) {
				t.Errorf("checks = %+v, expected no failure", result.Checks)
			}
			for _, kind := range test.expectedKinds {
				if s := result.Total.GetStatistics(kind); s.Succeeded == 0 || s.Failed > 0 {
					t.Errorf("%s: %d succeeded and %d failed", kind, s.Succeeded, s.Failed)
				}
			}
		})
	}
}

// rewriteResponses serves a correct store, and lets rewrite change the responses
// to the requests whose method and URL match pattern.
func rewriteResponses(pattern string, rewrite func(*httptest.ResponseRecorder)) http.Handler {
	store, matcher := benchtest.NewServer(), regexp.MustCompile(pattern)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := httptest.NewRecorder()
		store.ServeHTTP(response, r)
		if matcher.MatchString(r.Method + " " + r.URL.String()) {
			rewrite(response)
		}
		maps.Copy(w.Header(), response.Header())
		w.Header().Del("Content-Length")
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	})
}

func replaceInBody(pattern, replacement string) func(*httptest.ResponseRecorder) {
	matcher := regexp.MustCompile(pattern)
	return func(r *httptest.ResponseRecorder) {
		r.Body = bytes.NewBuffer(matcher.ReplaceAll(r.Body.Bytes(), []byte(replacement)))
	}
}

func replaceStatus(from, to int) func(*httptest.ResponseRecorder) {
	return func(r *httptest.ResponseRecorder) {
		if r.Code == from {
			r.Code = to
		}
	}
}

// discardWrites acknowledges, but does not store, all writes or all overwrites.
func discardWrites(keepsFirstVersion bool) http.Handler {
	store := benchtest.NewServer()
	var mu sync.Mutex
	isWritten := map[string]bool{}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method != http.MethodPut || keepsFirstVersion && !isWritten[r.URL.Path] {
			isWritten[r.URL.Path] = true
			store.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	})
}

// discardDeletions acknowledges deletions, but keeps the objects.
func discardDeletions() http.Handler {
	store := benchtest.NewServer()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		} else {
			store.ServeHTTP(w, r)
		}
	})
}

func TestChecksDetectWrongAnswers(t *testing.T) {
	flipLastBit := func(r *httptest.ResponseRecorder) {
		if body := r.Body.Bytes(); len(body) > 0 {
			body[len(body)-1] ^= 1
		}
	}
	withRanges := func(c *Config) { c.ReadFraction, c.RangeFraction, c.ReadBackLimit = 1, 1, 0 }
	withListing := func(c *Config) { c.PreloadCount, c.FullListing = 2, true }
	withDeletions := func(c *Config) { c.PreloadCount, c.DeleteFraction, c.ListFraction, c.ErasureRate = 2, 0.5, 0.5, 0 }
	const firstEntry = `(</IsTruncated>)(<Contents>.*?</Contents>)`
	for name, test := range map[string]struct {
		handler         http.Handler
		configure       func(*Config)
		expectedMessage string
	}{
		"wrong ETag":               {rewriteResponses("PUT", func(r *httptest.ResponseRecorder) { r.Header().Set("ETag", "0") }), nil, "ETag is"},
		"lost write":               {discardWrites(false), nil, "lost write"},
		"lost overwrite":           {discardWrites(true), nil, "stale read"},
		"read after a deletion":    {discardDeletions(), func(c *Config) { c.PreloadCount, c.DeleteFraction, c.ErasureRate = 2, 1, 0 }, "stale read"},
		"listing after a deletion": {discardDeletions(), withDeletions, "has the deleted object"},
		"corrupt body":             {rewriteResponses("GET", flipLastBit), nil, "matches no version"},
		"corrupt range":            {rewriteResponses("GET", flipLastBit), withRanges, "matches no version"},
		"truncated body":           {rewriteResponses("GET", func(r *httptest.ResponseRecorder) { r.Body.Truncate(r.Body.Len() / 2) }), nil, "body has 512 bytes"},
		"410 for a live user":      {rewriteResponses("PUT", replaceStatus(200, 410)), nil, "erasure was not requested"},
		"read after the receipt":   {rewriteResponses("GET", replaceStatus(410, 200)), withListing, "after the user's receipt"},
		"unexpected status":        {rewriteResponses("PUT", replaceStatus(200, 403)), nil, "unexpected status 403"},
		"another user's receipt":   {rewriteResponses("receipts", replaceInBody(`"receipt":"`, `"receipt":"x`)), nil, "is not for user"},
		"lost erasure request":     {rewriteResponses("receipts", replaceInBody("pending", "not_requested")), nil, "lost erasure request"},
		"lost user":                {rewriteResponses("erasures", replaceInBody("true", "false")), nil, "never existed"},
		"incomplete listing":       {rewriteResponses("list-type", replaceInBody(firstEntry, "$1")), withListing, "listing omits"},
		"repeated listing entry":   {rewriteResponses("list-type", replaceInBody(firstEntry, "$1$2$2")), withListing, "out of order"},
		"wrong listed size":        {rewriteResponses("list-type", replaceInBody("<Size>", "<Size>1")), withListing, "has size"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t, httptest.NewServer(test.handler))
			if test.configure != nil {
				test.configure(&config)
			}
			isDetected := func(result *report.Report) bool {
				return result.Checks.Err() != nil && strings.Contains(strings.Join(result.Checks.WrongAnswers, "\n"), test.expectedMessage)
			}
			if result := runUntil(t, config, isDetected); !isDetected(result) {
				t.Errorf("checks = %+v, expected a wrong answer containing %q", result.Checks, test.expectedMessage)
			}
		})
	}
}

func TestWaveCanBeConfinedToPartOfRun(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, httptest.NewServer(benchtest.NewServer()))
	config.Duration, config.WaveDelay, config.WaveDuration = 3*time.Second, time.Second, time.Second
	series := runConfig(t, config).Series
	for second, expected := range []int64{0, 50, 0} {
		if actual := series[second].GetStatistics(report.Receipt).Succeeded; actual != expected {
			t.Errorf("second %d: %d receipts, expected %d", second, actual, expected)
		}
	}
}

func TestWaveSendsBatchesOfTheGivenSize(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	server := benchtest.NewServer()
	config := newTestConfig(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/erasures") {
			requestCount.Add(1)
		}
		server.ServeHTTP(w, r)
	})))
	config.ErasureBatchCount = 5
	checks := runConfig(t, config).Checks
	if checks.ReceiptsVerified == 0 || checks.ReceiptsVerified != 5*requestCount.Load() {
		t.Errorf("%d receipts after %d requests, expected 5 for each", checks.ReceiptsVerified, requestCount.Load())
	}
}

func TestMissingReceiptFailsChecks(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("receipts", replaceInBody("complete", "pending"))))
	config.VerifyTimeout = 100 * time.Millisecond
	if err := runConfig(t, config).Checks.Err(); err == nil || !strings.Contains(err.Error(), "no receipt") {
		t.Errorf("error = %v, expected missing receipts", err)
	}
}

// The rejected writes are applied, which their unknown outcome permits.
func TestRejectionIsMissButNotWrongAnswer(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("PUT", func(r *httptest.ResponseRecorder) {
		if requestCount.Add(1)%10 == 0 {
			r.Code = http.StatusServiceUnavailable
		}
	})))
	config.LatencyLimit = config.Timeout / 2
	result := runUntil(t, config, func(result *report.Report) bool { return result.Total.GetStatistics(report.Write).Rejected > 0 })
	writes := result.Total.GetStatistics(report.Write)
	if result.Checks.Err() != nil || result.MeetsLimit || writes.Rejected == 0 || writes.P99 < float64(config.Timeout.Milliseconds()) {
		t.Errorf("checks = %+v, MeetsLimit = %t, writes = %+v", result.Checks, result.MeetsLimit, writes)
	}
}

func TestLatencyIncludesTimeWithoutFreeConnection(t *testing.T) {
	t.Parallel()
	var stall sync.Once
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("PUT", func(*httptest.ResponseRecorder) {
		stall.Do(func() { time.Sleep(1500 * time.Millisecond) })
	})))
	config.MaxConnections = 1
	if writes := runConfig(t, config).Total.GetStatistics(report.Write); writes.P50 < 500 || writes.Completed != 0 {
		t.Errorf("writes = %+v, expected every write to wait until 500 ms after the measurement", writes)
	}
}

func TestQueueTimeoutRejectsRequestsWithoutFreeConnection(t *testing.T) {
	t.Parallel()
	var stall sync.Once
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("PUT", func(*httptest.ResponseRecorder) {
		stall.Do(func() { time.Sleep(1500 * time.Millisecond) })
	})))
	config.MaxConnections, config.QueueTimeout = 1, 100*time.Millisecond
	if writes := runConfig(t, config).Total.GetStatistics(report.Write); writes.Rejected == 0 || writes.Failed > 0 {
		t.Errorf("writes = %+v, expected rejections and no failure", writes)
	}
}

func TestUnansweredRequestsTimeOut(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	defer close(release)
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("PUT", func(*httptest.ResponseRecorder) { <-release })))
	config.Timeout, config.MaxConnections = 200*time.Millisecond, 4
	result := runConfig(t, config)
	if writes := result.Total.GetStatistics(report.Write); writes.Succeeded > 0 || writes.Failed < 100 || result.Checks.Err() != nil {
		t.Errorf("writes = %+v, checks = %+v, expected only misses", writes, result.Checks)
	}
}

func TestShardsShareUsersAcrossRunsAndMerge(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, httptest.NewServer(benchtest.NewServer()))
	config.UserPrefix = "bench-shared"
	runConfig(t, config)

	config.ShardCount, config.StartAt = 3, time.Now().Add(time.Second)
	reports := make([]*report.Report, config.ShardCount)
	var shards sync.WaitGroup
	for index := range reports {
		shardConfig := config
		shardConfig.ShardIndex = index
		shards.Go(func() {
			var err error
			if reports[index], err = Run(t.Context(), shardConfig); err != nil {
				t.Error(err)
			}
		})
	}
	shards.Wait()
	merged, err := report.Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	if merged.Checks.Err() != nil || fmt.Sprintf("%.2f", merged.TargetRate) != "300.00" || merged.Steps[0].ItemCount != config.UserCount {
		t.Errorf("checks = %+v, TargetRate = %f, steps = %+v", merged.Checks, merged.TargetRate, merged.Steps)
	}
}

func TestSearchReportsMissWhenNoRateMeetsLimit(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, httptest.NewServer(rewriteResponses("PUT", replaceStatus(200, 503))))
	config.Rate, config.SearchStartRate, config.TrialDuration = 0, 40, time.Second
	if result := runConfig(t, config); result.MeetsLimit || result.TargetRate != minSearchRate || len(result.Trials) < 4 {
		t.Errorf("MeetsLimit = %t, TargetRate = %f, trials = %+v", result.MeetsLimit, result.TargetRate, result.Trials)
	}
}

func TestRateIsFullBeforeTheMeasurementStarts(t *testing.T) {
	p := phase{phaseConfig: phaseConfig{warmup: 3 * time.Second}, start: time.Now()}
	for offset, expected := range map[time.Duration]float64{-3 * time.Second: 0, -2 * time.Second: 0.5, -time.Second: 1, time.Minute: 1} {
		if fraction := p.computeRateFraction(p.start.Add(offset)); fraction != expected {
			t.Errorf("fraction at %s = %f, expected %f", offset, fraction, expected)
		}
	}
}

func TestConfirmRateCorrectsTheEstimateInBothDirections(t *testing.T) {
	for _, capacity := range []float64{87_000, 93_000, 97_000, 100_000, 108_000, 115_000} {
		reportedRate, runCount := 0.0, 0
		confirmRate(100_000, func(rate float64, mustReport bool) bool {
			if runCount++; rate <= capacity || mustReport {
				reportedRate = rate
			}
			return rate <= capacity
		})
		if reportedRate > capacity || reportedRate*searchPrecision < capacity || runCount > fullRunBudget {
			t.Errorf("capacity %.0f: reported rate = %.0f after %d runs", capacity, reportedRate, runCount)
		}
	}
}

func TestEstimateRateFindsCapacityDespiteNearMisses(t *testing.T) {
	for _, capacity := range []float64{11, 700, 10_000, 137_000} {
		trialCount := 0
		rate := estimateRate(10_000, func(rate float64) verdict {
			switch trialCount++; {
			case rate > capacity:
				return overloaded
			case trialCount%3 == 0:
				return limitMissed
			}
			return limitMet
		})
		if rate > capacity || rate*searchPrecision+1 < capacity || trialCount > 20 {
			t.Errorf("capacity %.0f: rate = %.0f after %d trials", capacity, rate, trialCount)
		}
	}
}
