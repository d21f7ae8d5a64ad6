package bench

// balanceFactor is hash-balance-factor of deploy/haproxy, as a multiple of the mean.
const balanceFactor = 3

// router chooses endpoints as deploy/haproxy does: by a hash of the user, unless that
// endpoint has over balanceFactor times the mean number of requests in flight.
type router struct {
	inFlightCounts []int
	totalCount     int
}

func newRouter(endpointCount int) router {
	return router{inFlightCounts: make([]int, max(endpointCount, 1))}
}

func (r *router) chooseEndpoint(userNumber uint64) int {
	const hashMultiplier = 0x9e3779b97f4a7c15
	endpointCount := len(r.inFlightCounts)
	endpoint := int(userNumber*hashMultiplier>>32) % endpointCount
	for r.inFlightCounts[endpoint]*endpointCount > balanceFactor*(r.totalCount+1) {
		endpoint = (endpoint + 1) % endpointCount
	}
	return endpoint
}

// addRequest counts a request, and returns the argument of removeRequest.
func (r *router) addRequest(endpointNumber int) int {
	endpoint := endpointNumber % len(r.inFlightCounts)
	r.inFlightCounts[endpoint]++
	r.totalCount++
	return endpoint
}

func (r *router) removeRequest(endpoint int) {
	r.inFlightCounts[endpoint]--
	r.totalCount--
}
