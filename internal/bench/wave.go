package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	// The wave erases users in groups. By default there is a group, and one request, every
	// waveBatchInterval. With a batch size, a group has at least minGroupUserCount users.
	waveBatchInterval  = 100 * time.Millisecond
	minGroupUserCount  = 50
	erasureClientCount = 32
	// Without a batch size, the groups beyond maxRequestCount concurrent requests share the next request.
	maxRequestCount = 32
	// A poll ends with its last receipt or its timeout. Erasures that outlast their first poll
	// move to separate calls, so that they do not lengthen the measured time of later receipts.
	maxFirstPollCount, firstPollTimeout       = 64, 3 * time.Second
	maxRepeatedPollCount, repeatedPollTimeout = 4, 10 * time.Second
	// This fraction of erasures picks users in proportion to their traffic; the
	// others pick uniformly.
	activeErasureFraction = 0.05
	// The pick by traffic skips this many top ranks. Otherwise they would always
	// be under erasure, and much of the load would be cheap 410 responses.
	protectedRankCount = 100
	// The wave leaves this fraction of the users alive.
	survivorFraction = 0.1
)

var errWaveExhausted = errors.New("the wave stopped early with 90% of the users erased; raise --users")

// wave requests erasures during each phase and follows them to their receipts,
// also after the phase has ended.
type wave struct {
	run *run
	// receiptCtx outlives the phases.
	receiptCtx     context.Context
	cancelReceipts context.CancelFunc
	batches        sync.WaitGroup
	remainingCount int

	requests, firstPolls, repeatedPolls *batcher[*trackedErasure]
}

// trackedErasure follows one user from the scheduled time of the request to the receipt.
type trackedErasure struct {
	user      uint32
	userID    string
	scheduled time.Time
	recorder  *report.Recorder
	result    client.Erasure
	status    client.ErasureStatus
}

func (e *trackedErasure) recordOutcome(kind report.Kind, completed time.Time, err error) {
	sample := report.Sample{Kind: kind, Scheduled: e.scheduled, Completed: completed}
	if err != nil {
		sample.Outcome = report.Failed
	}
	e.recorder.RecordSamples(sample)
}

func listUserIDs(erasures []*trackedErasure) []string {
	userIDs := make([]string, len(erasures))
	for index, erasure := range erasures {
		userIDs[index] = erasure.userID
	}
	return userIDs
}

func newWave(ctx context.Context, r *run) *wave {
	w := &wave{run: r, remainingCount: int(float64(r.population.CountLiveUsers()) * (1 - survivorFraction))}
	w.receiptCtx, w.cancelReceipts = context.WithCancel(ctx)
	newBatcher := func(maxCallCount, maxUserCount int, minInterval time.Duration, call func([]*trackedErasure)) *batcher[*trackedErasure] {
		return &batcher[*trackedErasure]{
			ctx: w.receiptCtx, goroutines: &w.batches, slots: make(chan struct{}, maxCallCount),
			maxItemCount: maxUserCount, minInterval: minInterval, call: call,
		}
	}
	newPoller := func(maxCallCount int, timeout time.Duration) *batcher[*trackedErasure] {
		return newBatcher(maxCallCount, client.MaxBatchReceipts, waveBatchInterval/2, func(erasures []*trackedErasure) { w.pollReceipts(erasures, timeout) })
	}
	w.requests = newBatcher(maxRequestCount, client.MaxBatchUsers, 0, w.eraseBatch)
	w.firstPolls, w.repeatedPolls = newPoller(maxFirstPollCount, firstPollTimeout), newPoller(maxRepeatedPollCount, repeatedPollTimeout)
	return w
}

// requestErasures starts batches at the configured rate until the phase ends.
func (w *wave) requestErasures(ctx context.Context, p *phase) {
	rate := w.run.config.ErasureRate / float64(w.run.config.ShardCount)
	interval, perBatch := waveBatchInterval, rate*waveBatchInterval.Seconds()
	if count := w.run.config.ErasureBatchCount; count > 0 && rate > 0 {
		perBatch = float64((minGroupUserCount + count - 1) / count * count)
		interval = time.Duration(perBatch / rate * float64(time.Second))
	}
	start, end := w.computeBounds(p)
	credit := 0.0
	for scheduled := start; perBatch > 0 && scheduled.Before(end) && sleepUntil(ctx, scheduled); scheduled = scheduled.Add(interval) {
		var group []*trackedErasure
		for credit += perBatch; credit >= 1 && w.remainingCount > 0; credit-- {
			w.remainingCount--
			if user, found := w.run.population.BeginErasure(w.pickActiveRank(p)); found {
				group = append(group, &trackedErasure{user: user, userID: w.run.names.formatUserID(user), scheduled: scheduled, recorder: p.recorder})
			}
		}
		if w.run.config.ErasureBatchCount == 0 {
			w.requests.addItems(group)
		} else if len(group) > 0 {
			w.batches.Go(func() { w.eraseBatch(group) })
		}
		if credit >= 1 {
			w.run.recordError(errWaveExhausted)
			return
		}
	}
}

func (w *wave) computeBounds(p *phase) (start, end time.Time) {
	start, end = time.Now(), p.end
	if delay := w.run.config.WaveDelay; delay > 0 {
		start = p.start.Add(delay)
	}
	if duration := w.run.config.WaveDuration; duration > 0 && duration < end.Sub(start) {
		end = start.Add(duration)
	}
	return start, end
}

