package keyservice

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

// The tokens from `init` trust every cluster that is created from their key token. Once that token is
// no longer valid, the leader names this cluster's authority in the backup repository, where new nodes read it.

// authorityFileCheckInterval bounds how long a replaced repository lacks the file.
const authorityFileCheckInterval = time.Minute

// authorityFile is a term's knowledge of the file of repository.WriteAuthorities.
type authorityFile struct {
	isStored atomic.Bool
	checked  signal
}

// maintainAuthorityFile does not use the root, so a hung repository need not delay the end of the term.
func (t *term) maintainAuthorityFile() {
	for delay := authorityCheckInterval; t.Settings.BackupRepository != "" && waitForEvent(t.ctx, delay, nil); {
		credentials := &t.state.View().Credentials
		if credentials.Authorities.GetGeneration() < pki.AcceptedGenerationCount || credentials.GetInitialKeyTokenID(t.scheduler.GetWallTime()) != "" {
			continue
		}
		err := t.storeAuthorityFile(credentials.Authorities[:pki.AcceptedGenerationCount+1])
		t.reportProblem(t.ctx, "name the authority in the backup repository", err)
		t.authorityFile.isStored.Store(err == nil)
		t.authorityFile.checked.Broadcast()
		if delay = authorityFileCheckInterval; err != nil {
			delay = tailCheckInterval
		}
	}
}

func (t *term) storeAuthorityFile(chain pki.AuthorityChain) error {
	cluster := t.Settings.ClusterID
	files, err := repository.OpenCluster(t.Settings.BackupRepository, cluster)
	if err != nil {
		return err
	}
	stored, err := repository.ReadAuthorities(t.ctx, files, cluster)
	if errors.Is(err, wire.ErrNotFound) || errors.Is(err, wire.ErrCorrupt) {
		return repository.WriteAuthorities(t.ctx, files, cluster, chain)
	}
	if err == nil && !slices.EqualFunc(stored, chain, bytes.Equal) {
		return fmt.Errorf("the repository names another cluster that was created from the same key token: %w", wire.ErrConflict)
	}
	return err
}

func (c leaderCall) waitForAuthorityFile() error {
	if c.Settings.BackupRepository == "" || c.authorityFile.checked.waitUntil(c.ctx, changeArchiveTimeout, c.authorityFile.isStored.Load) {
		return nil
	}
	return fmt.Errorf("the token is revoked, but the backup repository does not show that to new nodes yet; repeat it: %w", wire.ErrOverloaded)
}
