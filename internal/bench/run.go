// Package bench generates load against Shredstore or another store, checks every
// answer and measures latency from the scheduled send time.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// run is the state shared by all phases of one call of Run.
type run struct {
	config    Config
	names     names
	endpoints []httpconn.Endpoint
	signer    *sigv4.Signer
	cluster   *client.Client
	// erasureClients stand for the hosts of an app, since each client limits its concurrent erasure requests.
	erasureClients []*client.Client
	abort          context.CancelCauseFunc

	population *model.Population
	objects    *model.Objects
	values     *model.Values
	// sessions is nil without Workload.SessionCount.
	sessions         *model.Sessions
	photos           photoQueue
	signupCount      atomic.Uint32
	createdNoteBytes atomic.Int64

	// router is nil without Config.RoutesByUser.
	router *router
	// taskPools serve the requests that are not part of the load. With a router there is one for each endpoint.
	taskPools []chan *connection
	wave      *wave

	// mu guards result.Checks.
	mu     sync.Mutex
	result report.Report
}

// Run creates the users, applies the load and verifies the stored state. Wrong
// answers are not an error of Run; see the report's Checks.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	defer r.closeConnections()
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.prepareTarget(ctx); err != nil {
		return nil, err
	}
	if config.SetupOnly {
		return &r.result, nil
	}

	r.wave = newWave(ctx, r)
	var measured *phase
	if config.isSearch() {
		measured = r.searchHighestRate(ctx)
	} else {
		measured = r.runPhase(ctx, phaseConfig{rate: config.Rate, warmup: config.Warmup, duration: config.Duration})
	}
	r.wave.waitForReceipts()
	if ctx.Err() == nil {
		r.verifyStoredState(ctx)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r.result.Start, r.result.TargetRate, r.result.GeneratorCores = measured.start.UTC(), measured.shardRate, measured.generatorCores
	r.result.SetSeries(measured.recorder.CopySeries())
	return &r.result, nil
}

func newRun(config Config) (*run, error) {
	if config.ReportProgress == nil {
		config.ReportProgress = func(string, ...any) {}
	}
	runID := strings.ToLower(rand.Text()[:6])
	userPrefix, dataSet := cmp.Or(config.UserPrefix, "bench-"+runID), runID
	if config.SetupOnly || config.ReusesObjects {
		dataSet = sharedDataSet
	}
	r := &run{
		config:  config,
		names:   names{bucket: config.Bucket, userPrefix: userPrefix, dataSet: dataSet, runID: runID},
		objects: model.NewObjects(model.CountShardUsers(config.UserCount, config.ShardIndex, config.ShardCount)),
		values: model.NewValues(model.ValuesConfig{
			DataSet: userPrefix + "/" + dataSet, NoteSizes: config.NoteSizes, PhotoSizes: config.PhotoSizes,
			ShardIndex: config.ShardIndex, ShardCount: config.ShardCount,
		}),
		result: report.Report{
			FormatVersion: report.FormatVersion, Workload: config.formatDescription(),
			Shards: []int{config.ShardIndex}, ShardCount: config.ShardCount,
			LatencyLimitMs: float64(config.LatencyLimit) / float64(time.Millisecond),
		},
	}
	r.names.shardIndex, r.names.shardCount = uint64(config.ShardIndex), uint64(config.ShardCount)
	if config.RoutesByUser {
		r.router = newRouter(len(config.Client.Endpoints))
	}
	r.createTaskPools()
	if config.Store != nil {
		return r, nil
	}
	endpointURLs, err := config.Client.ParseEndpoints()
	if err != nil {
		return nil, err
	}
	for _, endpointURL := range endpointURLs {
		r.endpoints = append(r.endpoints, httpconn.Endpoint{URL: endpointURL, TLS: config.Client.TLS})
	}
	r.signer = sigv4.NewSigner(config.Client.AccessKeyID, config.Client.SecretAccessKey, cmp.Or(config.Client.Region, client.DefaultRegion))
	r.cluster, err = client.New(config.Client)
	for err == nil && len(r.erasureClients) < erasureClientCount {
		var added *client.Client
		if added, err = client.New(config.Client); err == nil {
			r.erasureClients = append(r.erasureClients, added)
		}
	}
	return r, err
}

func (r *run) closeConnections() {
	for _, pool := range r.taskPools {
		for range cap(pool) {
			(<-pool).http.Close()
		}
	}
	for _, erasureClient := range r.erasureClients {
		erasureClient.Close()
	}
	if r.cluster != nil {
		r.cluster.Close()
	}
}

func (r *run) recordStep(name string, itemCount int, start time.Time) {
	r.result.Steps = append(r.result.Steps, report.Step{Name: name, ItemCount: itemCount, Seconds: time.Since(start).Seconds()})
}

func (r *run) updateChecks(update func(*report.Checks)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	update(&r.result.Checks)
}

func (r *run) recordWrongAnswer(err error) {
	r.updateChecks(func(checks *report.Checks) {
		checks.WrongAnswerCount++
		checks.WrongAnswers = report.AppendExample(checks.WrongAnswers, err.Error())
	})
}

func (r *run) recordError(err error) {
	r.updateChecks(func(checks *report.Checks) { checks.Errors = report.AppendExample(checks.Errors, err.Error()) })
}

func (r *run) recordUnanswered(err error) {
	r.recordError(err)
	r.updateChecks(func(checks *report.Checks) { checks.UnansweredCount++ })
}

// sleepUntil reports whether deadline came before the end of ctx.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return wait.Sleep(ctx, time.Until(deadline)) == nil
}
