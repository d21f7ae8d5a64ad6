package driver

import (
	"cmp"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// sequencerLoop proposes every change to the key tree, each built on those in flight.
// Creations and epochs alternate, so neither starves.
type sequencerLoop struct {
	*Term
	sequencer *erasure.Sequencer
	// inFlight is ordered oldest first.
	inFlight       []treeProposal
	nextCreationAt time.Duration
	deepenings     pacing.DeepeningPacer
}

// treeProposal is an epoch, unless it has a batch.
type treeProposal struct {
	*proposal
	batch *creationBatch
	// proposedAt is set for an epoch.
	proposedAt time.Duration
}

func (t *Term) runSequencer() {
	loop := sequencerLoop{Term: t, sequencer: erasure.NewSequencer(t.State, t.Unlocked.Keyring())}
	for t.Context.Err() == nil {
		loop.runStep()
	}
}

// runStep proposes each command once, because a second attempt could follow a successor.
func (l *sequencerLoop) runStep() {
	controlChanged, requestsChanged := l.replica.ControlChanged.Subscribe(), l.replica.RequestsChanged.Subscribe()
	creationQueued := l.creations.queued.Subscribe()
	for len(l.inFlight) > 0 && isClosed(l.inFlight[0].done) {
		l.finishOldest()
	}
	creationDelay := l.proposeDueCreations()
	delay := min(creationDelay, l.proposeDueEpoch(), l.proposeDueDeepening())
	if delay == 0 {
		return
	}
	var oldestDone <-chan struct{}
	if len(l.inFlight) > 0 {
		oldestDone = l.inFlight[0].done
	}
	l.replica.Wait(l.Context, delay, controlChanged, requestsChanged, creationQueued, oldestDone)
}

// proposeDueCreations returns the time until the next creation, or zero if it took any request.
func (l *sequencerLoop) proposeDueCreations() time.Duration {
	delay, userCount := l.nextCreationAt-l.replica.GetMonotonicTime(), l.creations.countUsers()
	switch {
	case delay > 0 && userCount > 0 && userCount < minUnspacedUserCount:
		return delay
	case l.proposeCreations():
		return 0
	}
	return NoTimeout
}

// proposeCreations proposes the oldest queued requests as one command, and reports
// whether it took any.
func (l *sequencerLoop) proposeCreations() bool {
	batch := l.creations.takeBatch(l.sequencer.CanCreate)
	if len(batch.requests) == 0 {
		return false
	}
	// A user who signs up once the controller has reported a version must follow state.Control.UpgradeChunkCount.
	l.reportProblem("raise cluster version", l.raiseVersion())
	var err error
	batch.creation, err = l.Unlocked.BuildCreation(batch.userIDs, batch.subjects, l.replica.GetWallTime(), l.sequencer.ListUpdates()...)
	if err == nil && batch.creation.Command != nil {
		err = cmp.Or(l.CheckHistory(), l.Members.CheckStoredShares(l.State.View()))
	}
	if err != nil || batch.creation.Command == nil {
		batch.answerRequests(state.Result{Rejection: err}, l.State.View().Mark.Sequence)
		return true
	}
	l.nextCreationAt = l.replica.GetMonotonicTime() + creationInterval
	l.sequencer.AddCreation(batch.creation.Command)
	started := newProposal()
	l.inFlight = append(l.inFlight, treeProposal{proposal: started, batch: batch})
	// The callback answers, because this task may be building an epoch by then.
	l.replica.Group.Propose(l.Number, batch.creation.Command, func(result state.Result) {
		if !mustRebuildCreation(result.Rejection) {
			batch.answerRequests(result, l.State.View().Mark.Sequence)
		}
		started.recordResult(result)
	})
	return true
}

// mustRebuildCreation reports whether a creation was rejected together with a predecessor, or because the group had no room.
func mustRebuildCreation(rejection error) bool {
	return errors.Is(rejection, wire.ErrStale) || errors.Is(rejection, wire.ErrOverloaded)
}

// proposeDueEpoch returns the time until the next epoch, or zero if it proposed one.
func (l *sequencerLoop) proposeDueEpoch() time.Duration {
	view := l.State.View()
	work, isNeeded := l.sequencer.GetWork(view, l.GetReleasedSequence())
	if !isNeeded {
		return NoTimeout
	}
	if work.IsBlocked {
		return retryDelay
	}
	if delay := l.schedule.GetDelay(work, view.UserCount); delay > 0 {
		return delay
	}
	l.proposeCreations() // They would otherwise also wait while the epoch is built, sent and applied.
	epoch, err := l.sequencer.BuildEpoch(view, l.schedule.GetRemovalLimit(work, view.UserCount))
	if err != nil {
		l.reportProblem("build epoch", err)
		return retryDelay
	}
	l.schedule.RecordEpoch(len(epoch.Update.Removed))
	l.inFlight = append(l.inFlight, treeProposal{proposal: l.startProposal(epoch), proposedAt: l.replica.GetMonotonicTime()})
	return 0
}

// finishOldest handles the outcome of the oldest proposal.
func (l *sequencerLoop) finishOldest() {
	oldest := l.inFlight[0]
	l.inFlight[0], l.inFlight = treeProposal{}, l.inFlight[1:]
	err := oldest.result.Rejection
	l.sequencer.FinishUpdate(err == nil)
	switch {
	case oldest.batch == nil:
		l.schedule.RecordCommit(l.replica.GetMonotonicTime() - oldest.proposedAt)
		l.reportProblem("commit epoch", err)
	case mustRebuildCreation(err):
		l.creations.returnBatch(oldest.batch)
	}
	if err != nil && len(l.inFlight) == 0 {
		l.replica.Wait(l.Context, retryDelay)
	}
}
