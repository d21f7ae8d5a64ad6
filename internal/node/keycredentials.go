package node

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const signingKeyPollInterval = 50 * time.Millisecond

// proveSigningKey makes a key node's handshakes prove the signing key that store
// now has. After a reset the last proof stays, until there is a new key.
func (n *instance) proveSigningKey(store *seal.Store) error {
	identity, isInitialized := store.Identity()
	if !isInitialized {
		return nil
	}
	isNew, err := n.credentials.ProveSigningKey(store, identity.SigningKey)
	if isNew {
		n.endpoint.Reconnect(wire.RoleKey)
		select {
		case n.proofChanges <- struct{}{}:
		default:
		}
	}
	return err
}

func (n *instance) requirePinnedMembers(store *seal.Store) {
	n.credentials.RequirePinnedMembers(store.GetSignersPin(), max(n.Token.Authorities.GetGeneration(), 0))
}

// startKeyCredentials lets a key node talk to the others without waiting for a
// quorum. Its tasks run until stop is called.
func (n *instance) startKeyCredentials(ctx context.Context, store *seal.Store) (stop func(), err error) {
	n.requirePinnedMembers(store)
	// Initial members that have not yet applied the first command know only generation 0.
	if rootAuthority, err := n.Token.Authority(); err == nil {
		if err := rootAuthority.Certify(n.credentials); err != nil {
			return nil, err
		}
	}
	_ = n.proveSigningKey(store) // The key service reports a store that cannot sign.
	n.endpoint.Reconnect(wire.AllRoles)
	// A member must start without a quorum, but a replacement needs one anyway.
	if identity, _ := store.Identity(); n.Key.Replaces != "" && identity.Incarnation == 0 {
		if err := n.retryUntilAdmitted(ctx, n.reserveName); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	n.background.Go(func() { n.announceKeyNode(ctx) })
	isStoreReleased := make(chan struct{})
	n.background.Go(func() { n.maintainCertificate(ctx) })
	n.background.Go(func() {
		defer close(isStoreReleased)
		for wait.Sleep(ctx, signingKeyPollInterval) == nil {
			_ = n.proveSigningKey(store)
		}
	})
	return func() {
		cancel()
		<-isStoreReleased
	}, nil
}

// reserveName proves that no removed node and no node of another role has this node's name.
func (n *instance) reserveName(ctx context.Context) error {
	if n.credentials.GetTrust().GetGeneration() == 0 {
		return n.controller.AdmitNode(ctx, n.self)
	}
	return n.obtainCertificate(ctx)
}

// announceKeyNode tells the controller this node's address. Other roles do so
// when they enroll.
func (n *instance) announceKeyNode(ctx context.Context) {
	if err := n.controller.AdmitNode(ctx, n.self); err != nil && ctx.Err() == nil {
		n.Logger.Error("the controller refused this node", "error", err)
	}
}
