package keyservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var errOutdatedRecovery = errors.New("the last recovery read an outdated archive; stop the key nodes and run 'shredstore key-service recover' " +
	"again with --mirror or, to give up the newer changes, delete the directory " + mirrorapi.DirectoryName + " on each storage node")

// originCheck is the result of archive.Archive.CheckOrigin on one storage node.
type originCheck struct {
	state.Mirror
	hasBase bool
	err     error
}

// needsOriginComparison is false from the first mirror generation of an incarnation, which follows a successful compareOrigin.
func needsOriginComparison(view *state.View) bool {
	return view.Archive.IsOriginUnverified && view.Archive.Mirrors.Generation < view.GetFirstMirrorGeneration()
}

// checkOriginVerified fails while a mirror may have an erasure request that view lacks, so that no key may be served.
func (c *mirrorComparison) checkOriginVerified(view *state.View) error {
	if needsOriginComparison(view) && !c.hasSucceeded() {
		return fmt.Errorf("the recovered key service has not read the key archive's mirrors; start the storage nodes: %w", wire.ErrUnavailable)
	}
	return nil
}

// compareOrigin does the part of a recovery that stopped storage nodes prevented: it checks that no mirror has
// changes beyond the recovered state. It asks every storage node, because that state may name former mirrors.
func (c *mirrorComparison) compareOrigin(ctx context.Context, view *state.View) error {
	if err := c.registerStorageNodes(view); err != nil {
		return err
	}
	record := &view.Archive.Mirrors
	named := listMirrorNodes(record.MirrorPlan)
	var currentCount, failedCount int
	var firstErr error
	checks := c.checkOrigins(ctx, view)
	for _, check := range checks {
		switch {
		case errors.Is(check.err, archive.ErrBeyondOrigin):
			return fmt.Errorf("%w; mirror %s: %w", errOutdatedRecovery, check.Address, check.err)
		case check.err != nil:
			if failedCount++; firstErr == nil {
				firstErr = fmt.Errorf("%s: %w", check.Address, check.err)
			}
		case check.hasBase && slices.Contains(named, check.Node):
			currentCount++
		}
	}
	// Without a majority of the named mirrors, all storage nodes but one include a majority of any three.
	if currentCount >= record.Majority() || failedCount == 0 || (failedCount == 1 && len(checks) > 2) {
		return nil
	}
	return fmt.Errorf("the last recovery read too few of the key archive's mirrors, which may have changes that it lacks, and %d storage nodes "+
		"have not answered; start them, or remove those that are lost: %w: %w", failedCount, wire.ErrUnavailable, firstErr)
}

// registerStorageNodes adds the archived storage nodes to the peers, since a rebuilt controller names only those that run.
func (c *mirrorComparison) registerStorageNodes(view *state.View) error {
	for _, mirror := range view.Archive.Mirrors.Nodes {
		c.term.mirrors.registerPeer(mirror)
	}
	saved, err := c.term.state.GetControllerState()
	if err != nil || c.term.ListStorageNodes == nil {
		return err
	}
	for _, node := range c.term.ListStorageNodes(saved.Document) {
		c.term.mirrors.registerPeer(state.Mirror{Node: node.ID(), Address: node.Address})
	}
	return nil
}

// checkOrigins returns a result for each known storage node, unless it was removed.
func (c *mirrorComparison) checkOrigins(ctx context.Context, view *state.View) []originCheck {
	var checks []originCheck
	for _, peer := range c.term.Endpoint.ListPeers(wire.RoleStorage) {
		if !c.term.Endpoint.IsDenied(peer.ID) {
			checks = append(checks, originCheck{Mirror: state.Mirror{Node: peer.ID, Address: peer.Address}})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, mirrorComparisonTimeout)
	defer cancel()
	var listings sync.WaitGroup
	for index := range checks {
		check := &checks[index]
		listings.Go(func() { check.hasBase, check.err = c.term.mirrors.openMirror(check.Node).CheckOrigin(ctx, view) })
	}
	listings.Wait()
	return checks
}

// emptyMirror deletes every file on node. If some are beyond the last recovery, it logs that and deletes none.
func (s *mirrorSet) emptyMirror(ctx context.Context, node wire.NodeID) error {
	mirror := s.openMirror(node)
	_, err := mirror.CheckOrigin(ctx, s.term.state.View())
	if errors.Is(err, archive.ErrBeyondOrigin) {
		s.term.Logger.Warn("a former mirror of the key archive keeps its files", "node", node, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	return mirrors.DeleteAll(ctx, mirror.Repository)
}
