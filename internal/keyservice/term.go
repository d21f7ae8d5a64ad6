package keyservice

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// term is the work of one period of leadership that lies outside the protocol. It
// implements driver.Services.
type term struct {
	*replica
	logic *driver.Term
	// ctx, state and unlocked are those of logic.
	ctx      context.Context
	state    *state.State
	unlocked *lookup.Unlocked

	electedAt time.Time
	// hasRoot is set by Start.
	hasRoot atomic.Bool

	archiver          archiver
	mirrors           mirrorSet
	segmentSignatures archive.SharedSignatures
	// basePacingSlot holds one element while a base uses baseBytesPerSecond.
	basePacingSlot    chan struct{}
	undeletedLoggedAt atomic.Pointer[time.Time]
	// mirrorComparison precedes the writes of archiver and mirrors.
	mirrorComparison mirrorComparison
	receiptQueue     *receiptQueue

	adminKeyApprovals                approvalTable
	authorityFile                    authorityFile
	userIndexBuilder                 singleflight.Group
	pendingUserStates, allUserStates userStateLister
	// No erasure before firstPendingSequence is pending.
	firstPendingSequence atomicMaximum
}

func (r *replica) prepareTerm(logic *driver.Term) (driver.Services, driver.EpochSchedule) {
	t := &term{replica: r, logic: logic, ctx: logic.Context, state: logic.State, receiptQueue: newReceiptQueue(), electedAt: time.Now()}
	t.mirrors.term, t.mirrorComparison.term = t, t
	t.basePacingSlot = make(chan struct{}, 1)
	t.archiver.initialize(t)
	schedule := pacing.NewEpochSchedule(r.scheduler, t.state.Tree().Shape)
	schedule.ExpectedUserCount = r.ExpectedUserCount
	return t, schedule
}

func (t *term) Start() bool {
	t.unlocked = t.logic.Unlocked
	t.hasRoot.Store(true)
	if !t.retryUntilDone("store initial access key", t.storeInitialAccessKey) {
		return false
	}
	t.mirrorComparison.start()
	t.archiver.start()
	if !t.archiver.startServing() {
		return false
	}
	t.mirrors.start()
	t.logic.Go(t.maintainAuthority)
	t.logic.Go(t.maintainUserIndex)
	go t.maintainAuthorityFile()
	t.logic.Go(func() { t.retryUntilDone("scan fences", t.scanFences) })
	return t.mirrorComparison.waitUntilOriginVerified()
}

func (t *term) WaitForArchive(ctx context.Context, sequence uint64, timeout time.Duration) error {
	if t.archiver.waitForSequence(ctx, sequence, timeout) {
		return nil
	}
	return fmt.Errorf("the key archive is %w: %s", wire.ErrUnavailable, t.archiver.getStatus(t.state.View()).LastError)
}

// Finish erases the heap's copies of keys. A cut-off node sees no seal round that would do so.
func (t *term) Finish() { keymem.Collect() }

func (t *term) storeInitialAccessKey() error {
	if t.state.View().AccessKeyVersion != 0 {
		return nil
	}
	return t.storeAccessKey(t.ctx, t.InitialAccessKey)
}

func (t *term) retryUntilDone(activity string, attempt func() error) bool {
	return t.logic.RetryUntilDone(activity, attempt)
}

// propose applies command at most once if ctx carries the identity of a request.
func (t *term) propose(ctx context.Context, command state.Command) (any, error) {
	return t.logic.ProposeOnce(ctx, command)
}
