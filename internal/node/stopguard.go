package node

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	stopCheckInterval = 250 * time.Millisecond
	stopLogInterval   = 5 * time.Second
)

var errStoreHangs = errors.New("the read-back has not returned")

// stopGuard keeps a key node running while its seal keys may exist only in its memory. No other
// location may hold them, so this is the only way to save them.
type stopGuard struct {
	logger *slog.Logger
	// store is nil until the node has opened it.
	store atomic.Pointer[seal.Store]
}

// deferCancellation returns a context that ends once requested has ended and the store can be read back.
func (g *stopGuard) deferCancellation(requested context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(requested))
	context.AfterFunc(requested, func() {
		defer cancel()
		var loggedAt time.Time
		for err := g.checkStore(); err != nil; err = g.checkStore() {
			if time.Since(loggedAt) >= stopLogInterval {
				loggedAt = time.Now()
				g.logRefusal(err)
			}
			if wait.Sleep(ctx, stopCheckInterval) != nil {
				return
			}
		}
	})
	return ctx, cancel
}

func (g *stopGuard) checkStore() error {
	store := g.store.Load()
	if store == nil {
		return nil
	}
	defer time.AfterFunc(stopLogInterval, func() { g.logRefusal(errStoreHangs) }).Stop()
	if len(store.ListKeys()) == 0 {
		return nil
	}
	return store.Verify()
}

func (g *stopGuard) logRefusal(err error) {
	g.logger.Error("the key node keeps running, because its seal store cannot be read back and a stop could lose its keys; "+
		"put the store back, or mount a new medium and run 'shredstore node confirm'; a second signal stops the node regardless", "error", err)
}
