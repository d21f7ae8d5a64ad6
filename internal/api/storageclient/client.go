// Package storageclient reaches the storage tier: a transactional record store
// per user that holds only ciphertext and knows nothing of S3.
//
// Every operation is linearizable and fails with wire.ErrErased once the user
// is fenced. Operations follow leader changes and retry for up to ten seconds or
// until their context ends, and then fail with wire.ErrUnavailable.
// wire.ErrOverloaded is returned at once.
package storageclient

import (
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const requestTimeout = 10 * time.Second

// Client is safe for concurrent use. A process needs only one, and it needs no
// closing: its goroutines end with their requests.
type Client struct {
	endpoint  *transport.Endpoint
	placement *placement.Watcher
	routes    []atomic.Pointer[route]
	readPacer pacer
	// volumes is nil on a node that reads and writes no blobs.
	volumes *blobclient.Client
	// laggingChunkCount counts the chunks that were acknowledged to the caller
	// while a replica's write of them is still in flight.
	laggingChunkCount atomic.Int32
}

// New returns a client that finds partitions through watcher.
func New(endpoint *transport.Endpoint, watcher *placement.Watcher) *Client {
	routes := make([]atomic.Pointer[route], watcher.GetMap().GetPartitionCount())
	return &Client{endpoint: endpoint, placement: watcher, routes: routes}
}

// GetPartitionCount returns the cluster's number of partitions.
func (c *Client) GetPartitionCount() int { return len(c.routes) }

func (c *Client) getUserRoute(user wire.StorageID) *route {
	return c.getRoute(user.Partition(len(c.routes)))
}

func (c *Client) getRoute(partition wire.PartitionID) *route {
	slot := &c.routes[partition]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, newRoute(c, partition))
	}
	return slot.Load()
}
