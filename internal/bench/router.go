package bench

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	// balanceFactorPercent is hash-balance-factor of deploy/haproxy.
	balanceFactorPercent = 150
	// fullWeight is the number of steps in which HAProxy gives a recovered server its load.
	fullWeight = 16
)

// router chooses endpoints as deploy/haproxy does. Each user has a pseudorandom order of the endpoints, in which
// each appears in proportion to its weight. A request goes to the first that has less than balanceFactorPercent of its
// share of the requests in flight. If all weights are zero, they count as full. A router is safe for concurrent use.
type router struct {
	endpoints               []routedEndpoint
	totalCount, totalWeight atomic.Int64
}

type routedEndpoint struct {
	inFlightCount, weight atomic.Int64
}

func newRouter(endpointCount int) *router {
	r := &router{endpoints: make([]routedEndpoint, max(endpointCount, 1))}
	for index := range r.endpoints {
		r.setWeight(index, fullWeight)
	}
	return r
}

// chooseEndpoint ends because some endpoint has no more than its share.
func (r *router) chooseEndpoint(userNumber uint64) int {
	for order := *rand.NewPCG(userNumber, userNumber); ; {
		index, minWeight := r.drawEndpoint(&order)
		endpoint := &r.endpoints[index]
		weight, totalWeight := endpoint.weight.Load(), r.totalWeight.Load()
		if totalWeight == 0 {
			weight, totalWeight = fullWeight, int64(fullWeight*len(r.endpoints))
		}
		inFlightCount := endpoint.inFlightCount.Load()
		// A request that ends between the two loads would otherwise make an idle endpoint look overloaded.
		totalCount := max(r.totalCount.Load(), inFlightCount)
		hasCapacity := 100*inFlightCount*totalWeight < balanceFactorPercent*(totalCount+1)*weight
		if weight >= minWeight && hasCapacity {
			return index
		}
	}
}

// getHomeEndpoint returns the first endpoint in the user's order at full weights.
func (r *router) getHomeEndpoint(userNumber uint64) int {
	index, _ := r.drawEndpoint(rand.NewPCG(userNumber, userNumber))
	return index
}

// drawEndpoint returns the next endpoint of order, and the weight that it needs to appear there.
func (r *router) drawEndpoint(order *rand.PCG) (index int, minWeight int64) {
	value := order.Uint64()
	return int(value / fullWeight % uint64(len(r.endpoints))), 1 + int64(value%fullWeight)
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

// setWeight takes 0 to fullWeight.
func (r *router) setWeight(index int, weight int64) {
	r.totalWeight.Add(weight - r.endpoints[index].weight.Swap(weight))
}
