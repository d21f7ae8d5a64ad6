package peers

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"syscall"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/harbornote/shredstore/internal/bench"
)

// natsBucketCount Raft groups share the keys. One group is limited to one core.
const natsBucketCount = 6

const natsConfigFormat = `server_name: nats%d
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: bench, listen: %q, routes: [%s] }
`

// startNATS runs JetStream key-value buckets of three replicas that sync every write.
func startNATS(ctx context.Context, c *cluster, config *bench.Config) error {
	const clientService, routeService = 0, 1
	routes := mapNodes(func(node int) string { return fmt.Sprintf("%q", "nats://"+c.getAddress(node, routeService)) })
	for node := range nodeCount {
		path := c.getPath("nats.conf", node)
		text := fmt.Appendf(nil, natsConfigFormat, node, c.getAddress(node, clientService), c.getPath("nats", node),
			c.getAddress(node, routeService), strings.Join(routes, ","))
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
		if err := c.startProcess(syscall.SIGKILL, "nats-server", "--config", path); err != nil {
			return err
		}
	}
	store := make(natsStore, natsBucketCount)
	for index := range store {
		connection, err := nats.Connect(c.getAddress(index%nodeCount, clientService), nats.RetryOnFailedConnect(true))
		if err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, connection.Close)
		streams, err := jetstream.New(connection)
		if err != nil {
			return err
		}
		err = retryUntilSuccess(ctx, func() (err error) {
			attemptCtx, cancel := context.WithTimeout(ctx, startupTimeout/20)
			defer cancel()
			store[index], err = streams.CreateKeyValue(attemptCtx, jetstream.KeyValueConfig{Bucket: fmt.Sprint(bucketName, index), Replicas: nodeCount})
			return err
		})
		if err != nil {
			return err
		}
	}
	config.Store = store
	return nil
}

// natsStore spreads keys over buckets. Any replica answers a read, so one may be stale.
type natsStore []jetstream.KeyValue

func (s natsStore) getBucket(key string) jetstream.KeyValue {
	return s[crc32.ChecksumIEEE([]byte(key))%natsBucketCount]
}

func (s natsStore) PutValue(ctx context.Context, key string, value []byte) error {
	_, err := s.getBucket(key).Put(ctx, key, value)
	return err
}

func (s natsStore) GetValue(ctx context.Context, key string) ([]byte, bool, error) {
	entry, err := s.getBucket(key).Get(ctx, key)
	if errors.Is(err, jetstream.ErrKeyNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return entry.Value(), true, nil
}
