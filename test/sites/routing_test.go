package sites

import (
	"context"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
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

// waitUntilBackendIsIdle returns once HAProxy counts no session at a gateway. socketPath is that of its stats socket.
func waitUntilBackendIsIdle(t *testing.T, socketPath string) {
	const sessionCountColumn, anyProxy, serverType, anyServer = 4, -1, 4, -1
	harness.WaitUntil(t, "HAProxy counts no session at a gateway", func() error {
		connection, err := net.Dial("unix", socketPath)
		if err != nil {
			return err
		}
		defer connection.Close()
		if _, err := fmt.Fprintln(connection, "show stat", anyProxy, serverType, anyServer); err != nil {
			return err
		}
		rows, err := csv.NewReader(connection).ReadAll()
		if err != nil || len(rows) < 2 || rows[0][sessionCountColumn] != "scur" {
			t.Fatalf("show stat: rows = %q, error = %v, expected servers with the column scur", rows, err)
		}
		for _, row := range rows[1:] {
			if row[sessionCountColumn] != "0" {
				return fmt.Errorf("%s has %s sessions", row[1], row[sessionCountColumn])
			}
		}
		return nil
	})
}

func TestHAProxyDivertsNoSequentialRequestAtTheShippedBound(t *testing.T) {
	t.Parallel()
	// A path of t.TempDir may exceed the length of a socket address.
	directory, err := os.MkdirTemp("", "haproxy-")
	harness.RequireNoError(t, err)
	defer os.RemoveAll(directory)
	socketPath := filepath.Join(directory, "stats")
	b := startBalancer(startRoutedCluster(t, 3), "maxconn 8000\n", "maxconn 8000\n    stats socket "+socketPath+"\n")
	clients, userIDs, body := []harness.S3Client{b.newClient(true), b.newClient(false)}, createUsers(b.Cluster, 60), generateBody(noteBytes)
	for _, userID := range userIDs {
		for _, client := range clients {
			waitUntilBackendIsIdle(t, socketPath)
			harness.RequireNoError(t, client.Put(t.Context(), userID, "note", body))
			waitUntilBackendIsIdle(t, socketPath)
			harness.RequireNoError(t, checkObject(t.Context(), client, userID, "note", body))
		}
	}
	if keyCount := b.sumMetric(cachedKeysMetric); keyCount != float64(len(userIDs)) {
		t.Errorf("the gateways cache %v keys, expected one for each of %d users", keyCount, len(userIDs))
	}
}

func TestHAProxyRoutesEachBucketToOneGateway(t *testing.T) {
	t.Parallel()
	// HAProxy may still count a request when its successor arrives. Among three idle gateways, the shipped bound then diverts the successor.
	b := startBalancer(startRoutedCluster(t, 3, "--drain-delay=10s"), "hash-balance-factor 150", "hash-balance-factor 300")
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

func TestHAProxyReturnsBucketsGradually(t *testing.T) {
	t.Parallel()
	// The long ramp makes the test independent of the machine's speed.
	b := startBalancer(startRoutedCluster(t, 2, "--drain-delay=2s"), "slowstart 20s", "slowstart 1h")
	client, userIDs, gateway := b.newClient(true), createUsers(b.Cluster, 200), b.ListNodes(wire.RoleGateway)[1]
	gateway.Stop()
	b.StartNodes(gateway)
	readAll := func() (keyCount float64) {
		for _, userID := range userIDs {
			if _, err := client.Get(t.Context(), userID, "absent"); harness.GetErrorCode(err) != "NoSuchKey" {
				t.Fatalf("%s: error = %v, expected NoSuchKey", userID, err)
			}
		}
		return gateway.ReadMetric(cachedKeysMetric)
	}
	harness.WaitUntil(t, "the restarted gateway serves buckets", func() error {
		if readAll() == 0 {
			return errors.New("it caches no key")
		}
		return nil
	})
	if keyCount := readAll(); keyCount > float64(len(userIDs)/4) {
		t.Errorf("the restarted gateway has %v of %d buckets, expected about a sixteenth", keyCount, len(userIDs))
	}
}

func TestHAProxySpreadsBusyBucket(t *testing.T) {
	t.Parallel()
	b := startBalancer(startRoutedCluster(t, 6))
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

func TestHAProxyEndsAMigrationRequestAtAPausedGateway(t *testing.T) {
	t.Parallel()
	// The gateway stays in rotation, so that the request reaches it however late it is sent.
	b := startBalancer(startRoutedCluster(t, 1), "set-timeout server 40s", "set-timeout server 1s", "fall 3", "fall 1000", "timeout connect 3s", "timeout connect 6m")
	client := b.newClient(true).Options().HTTPClient
	gateway := b.ListNodes(wire.RoleGateway)[0]
	defer gateway.Resume()
	sendRequest := func() (int, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+gatewayDomain+"/healthz", nil)
		harness.RequireNoError(t, err)
		request.Header.Set(adminapi.MigrationHeader, adminapi.MigrationAdd)
		response, err := client.Do(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	harness.WaitUntil(t, "HAProxy ends the request", func() error {
		gateway.Resume()
		if _, err := sendRequest(); err != nil { // This opens the connection that the next request uses.
			return err
		}
		gateway.Freeze()
		status, err := sendRequest()
		if err == nil && status != http.StatusGatewayTimeout {
			return fmt.Errorf("status = %d, expected 504", status)
		}
		return err
	})
}

func TestHAProxyMovesUsersFromAGatewayWithoutStorage(t *testing.T) {
	t.Parallel()
	b := startBalancer(harness.Start(t, harness.Options{
		KeyNodeCount: 3, GatewayCount: 2, HTTPS: true, Partitionable: true,
		ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--domain=" + gatewayDomain}},
	}))
	client, userIDs := b.newClient(true), createUsers(b.Cluster, 30)
	gateway := b.ListNodes(wire.RoleGateway)[0]
	b.Network.Partition([]*harness.Node{gateway}, b.ListNodes(wire.RoleStorage))
	harness.WaitUntil(t, "every user is served", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for _, userID := range userIDs {
			if err := writeAndCheck(ctx, client, userID, "note", noteBytes); err != nil {
				return err
			}
		}
		return nil
	})
	harness.WaitUntil(t, "status names the gateway", func() error {
		if output := b.RunCLI("status"); !strings.Contains(output, "Slow node "+gateway.Name) {
			return errors.New(output)
		}
		return nil
	})
}

func TestHAProxyUsesAllGatewaysIfNoneIsReady(t *testing.T) {
	t.Parallel()
	b := startBalancer(startRoutedCluster(t, 2, "--drain-delay=10m"))
	client, userIDs, gateways := b.newClient(true), createUsers(b.Cluster, 60), b.ListNodes(wire.RoleGateway)
	// A stopping gateway fails /readyz, and serves until its drain delay has passed.
	harness.ApplyToNodes(gateways, (*harness.Node).BeginStop)
	time.Sleep(2 * time.Second)
	for _, userID := range userIDs {
		harness.RequireNoError(t, writeAndCheck(t.Context(), client, userID, "note", noteBytes))
	}
	for _, gateway := range gateways {
		if gateway.ReadMetric(cachedKeysMetric) == 0 {
			t.Errorf("%s received no bucket", gateway.Name)
		}
	}
}
