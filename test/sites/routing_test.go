package sites

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	cachedKeysMetric  = "shredstore_gateway_cached_keys"
	cacheHitsMetric   = "shredstore_gateway_key_cache_hits_total"
	cacheMissesMetric = "shredstore_gateway_key_cache_misses_total"
)

func startRoutedCluster(t testing.TB, gatewayCount int, gatewayArguments ...string) *harness.Cluster {
	return harness.Start(t, harness.Options{
		KeyNodeCount: 3, GatewayCount: gatewayCount, HTTPS: true,
		ExtraArguments: map[wire.Role][]string{wire.RoleGateway: append(gatewayArguments, "--domain="+gatewayDomain)},
	})
}

// waitUntilConnectionsAreClosed returns once HAProxy has closed its connections to a gateway that has exited.
// Until it has read their end, it may send a request on one, which then fails like any request in flight.
func waitUntilConnectionsAreClosed(t *testing.T, gateway *harness.Node) {
	address := netip.MustParseAddrPort(strings.TrimPrefix(gateway.S3URL, "https://"))
	const closeWaitState = 8
	row := fmt.Sprintf(" %08X:%04X %02X ", binary.NativeEndian.Uint32(address.Addr().AsSlice()), address.Port(), closeWaitState)
	harness.WaitUntil(t, "HAProxy has closed its connections to "+gateway.Name, func() error {
		table, err := os.ReadFile("/proc/net/tcp")
		if count := strings.Count(string(table), row); count > 0 {
			return fmt.Errorf("%d connections are in CLOSE_WAIT", count)
		}
		return err
	})
}

func TestHAProxyRoutesEachBucketToOneGateway(t *testing.T) {
	t.Parallel()
	b := startBalancer(t, startRoutedCluster(t, 3, "--drain-delay=10s"))
	pathClient, hostClient := b.newClient(true), b.newClient(false)
	userIDs := createUsers(b.Cluster, 60)
	for _, userID := range userIDs {
		harness.RequireNoError(t, writeAndCheck(t.Context(), pathClient, userID, "notes/a b+ü.txt", noteBytes))
		harness.RequireNoError(t, writeAndCheck(t.Context(), hostClient, userID, "other//note", noteBytes))
	}
	if keyCount := b.sumMetric(cachedKeysMetric); keyCount != float64(len(userIDs)) {
		t.Errorf("the gateways cache %v keys, expected one for each of %d users", keyCount, len(userIDs))
	}
	gateways := b.ListNodes(wire.RoleGateway)
	for _, gateway := range gateways {
		if gateway.ReadMetric(cachedKeysMetric) == 0 {
			t.Errorf("%s received no bucket", gateway.Name)
		}
	}
	harness.RequireNoError(t, writeAndCheck(t.Context(), hostClient, userIDs[0], "photo", photoBytes))

	// A restart under load fails no request, and the gateway gets buckets again.
	runWithLoad(t, []harness.S3Client{pathClient, hostClient, pathClient, hostClient}, userIDs, func() {
		gateways[1].Stop()
		b.StartNodes(gateways[1])
		harness.WaitUntil(t, "the restarted gateway serves buckets", func() error {
			if gateways[1].ReadMetric(cachedKeysMetric) == 0 {
				return errors.New("it caches no key")
			}
			return nil
		})
	})

	// Requests that start after a crash are sent elsewhere, before any health check has failed.
	gateways[2].Kill()
	waitUntilConnectionsAreClosed(t, gateways[2])
	for _, userID := range userIDs {
		harness.RequireNoError(t, writeAndCheck(t.Context(), pathClient, userID, "after-crash", noteBytes))
	}
}

func TestHAProxySpreadsBusyBucket(t *testing.T) {
	t.Parallel()
	b := startBalancer(t, startRoutedCluster(t, 6))
	clients := make([]harness.S3Client, 16)
	for index := range clients {
		clients[index] = b.newClient(true)
	}
	runWithLoad(t, clients, createUsers(b.Cluster, 1), func() {
		harness.WaitUntil(t, "a second gateway serves the bucket", func() error {
			if b.sumMetric(cachedKeysMetric) < 2 {
				return errors.New("at most one gateway caches its key")
			}
			return nil
		})
	})
}
