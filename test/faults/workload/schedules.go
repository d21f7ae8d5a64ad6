package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/faults/history"
)

const (
	racerCount = 6
	// A cancellation or hold is sent within raceWindow after raceDelay, when the erasure is
	// due. The leader looks for due erasures every 100 ms.
	raceDelay  = 300 * time.Millisecond
	raceWindow = 120 * time.Millisecond
)

// scheduleErasure requests the erasure of a user at notBefore.
func (c *Client) scheduleErasure(userID string, notBefore time.Time) history.Reply {
	request := history.Request{Kind: history.ScheduleErasure, User: userID, NotBefore: c.recorder.GetTime() + time.Until(notBefore)}
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		var response client.ErasuresResponse
		body := client.ErasuresRequest{Users: []string{userID}, NotBefore: notBefore}
		err := c.admin.Call(ctx, client.Request{Method: http.MethodPost, Path: "erasures", Body: body, AtMostOnce: true}, &response)
		if err == nil {
			reply.State = string(response.Erasures[0].State)
		}
		return err
	})
}

// changeSchedule sends a request of kind CancelErasure, SetHold or ReleaseHold.
func (c *Client) changeSchedule(kind history.Kind, userID string) history.Reply {
	path := map[history.Kind]string{history.CancelErasure: "erasure-cancellations", history.SetHold: "holds", history.ReleaseHold: "hold-releases"}[kind]
	return c.record(history.Request{Kind: kind, User: userID}, func(ctx context.Context, reply *history.Reply) error {
		var response client.SchedulesResponse
		err := c.postUser(ctx, path, userID, &response)
		if err == nil {
			reply.State, reply.IsHeld = string(response.Users[0].State), response.Users[0].IsHeld
		}
		return err
	})
}

// StartRaces adds users whose scheduled erasure is cancelled or held just as it is due.
func (w *Workload) StartRaces() {
	for index := range racerCount {
		random := rand.New(rand.NewPCG(w.seed, uint64(index)))
		w.goroutines.Go(func() {
			for sequence := 0; w.loadContext.Err() == nil; sequence++ {
				w.runRace(w.createUser(fmt.Sprintf("racer-%d-%d", index, sequence), false), random)
			}
		})
	}
}

func (w *Workload) runRace(racer *user, random *rand.Rand) {
	notBefore, attemptCount := time.Now().Add(raceDelay), 0
	w.retryUntil(func(c *Client) bool {
		attemptCount++
		return c.scheduleErasure(racer.id, notBefore).Status == history.OK
	})
	time.Sleep(time.Until(notBefore) + time.Duration(random.Int64N(int64(raceWindow))))
	// An unanswered request could undo a cancellation at any later time, but not a hold.
	kind := history.SetHold
	if random.IntN(2) == 0 && attemptCount == 1 {
		kind = history.CancelErasure
	}
	var outcome history.Reply
	w.retryUntil(func(c *Client) bool {
		outcome = c.changeSchedule(kind, racer.id)
		return outcome.Status == history.OK
	})
	if kind == history.CancelErasure && !outcome.HasStarted() {
		return // The workers and the final read-back show that she stays.
	}
	racer.isErasing.Store(true)
	w.goroutines.Go(func() {
		if outcome.IsHeld {
			w.sleep(maxUserLifetime)
			w.retryUntil(func(c *Client) bool {
				return c.Get(object{racer, racer.listPrefixes()[0], 0}.newRequest()).Status != history.Unknown
			})
		}
		// An unanswered hold may still arrive, so the release is repeated until the erasure starts.
		w.retryUntil(func(c *Client) bool {
			if outcome.HasStarted() {
				return true
			}
			outcome = c.changeSchedule(history.ReleaseHold, racer.id)
			return false
		})
		w.probeAfterReceipt(racer)
	})
}
