package driver

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
)

// proposeDueDeepening returns the time until the next epoch that splits leaves of the key
// tree, or zero if it proposed one. The tree's shape is the only record of the progress.
func (l *sequencerLoop) proposeDueDeepening() time.Duration {
	view := l.State.View()
	// A node of an earlier release could not decode the epoch.
	if view.Version < wire.ClusterVersion5 || !l.sequencer.CanDeepen() {
		return NoTimeout
	}
	splitLimit := l.schedule.GetSplitLimit(view.UserCount)
	if splitLimit == 0 {
		return NoTimeout
	}
	if work, _ := l.sequencer.GetWork(view, l.GetReleasedSequence()); work.IsBlocked {
		return retryDelay
	}
	input := pacing.DeepeningInput{
		Now: l.replica.GetMonotonicTime(), RemovedCount: view.RemovedCount, Sequence: view.Mark.Sequence,
		ArchivedSequence: l.GetArchivedSequence(), HasLaggingMember: len(l.replica.Group.GetStatus().Lagging) > 0,
	}
	if delay := l.deepenings.GetDelay(input); delay > 0 {
		return delay
	}
	l.proposeCreations() // Those that waited for the last deepening must not wait for this one too.
	epoch, err := l.sequencer.BuildDeepening(view, splitLimit)
	if err != nil {
		l.reportProblem("build deepening", err)
		return retryDelay
	}
	if shape := epoch.Update.Shape; shape.Boundary == 0 {
		l.replica.Logger.Info("deepening the key tree", "new_depth", shape.Depth+1, "users", view.UserCount)
	}
	l.deepenings.RecordDeepening(input)
	l.inFlight = append(l.inFlight, treeProposal{proposal: l.startProposal(epoch), proposedAt: l.replica.GetMonotonicTime()})
	return 0
}
