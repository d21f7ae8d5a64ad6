package node

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	_ = wire.NodeMethodBase + iota // Release 0.3.0 called this method.
	methodListKeyNodes
	methodGetAuthorities
	methodCountRevokedKeys
)

const (
	keyNodePollInterval = 5 * time.Second
	addressCheckTimeout = 2 * time.Second
)

// keyNodeQuery is the request of methodListKeyNodes.
type keyNodeQuery struct {
	// Address is the caller's own. It is ignored unless the caller has the certificate of a key node.
	Address string `json:"address,omitempty"`
}

// serveDiscovery makes a key node tell any caller what it needs before it can
// enroll. None of that is secret.
func (n *instance) serveDiscovery() {
	transport.HandleJSON(n.endpoint, methodListKeyNodes, wire.AnyCaller,
		func(ctx context.Context, caller transport.Peer, query keyNodeQuery) ([]transport.PeerInfo, error) {
			if caller.Role == wire.RoleKey && query.Address != "" {
				n.learnKeyNode(ctx, transport.PeerInfo{ID: caller.ID, Role: caller.Role, Address: query.Address})
			}
			return n.endpoint.ListPeers(wire.RoleKey), nil
		})
	transport.HandleJSON(n.endpoint, methodGetAuthorities, wire.AnyCaller,
		func(_ context.Context, _ transport.Peer, knownGeneration int) (chain pki.AuthorityChain, _ error) {
			if trust := n.credentials.GetTrust(); trust.GetGeneration() > knownGeneration {
				chain = trust.GetAuthorities()
			}
			return chain, nil
		})
	transport.HandleJSON(n.endpoint, methodCountRevokedKeys, wire.AnyCaller,
		func(context.Context, transport.Peer, struct{}) (int, error) {
			return len(n.credentials.GetTrust().Membership.ListRevokedKeys()), nil
		})
}

// lacksRevokedKeys reports whether a new certificate would list more replaced key nodes. A
// node of another role asks a random key node, as fetchAuthorities does.
func (n *instance) lacksRevokedKeys(ctx context.Context) bool {
	revokedCount := len(n.credentials.GetTrust().Membership.ListRevokedKeys())
	if n.self.Role != wire.RoleKey {
		ctx, cancel := context.WithTimeout(ctx, authorityPollInterval)
		defer cancel()
		revokedCount, _ = transport.CallJSON[int]( // The next poll repeats a failed call.
			ctx, transport.NewLeaderClient(n.endpoint), transport.LaneControl, methodCountRevokedKeys, struct{}{})
	}
	return revokedCount > n.credentials.GetTrust().CountRevokedKeys()
}

// fetchAuthorities asks a random key node, so that one that is behind delays a rotation only once.
func (n *instance) fetchAuthorities(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, authorityPollInterval)
	defer cancel()
	chain, err := transport.CallJSON[pki.AuthorityChain](
		ctx, transport.NewLeaderClient(n.endpoint), transport.LaneControl, methodGetAuthorities, n.credentials.GetTrust().GetGeneration())
	if err != nil {
		return err
	}
	return n.credentials.ExtendAuthorities(chain)
}

// addSeeds enters the token's key nodes in the directory, and in the background
// those that the join addresses know.
func (n *instance) addSeeds(ctx context.Context) {
	for _, keyNode := range n.Token.Settings.KeyNodes {
		n.endpoint.AddSeed(transport.PeerInfo{ID: keyNode.ID(), Role: wire.RoleKey, Address: keyNode.Address})
	}
	n.endpoint.AddSeed(transport.PeerInfo{ID: n.self.ID(), Role: n.self.Role, Address: n.self.Address})
	for _, address := range n.JoinAddresses {
		n.background.Go(func() {
			for attempt := 0; ; attempt++ {
				err := n.discoverKeyNodes(ctx, address)
				if err == nil || wait.Sleep(ctx, seedRetryDelay) != nil {
					return
				}
				if attempt == 1 {
					n.Logger.Warn("no key node answers at the join address; retrying", "address", address, "error", err)
				}
			}
		})
	}
}

func (n *instance) discoverKeyNodes(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	seed, err := n.endpoint.Identify(ctx, wire.RoleKey, address)
	if err != nil {
		return err
	}
	n.endpoint.AddSeed(seed)
	keyNodes, err := transport.CallJSON[[]transport.PeerInfo](
		ctx, n.endpoint.To(seed.ID), transport.LaneControl, methodListKeyNodes, struct{}{})
	for _, keyNode := range keyNodes {
		if keyNode.ID != seed.ID && keyNode.ID != n.self.ID() {
			n.endpoint.SetPeer(keyNode)
		}
	}
	return err
}

// followKeyNodes keeps the addresses of the key nodes current. The placement has them too, but it comes
// from a leader, which a node that missed a replacement can neither find nor help to elect.
func (n *instance) followKeyNodes(ctx context.Context, hasPlacement func() bool) {
	for interval := seedRetryDelay; wait.Sleep(ctx, interval) == nil; {
		if hasPlacement() {
			interval = keyNodePollInterval
		}
		if n.self.Role != wire.RoleKey {
			n.exchangeKeyNodes(ctx, transport.NewLeaderClient(n.endpoint))
			continue
		}
		var calls sync.WaitGroup
		for _, peer := range n.endpoint.ListPeers(wire.RoleKey) {
			calls.Go(func() { n.exchangeKeyNodes(ctx, n.endpoint.To(peer.ID)) })
		}
		calls.Wait()
	}
}

func (n *instance) exchangeKeyNodes(ctx context.Context, callee transport.Caller) {
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	keyNodes, _ := transport.CallJSON[[]transport.PeerInfo]( // The caller that waits reports a failure.
		ctx, callee, transport.LaneControl, methodListKeyNodes, keyNodeQuery{Address: n.self.Address})
	var checks sync.WaitGroup
	for _, keyNode := range keyNodes {
		checks.Go(func() { n.learnKeyNode(ctx, keyNode) })
	}
	checks.Wait()
}

// learnKeyNode adds an unknown key node. The address in reported may be outdated, so it
// replaces a known one only if the node answers at the former and not at the latter.
func (n *instance) learnKeyNode(ctx context.Context, reported transport.PeerInfo) {
	isListening := func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
		defer cancel()
		actual, err := n.endpoint.Identify(ctx, wire.RoleKey, address)
		return err == nil && actual.ID == reported.ID
	}
	known, exists := n.endpoint.GetPeer(reported.ID)
	if !exists || reported.ID != n.self.ID() && known != reported && isListening(reported.Address) && !isListening(known.Address) {
		n.endpoint.SetPeer(reported)
	}
}
