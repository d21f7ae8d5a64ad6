package bench

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/bench/benchtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRouterBoundsTheLoadOfOneEndpoint(t *testing.T) {
	const endpointCount, requestCount = 12, 1200
	r := newRouter(endpointCount)
	for range requestCount {
		r.addRequest(r.chooseEndpoint(7))
	}
	count, expected := int(r.endpoints[r.getHomeEndpoint(7)].inFlightCount.Load()), balanceFactorPercent*requestCount/endpointCount/100
	if count < expected || count > expected+1 {
		t.Errorf("the user's endpoint has %d requests in flight, expected %d", count, expected)
	}
}

func TestUsersOfAnUnreadyEndpointSpreadOverTheOthers(t *testing.T) {
	const endpointCount, userCount, shardCount = 4, 24_000, 48
	r := newRouter(endpointCount)
	r.setWeight(0, 0)
	var movedCounts [endpointCount]int
	for user := range uint64(userCount) {
		home, chosen := r.getHomeEndpoint(user*shardCount), r.chooseEndpoint(user*shardCount)
		if (home != 0) != (chosen == home) {
			t.Fatalf("user %d of endpoint %d was sent to endpoint %d", user, home, chosen)
		} else if home == 0 {
			movedCounts[chosen]++
		}
	}
	for _, count := range movedCounts[1:] {
		if expected := userCount / endpointCount / (endpointCount - 1); count < expected*9/10 || count > expected*11/10 {
			t.Errorf("movedCounts = %v, expected about %d for each ready endpoint", movedCounts, expected)
		}
	}
	for index := range endpointCount {
		r.setWeight(index, 0)
	}
	if chosen := r.chooseEndpoint(7); chosen != r.getHomeEndpoint(7) {
		t.Errorf("without a ready endpoint, the user was sent to endpoint %d instead of %d", chosen, r.getHomeEndpoint(7))
	}
}

func TestRouterHasTheSettingsOfHAProxy(t *testing.T) {
	config, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	testutil.RequireNoError(t, err)
	for _, setting := range []string{
		"hash-balance-factor " + strconv.Itoa(balanceFactorPercent), "timeout check " + tlsCheckTimeout.String(),
		"inter " + checkInterval.String(), "fastinter " + fastCheckInterval.String(),
		"slowstart " + slowStartDuration.String(), "fall " + strconv.Itoa(fallCheckCount), "rise " + strconv.Itoa(riseCheckCount),
	} {
		if !strings.Contains(string(config), setting) {
			t.Errorf("haproxy.cfg lacks %q", setting)
		}
	}
}

func TestHealthFollowsFallAndRise(t *testing.T) {
	var health endpointHealth
	for index, check := range []struct {
		statusCode int
		isReady    bool
	}{{404, false}, {200, true}, {0, true}, {0, true}, {200, true}, {0, true}, {503, true}, {0, false}, {404, false}, {200, false}, {200, true}} {
		if weight, _ := health.recordCheck(check.statusCode, time.Now()); weight > 0 != check.isReady {
			t.Errorf("check %d with status %d: weight = %d, expected isReady %t", index, check.statusCode, weight, check.isReady)
		}
	}
}

func TestRecoveredEndpointGetsItsUsersGradually(t *testing.T) {
	const endpointCount, userCount = 4, 8000
	r, health, start := newRouter(endpointCount), endpointHealth{}, time.Now()
	health.recordCheck(http.StatusNotFound, start)
	for elapsed, expectedPercent := range map[time.Duration]int{checkInterval: 2, slowStartDuration / 2: 16, slowStartDuration: 25} {
		weight, _ := health.recordCheck(http.StatusOK, start.Add(elapsed))
		r.setWeight(0, weight)
		routedCount := 0
		for user := range uint64(userCount) {
			if r.chooseEndpoint(user) == 0 {
				routedCount++
			}
		}
		if percent := 100 * routedCount / userCount; percent < expectedPercent-2 || percent > expectedPercent+2 {
			t.Errorf("after %s the endpoint has %d%% of the users, expected %d%%", elapsed, percent, expectedPercent)
		}
	}
}

func TestLoadAvoidsAnUnreadyEndpoint(t *testing.T) {
	t.Parallel()
	store := benchtest.NewServer()
	var writeCounts [2]atomic.Int32
	var servers [2]*httptest.Server
	for index, readyStatus := range []int{http.StatusOK, http.StatusNotFound} {
		servers[index] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				w.WriteHeader(readyStatus)
				return
			}
			if r.Method == http.MethodPut {
				writeCounts[index].Add(1)
			}
			store.ServeHTTP(w, r)
		}))
	}
	defer servers[1].Close()
	config := newTestConfig(t, servers[0])
	config.Client.Endpoints = append(config.Client.Endpoints, servers[1].URL)
	// The limit makes the generator replace connections.
	config.RoutesByUser, config.MaxConnections, config.Warmup = true, 2, time.Second
	runConfig(t, config)
	if readyCount, unreadyCount := writeCounts[0].Load(), writeCounts[1].Load(); unreadyCount*4 >= readyCount {
		t.Errorf("the unready endpoint received %d writes and the ready one %d, expected only those before the first check", unreadyCount, readyCount)
	}
}
