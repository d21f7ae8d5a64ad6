package storageclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	minPingInterval = 250 * time.Millisecond
	// roundTripSampleCount pings must all be slow, because one may include a handshake or a pause of the node.
	roundTripSampleCount = 3
	// roundTripLifetime is how long the samples count without a new one.
	roundTripLifetime = 10 * time.Second
)

// roundTripMeter measures the round-trip time to one storage node.
type roundTripMeter struct {
	mutex sync.Mutex
	// samples holds the durations of the latest successful pings, newest first.
	samples               [roundTripSampleCount]time.Duration
	startedAt, measuredAt time.Time
	isPingPending         bool
}

// getRoundTripTime returns the lowest sample, or zero if there are too few recent ones.
// If a new sample is due, it starts ping in the background.
func (m *roundTripMeter) getRoundTripTime(ping func() error) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.measuredAt) > roundTripLifetime {
		clear(m.samples[:])
	}
	if !m.isPingPending && time.Since(m.startedAt) >= minPingInterval {
		m.isPingPending, m.startedAt = true, time.Now()
		go func() { m.recordPing(ping()) }()
	}
	return slices.Min(m.samples[:])
}

func (m *roundTripMeter) recordPing(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isPingPending = false; err == nil {
		m.measuredAt = time.Now()
		copy(m.samples[1:], m.samples[:])
		m.samples[0] = m.measuredAt.Sub(m.startedAt)
	}
}

// getRoundTripTime implements admission.Config.GetRoundTripTime for the presumed leader.
func (r *route) getRoundTripTime() time.Duration {
	r.mutex.Lock()
	leader, endpoint := r.leader, r.client.endpoint
	r.mutex.Unlock()
	if leader == 0 || endpoint.Role() != wire.RoleGateway {
		return 0
	}
	meter, _ := r.client.roundTripMeters.LoadOrStore(leader, new(roundTripMeter))
	return meter.(*roundTripMeter).getRoundTripTime(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		// The control lane is a connection of its own, so the ping waits behind no batch.
		_, err := endpoint.Call(ctx, leader, transport.LaneControl, storageapi.MethodPing, nil)
		return err
	})
}
