package erasure

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/pending"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// OverdueTimeout is the age of an erasure request at which the waits for its
	// fence and for the key archive's repository end.
	OverdueTimeout = 12 * time.Hour
	// MirrorTimeout is the age at which the wait for the archive's mirrors ends too. It exceeds OverdueTimeout by
	// more than the longest round interval, so the round that covers the request has opened by then or opens at once.
	MirrorTimeout = 20 * time.Hour
	// minMirrorWait is minOverdueWait for the mirrors, which may need a new base after an outage.
	minMirrorWait = 2 * time.Minute
	// minOverdueWait is how long the current leader must itself have waited. A
	// request also ages during an outage of the key service, or by a clock step.
	minOverdueWait = 30 * time.Second
	// lateCosignatureTimeout is the wait for the other members once a majority
	// has cosigned.
	lateCosignatureTimeout = 200 * time.Millisecond
	// requestCheckpointAge is the age at which a request that has no removal yet
	// gets a round of its own, so that auditors see it in a signed log.
	requestCheckpointAge = time.Minute
)

// LeaderConfig configures a Leader.
type LeaderConfig struct {
	State          *state.State
	Clock          timing.Clock
	PartitionCount int
	// IsReachable reports whether member has recently reported to this leader.
	IsReachable func(member *state.Member) bool
	// RoundInterval overrides the longest seal.RoundInterval of any member.
	RoundInterval time.Duration
}

// Leader drives erasures and seal rounds during one leadership term. It starts
// from committed state alone. One goroutine at a time may call Step; all other
// methods are safe concurrently with it.
type Leader struct {
	Erasures *Tracker

	config                             LeaderConfig
	archivedSequence, mirroredSequence atomic.Uint64
	// mirrorStall counts the progress of the repository too.
	archiveStall, mirrorStall           stallTimer
	isArchiveStalled, areMirrorsStalled atomic.Bool
	// majorityAt is when the round of log size majoritySize had a majority.
	majoritySize uint64
	majorityAt   time.Duration
}

// NewLeader returns the logic of a replica that has just been elected and has
// applied every entry of earlier terms.
func NewLeader(config LeaderConfig) *Leader {
	return &Leader{
		Erasures: &Tracker{state: config.State, clock: config.Clock, fences: pending.NewFenceQueue(config.PartitionCount)},
		config:   config,
	}
}

// SetArchivedSequence records the HistoryPosition.Sequence up to which the key archive is
// complete: math.MaxUint64 if there is no archive.
func (l *Leader) SetArchivedSequence(sequence uint64) { l.archivedSequence.Store(sequence) }

// GetArchivedSequence returns the last argument of SetArchivedSequence.
func (l *Leader) GetArchivedSequence() uint64 { return l.archivedSequence.Load() }

// SetMirroredSequence records the HistoryPosition.Sequence up to which a majority of the archive's mirrors is complete.
func (l *Leader) SetMirroredSequence(sequence uint64) { l.mirroredSequence.Store(sequence) }

func (l *Leader) getStoredSequence() uint64 {
	return max(l.GetArchivedSequence(), l.mirroredSequence.Load())
}

// GetReleasedSequence returns the sequence up to which nothing waits for the key archive:
//  1. Normally that of the repository, which a seal round on the mirrors' account would make unopenable.
//  2. While the repository is stalled, and an erasure is overdue or only a replacement waits, that of the mirrors.
//  3. The current one if there are no mirrors, or after MirrorTimeout while they are stalled too.
func (l *Leader) GetReleasedSequence() uint64 {
	view := l.config.State.View()
	switch age, _ := l.DescribeOldestErasure(); {
	case l.isArchiveStalled.Load() && isOnlyReplacementWaiting(view):
		return min(l.getStoredSequence(), view.Mark.Sequence)
	case age < OverdueTimeout || !l.isArchiveStalled.Load():
		return min(l.GetArchivedSequence(), view.Mark.Sequence)
	case len(view.Archive.Mirrors.Nodes) > 0 && (age < MirrorTimeout || !l.areMirrorsStalled.Load()):
		return min(l.getStoredSequence(), view.Mark.Sequence)
	}
	return view.Mark.Sequence
}

// isOnlyReplacementWaiting reports whether an operator's replacement needs a seal round that would issue no receipt.
// Until that round, the loss of one more seal store may lose all data.
func isOnlyReplacementWaiting(view *state.View) bool {
	return view.Replacement != nil && !view.Members[view.Replacement.MemberIndex].IsUnconfirmed && view.RequestCount == view.ReceiptCount
}

