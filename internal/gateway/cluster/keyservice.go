package cluster

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
)

// MetricPrefix starts the name of every metric of a gateway.
const MetricPrefix = "shredstore_gateway_"

// TimedKeyService records the duration of each key lookup.
type TimedKeyService struct {
	*keyclient.Client
	LookupSeconds prometheus.Histogram
}

// NewTimedKeyService wraps client. The caller registers LookupSeconds.
func NewTimedKeyService(client *keyclient.Client) TimedKeyService {
	return TimedKeyService{Client: client, LookupSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: MetricPrefix + "key_lookup_seconds", Help: "Time that a request waits for a key that is not cached.",
		Buckets: []float64{.001, .002, .004, .008, .012, .016, .024, .032, .064, .128, .256, .512, 1},
	})}
}

// LookupKey is keyclient.Client.LookupKey, and records its duration.
func (s TimedKeyService) LookupKey(ctx context.Context, userID string) (keyclient.KeyInfo, error) {
	startedAt := time.Now()
	defer func() { s.LookupSeconds.Observe(time.Since(startedAt).Seconds()) }()
	return s.Client.LookupKey(ctx, userID)
}

// SubmitErasures returns once the requests are durable, and this gateway refuses the
// users whose erasure has started.
func (c *Clients) SubmitErasures(ctx context.Context, submission keyapi.ErasureSubmission) (erasures []adminapi.Erasure, err error) {
	erasures, err = c.KeyService.SubmitErasures(ctx, submission)
	var started []string
	for index := range erasures {
		erasures[index].User = submission.Users[index]
		if erasures[index].State.HasStarted() {
			started = append(started, erasures[index].User)
		}
	}
	c.KeyCache.EvictErased(started)
	return erasures, err
}
