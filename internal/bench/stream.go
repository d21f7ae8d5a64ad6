package bench

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	// An open loop gets enough connections to keep sending through a stall of
	// stallAllowance, within these bounds.
	stallAllowance         = 250 * time.Millisecond
	minOpenLoopConnections = 256
	maxOpenLoopConnections = 16384
	maxBytesInFlight       = 1 << 30
	reservedDescriptors    = 1024
	// Dialing becomes expensive once half of the 28,000 ephemeral ports are in use.
	maxEndpointConnections = 12_000

	// A worker is loaded to about 40% of a core by this many empty requests per second.
	ratePerWorker = 18_000
	// A request of this size costs twice the CPU of an empty one.
	bytesPerRequestCost = 8 << 10
	// Checking a typical listing costs as much as transferring this many bytes.
	bytesPerListing                = 24 << 10
	maxMultiplexedBytes            = 48 << 10
	closedLoopConnectionsPerWorker = 32
	closedLoopProcessorsPerWorker  = 4
)

// stream is the share of the load that one worker generates.
type stream struct {
	// kind labels the operations that are never begun.
	kind report.Kind
	// rate is zero in a closed loop, which keeps maxConnections busy.
	rate                            float64
	maxConnections, warmConnections int
	beginOperation                  func(*operation)
	newDriver                       func(*worker) (driver, error)
}

// getConnectionLimit returns how many connections RLIMIT_NOFILE leaves for the load.
func getConnectionLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return minOpenLoopConnections
	}
	return max(int(min(limit.Cur, math.MaxInt32))-reservedDescriptors, minOpenLoopConnections)
}

func (r *run) buildStreams(p *phase) []stream {
	sampleUser := func() uint32 { return r.population.SampleUser(p.sampleRank) }
	streams := r.buildPrimaryStreams(p)
	addStream := func(kind report.Kind, totalRate float64, bodyBytes int, beginOperation func(*operation)) {
		if rate := totalRate / float64(r.config.ShardCount); rate > 0 {
			streams = append(streams, stream{
				kind: kind, rate: rate, maxConnections: r.computeMaxConnections(rate, bodyBytes),
				beginOperation: beginOperation, newDriver: newGoroutineDriver,
			})
		}
	}
	photoBytes := r.config.PhotoSizes.MaxBytes
	addStream(report.Photo, r.config.PhotoRate, photoBytes, func(op *operation) { r.beginWrite(op, sampleUser(), model.Photo, true) })
	addStream(report.PhotoRead, r.config.PhotoReadRate, photoBytes, func(op *operation) { r.beginPhotoRead(op, sampleUser()) })
	if r.config.PhotoLifetime > 0 {
		// The excess lets deletions catch up with the uploads' random bursts.
		const rateFactor = 1.25
		addStream(report.Delete, rateFactor*r.config.PhotoRate, 1, func(op *operation) { r.beginPhotoDeletion(op, sampleUser()) })
	}
	addStream(report.List, r.config.ListRate, 1, func(op *operation) { r.beginListing(op, model.Object{User: sampleUser()}) })
	addStream(report.Signup, r.config.SignupRate, 1, func(op *operation) { beginSignup(op, r.names.formatSignupID(r.signupCount.Add(1))) })
	return streams
}

func (r *run) computeMaxConnections(rate float64, bodyBytes int) int {
	count := max(int(rate*stallAllowance.Seconds()), minOpenLoopConnections)
	return min(count, maxOpenLoopConnections, maxEndpointConnections*max(len(r.endpoints), 1), maxBytesInFlight/bodyBytes, getConnectionLimit())
}

func (r *run) buildPrimaryStreams(p *phase) []stream {
	config := &r.config
	typicalBytes := config.NoteSizes.GetTypicalBytes()
	connectionCount := cmp.Or(config.Concurrency, config.MaxConnections, r.computeMaxConnections(p.shardRate, typicalBytes))
	newDriver, costFactor := newGoroutineDriver, 1.0
	if config.Store == nil && typicalBytes <= maxMultiplexedBytes && !slices.ContainsFunc(r.endpoints, func(e httpconn.Endpoint) bool { return e.UsesTLS() }) {
		newDriver, costFactor = newMultiplexerDriver, 1+(float64(typicalBytes)+config.ListFraction*bytesPerListing)/bytesPerRequestCost
	}
	workerCount := int(math.Ceil(p.shardRate * costFactor / ratePerWorker))
	if config.Concurrency > 0 {
		workerCount = min(config.Concurrency*int(costFactor)/closedLoopConnectionsPerWorker, runtime.GOMAXPROCS(0)/closedLoopProcessorsPerWorker)
	}
	workerCount = max(min(workerCount, runtime.GOMAXPROCS(0), connectionCount), 1)

	streams := make([]stream, workerCount)
	for index := range streams {
		mix := &primaryMix{run: r, sampleRank: p.sampleRank}
		s := stream{
			kind: report.Write, rate: p.shardRate / float64(workerCount), maxConnections: (connectionCount + index) / workerCount,
			beginOperation: mix.beginOperation, newDriver: newDriver,
		}
		if config.ReadFraction == 1 {
			s.kind = report.Read
		}
		s.warmConnections = min(int(s.rate*config.LatencyLimit.Seconds()), s.maxConnections)
		streams[index] = s
	}
	return streams
}
