// Package keyclient is how other roles reach the key service.
//
// Every method calls the key service leader, follows redirections and retries
// until its context ends. Every answer reflects all changes acknowledged before
// the call began.
package keyclient

import (
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// Client calls the key service. It is safe for concurrent use and needs no
// cleanup.
type Client struct {
	endpoint *transport.Endpoint
	leader   *transport.LeaderClient
	// changes is leader for the calls that an administrative request makes to change the state.
	changes     transport.Caller
	credentials *pki.Credentials
	exchange    keymem.Exchange
	clock       *clock.Clock
	startedAt   time.Duration

	// referenceExchange and leaderKey are those of callWithReferences. leaderKey is nil until the first call.
	referenceExchange keymem.Exchange
	leaderKey         atomic.Pointer[keymem.EphemeralPublicKey]

	leasedLookups, confirmedLookups *lookupQueue
}

// New returns a client of the key nodes in the directory of endpoint.
func New(endpoint *transport.Endpoint) *Client {
	c := &Client{leader: transport.NewLeaderClient(endpoint), credentials: endpoint.GetCredentials(), startedAt: endpoint.GetClock().ReadBootTime()}
	c.endpoint, c.clock = endpoint, endpoint.GetClock()
	c.changes = transport.ForwardRequestIdentity(c.leader)
	c.leasedLookups = newLookupQueue(c.newLookupSender(keyapi.MethodLookupKeysUnderLease))
	c.confirmedLookups = newLookupQueue(c.newLookupSender(keyapi.MethodLookupKeys))
	return c
}
