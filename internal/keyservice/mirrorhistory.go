package keyservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

const (
	// mirrorComparisonTimeout bounds the wait for the members' reports, for the mirrors' listings, and for storage nodes that are starting.
	mirrorComparisonTimeout = 4 * time.Second
	mirrorPollInterval      = 100 * time.Millisecond
)

// repositoryAgreement is the result of the last attempt to open the repository.
type repositoryAgreement uint32

const (
	repositoryUnread repositoryAgreement = iota
	// repositoryUnusable also covers a repository that is a copy, was rolled back, or contradicts the state.
	repositoryUnusable
	// repositoryConfirmed means that it would be unusable, but an operator has accepted it.
	repositoryConfirmed
	repositoryAgrees
)

// mirrorComparison treats the repository and the mirrors as copies of one history, and compares the state with them in each
// term that the voters have not verified (driver.Term.CheckHistory):
//   - A copy with a command that the state lacks is a conflict. The term does not serve, and deletes no file of that copy.
//   - The repository, or a majority of the mirrors, verifies the history. If the seal stores have recorded that
//     creations depended on the mirrors, only those do.
//   - Any one copy that agrees lets gateways use the users and credentials that the state knows.
//
// Until it has succeeded, the term opens neither the repository nor a mirror for writing, so no seal key is destroyed
// and no rolled-back history overtakes the real one.
type mirrorComparison struct {
	term *term
	// changed covers generations, result, repository and isRepeatRequested.
	changed signal
	// result is that of the last attempt, or nil before the first has ended.
	result atomic.Pointer[error]
	// repository holds a repositoryAgreement.
	repository atomic.Uint32
	// hasAgreeingCopy is also set if the cluster has no mirrors that could agree.
	hasAgreeingCopy   atomic.Bool
	isRepeatRequested atomic.Bool
	// unenrolled are the storage nodes that wait for checkCredentialsTrusted.
	unenrolled unenrolledNodes

	// Only the task of start uses diverged, which is state.ArchiveRecord.DivergedMirrors at any cluster version.
	diverged []state.Mirror
	// pollingEnd ends the wait for storage nodes that enroll after a restart.
	pollingEnd time.Time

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

// start returns once the term may serve the calls that checkCredentialsTrusted does not guard.
func (c *mirrorComparison) start() {
	// A member that has just restarted is ready only once the other members' reports could verify it.
	c.waitForReports(c.term.ctx)
	if c.term.machine.unmirrored == nil {
		c.hasAgreeingCopy.Store(true)
		c.result.Store(new(error))
		return
	}
	if c.isHistoryVerified() {
		c.result.Store(new(error))
	}
	c.diverged = c.term.state.View().Archive.DivergedMirrors
	c.term.logic.Go(func() {
		for c.term.retryUntilDone("compare the state with the key archive's mirrors", c.runAttempt) {
			if !c.changed.waitUntil(c.term.ctx, driver.NoTimeout, c.isRepeatRequested.Load) {
				return
			}
		}
	})
}

func (c *mirrorComparison) runAttempt() error {
	err := c.compareHistory(c.term.ctx)
	c.term.archiver.updateStatus(func() {
		if c.term.archiver.mirrorConflict = ""; errors.Is(err, errMirrorConflict) || errors.Is(err, errOutdatedRecovery) {
			c.term.archiver.mirrorConflict = err.Error()
		}
	})
	c.result.Store(&err)
	c.changed.Broadcast()
	return err
}

// requestRepeat reports a mirror that has diverged, and that the comparison has not read.
func (c *mirrorComparison) requestRepeat() {
	c.isRepeatRequested.Store(true)
	c.changed.Broadcast()
}

func (c *mirrorComparison) isHistoryVerified() bool { return c.term.logic.CheckHistory() == nil }

// checkCredentialsTrusted fails while the state may lack an erasure request, a suspension or a revocation. No gateway is
// served or enrolled meanwhile, and no token is accepted. Only the storage nodes that the comparison needs enroll: see observeUnenrolledNode.
func (c *mirrorComparison) checkCredentialsTrusted() error {
	if err := c.checkOriginVerified(); err != nil || c.hasAgreeingCopy.Load() {
		return err
	}
	return c.term.logic.CheckHistory()
}

// observeRepository takes a nil writer after a failure.
func (c *mirrorComparison) observeRepository(writer *archive.Writer) {
	agreement := repositoryUnusable
	if writer != nil && writer.IsOriginal() {
		agreement = repositoryAgrees
	} else if writer != nil && writer.IsConfirming() {
		agreement = repositoryConfirmed
	}
	c.repository.Store(uint32(agreement))
	c.changed.Broadcast()
}

func (c *mirrorComparison) getRepositoryAgreement() repositoryAgreement {
	return repositoryAgreement(c.repository.Load())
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

// waitForReports returns at once if the history is verified.
func (c *mirrorComparison) waitForReports(ctx context.Context) (markedGeneration uint64, hasMajority bool) {
	c.changed.waitUntil(ctx, mirrorComparisonTimeout, func() bool {
		markedGeneration, hasMajority = c.findMarkedGeneration()
		return hasMajority || c.isHistoryVerified()
	})
	return markedGeneration, hasMajority
}

func (c *mirrorComparison) compareHistory(ctx context.Context) error {
	marked, hasMajority := c.waitForReports(ctx)
	isRepeat, isVerified := c.isRepeatRequested.Swap(false), c.isHistoryVerified()
	switch view := c.term.state.View(); {
	case isVerified && !isRepeat && len(c.diverged) == 0:
		return nil
	case isVerified:
	case !hasMajority:
		return fmt.Errorf("fewer than %d seal stores have reported their mirror generation: %w", view.Majority(), wire.ErrUnavailable)
	case needsOriginComparison(view) && marked < view.GetFirstMirrorGeneration():
		if err := c.compareOrigin(ctx, view); err != nil {
			return err
		}
	}
	checks, err := c.checkAllMirrors(ctx)
	if err == nil {
		err = c.resolveDivergence(ctx, checks)
	}
	if err != nil || isVerified {
		return err
	}
	return c.verifyWithCopies(ctx, checks, marked)
}

// checkAllMirrors asks every storage node, because a rolled-back state may name former mirrors.
func (c *mirrorComparison) checkAllMirrors(ctx context.Context) (mirrorChecks, error) {
	if c.pollingEnd.IsZero() {
		c.changed.waitUntil(ctx, comparisonTimeout, func() bool { return c.getRepositoryAgreement() != repositoryUnread })
		c.pollingEnd = time.Now().Add(mirrorComparisonTimeout)
	}
	view := c.term.state.View()
	if err := c.registerStorageNodes(view); err != nil {
		return nil, err
	}
	record := &view.Archive.Mirrors
	var checks mirrorChecks
	for isDone := false; !isDone; {
		checks = slices.DeleteFunc(checks, mirrorCheck.hasFailed)
		isUnanswered := func(node wire.NodeID) bool { return checks.findCheck(node) == nil }
		checks = append(checks, c.term.mirrors.checkMirrors(ctx, isUnanswered, c.term.mirrors.checkAncestry)...)
		hasMajority := checks.countPassed(record.Nodes, mirrorCheck.hasAgreed) >= record.Majority()
		isDone = !hasIndependentMirrors(view) || !slices.ContainsFunc(checks, mirrorCheck.hasFailed) || slices.ContainsFunc(checks, mirrorCheck.hasDiverged) ||
			(hasMajority && c.getRepositoryAgreement() == repositoryAgrees) || time.Now().After(c.pollingEnd) || !waitForEvent(ctx, mirrorPollInterval, nil)
	}
	// A deposed leader also finds generations and commands that it lacks.
	return c.unenrolled.completeChecks(checks), c.term.confirmLeadership(ctx)
}

// hasIndependentMirrors reports whether a verified history of this incarnation has chosen the mirrors of view.
func hasIndependentMirrors(view *state.View) bool {
	record := &view.Archive.Mirrors
	return len(record.Nodes) > 0 && record.Generation >= view.GetFirstMirrorGeneration() && !record.IsUnverified
}

// verifyWithCopies requires that no copy contradicts the state. marked is the generation that the seal stores have recorded.
func (c *mirrorComparison) verifyWithCopies(ctx context.Context, checks mirrorChecks, marked uint64) error {
	view, repository := c.term.state.View(), c.getRepositoryAgreement()
	record, hasMirrors := &view.Archive.Mirrors, hasIndependentMirrors(view)
	agreeingCount := checks.countPassed(record.Nodes, mirrorCheck.hasAgreed)
	// Lagging mirrors also agree with a state that lacks what only the repository has.
	doMirrorsSuffice := agreeingCount >= record.Majority() && (!record.MayLag() || (agreeingCount == len(record.Nodes) && !record.MayAllLag))
	isVerified := repository == repositoryAgrees || (hasMirrors && doMirrorsSuffice) || c.isCompleteRecovery(view)
	// After a confirmation, gateways wait until the archiver has skipped the discarded positions.
	hasAgreeingCopy := isVerified || !hasMirrors || (agreeingCount > 0 && marked <= record.Generation)
	if err := c.checkMarkedMirrors(ctx, checks, marked); err != nil {
		isConflict := errors.Is(err, errMirrorConflict)
		if !hasAgreeingCopy && !isConflict && repository == repositoryConfirmed {
			// The archiver waits for these mirrors, and only a gateway can remove them.
			hasAgreeingCopy = c.hasAgreeingCopy.Load() || c.term.skipPositions(ctx) == nil
		}
		c.hasAgreeingCopy.Store(hasAgreeingCopy && !isConflict)
		return err
	}
	isAccepted := isVerified || !hasMirrors || repository == repositoryConfirmed
	if isAccepted && hasMirrors && agreeingCount < record.Majority() && view.Version >= wire.ClusterVersion6 {
		if _, err := c.term.propose(ctx, &state.KeepChecksums{}); err != nil {
			return err
		}
	}
	if isVerified && !c.term.archiver.hasConflict() {
		c.term.logic.MarkHistoryVerified()
	}
	if c.hasAgreeingCopy.Store(hasAgreeingCopy); isAccepted {
		return nil
	}
	if record.MayAllLag {
		return fmt.Errorf("the key archive's mirrors were all lagging, so only the repository can verify the state: %w", c.term.logic.CheckHistory())
	}
	return fmt.Errorf("%d of the key archive's %d mirrors agree with the state, and all must if some were lagging: %w",
		agreeingCount, len(record.Nodes), c.term.logic.CheckHistory())
}

// isCompleteRecovery reports whether view follows a recovery that found no sign of a loss, and has chosen no mirrors since.
func (c *mirrorComparison) isCompleteRecovery(view *state.View) bool {
	bootstrap, record := c.term.record.Get().Bootstrap, &view.Archive.Mirrors
	return len(record.Nodes) > 0 && record.Generation < view.GetFirstMirrorGeneration() && bootstrap != nil && !bootstrap.Origin.MayLackChanges
}

// checkMarkedMirrors decides whether the state has every user that was acknowledged on the mirrors' account.
func (c *mirrorComparison) checkMarkedMirrors(ctx context.Context, checks mirrorChecks, marked uint64) error {
	view := c.term.state.View()
	record := &view.Archive.Mirrors
	switch {
	case marked < max(record.Generation, view.GetFirstMirrorGeneration()):
		// A later generation has every user of the marked one, and a recovery has checked those of earlier incarnations.
		return nil
	case marked == record.Generation && !record.IsRequired:
		return nil
	case marked == record.Generation:
		return c.requireAnswers(checks, record.Nodes, record.Majority())
	}
	// Only a committed generation is marked, so the state was rolled back. Emptying every mirror accepts that.
	nodes := record.Nodes
	if len(nodes) == 0 {
		for _, node := range mirrors.ChooseNodes(nil, c.term.Storage.ListPartitions(), func(wire.NodeID) bool { return false }) {
			nodes = append(nodes, state.Mirror{Node: node})
		}
	}
	if checks.countPassed(nodes, func(check mirrorCheck) bool { return check.HasFiles }) > 0 {
		return errMirrorConflict
	}
	if err := c.requireAnswers(checks, nodes, max(len(nodes), 1)); err != nil {
		return err
	}
	if view.Version < wire.ClusterVersion5 {
		return fmt.Errorf("cluster version %d cannot record mirror generation %d: %w", view.Version, marked+1, wire.ErrUnavailable)
	}
	if err := c.term.skipPositions(ctx); err != nil {
		return err
	}
	_, err := c.term.logic.Propose(ctx, &state.RecordMirrors{MirrorPlan: record.MirrorPlan, PreviousGeneration: record.Generation, Generation: marked + 1})
	return err
}

// requireAnswers returns nil if minCount of nodes have passed their check or were removed.
func (c *mirrorComparison) requireAnswers(checks mirrorChecks, nodes []state.Mirror, minCount int) error {
	passedCount := checks.countPassed(nodes, func(check mirrorCheck) bool { return check.err == nil })
	for _, mirror := range nodes {
		if c.term.Endpoint.IsDenied(mirror.Node) {
			passedCount++
		}
	}
	if passedCount < minCount {
		return fmt.Errorf("key nodes have restarted, and the key archive's mirrors may have users that the repository lacks, but only %d of the "+
			"required %d have answered; start their storage nodes, or remove those that are lost: %w", passedCount, minCount, wire.ErrUnavailable)
	}
	return nil
}
