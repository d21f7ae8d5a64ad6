package keyservice

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// mirrorComparisonTimeout bounds the wait for the members' reports, and for the mirrors' listings.
const mirrorComparisonTimeout = 4 * time.Second

var errMirrorConflict = errors.New("every key node was rolled back, and the key archive's mirrors may have users that they lack; recover with " +
	"'shredstore key-service recover' or, to give those users up, delete the directory " + mirrorapi.DirectoryName + " on each storage node")

// mirrorComparison decides, after a restart of all key nodes, whether the state has every user that was acknowledged
// on the mirrors' account. The repository cannot show that, nor that it was current in a recovery that read too few mirrors.
// Until it has succeeded, the term writes neither the repository nor a mirror, so no seal key is destroyed and no
// rolled-back history overtakes the real one.
type mirrorComparison struct {
	term *term
	// changed covers generations and result.
	changed signal
	// result is that of the last attempt, or nil before the first has ended.
	result atomic.Pointer[error]
	// unenrolled are the storage nodes that wait for compareOrigin.
	unenrolled unenrolledNodes

	mutex sync.Mutex
	// generations has the erasure.Report.MirrorGeneration of each seal store that has reported.
	generations map[receipt.PublicKey]uint64
}

func (c *mirrorComparison) observeReport(report erasure.Report) {
	if c.hasSucceeded() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.generations == nil {
		c.generations = map[receipt.PublicKey]uint64{}
	}
	c.generations[report.SigningKey] = report.MirrorGeneration
	c.changed.Broadcast()
}

func (c *mirrorComparison) start() {
	if c.term.machine.unmirrored == nil || c.term.replica.logic.IsHistoryVerified.Load() {
		c.result.Store(new(error))
		return
	}
	c.term.logic.Go(func() {
		c.term.retryUntilDone("compare the state with the key archive's mirrors", func() error {
			err := c.compareHistory(c.term.ctx)
			c.term.archiver.updateStatus(func() {
				if c.term.archiver.mirrorConflict = ""; errors.Is(err, errMirrorConflict) || errors.Is(err, errOutdatedRecovery) {
					c.term.archiver.mirrorConflict = err.Error()
				}
			})
			c.result.Store(&err)
			c.changed.Broadcast()
			return err
		})
	})
}

func (c *mirrorComparison) hasSucceeded() bool {
	result := c.result.Load()
	return result != nil && *result == nil
}

// waitForResult returns the result of the last attempt, once there is one.
func (c *mirrorComparison) waitForResult(ctx context.Context) error {
	if !c.changed.waitUntil(ctx, 3*mirrorComparisonTimeout, func() bool { return c.result.Load() != nil }) {
		return fmt.Errorf("the state has not been compared with the mirrors: %w", wire.ErrUnavailable)
	}
	return *c.result.Load()
}

// findMarkedGeneration returns the largest reported generation, and whether a majority of the members has reported.
func (c *mirrorComparison) findMarkedGeneration() (generation uint64, hasMajority bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view, reportCount := c.term.state.View(), 0
	for _, member := range view.ListParticipants() {
		if reported, exists := c.generations[member.Signer.PublicKey]; exists {
			generation, reportCount = max(generation, reported), reportCount+1
		}
	}
	return generation, reportCount >= view.Majority()
}

func (c *mirrorComparison) compareHistory(ctx context.Context) error {
	var marked uint64
	hasMajority, isVerified := false, &c.term.replica.logic.IsHistoryVerified
	c.changed.waitUntil(ctx, mirrorComparisonTimeout, func() bool {
		marked, hasMajority = c.findMarkedGeneration()
		return hasMajority || isVerified.Load()
	})
	view := c.term.state.View()
	record := &view.Archive.Mirrors
	switch {
	case isVerified.Load():
		return nil
	case !hasMajority:
		return fmt.Errorf("fewer than %d seal stores have reported their mirror generation: %w", view.Majority(), wire.ErrUnavailable)
	case marked < max(record.Generation, view.GetFirstMirrorGeneration()):
		// A later generation has every user of the marked one, and a recovery has checked those of earlier incarnations.
		if needsOriginComparison(view) {
			return c.compareOrigin(ctx, view)
		}
		return nil
	case marked == record.Generation:
		return c.checkMirrors(ctx, record.Nodes, record.Majority(), func(mirror archive.Archive, ctx context.Context) error {
			source := c.term.newArchiveSource()
			source.Buffer, source.IsMirror = c.term.machine.unmirrored, true
			return mirror.CheckAncestry(ctx, source)
		})
	}
	// Only a committed generation is marked, so the state was rolled back. Emptying every mirror accepts that.
	nodes := record.Nodes
	if len(nodes) == 0 {
		for _, node := range mirrors.ChooseNodes(nil, c.term.Storage.ListPartitions(), func(wire.NodeID) bool { return false }) {
			nodes = append(nodes, state.Mirror{Node: node})
		}
	}
	if err := c.checkMirrors(ctx, nodes, max(len(nodes), 1), archive.Archive.CheckEmpty); err != nil {
		return err
	}
	if view.Version < wire.ClusterVersion5 {
		return fmt.Errorf("cluster version %d cannot record mirror generation %d: %w", view.Version, marked+1, wire.ErrUnavailable)
	}
	_, err := c.term.logic.Propose(ctx, &state.RecordMirrors{MirrorPlan: record.MirrorPlan, PreviousGeneration: record.Generation, Generation: marked + 1})
	return err
}

// checkMirrors returns nil if minCount of nodes pass check or were removed, and errMirrorConflict if one has diverged.
func (c *mirrorComparison) checkMirrors(ctx context.Context, nodes []state.Mirror, minCount int, check func(archive.Archive, context.Context) error) error {
	listingCtx, cancel := context.WithTimeout(ctx, mirrorComparisonTimeout)
	defer cancel()
	var passedCount atomic.Int64
	var hasDiverged atomic.Bool
	var listings sync.WaitGroup
	for _, mirror := range nodes {
		listings.Go(func() {
			var err error
			if !c.term.Endpoint.IsDenied(mirror.Node) {
				c.term.mirrors.registerPeer(mirror)
				err = check(c.term.mirrors.openMirror(mirror.Node), listingCtx)
			}
			if err == nil {
				passedCount.Add(1)
			} else if errors.Is(err, archive.ErrDiverged) {
				hasDiverged.Store(true)
			}
		})
	}
	listings.Wait()
	// A deposed leader also finds generations and commands that it lacks.
	switch err := c.term.confirmLeadership(ctx); {
	case err != nil:
		return err
	case hasDiverged.Load():
		return errMirrorConflict
	case int(passedCount.Load()) < minCount:
		return fmt.Errorf("every key node has restarted, and the key archive's mirrors may have users that the repository lacks, but only %d of the "+
			"required %d have answered; start their storage nodes, or remove those that are lost: %w", passedCount.Load(), minCount, wire.ErrUnavailable)
	}
	return nil
}
