package keyservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var errMirrorConflict = errors.New("the key service was rolled back, and the key archive's mirrors may have users that it lacks; recover with " +
	"'shredstore key-service recover' or, to give those users up, delete the directory " + mirrorapi.DirectoryName + " on each storage node")

// mirrorCheck is the result of comparing the state with the mirror on one storage node.
type mirrorCheck struct {
	state.Mirror
	archive.Content
	err error
}

func (c mirrorCheck) hasAgreed() bool { return c.err == nil && c.HasBase }

func (c mirrorCheck) hasDiverged() bool { return errors.Is(c.err, archive.ErrDiverged) }

func (c mirrorCheck) hasFailed() bool { return c.err != nil && !c.hasDiverged() }

type mirrorChecks []mirrorCheck

// findCheck returns nil if node has none.
func (c mirrorChecks) findCheck(node wire.NodeID) *mirrorCheck {
	if index := slices.IndexFunc(c, func(check mirrorCheck) bool { return check.Node == node }); index >= 0 {
		return &c[index]
	}
	return nil
}

// countPassed returns how many of nodes have a check that hasPassed accepts.
func (c mirrorChecks) countPassed(nodes []state.Mirror, hasPassed func(mirrorCheck) bool) (passedCount int) {
	for _, mirror := range nodes {
		if check := c.findCheck(mirror.Node); check != nil && hasPassed(*check) {
			passedCount++
		}
	}
	return passedCount
}

// checkMirrors runs check for each known storage node that isSelected accepts, unless it was removed.
func (s *mirrorSet) checkMirrors(ctx context.Context, isSelected func(wire.NodeID) bool,
	check func(context.Context, state.Mirror) (archive.Content, error),
) (checks mirrorChecks) {
	for _, peer := range s.term.Endpoint.ListPeers(wire.RoleStorage) {
		if !s.term.Endpoint.IsDenied(peer.ID) && isSelected(peer.ID) {
			checks = append(checks, mirrorCheck{Mirror: state.Mirror{Node: peer.ID, Address: peer.Address}})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, mirrorComparisonTimeout)
	defer cancel()
	var listings sync.WaitGroup
	for index := range checks {
		listings.Go(func() { checks[index].Content, checks[index].err = check(ctx, checks[index].Mirror) })
	}
	listings.Wait()
	return checks
}

func (s *mirrorSet) newArchiveSource() archive.Source {
	source := s.term.newArchiveSource()
	source.Buffer, source.IsMirror = s.term.machine.unmirrored, true
	return source
}

func (s *mirrorSet) checkAncestry(ctx context.Context, mirror state.Mirror) (archive.Content, error) {
	return s.openMirror(mirror.Node).CheckAncestry(ctx, s.newArchiveSource())
}

// resolveDivergence fails from the first check that finds a diverged mirror until an operator has emptied or removed each.
// The state lists them, so that neither their absence nor another leader ends the conflict.
func (c *mirrorComparison) resolveDivergence(ctx context.Context, checks mirrorChecks) error {
	var diverged []state.Mirror
	var addresses []string
	hasAnswer := false
	for _, check := range checks {
		isRecorded := slices.ContainsFunc(c.diverged, func(mirror state.Mirror) bool { return mirror.Node == check.Node })
		if check.hasDiverged() || (isRecorded && (check.err != nil || check.HasFiles)) {
			diverged, addresses = append(diverged, check.Mirror), append(addresses, check.Address)
			hasAnswer = hasAnswer || !check.hasFailed()
		}
	}
	if len(diverged) > 0 {
		c.hasAgreeingCopy.Store(false)
	}
	switch err := c.recordDivergence(ctx, diverged); {
	case hasAnswer:
		return errors.Join(fmt.Errorf("%w; the newer mirrors are at %s", errMirrorConflict, strings.Join(addresses, ", ")), err)
	case err != nil || len(diverged) == 0:
		return err
	}
	// The term serves meanwhile, because those storage nodes may have to enroll.
	return fmt.Errorf("the key service was rolled back, and the newer mirrors at %s do not answer; start their storage nodes or, "+
		"if they are lost, run 'shredstore key-service recover --storage-lost': %w", strings.Join(addresses, ", "), wire.ErrUnavailable)
}

func (c *mirrorComparison) recordDivergence(ctx context.Context, diverged []state.Mirror) error {
	if len(diverged) == 0 && len(c.diverged) > 0 {
		if err := c.term.skipPositions(ctx); err != nil {
			return err
		}
	}
	c.diverged = diverged
	view := c.term.state.View()
	recorded := view.Archive.DivergedMirrors
	isRecorded := len(recorded) == len(diverged) && !slices.ContainsFunc(diverged, func(mirror state.Mirror) bool { return !slices.Contains(recorded, mirror) })
	if isRecorded || view.Version < wire.ClusterVersion6 {
		return nil
	}
	_, err := c.term.propose(ctx, &state.RecordDivergedMirrors{Mirrors: diverged})
	return err
}
