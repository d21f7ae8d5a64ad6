package node

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ApproveAdminKey approves key in the name of the key node config.Name, whose seal
// store is store. It uses only config.Token and config.JoinAddresses otherwise, and
// is safe beside the running node. It also returns the cluster's authorities.
func ApproveAdminKey(ctx context.Context, config Config, store *seal.Store, key keyapi.AdminKeyRequest,
) (approval keyapi.AdminKeyApproval, authorities pki.AuthorityChain, err error) {
	identity, isInitialized := store.Identity()
	if !isInitialized || identity.Cluster != config.Token.Settings.ClusterID {
		return approval, nil, fmt.Errorf("the seal store is empty or not of cluster %s: %w", config.Token.Settings.ClusterID, wire.ErrInvalid)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	n := &instance{Config: config, self: placement.Node{Role: wire.RoleKey}}
	if n.credentials, err = config.Token.NewCredentials(config.Name); err != nil {
		return approval, nil, err
	}
	n.requirePinnedMembers(store)
	if _, err := n.credentials.ProveSigningKey(store, identity.SigningKey); err != nil {
		return approval, nil, err
	}
	n.endpoint = transport.NewEndpoint(transport.Config{Credentials: n.credentials})
	defer n.endpoint.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*enrollTimeout)
	defer n.background.Wait()
	defer cancel()
	n.addSeeds(ctx)
	n.background.Go(func() { n.followKeyNodes(ctx, func() bool { return false }) })
	if approval, err = keyclient.New(n.endpoint).ApproveAdminKey(ctx, key); wire.IsTransient(err) {
		err = fmt.Errorf("no key leader accepts this seal store as member %s; check --name and --join: %w", config.Name, err)
	}
	return approval, n.credentials.GetTrust().GetAuthorities(), err
}
