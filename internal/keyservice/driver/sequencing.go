package driver

import (
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/erasure"
)

// sequencerLoop proposes every change to the key tree. Creations and bursts of epochs
// alternate, so neither starves.
type sequencerLoop struct {
	*Term
	sequencer *erasure.Sequencer
	// epochs holds the proposals in flight, oldest first.
	epochs []*proposal
}

func (t *Term) runSequencer() {
	loop := sequencerLoop{Term: t, sequencer: erasure.NewSequencer(t.State, t.Unlocked.Keyring())}
	for t.Context.Err() == nil {
		loop.runStep()
	}
}

func (l *sequencerLoop) runStep() {
	controlChanged, requestsChanged := l.replica.ControlChanged.Subscribe(), l.replica.RequestsChanged.Subscribe()
	creationQueued := l.creations.queued.Subscribe()
	delay := l.proposeDueEpochs()
	var oldestDone <-chan struct{}
	if len(l.epochs) > 0 {
		oldestDone = l.epochs[0].done
	}
	switch {
	case l.creations.userCount.Load() > 0:
		// A creation that is built on a tree node which an epoch replaces would be rejected.
		for len(l.epochs) > 0 {
			l.finishEpoch()
		}
		l.commitCreations()
	case isClosed(oldestDone):
		l.finishEpoch()
	default:
		l.replica.Wait(l.Context, delay, controlChanged, requestsChanged, creationQueued, oldestDone)
	}
}

// proposeDueEpochs returns the time until the next epoch. It proposes each epoch once,
// because a second attempt could follow a successor.
func (l *sequencerLoop) proposeDueEpochs() time.Duration {
	for {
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
		epoch, err := l.sequencer.BuildEpoch(view, l.schedule.GetRemovalLimit(view.UserCount))
		if err != nil {
			l.reportProblem("build epoch", err)
			return retryDelay
		}
		l.schedule.RecordEpoch(len(epoch.Update.Removed))
		l.epochs = append(l.epochs, l.startProposal(epoch))
	}
}

// finishEpoch waits for the oldest epoch in flight.
func (l *sequencerLoop) finishEpoch() {
	err := waitForClose(l.Context, l.replica, l.epochs[0].done)
	if err == nil {
		err = l.epochs[0].result.Rejection
	}
	l.epochs = l.epochs[1:]
	l.sequencer.FinishEpoch(err == nil)
	l.reportProblem("commit epoch", err)
	if err != nil && len(l.epochs) == 0 {
		l.replica.Wait(l.Context, retryDelay)
	}
}
