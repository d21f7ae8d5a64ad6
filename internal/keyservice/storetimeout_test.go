package keyservice

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/receipt"
)

func TestStoreOperationTimesOutOnlyAfterItsSamples(t *testing.T) {
	for _, testCase := range []struct {
		storeType         receipt.StoreType
		diskAge, expected time.Duration
	}{
		{receipt.StoreTPM, time.Second, tpmTimeout},
		{receipt.StoreEmulatedTPM, time.Second, tpmTimeout},
		{receipt.StoreEmulatedTPM, time.Minute, defaultStoreTimeout},
		{receipt.StoreFile, time.Second, defaultStoreTimeout},
	} {
		timer, disk := operationTimer{storeType: testCase.storeType, timeout: defaultStoreTimeout}, diskprobe.Health{Age: testCase.diskAge}
		// Zero means that the store is idle.
		for _, operationID := range []uint64{1, 2, 0} {
			for duration := time.Duration(0); duration <= defaultStoreTimeout; duration += storeSampleInterval {
				if err := timer.recordSample(operationID, disk); (err != nil) != (operationID != 0 && duration >= testCase.expected) {
					t.Fatalf("%+v, operation %d after %s: error = %v", testCase, operationID, duration, err)
				}
			}
		}
	}
}

func TestNoUserIsCreatedWhileMostSealStoresHang(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, func(c *testCluster) { c.instrumentNode = func(n *node) { n.storeTimeout = time.Second } })
		c.waitUntilHealthy(c.nodes...)
		c.createUser("marek")
		var unblockers []func()
		for _, node := range c.nodes[:2] {
			unblock := node.device.BlockOperations()
			defer unblock()
			unblockers = append(unblockers, unblock)
		}
		testutil.WaitUntil(t, testTimeout, "the status names both timeouts", func() bool {
			return len(slices.DeleteFunc(c.getStatus().Members, func(member keyapi.MemberStatus) bool {
				return !strings.Contains(member.Problem, "has not returned")
			})) == len(unblockers)
		})
		testutil.WaitUntil(t, testTimeout, "a creation is refused", func() bool {
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			_, err := c.client.CreateUsers(ctx, []string{"halina"})
			return err != nil && strings.Contains(err.Error(), "cannot be read")
		})
		for _, unblock := range unblockers {
			unblock()
		}
		c.waitUntilHealthy(c.nodes...)
		c.createUser("halina")
	})
}
