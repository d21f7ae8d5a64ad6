package driver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var shareBackoff = wait.Backoff{MinDelay: 2 * time.Millisecond, MaxDelay: retryDelay}

// shareCollection holds the verified shares of one epoch.
type shareCollection struct {
	mutex  sync.Mutex
	shares []seal.Share
	added  Signal
}

func (c *shareCollection) countShares() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.shares)
}

func (c *shareCollection) addShare(share seal.Share) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shares = append(c.shares, share)
	c.added.Broadcast()
}

// pollShare adds the share of member, unless ctx ends first. A member that has not yet
// applied the epoch or heard of the election refuses at first.
func (t *Term) pollShare(ctx context.Context, view *state.View, member wire.NodeID, collection *shareCollection) {
	for attemptIndex := 0; ; attemptIndex++ {
		share, err := t.replica.Network.FetchShare(ctx, member, t.Number, view.Epoch)
		if err == nil && view.SealedRoot.VerifyShare(share) == nil {
			collection.addShare(share)
			return
		}
		if share.Value.Destroy(); !t.replica.Wait(ctx, shareBackoff.GetDelay(attemptIndex)) {
			return
		}
	}
}

// collectShares returns a threshold of shares, or fewer if the term ends.
func (t *Term) collectShares(view *state.View) []seal.Share {
	ctx, cancel := context.WithCancel(t.Context)
	var collection shareCollection
	var polls useCount
	for _, sealed := range view.SealedRoot.Shares {
		polls.startTask(t.replica, func() { t.pollShare(ctx, view, sealed.Member, &collection) })
	}
	hasThreshold := func() bool { return collection.countShares() >= view.Majority() }
	for !collection.added.WaitUntil(ctx, t.replica, gracePeriod, hasThreshold) && ctx.Err() == nil {
		t.reportProblem("open root", fmt.Errorf("%d shares of epoch %d are available, expected %d: key nodes are down, "+
			"or their seal stores are newer than their data directories", collection.countShares(), view.Epoch, view.Majority()))
	}
	cancel()
	polls.closeAndWait(t.replica)
	return collection.shares
}

// openRoot sets t.Unlocked.
func (t *Term) openRoot() (err error) {
	shares := t.collectShares(t.State.View())
	defer seal.DestroyShares(shares)
	// Unlocking destroys the previous keyring, which must not be a later term's.
	t.replica.unlockMutex.Lock()
	defer t.replica.unlockMutex.Unlock()
	if err = t.Context.Err(); err == nil {
		t.Unlocked, err = lookup.Unlock(t.State, shares)
	}
	return err
}
