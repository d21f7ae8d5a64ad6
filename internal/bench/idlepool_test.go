package bench

import (
	"slices"
	"testing"
)

func TestIdlePoolPrefersLeastBusyEndpoint(t *testing.T) {
	pool := newIdlePool(2)
	for index, endpointNumber := range []int{0, 2, 0, 0, 1, 3} {
		pool.addConnection(index, endpointNumber)
	}
	var actual []int
	for pool.count > 0 {
		actual = append(actual, pool.takeConnection())
	}
	if expected := []int{3, 2, 5, 1, 4, 0}; !slices.Equal(actual, expected) {
		t.Errorf("connection order = %v, expected %v", actual, expected)
	}
}
