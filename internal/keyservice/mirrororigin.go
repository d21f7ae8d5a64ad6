package keyservice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// After a recovery, the leader repeats each storage node's archive.Archive.CheckOrigin: at agreedOriginInterval if it has
// passed, since the node may return with another disk, and otherwise at originCheckInterval.
const originCheckInterval, agreedOriginInterval = 5 * time.Second, 10 * time.Minute

var errOutdatedRecovery = errors.New("the last recovery read an outdated archive; stop the key nodes and run 'shredstore key-service recover' " +
	"again with --mirror or, to give up the newer changes, delete the directory " + mirrorapi.DirectoryName + " on each storage node")

// pendingOriginAdvice needs the key nodes' hosts and no access key, because any key of the recovered state may have been revoked.
const pendingOriginAdvice = "start the storage nodes or, if they are lost, stop the key nodes and run 'shredstore key-service recover' again with --storage-lost"

// needsOriginComparison is false from the first mirror generation of an incarnation, which follows a successful compareOrigin.
func needsOriginComparison(view *state.View) bool {
	return view.Archive.IsOriginUnverified && view.Archive.Mirrors.Generation < view.GetFirstMirrorGeneration()
}

// checkOriginVerified fails while a mirror may have changes that the last recovery lacked.
func (c *mirrorComparison) checkOriginVerified() error {
	if !c.hasSucceeded() && needsOriginComparison(c.term.state.View()) {
		return fmt.Errorf("the recovered key service has not read the key archive's mirrors; %s: %w", pendingOriginAdvice, wire.ErrUnavailable)
	}
	return nil
}

// waitUntilOriginVerified returns false if the term ends first. No erasure may advance before: an overdue one would destroy
// the seal keys that open a newer mirror, for a receipt that no gateway could fetch.
func (c *mirrorComparison) waitUntilOriginVerified() bool {
	return c.changed.waitUntil(c.term.ctx, driver.NoTimeout, func() bool { return c.checkOriginVerified() == nil })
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
	checks := c.term.mirrors.checkOrigins(ctx, view, func(wire.NodeID) bool { return true })
	checks = c.unenrolled.completeChecks(checks)
	for _, check := range checks {
		switch {
		case errors.Is(check.err, archive.ErrBeyondOrigin):
			return fmt.Errorf("%w; mirror %s: %w", errOutdatedRecovery, check.Address, check.err)
		case check.err != nil:
			if failedCount++; firstErr == nil {
				firstErr = fmt.Errorf("%s: %w", check.Address, check.err)
			}
		case check.HasBase && slices.Contains(named, check.Node):
			currentCount++
		}
	}
	// Without a majority of the named mirrors, all storage nodes but one include a majority of any three.
	if currentCount >= record.Majority() || failedCount == 0 || (failedCount == 1 && len(checks) > 2) {
		return nil
	}
	return fmt.Errorf("the last recovery read too few of the key archive's mirrors, which may have changes that it lacks, and %d storage nodes "+
		"have not answered; %s: %w: %w", failedCount, pendingOriginAdvice, wire.ErrUnavailable, firstErr)
}

// registerStorageNodes adds the archived storage nodes to the peers, since a rebuilt controller names only those that run.
func (c *mirrorComparison) registerStorageNodes(view *state.View) error {
	for _, mirror := range slices.Concat(view.Archive.Mirrors.Nodes, view.Archive.DivergedMirrors) {
		c.term.mirrors.registerPeer(mirror)
	}
	nodes, err := c.term.listArchivedStorageNodes()
	for _, node := range nodes {
		c.term.mirrors.registerPeer(state.Mirror{Node: node.ID(), Address: node.Address})
	}
	return err
}

func (t *term) listArchivedStorageNodes() ([]placement.Node, error) {
	saved, err := t.state.GetControllerState()
	if err != nil || t.ListStorageNodes == nil {
		return nil, err
	}
	return t.ListStorageNodes(saved.Document), nil
}

func (s *mirrorSet) checkOrigins(ctx context.Context, view *state.View, isSelected func(wire.NodeID) bool) mirrorChecks {
	return s.checkMirrors(ctx, isSelected, func(ctx context.Context, mirror state.Mirror) (archive.Content, error) {
		content, err := s.openMirror(mirror.Node).CheckOrigin(ctx, view)
		if errors.Is(err, wire.ErrUnavailable) && view.Version < wire.ClusterVersion5 && s.predatesMirrors(ctx, mirror) {
			return content, nil
		}
		return content, err
	})
}

// predatesMirrors reports whether node runs a release without mirrors, which it could not after wire.ClusterVersion5.
func (s *mirrorSet) predatesMirrors(ctx context.Context, node state.Mirror) bool {
	peer, version, err := s.term.Endpoint.IdentifyWithVersion(ctx, wire.RoleStorage, node.Address)
	return err == nil && peer.ID == node.Node && version < wire.ClusterVersion5
}

// watchOrigins keeps newerAddresses current. It finds the mirrors that compareOrigin did not wait for. The key
// service keeps serving, because it may have acknowledged changes that a second recovery would lose.
func (s *mirrorSet) watchOrigins() {
	agreedAt, newer := map[wire.NodeID]time.Time{}, map[wire.NodeID]string{}
	isDue := func(node wire.NodeID) bool { return time.Since(agreedAt[node]) >= agreedOriginInterval }
	for waitForEvent(s.term.ctx, originCheckInterval, nil) {
		view := s.term.state.View()
		if view.Archive.OriginIncarnation == 0 || !s.isEnabled() || !s.term.mirrorComparison.hasSucceeded() {
			continue
		}
		for _, check := range s.checkOrigins(s.term.ctx, view, isDue) {
			if check.err == nil {
				agreedAt[check.Node] = time.Now()
				delete(newer, check.Node)
			} else if errors.Is(check.err, archive.ErrBeyondOrigin) {
				newer[check.Node] = check.Address
			}
		}
		maps.DeleteFunc(newer, func(node wire.NodeID, _ string) bool { return s.term.Endpoint.IsDenied(node) })
		s.newerAddresses.Store(new(slices.Sorted(maps.Values(newer))))
	}
}

// emptyMirror deletes every file on node, if this history has all their commands. Files beyond the last recovery are only logged.
func (s *mirrorSet) emptyMirror(ctx context.Context, node wire.NodeID) error {
	mirror := s.openMirror(node)
	_, err := mirror.CheckOrigin(ctx, s.term.state.View())
	if errors.Is(err, archive.ErrBeyondOrigin) {
		s.term.Logger.Warn("a former mirror of the key archive keeps its files", "node", node, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	if _, err := mirror.CheckAncestry(ctx, s.newArchiveSource()); err != nil {
		return s.reportDivergence(err)
	}
	return mirrors.DeleteAll(ctx, mirror.Repository)
}
