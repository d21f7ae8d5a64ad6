package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	methodEnroll = wire.NodeMethodBase + iota
	methodListKeyNodes
)

const (
	// certificateRenewalInterval leaves many attempts before a certificate expires.
	certificateRenewalInterval = pki.CertificateLifetime / 60
	enrollTimeout              = 5 * time.Second
	seedRetryDelay             = time.Second
)

type enrollRequest struct {
	Node      placement.Node    `json:"node"`
	Secret    []byte            `json:"secret"`
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// admitFunc records a node with the controller, or refuses it.
type admitFunc func(context.Context, placement.Node) error

// serveEnrollment makes a key node issue certificates to holders of join tokens.
func serveEnrollment(endpoint *transport.Endpoint, authority *pki.Authority, admit admitFunc) {
	const anyCaller = wire.AllRoles | wire.RoleUnenrolled
	transport.HandleJSON(endpoint, methodEnroll, anyCaller,
		func(ctx context.Context, _ transport.Peer, request enrollRequest) ([]byte, error) {
			if err := authority.CheckJoinSecret(request.Node.Role, request.Secret); err != nil {
				return nil, err
			}
			if err := checkNameIsFree(endpoint, request.Node); err != nil {
				return nil, err
			}
			if err := admit(ctx, request.Node); err != nil {
				return nil, err
			}
			return authority.IssueCertificate(request.Node.Name, request.Node.Role, request.PublicKey)
		})
	transport.HandleJSON(endpoint, methodListKeyNodes, anyCaller,
		func(_ context.Context, peer transport.Peer, request enrollRequest) ([]transport.PeerInfo, error) {
			if peer.Role == wire.RoleUnenrolled {
				if err := authority.CheckJoinSecret(request.Node.Role, request.Secret); err != nil {
					return nil, err
				}
			}
			return endpoint.ListPeers(wire.RoleKey), nil
		})
}

// checkNameIsFree refuses a node that has the ID of a key node, whose entry it would
// overwrite in every directory. The controller knows only the key nodes that have
// announced themselves since the cluster was created or recovered.
func checkNameIsFree(endpoint *transport.Endpoint, node placement.Node) error {
	hasSameID := func(keyNode transport.PeerInfo) bool { return keyNode.ID == node.ID() }
	if slices.ContainsFunc(endpoint.ListPeers(wire.RoleKey), hasSameID) {
		return fmt.Errorf("the ID of %s node %q belongs to a key node; choose another name: %w", node.Role, node.Name, wire.ErrConflict)
	}
	return nil
}

func (n *instance) newEnrollRequest() enrollRequest {
	request := enrollRequest{Node: n.self, PublicKey: n.credentials.PublicKey()}
	if n.self.Role != wire.RoleKey { // a key node's secret is the authority's private key
		request.Secret = n.Token.Secret
	}
	return request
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
		ctx, n.endpoint.To(seed.ID), transport.LaneControl, methodListKeyNodes, n.newEnrollRequest())
	for _, keyNode := range keyNodes {
		if keyNode.ID != seed.ID && keyNode.ID != n.self.ID() {
			n.endpoint.SetPeer(keyNode)
		}
	}
	return err
}

// waitForCertificate retries until the node has a certificate or is refused.
func (n *instance) waitForCertificate(ctx context.Context) error {
	for {
		err := n.obtainCertificate(ctx)
		if err == nil {
			n.endpoint.Reconnect() // open connections are still known as unenrolled
			return nil
		}
		if !wire.IsTransient(err) || ctx.Err() != nil {
			return fmt.Errorf("join the cluster as %s node %s: %w", n.self.Role, n.self.Name, err)
		}
		n.Logger.Warn("waiting for a majority of key nodes to admit this node", "error", err)
		if errors.Is(err, wire.ErrOverloaded) {
			_ = wait.Sleep(ctx, seedRetryDelay)
		}
	}
}

func (n *instance) renewCertificate(ctx context.Context, interval time.Duration) {
	for wait.Sleep(ctx, interval) == nil {
		if err := n.obtainCertificate(ctx); err != nil && ctx.Err() == nil {
			n.Logger.Warn("certificate renewal failed", "expiry", n.credentials.Expiry(), "error", err)
		}
	}
}

func (n *instance) obtainCertificate(ctx context.Context) error {
	if n.self.Role == wire.RoleKey {
		authority, err := n.Token.Authority()
		if err != nil {
			return err
		}
		return authority.Certify(n.credentials)
	}
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	certificate, err := transport.CallJSON[[]byte](
		ctx, transport.NewLeaderClient(n.endpoint), transport.LaneControl, methodEnroll, n.newEnrollRequest())
	if err != nil {
		return err
	}
	return n.credentials.SetCertificate(certificate)
}
