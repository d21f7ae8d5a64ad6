package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// surveyTimeout bounds how long silent key nodes delay the start of a node with a token from `init`.
const surveyTimeout = 3 * time.Second

// surveyAnswer is the authority that the key node at address has presented, or nil.
type surveyAnswer struct {
	address string
	chain   pki.AuthorityChain
}

// adoptSurveyedAuthority keeps a node that still trusts generation 0 from joining the first key node that answers,
// which may belong to another cluster that was created from the key token. It asks every key node of the token, and adopts
// the only authority that it has seen, since key nodes may have moved or may not run yet. It fails if it has seen several,
// because the other cluster may have most of the addresses.
//
// endpointConfig is that of the node's own endpoint.
func (n *instance) adoptSurveyedAuthority(ctx context.Context, endpointConfig transport.Config) error {
	if n.self.Role == wire.RoleKey || n.credentials.GetTrust().GetGeneration() > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	keyNodes := n.Token.Settings.KeyNodes
	answers := make(chan surveyAnswer, len(keyNodes))
	for _, keyNode := range keyNodes {
		go func() {
			answers <- surveyAnswer{keyNode.Address, n.readAuthorityAt(ctx, endpointConfig, keyNode.Address)}
		}()
	}
	// Generation 1 is a cluster's own key, so it names the cluster.
	addressesByCluster := map[string][]string{}
	var last surveyAnswer
	for range keyNodes {
		answer := <-answers
		if answer.chain.GetGeneration() < 1 {
			continue
		}
		last = answer
		cluster := string(answer.chain[1])
		addressesByCluster[cluster] = append(addressesByCluster[cluster], answer.address)
	}
	if len(addressesByCluster) > 1 {
		return fmt.Errorf("the key nodes at %v belong to different clusters that were created from one key token; "+
			"give this node a token from 'shredstore token create': %w", slices.Collect(maps.Values(addressesByCluster)), wire.ErrConflict)
	}
	return n.adoptAuthority(last.chain)
}

// readAuthorityAt uses credentials of its own, because a handshake makes them adopt the peer's authority.
// It returns generation 0 alone if no key node answers.
func (n *instance) readAuthorityAt(ctx context.Context, config transport.Config, address string) pki.AuthorityChain {
	var err error
	if config.Credentials, err = n.Token.NewCredentials(n.self.Name); err != nil {
		return nil
	}
	endpoint := transport.NewEndpoint(config)
	defer endpoint.Close()
	_, _ = endpoint.Identify(ctx, wire.RoleKey, address) // A key node without a current certificate still presents the chain.
	return config.Credentials.GetTrust().GetAuthorities()
}

// adoptAuthority makes the node accept no cluster but that of chain, unless chain is empty.
func (n *instance) adoptAuthority(chain pki.AuthorityChain) error {
	if len(chain) == 0 {
		return nil
	}
	err := n.credentials.ExtendAuthorities(chain)
	if err == nil {
		n.Token.Authorities = n.credentials.GetTrust().GetAuthorities()
	}
	return err
}
