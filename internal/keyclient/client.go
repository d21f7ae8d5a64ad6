// Package keyclient is how other roles reach the key service. It also defines
// the RPC messages, which the key service imports.
//
// Every method calls the key service leader, follows redirections and retries
// until its context ends. Every answer reflects all changes acknowledged before
// the call began.
package keyclient

import (
	"time"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

// The RPCs that the key service offers to other roles.
const (
	MethodLookupKeys = wire.KeyMethodBase + iota
	MethodCreateUsers
	MethodCheckUsers
	MethodListUsers
	MethodRequestErasures
	MethodGetErasures
	MethodListErased
	MethodCheckErased
	MethodRenewLease
	MethodReleaseLease
	MethodCreateAccessKey
	MethodListAccessKeys
	MethodRevokeAccessKey
	MethodGetTrust
	MethodGetSalts
	MethodListCheckpoints
	MethodReadLog
	MethodGetStatus
	MethodWaitUntilArchived
	// MethodLookupKeysUnderLease is MethodLookupKeys without ReadIndex. Only its
	// answer UserUnknown can be stale.
	MethodLookupKeysUnderLease
	MethodGetErasureStates
	// MethodGetCompressedErasures is MethodGetErasures with a reply from CompressReply.
	MethodGetCompressedErasures

	// PeerMethodBase is the first method number of RPCs between key nodes.
	PeerMethodBase = wire.KeyMethodBase + 128
)

// Client calls the key service. It is safe for concurrent use and needs no
// cleanup.
type Client struct {
	leader    *transport.LeaderClient
	exchange  keymem.Exchange
	startedAt time.Duration

	leasedLookups, confirmedLookups *lookupQueue
}

// New returns a client of the key nodes in the directory of endpoint.
func New(endpoint *transport.Endpoint) *Client {
	c := &Client{leader: transport.NewLeaderClient(endpoint), startedAt: ReadBootClock()}
	c.leasedLookups = newLookupQueue(c.newLookupSender(MethodLookupKeysUnderLease))
	c.confirmedLookups = newLookupQueue(c.newLookupSender(MethodLookupKeys))
	return c
}