// Step returns the commands to propose now, once the root is open and the leases of
// earlier leaders are over. confirmed is the feed position that every gateway of view has
// confirmed. Before the next call, the caller must see each command applied or rejected.
func (l *Leader) Step(view *state.View, confirmed uint64) ([]state.Command, error) {
	l.observeArchive(view)
	commands, err := l.Erasures.step(view, confirmed)
	if replacement := view.Replacement; replacement != nil && replacement.AwaitsGrant && replacement.Sequence <= l.GetReleasedSequence() {
		commands = append(commands, &state.GrantShare{Sequence: replacement.Sequence})
	}
	if l.shouldCloseRound(view) {
		commands = append(commands, &state.CloseRound{Size: view.Round.Checkpoint.Size})
	}
	if l.shouldOpenRound(view) {
		commands = append(commands, &state.OpenRound{OpenedAtMillis: l.config.Clock.GetWallTime().UnixMilli()})
	}
	return commands, err
}

func (l *Leader) observeArchive(view *state.View) {
	clock := l.config.Clock
	now := clock.GetMonotonicTime()
	archiveStall := l.archiveStall.measureStall(view, l.GetArchivedSequence(), now)
	mirrorStall := l.mirrorStall.measureStall(view, l.getStoredSequence(), now)
	l.isArchiveStalled.Store(archiveStall >= getMinWait(view, clock, OverdueTimeout, minOverdueWait))
	l.areMirrorsStalled.Store(mirrorStall >= minMirrorWait && archiveStall >= getMinWait(view, clock, MirrorTimeout, 0))
}

// stallTimer measures how long a location has lacked awaitedSequence.
type stallTimer struct {
	awaitedSequence uint64
	awaitedSince    time.Duration
}

func (t *stallTimer) measureStall(view *state.View, storedSequence uint64, now time.Duration) time.Duration {
	if storedSequence >= t.awaitedSequence {
		t.awaitedSequence, t.awaitedSince = view.Mark.Sequence, now
	}
	return now - t.awaitedSince
}

// getMinWait returns minWait, unless a request may be backdated and younger than timeout.
// Only the leader's monotonic clock then shows that timeout has passed.
func getMinWait(view *state.View, clock timing.Clock, timeout, minWait time.Duration) time.Duration {
	if view.MaxRequestMillis != 0 && timing.GetAge(clock, view.MaxRequestMillis) < timeout {
		return timeout
	}
	return minWait
}

func (l *Leader) shouldCloseRound(view *state.View) bool {
	if !view.CanCloseRound() {
		return false
	}
	now := l.config.Clock.GetMonotonicTime()
	if l.majoritySize != view.Round.Checkpoint.Size {
		l.majoritySize, l.majorityAt = view.Round.Checkpoint.Size, now
	}
	isAwaited := func(member *state.Member) bool {
		return view.AwaitsCosignature(member) && l.config.IsReachable(member)
	}
	return now-l.majorityAt >= lateCosignatureTimeout || !slices.ContainsFunc(view.ListParticipants(), isAwaited)
}

func (l *Leader) shouldOpenRound(view *state.View) bool {
	if view.Round.IsOpen || view.Round.Checkpoint.Size == view.LogSize {
		return false
	}
	if view.Replacement != nil {
		return true
	}
	// A wall clock that went back by more than the interval does not stop rounds.
	if view.Round.OpenedAtMillis != 0 && timing.GetAge(l.config.Clock, view.Round.OpenedAtMillis).Abs() < l.getRoundInterval(view) {
		return false
	}
	age, _ := l.DescribeOldestErasure()
	return view.LoggedCount > view.ReceiptCount || age >= requestCheckpointAge
}

func (l *Leader) getRoundInterval(view *state.View) time.Duration {
	if l.config.RoundInterval != 0 {
		return l.config.RoundInterval
	}
	var interval time.Duration
	for _, member := range view.Members {
		interval = max(interval, seal.RoundInterval(member.Signer.SealStore))
	}
	return interval
}

// DescribeOldestErasure returns the age of the oldest erasure without a receipt
// and what it waits for, or zero.
func (l *Leader) DescribeOldestErasure() (age time.Duration, blocker string) {
	view := l.config.State.View()
	oldestMillis, blocker := l.Erasures.describeOldest(view)
	if unsealedMillis := view.OldestUnsealedMillis(); unsealedMillis != 0 && (oldestMillis == 0 || unsealedMillis < oldestMillis) {
		oldestMillis, blocker = unsealedMillis, l.describeRoundBlocker(view)
	}
	return timing.GetAge(l.config.Clock, oldestMillis), blocker
}

func (l *Leader) describeRoundBlocker(view *state.View) string {
	if !view.Round.IsOpen {
		return "the next seal round"
	}
	var names []string
	for _, member := range view.ListParticipants() {
		if member.ShareSequence > l.GetArchivedSequence() {
			return "the key archive"
		}
		if view.AwaitsCosignature(member) {
			names = append(names, member.Signer.Name)
		}
	}
	if len(names) == 0 {
		return "the end of the seal round"
	}
	return "cosignatures of " + strings.Join(names, ", ")
}
