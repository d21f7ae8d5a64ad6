// Command keylookups measures the key leader of a test cluster with uniformly
// random lookups, as gateways with empty caches send them. The users must exist:
//
//	shredstore bench --users 40000000 --user-prefix bench-a --setup-only
//	keylookups -token-file gateway.token -users 40000000 -user-prefix bench-a
//
// journal/scale-0.4.0.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

var (
	tokenPath   = flag.String("token-file", "gateway.token", "the cluster's gateway token")
	userPrefix  = flag.String("user-prefix", "bench-a", "prefix of the users that bench created")
	userCount   = flag.Int("users", 1_000_000, "number of users")
	clientCount = flag.Int("clients", 4, "number of simulated gateways")
	concurrency = flag.Int("concurrency", 2048, "lookups in flight over all clients")
	interval    = flag.Duration("interval", 0, "open loop: time between the lookups of each of the -concurrency workers")
	duration    = flag.Duration("duration", 20*time.Second, "length of the measurement")
)

func main() {
	flag.Parse()
	if *userCount < 1 || *clientCount < 1 || *concurrency < 1 || *duration < time.Second || *interval < 0 {
		log.Fatal("-users, -clients and -concurrency must be positive, -duration at least 1s and -interval at least 0s")
	}
	if err := measureLookups(); err != nil {
		log.Fatal(err)
	}
}

func measureLookups() error {
	encodedToken, err := os.ReadFile(*tokenPath)
	if err != nil {
		return err
	}
	token, err := pki.ParseToken(string(encodedToken))
	if err != nil {
		return err
	}
	clients := make([]*keyclient.Client, *clientCount)
	for index := range clients {
		if clients[index], err = newClient(token); err != nil {
			return err
		}
	}
	workerLatencies := make([][]time.Duration, *concurrency)
	workers, ctx := errgroup.WithContext(context.Background())
	start := time.Now()
	for index := range workerLatencies {
		workers.Go(func() (err error) {
			workerLatencies[index], err = sendLookups(ctx, clients[index%len(clients)], start.Add(*duration))
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	elapsed := time.Since(start)
	latencies := slices.Concat(workerLatencies...)
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%.0f lookups/s, p50 %v, p99 %v, max %v\n",
		float64(count)/elapsed.Seconds(), latencies[count/2], latencies[count*99/100], latencies[count-1])
	return nil
}

// newClient enrolls as a gateway, which `status` lists afterwards.
func newClient(token pki.Token) (*keyclient.Client, error) {
	self := placement.Node{Name: fmt.Sprintf("keylookups-%d", rand.Uint32()), Role: wire.RoleGateway, Address: "keylookups.invalid:1"}
	credentials, err := token.NewCredentials(self.Name)
	if err != nil {
		return nil, err
	}
	endpoint := transport.NewEndpoint(transport.Config{Credentials: credentials, Logger: slog.Default(), Dial: transport.NewTCPDialer(nil)})
	for _, keyNode := range token.Settings.KeyNodes {
		endpoint.AddSeed(transport.PeerInfo{ID: keyNode.ID(), Role: wire.RoleKey, Address: keyNode.Address})
	}
	client := keyclient.New(endpoint)
	if err := client.Enroll(context.Background(), token, self, keyclient.StorageDisk{}); err != nil {
		return nil, err
	}
	endpoint.Reconnect(wire.AllRoles)
	return client, nil
}

func sendLookups(ctx context.Context, client *keyclient.Client, deadline time.Time) (latencies []time.Duration, _ error) {
	for start := time.Now().Add(rand.N(*interval + 1)); start.Before(deadline); start = start.Add(*interval) {
		if time.Sleep(time.Until(start)); *interval == 0 {
			start = time.Now()
		}
		info, err := client.LookupKey(ctx, *userPrefix+"-"+strconv.Itoa(rand.IntN(*userCount)))
		if err != nil && !errors.Is(err, wire.ErrErased) {
			return nil, err
		}
		info.Key.Destroy()
		latencies = append(latencies, time.Since(start))
	}
	return latencies, nil
}
