package keycache

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// K48: the key service grants leases, but withholds every key.
func TestOnlyAnEmptyCacheWhoseLookupsFailCannotServeUsers(t *testing.T) {
	runWithCache(t, 1000, func(f *fixture) {
		failLookups := func(userCount int) {
			f.updateState(func(s *serviceState) { s.withholdsKeys = true })
			for index := range 2 * minFailedUserCount {
				f.openHandle(fmt.Sprint("user-", index%userCount), wire.ErrUnavailable)
			}
			f.updateState(func(s *serviceState) { s.withholdsKeys = false })
		}
		expectCanServe := func(situation string, expected bool) {
			if actual := f.cache.CanServeUsers(); actual != expected {
				t.Errorf("%s: CanServeUsers = %t, expected %t", situation, actual, expected)
			}
		}
		failLookups(minFailedUserCount - 1)
		expectCanServe("few users", true)
		failLookups(minFailedUserCount)
		expectCanServe("many users", false)
		time.Sleep(failureHoldDuration)
		expectCanServe("no further request", true)
		failLookups(minFailedUserCount)
		f.openHandle("halina", nil).Close()
		expectCanServe("a successful lookup", true)
		failLookups(minFailedUserCount)
		expectCanServe("a cached key", true)
	})
}