// pickActiveRank returns a rank drawn by traffic, or 0 for a uniform pick.
func (w *wave) pickActiveRank(p *phase) int {
	const maxAttempts = 8
	if rand.Float64() >= activeErasureFraction {
		return 0
	}
	for range maxAttempts {
		if rank := p.sampleActiveRank(); rank > 0 {
			return rank
		}
	}
	return 0
}

func (w *wave) eraseBatch(erasures []*trackedErasure) {
	w.run.updateChecks(func(checks *report.Checks) { checks.ErasuresRequested += int64(len(erasures)) })
	results, err := w.submitErasures(listUserIDs(erasures))
	completed := time.Now()
	for index, erasure := range erasures {
		erasure.result = results[index]
		if erasure.recordOutcome(report.Erasure, completed, err); err != nil {
			erasure.recordOutcome(report.Receipt, completed, err)
		}
	}
	if err == nil {
		w.firstPolls.addItems(erasures)
	}
}

// pollReceipts times and checks the receipts that are issued within timeout, and queues the other erasures again.
func (w *wave) pollReceipts(erasures []*trackedErasure, timeout time.Duration) {
	request := client.ReceiptsRequest{Users: listUserIDs(erasures)}
	statuses, err := callUntilAnswered(w, func() ([]client.ErasureStatus, error) {
		return w.pickClient().GetErasures(w.receiptCtx, request, timeout)
	})
	completed := time.Now()
	var pending, complete []*trackedErasure
	for index, erasure := range erasures {
		switch {
		case err != nil:
			erasure.recordOutcome(report.Receipt, completed, err)
		case statuses[index].State.AwaitsReceipt():
			pending = append(pending, erasure)
		case statuses[index].State == client.ErasureComplete:
			erasure.status, complete = statuses[index], append(complete, erasure)
			erasure.recordOutcome(report.Receipt, completed, nil)
			w.run.population.EndErasure(erasure.user)
		default:
			w.run.recordWrongAnswer(fmt.Errorf("lost erasure request: user %s has state %q", erasure.userID, statuses[index].State))
			erasure.recordOutcome(report.Receipt, completed, client.ErrNotFound)
		}
	}
	w.repeatedPolls.addItems(pending)
	for group := range slices.Chunk(complete, minGroupUserCount) {
		w.batches.Go(func() {
			for _, erasure := range group {
				w.checkErasure(erasure.user, erasure.result, erasure.status)
				erasure.status.Receipt = nil // A queue's array may still refer to erasure.
			}
		})
	}
}

func (w *wave) pickClient() *client.Client {
	return w.run.erasureClients[rand.IntN(erasureClientCount)]
}

// submitErasures sends the requests of one group concurrently.
func (w *wave) submitErasures(userIDs []string) ([]client.Erasure, error) {
	erasures, batchCount := make([]client.Erasure, len(userIDs)), cmp.Or(w.run.config.ErasureBatchCount, len(userIDs))
	var requests errgroup.Group
	for start := 0; start < len(userIDs); start += batchCount {
		requests.Go(func() error {
			batch := userIDs[start:min(start+batchCount, len(userIDs))]
			results, err := callUntilAnswered(w, func() ([]client.Erasure, error) { return w.pickClient().RequestErasures(w.receiptCtx, batch...) })
			copy(erasures[start:], results)
			return err
		})
	}
	return erasures, requests.Wait()
}

// callUntilAnswered repeats call through outages and server errors.
func callUntilAnswered[Result any](w *wave, call func() (Result, error)) (Result, error) {
	for {
		result, err := call()
		switch {
		case err == nil || w.receiptCtx.Err() != nil:
		case errors.Is(err, client.ErrNotFound):
			w.run.recordWrongAnswer(fmt.Errorf("lost erasure request: %w", err))
		case errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrQuota) || errors.Is(err, client.ErrInvalid):
			w.run.abort(fmt.Errorf("erasure wave: %w", err))
		default:
			w.run.recordError(err)
			sleepUntil(w.receiptCtx, time.Now().Add(retryInterval))
			continue
		}
		return result, err
	}
}

// checkErasure verifies the receipt, and that an object of the user is refused.
func (w *wave) checkErasure(user uint32, erasure client.Erasure, status client.ErasureStatus) {
	r := w.run
	if !erasure.Existed {
		r.recordWrongAnswer(fmt.Errorf("erasure of %s reports that the user never existed", erasure.User))
	}
	if err := r.config.VerifyReceipt(erasure.User, status.Receipt); err != nil {
		r.recordWrongAnswer(fmt.Errorf("receipt of %s: %w", erasure.User, err))
	} else {
		r.updateChecks(func(checks *report.Checks) { checks.ReceiptsVerified++ })
	}
	if r.objects.CountObjects(user, model.Note) == 0 {
		return
	}
	finished, err := r.executeTask(w.receiptCtx, user, func(op *operation) { r.beginRead(op, model.Object{User: user}) })
	if err != nil {
		r.recordUnanswered(fmt.Errorf("read after a receipt: %w", err))
	} else if finished.Outcome == report.Erased {
		r.updateChecks(func(checks *report.Checks) { checks.ReadsRefused++ })
	}
}

// waitForReceipts ends the wave once all batches are checked, or after VerifyTimeout.
func (w *wave) waitForReceipts() {
	w.run.config.ReportProgress("Waiting for receipts")
	defer w.cancelReceipts()
	defer time.AfterFunc(w.run.config.VerifyTimeout, w.cancelReceipts).Stop()
	w.batches.Wait()
}
