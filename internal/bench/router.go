package bench

import (
	"math/rand/v2"
	"sync/atomic"
)

// balanceFactorPercent is hash-balance-factor of deploy/haproxy.
const balanceFactorPercent = 150

// router chooses endpoints as deploy/haproxy does. Each user has a pseudorandom order of the endpoints, and a
// request goes to the first that is ready and has less than balanceFactorPercent of the mean requests in flight.
// If no endpoint is ready, all count as ready. A router is safe for concurrent use.
type router struct {
	endpoints  []routedEndpoint
	totalCount atomic.Int32
	// unreadyCount counts the endpoints with isUnready.
	unreadyCount atomic.Int32
}

type routedEndpoint struct {
	inFlightCount atomic.Int32
	isUnready     atomic.Bool
}

func newRouter(endpointCount int) *router {
	return &router{endpoints: make([]routedEndpoint, max(endpointCount, 1))}
}

// chooseEndpoint ends because some ready endpoint is at or below the mean.
func (r *router) chooseEndpoint(userNumber uint64) int {
	for order := *rand.NewPCG(userNumber, userNumber); ; {
		index, readyCount := r.drawEndpoint(&order), len(r.endpoints)-int(r.unreadyCount.Load())
		endpoint := &r.endpoints[index]
		if readyCount == 0 {
			readyCount = len(r.endpoints)
		} else if endpoint.isUnready.Load() {
			continue
		}
		if 100*int(endpoint.inFlightCount.Load())*readyCount < balanceFactorPercent*int(r.totalCount.Load()+1) {
			return index
		}
	}
}

// getHomeEndpoint returns the first endpoint in the user's order.
func (r *router) getHomeEndpoint(userNumber uint64) int {
	return r.drawEndpoint(rand.NewPCG(userNumber, userNumber))
}

func (r *router) drawEndpoint(order *rand.PCG) int {
	return int(order.Uint64() % uint64(len(r.endpoints)))
}

// addRequest counts a request, and returns the argument of removeRequest.
func (r *router) addRequest(endpointNumber int) int {
	index := endpointNumber % len(r.endpoints)
	r.totalCount.Add(1)
	r.endpoints[index].inFlightCount.Add(1)
	return index
}

func (r *router) removeRequest(index int) {
	r.endpoints[index].inFlightCount.Add(-1)
	r.totalCount.Add(-1)
}

func (r *router) setReady(index int, isReady bool) {
	wasUnready := r.endpoints[index].isUnready.Swap(!isReady)
	if isReady && wasUnready {
		r.unreadyCount.Add(-1)
	} else if !isReady && !wasUnready {
		r.unreadyCount.Add(1)
	}
}
