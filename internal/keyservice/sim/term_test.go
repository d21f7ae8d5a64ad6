package sim

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
)

const archiveInterval = 50 * time.Millisecond

// term implements driver.Services: it writes the key archive, and nothing else.
type term struct {
	*replica
	logic *driver.Term
	// unlocked is set once the term serves.
	unlocked *lookup.Unlocked
	writer   *archive.Writer
	// hasSharedArchive means that another term has accessed the archive since writer was opened.
	hasSharedArchive bool
	// isRecordingArchive is set while a state.RecordArchive is not applied.
	isRecordingArchive bool
	isFinished         bool
}

// eagerSchedule makes the few erasures of a run fill the pipeline of epochs.
type eagerSchedule struct {
	*pacing.EpochSchedule
	term *term
}

func (s eagerSchedule) GetDelay(work erasure.EpochWork, userCount uint64) time.Duration {
	if work.InFlightCount > 0 {
		return 0
	}
	return s.EpochSchedule.GetDelay(work, userCount)
}

func (r *replica) prepareTerm(logic *driver.Term) (driver.Services, driver.EpochSchedule) {
	r.traceEvent("%s leads term %d", r.name, logic.Number)
	t := &term{replica: r, logic: logic}
	return t, eagerSchedule{pacing.NewEpochSchedule(r.host, logic.State.Tree().Shape), t}
}

func (t *term) Start() bool {
	t.unlocked = t.logic.Unlocked
	t.logic.Go(func() {
		for t.Wait(t.logic.Context, archiveInterval) {
			t.writeArchive()
		}
	})
	if len(t.mirrors) > 0 {
		t.logic.Go(t.writeMirrors)
	}
	if !t.comparesHistory {
		t.logic.MarkHistoryVerified()
	}
	t.logic.SetServing(true)
	return true
}

func (t *term) WaitForArchive(ctx context.Context, sequence uint64, timeout time.Duration) error {
	for deadline := t.now + timeout; t.logic.GetArchivedSequence() < sequence; {
		if t.now >= deadline || !t.Wait(ctx, tickInterval) {
			return wire.ErrUnavailable
		}
	}
	return nil
}

func (t *term) Finish() { t.isFinished = true }
