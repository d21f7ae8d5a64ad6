package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// tokenWriter appends unique tokens to a shared record by compare-and-swap.
type tokenWriter struct {
	cluster          *testCluster
	outcomes         map[string]error
	lastAcknowledged string
}

// appendToken reports whether the commit was acknowledged. Its timeout is shorter
// than a failover, which therefore leaves outcomes unknown.
func (w *tokenWriter) appendToken(ctx context.Context, token string) bool {
	ctx, cancel := context.WithTimeout(ctx, rand.N(500*time.Millisecond))
	defer cancel()
	user, key := newUser(1), newKey(1)
	current, err := w.cluster.client.Get(ctx, user, key)
	if err != nil {
		return false
	}
	if !bytes.Contains(current.Record.Value, []byte(w.lastAcknowledged)) {
		w.cluster.t.Errorf("a read lacks the acknowledged token %s", w.lastAcknowledged)
	}
	commit := newPut(user, key, slices.Concat(current.Record.Value, []byte(token)))
	commit.Conditions = []storageapi.Condition{{Key: key, Revision: current.Record.Revision}}
	if _, err = w.cluster.client.Commit(ctx, &commit); err == nil {
		w.lastAcknowledged = token
	}
	w.outcomes[token] = err
	return err == nil
}

func (w *tokenWriter) checkOutcomes(value []byte) {
	for token, err := range w.outcomes {
		switch count := bytes.Count(value, []byte(token)); {
		case err == nil && count == 1, errors.Is(err, storageapi.ErrConditionFailed) && count == 0:
		case errors.Is(err, wire.ErrUnavailable) && count <= 1:
			w.cluster.t.Logf("token %s with an unknown outcome was applied %d times", token, count)
		default:
			w.cluster.t.Errorf("token %s was applied %d times, but its commit returned %v", token, count, err)
		}
	}
}

func TestOnlyTimedOutCommitsHaveAnUnknownOutcome(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config := newSmallConfig()
		config.FS = vfs.NewMem() // On a slow disk, hardly any commit is acknowledged within the timeout of appendToken.
		c := newStoppedCluster(t, 1, config).startNodes()
		ctx, cancel := context.WithCancel(t.Context())
		var acknowledgedCount atomic.Int64
		var running sync.WaitGroup
		writers := make([]tokenWriter, 8)
		for index := range writers {
			writers[index] = tokenWriter{cluster: c, outcomes: make(map[string]error)}
			running.Go(func() {
				for sequence := 0; ctx.Err() == nil; sequence++ {
					if writers[index].appendToken(ctx, fmt.Sprintf("[%d.%d]", index, sequence)) {
						acknowledgedCount.Add(1)
					}
				}
			})
		}
		c.failLeaders(&acknowledgedCount)
		cancel()
		running.Wait()
		final, err := c.client.Get(t.Context(), newUser(1), newKey(1))
		if err != nil {
			t.Fatal(err)
		}
		for index := range writers {
			writers[index].checkOutcomes(final.Record.Value)
		}
	})
}
