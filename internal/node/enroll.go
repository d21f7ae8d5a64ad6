package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// certificateRenewalAge leaves many attempts before a certificate expires.
	certificateRenewalAge = pki.CertificateLifetime / 60
	// authorityPollInterval is a fifth of the least time between two generations.
	authorityPollInterval = 3 * time.Second
	enrollTimeout         = 5 * time.Second
	seedRetryDelay        = time.Second
)

// admitNode records an enrolling node with the controller. It refuses another role
// under the ID of a key node, whose entry it would overwrite in every directory. The
// controller knows only the key nodes that have announced themselves since the
// cluster was created or recovered.
func (n *instance) admitNode(ctx context.Context, node placement.Node) error {
	if err := validateNamedAddress(wire.NamedAddress{Name: node.Name, Address: node.Address}); err != nil {
		return err
	}
	hasSameID := func(keyNode transport.PeerInfo) bool { return keyNode.ID == node.ID() }
	if node.Role != wire.RoleKey && slices.ContainsFunc(n.endpoint.ListPeers(wire.RoleKey), hasSameID) {
		return fmt.Errorf("the ID of %s node %q belongs to a key node; choose another name: %w", node.Role, node.Name, wire.ErrConflict)
	}
	return n.controller.AdmitNode(ctx, node)
}

// retryUntilAdmitted repeats attempt until it succeeds or is refused.
func (n *instance) retryUntilAdmitted(ctx context.Context, attempt func(context.Context) error) error {
	defer n.readiness.admissionError.Store(nil)
	for {
		trust := n.credentials.GetTrust()
		err := n.attemptUnderTrust(ctx, trust, attempt)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !wire.IsTransient(err) && !errors.Is(err, wire.ErrStale):
			return fmt.Errorf("join the cluster as %s node %s: %w", n.self.Role, n.self.Name, err)
		case trust == n.credentials.GetTrust():
			n.readiness.admissionError.Store(&err)
			n.Logger.Warn("waiting for a majority of key nodes to admit this node", "error", err)
			if !errors.Is(err, wire.ErrUnavailable) {
				_ = wait.Sleep(ctx, seedRetryDelay)
			}
		}
	}
}

// attemptUnderTrust ends attempt early if trust is replaced, which may change what to ask for.
func (n *instance) attemptUnderTrust(ctx context.Context, trust *pki.Trust, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	go func() {
		select {
		case <-trust.Replaced():
			cancel()
		case <-ctx.Done():
		}
	}()
	return attempt(ctx)
}

func (n *instance) needsCertificate() bool {
	status := n.credentials.GetCertificateStatus()
	return status.Role == wire.RoleUnenrolled || !status.IsCurrent || (status.Role == wire.RoleCandidate && n.credentials.IsMember()) ||
		time.Until(status.ExpiresAt) < pki.CertificateLifetime-certificateRenewalAge
}

// maintainCertificate renews the certificate as it ages, as the authority rotates and as key nodes are replaced.
func (n *instance) maintainCertificate(ctx context.Context) {
	for ctx.Err() == nil {
		trust := n.credentials.GetTrust()
		if n.needsCertificate() || n.lacksRevokedKeys(ctx) {
			err := n.attemptUnderTrust(ctx, trust, n.obtainCertificate)
			if err != nil && ctx.Err() == nil && trust == n.credentials.GetTrust() {
				n.Logger.Warn("the node could not obtain a certificate and will try again", "error", err)
			}
			if errors.Is(err, wire.ErrUnavailable) { // That attempt has waited already.
				continue
			}
		} else if !n.credentials.IsMember() {
			_ = n.fetchAuthorities(ctx) // A handshake tells of a new generation too.
		}
		select {
		case <-ctx.Done():
		case <-trust.Replaced():
		case <-n.proofChanges:
		case <-time.After(authorityPollInterval):
		}
	}
}

// obtainCertificate reconnects if peers have so far known the node under another role.
func (n *instance) obtainCertificate(ctx context.Context) (err error) {
	previousRole := n.credentials.GetCertificateStatus().Role
	switch rootAuthority, authorityErr := n.Token.Authority(); {
	case authorityErr == nil && n.credentials.GetTrust().GetGeneration() == 0:
		err = rootAuthority.Certify(n.credentials)
	default:
		disk := keyclient.StorageDisk{IdentityKey: n.identityKey}
		disk.HasMirror = n.self.Role == wire.RoleStorage && keymirror.MayExist(n.Environment.FS, n.pinnedDataDirectory)
		err = keyclient.New(n.endpoint).Enroll(ctx, n.Token, n.self, disk)
	}
	if err == nil && n.credentials.GetCertificateStatus().Role != previousRole {
		n.endpoint.Reconnect(wire.AllRoles)
	}
	if err == nil && n.self.Role == wire.RoleStorage {
		return n.takeOverDataDirectory(ctx)
	}
	return err
}
