// Package storageclient reaches the storage tier: a transactional record store
// per user that holds only ciphertext and knows nothing of S3.
//
// Every operation is linearizable and fails with wire.ErrErased once the user
// is fenced. Operations follow leader changes and splits, and retry for up to ten seconds or
// until their context ends, and then fail with wire.ErrUnavailable.
// wire.ErrOverloaded is not retried.
package storageclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/cpus"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const requestTimeout = 10 * time.Second

// Client is safe for concurrent use. A process needs only one, and it needs no
// closing: its goroutines end with their requests.
type Client struct {
	endpoint  *transport.Endpoint
	placement *placement.Watcher
	// routes maps a wire.PartitionID to its *route.
	routes                sync.Map
	pacer                 pacer
	userCosts             [classCount]admission.OwnerTable
	queueGroups           [classCount]admission.Group
	overlappingWriteCount atomic.Int64
	// observer is nil on a storage node. hasLostHistory means that its lostHistories is not empty.
	observer       *observer
	hasLostHistory atomic.Bool
	// volumes is nil on a node that reads and writes no blobs.
	volumes *blobclient.Client
	// adoptionOutage gives all adoptions that one outage affects a single timeout.
	adoptionOutage wait.OutageTimer
	// adoptions maps a blobapi.UploadID to its *adoption until that is committed or aborted.
	adoptions sync.Map
	// abortCount counts the aborts of uploads that are in progress.
	abortCount atomic.Int32
	watches    watchTable
}

// New returns a client that finds partitions through watcher.
func New(endpoint *transport.Endpoint, watcher *placement.Watcher) *Client {
	return &Client{endpoint: endpoint, placement: watcher, pacer: pacer{delayPerRequest: getDelayPerRequest(cpus.GetCount())}}
}

// GetClock returns this node's clock.
func (c *Client) GetClock() *clock.Clock { return c.endpoint.GetClock() }
