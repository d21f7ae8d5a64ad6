package bench

import "testing"

func TestRouterBoundsTheLoadOfOneEndpoint(t *testing.T) {
	const endpointCount, requestCount = 12, 1200
	r := newRouter(endpointCount)
	home := r.chooseEndpoint(7)
	for range requestCount {
		r.addRequest(r.chooseEndpoint(7))
	}
	if count, expected := r.inFlightCounts[home], balanceFactor*requestCount/endpointCount; count < expected || count > expected+1 {
		t.Errorf("the user's endpoint has %d requests in flight, expected %d", count, expected)
	}
}
