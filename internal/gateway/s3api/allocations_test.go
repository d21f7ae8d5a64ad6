//go:build !race

package s3api_test

import "testing"

// TestSmallRequestsAllocateLittle counts the allocations of the whole process, so it is not parallel.
func TestSmallRequestsAllocateLittle(t *testing.T) {
	for _, request := range smallRequests {
		t.Run(request.name, func(t *testing.T) {
			if count := testing.AllocsPerRun(1000, request.connect(t)); count > request.maxAllocationCount {
				t.Errorf("%v allocations, expected at most %v", count, request.maxAllocationCount)
			}
		})
	}
}
