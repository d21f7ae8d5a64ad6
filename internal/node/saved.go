package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

const (
	credentialsFileName = "credentials"
	saveRetryDelay      = 5 * time.Second
)

func (n *instance) getCredentialsPath() string {
	return filepath.Join(n.pinnedDataDirectory, credentialsFileName)
}

// startSavingCredentials loads the data directory's credentials, if the node has one,
// and keeps them current until stop is called.
func (n *instance) startSavingCredentials() (stop func(), _ error) {
	if n.DataDirectory == "" {
		return func() {}, nil
	}
	if isOwnFile, err := n.loadCredentials(); !isOwnFile {
		return func() {}, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var saving sync.WaitGroup
	loaded := n.credentials.GetTrust()
	saving.Go(func() { n.followTrust(ctx, loaded) })
	return func() {
		cancel()
		saving.Wait()
	}, nil
}

func (n *instance) readCredentials() (pki.Saved, error) {
	content, err := os.ReadFile(n.getCredentialsPath())
	if err != nil {
		return pki.Saved{}, err
	}
	return pki.ParseSaved(string(content))
}

// loadCredentials adopts what the data directory holds, and gives a storage node
// its identity key. It fails if they name another node, whose role may keep no file that
// this role would notice. It returns false alone if the file may be another cluster's,
// which the role then finds and reports.
func (n *instance) loadCredentials() (isOwnFile bool, _ error) {
	saved, err := n.readCredentials()
	hasPreviousOwner := n.findPreviousOwner() != ""
	switch {
	case errors.Is(err, wire.ErrCorrupt):
		n.Logger.Warn("the node starts without its damaged credentials file", "directory", n.DataDirectory)
	case errors.Is(err, fs.ErrNotExist):
	case hasPreviousOwner && n.credentials.ExtendAuthorities(saved.Authorities) == nil:
		// takeOverDataDirectory decides once the node can ask the controller.
		_, n.identityKey, _ = ed25519.GenerateKey(nil) // The system's random source never fails.
		return true, nil
	case err == nil && saved.Name != n.self.Name:
		return false, n.newOwnerError(saved.Name)
	case err != nil || n.credentials.ExtendAuthorities(saved.Authorities) != nil:
		n.Logger.Warn("the credentials file is unreadable or another cluster's", "directory", n.DataDirectory, "error", err)
		return false, nil
	}
	n.credentials.SetMembership(saved.Membership)
	if len(saved.IdentitySeed) == ed25519.SeedSize {
		n.identityKey = ed25519.NewKeyFromSeed(saved.IdentitySeed)
	} else if n.self.Role == wire.RoleStorage {
		_, n.identityKey, _ = ed25519.GenerateKey(nil) // The system's random source never fails.
		if err := n.saveCredentials(n.credentials.GetTrust()); err != nil {
			n.Logger.Warn("the node will need its join token at the next start", "error", err)
		}
	}
	return true, nil
}

func (n *instance) saveCredentials(trust *pki.Trust) error {
	saved := pki.Saved{Name: n.self.Name, Authorities: trust.GetAuthorities(), Membership: trust.Membership}
	if n.identityKey != nil {
		saved.IdentitySeed = n.identityKey.Seed()
	}
	encoded, err := saved.Encode()
	if err != nil {
		return err
	}
	return WritePrivateFile(n.getCredentialsPath(), []byte(encoded+"\n"))
}

// followTrust saves each snapshot after saved, including the last before ctx ends.
func (n *instance) followTrust(ctx context.Context, saved *pki.Trust) {
	for changed := saved.Replaced(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(saveRetryDelay):
		}
		current := n.credentials.GetTrust()
		if changed = current.Replaced(); current == saved || n.findPreviousOwner() != "" {
			continue
		}
		if err := n.saveCredentials(current); err != nil {
			n.Logger.Warn("saving the credentials file failed; retrying", "error", err)
		} else {
			saved = current
		}
	}
}
