package keyservice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Together these timeouts are shorter than one attempt to enroll.
const (
	gatewayProbeTimeout    = 2 * time.Second
	tokenUseArchiveTimeout = 2 * time.Second
)

// checkTokenUseIsFree refuses a gateway that presents a limited token while the process that
// last used one under the same name is running. Other roles have their own checks of the name.
func (c leaderCall) checkTokenUseIsFree(enrollment *state.EnrollNode) error {
	if enrollment.Role != wire.RoleGateway || !c.state.View().Credentials.IsTokenLimited(enrollment.TokenID) {
		return nil
	}
	node := wire.NewNodeID(enrollment.Name)
	use, found, err := c.state.GetTokenUse(node)
	if !found || use.Process.CertificateKey.Equal(enrollment.Process.CertificateKey) {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, gatewayProbeTimeout)
	defer cancel()
	if peer, err := c.Endpoint.Identify(ctx, wire.RoleGateway, use.Process.Address); err == nil && peer.ID == node {
		return fmt.Errorf("join token %s admits one process for each use, and gateway %q is running at %s; stop it first: %w",
			enrollment.TokenID, enrollment.Name, use.Process.Address, wire.ErrDenied)
	}
	return nil
}

// checkCallerHasTokenUse refuses a gateway whose use of a limited token has passed to another
// process, which happens if checkTokenUseIsFree could not reach it.
func (c leaderCall) checkCallerHasTokenUse() error {
	use, found, err := c.state.GetTokenUse(c.peer.ID)
	if found && !bytes.Equal(use.Process.CertificateKey, c.peer.CertificateKey[:]) {
		return fmt.Errorf("another process, at %s, has enrolled under this node's name with join token %s: %w",
			use.Process.Address, use.TokenID, wire.ErrDenied)
	}
	return err
}

// waitUntilTokenUseIsArchived keeps a recovery from returning a use to its token.
func (c leaderCall) waitUntilTokenUseIsArchived(node wire.NodeID) error {
	use, found, err := c.state.GetTokenUse(node)
	if !found || use.Sequence <= c.state.View().Archive.Sequence {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, tokenUseArchiveTimeout)
	defer cancel()
	if c.mirrors.isEnabled() {
		err = c.archiver.waitUntilStored(ctx, use.Sequence)
	} else {
		err = c.WaitForArchive(ctx, use.Sequence, tokenUseArchiveTimeout)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errNoKeyStorage
	}
	if err != nil {
		return fmt.Errorf("record the use of join token %s: %w", use.TokenID, err)
	}
	return nil
}
