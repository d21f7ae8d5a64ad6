package keyservice

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// generationInterval is the least time between two generations, in which every
	// node that is up learns of the first and renews its certificate.
	generationInterval     = 15 * time.Second
	authorityCheckInterval = 200 * time.Millisecond
	authorityKeyLabel      = "shredstore authority key v1"
)

// deriveAuthoritySeed returns the private key of a generation after 0. No disk holds
// it, and a recovery from any archive yields it again.
func (t *term) deriveAuthoritySeed(generation int) []byte {
	seed := t.unlocked.SubjectKey().Sum(authorityKeyLabel, []byte(strconv.Itoa(generation)))
	return seed[:]
}

// openAuthority returns the newest generation of chain.
func (t *term) openAuthority(chain pki.AuthorityChain) (*pki.Authority, error) {
	generation := chain.GetGeneration()
	if generation == 0 {
		return t.Token.Authority()
	}
	return pki.OpenAuthority(chain[generation], t.deriveAuthoritySeed(generation))
}

func (t *term) addGeneration(chain pki.AuthorityChain) (pki.AuthorityChain, error) {
	current, err := t.openAuthority(chain)
	if err != nil {
		return nil, err
	}
	next, err := current.CertifySuccessor(len(chain), t.deriveAuthoritySeed(len(chain)))
	return append(slices.Clip(chain), next), err
}

func (t *term) maintainAuthority() {
	for isLeading := t.Token.Secret != nil && t.logic.WaitForMinVersion(); isLeading; isLeading = waitForEvent(t.ctx, authorityCheckInterval, nil) {
		t.reportProblem(t.ctx, "rotate the authority", t.advanceAuthority())
	}
}

// advanceAuthority commits the next step toward the target generation, if one is due.
func (t *term) advanceAuthority() (err error) {
	view, now := t.state.View(), t.scheduler.GetWallTime().UTC()
	chain := view.Credentials.Authorities
	switch trust := t.Endpoint.GetCredentials().GetTrust(); {
	case chain == nil:
		return t.initializeCredentials(now)
	case trust.GetGeneration() > chain.GetGeneration():
		// A recovery lost generations that other nodes know. Their keys are derived again.
		chain = trust.GetAuthorities()
	case chain.GetGeneration() >= view.Credentials.TargetGeneration || now.Sub(view.Credentials.ExtendedAt).Abs() < generationInterval:
		return nil
	default:
		if chain, err = t.addGeneration(chain); err != nil {
			return err
		}
		t.Logger.Info("rotating the authority", "generation", chain.GetGeneration())
	}
	_, err = t.propose(t.ctx, &state.ExtendAuthorities{Authorities: chain, Time: now})
	return err
}

// initializeCredentials ends generation 0 at once in a new cluster, where only the
// members have used it. An upgraded cluster accepts it until RetireLegacyTokens.
func (t *term) initializeCredentials(now time.Time) (err error) {
	initial := state.Credentials{
		Authorities: pki.AuthorityChain{t.Token.AuthorityCertificate}, TargetGeneration: pki.AcceptedGenerationCount,
		ExtendedAt: now, Tokens: t.Token.ListInitialTokens(),
	}
	if t.Token.IsLegacy {
		initial.TargetGeneration, initial.LegacyAccessKeyID = 1, t.Token.InitialAccessKey.ID
	}
	for initial.Authorities.GetGeneration() < initial.TargetGeneration {
		if initial.Authorities, err = t.addGeneration(initial.Authorities); err != nil {
			return fmt.Errorf("a key node must lead once with the key token from init: %w", err)
		}
	}
	_, err = t.propose(t.ctx, &state.InitializeCredentials{Credentials: initial})
	return err
}

// getCredentials fails with wire.ErrUnavailable until they are initialized.
func (t *term) getCredentials() (*state.Credentials, error) {
	view := t.state.View()
	if view.Credentials.Authorities == nil {
		return nil, fmt.Errorf("the key leader has not recorded the join tokens yet: %w", wire.ErrUnavailable)
	}
	return &view.Credentials, nil
}

func (t *term) getAuthorityStatus() keyapi.AuthorityStatus {
	credentials := t.state.View().Credentials
	return keyapi.AuthorityStatus{Generation: credentials.Authorities.GetGeneration(), TargetGeneration: credentials.TargetGeneration}
}

// rotateAuthority replaces every accepted generation, unless a rotation is in progress.
func (c leaderCall) rotateAuthority(mustStart bool) (keyapi.AuthorityStatus, error) {
	_, err := c.getCredentials()
	if status := c.getAuthorityStatus(); err == nil && mustStart && status.Generation >= status.TargetGeneration {
		_, err = c.propose(c.ctx, &state.ExtendAuthorities{TargetGeneration: status.Generation + pki.AcceptedGenerationCount})
	}
	return c.getAuthorityStatus(), err
}
