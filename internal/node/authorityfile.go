package node

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

// authorityFileTimeout bounds how long a repository outage delays the start of a node.
const authorityFileTimeout = 5 * time.Second

// adoptAuthorityFile keeps a node with a token from `init` and no saved authority from joining another cluster
// that was created from the revoked key token. The real cluster has then named its authority in the backup repository.
func (n *instance) adoptAuthorityFile(ctx context.Context) error {
	if n.credentials.GetTrust().GetGeneration() > 0 || n.Token.Settings.BackupRepository == "" {
		return nil
	}
	chain, err := readAuthorityFile(ctx, n.Token.Settings)
	class := repository.ClassifyError(err)
	if class == repository.ClassNone {
		err = n.adoptAuthority(chain)
	}
	switch {
	case err == nil || class == repository.ClassAbsent:
	case class != repository.ClassUnavailable && n.self.Role != wire.RoleKey:
		// The file exists only once the key token has been revoked or has expired.
		return fmt.Errorf("the authority file in the backup repository is unusable, so this node cannot tell the cluster from a copy; "+
			"give it a token from 'shredstore token create': %w", err)
	default:
		// A gateway needs no access to the repository, and no node's start may depend on its availability.
		// Key nodes must start in any case, since their leader rewrites the file and issues the other tokens.
		n.Logger.Warn("the node cannot read the backup repository, so it trusts the key nodes that answer, even if they were created from a copy of the key token; "+
			"give it a token from 'shredstore token create'", "error", err)
	}
	return nil
}

// readAuthorityFile returns after authorityFileTimeout even if a hung mount blocks the read.
func readAuthorityFile(ctx context.Context, settings wire.ClusterSettings) (pki.AuthorityChain, error) {
	files, err := repository.Open(settings.BackupRepository)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, authorityFileTimeout)
	defer cancel()
	var chain pki.AuthorityChain
	result := make(chan error, 1)
	go func() {
		var err error
		chain, err = repository.ReadAuthorities(ctx, files, settings.ClusterID)
		result <- err
	}()
	select {
	case err := <-result:
		return chain, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
