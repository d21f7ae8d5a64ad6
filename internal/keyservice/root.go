package keyservice

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const minShareRetryDelay = 2 * time.Millisecond

type shareRequest struct {
	Term      uint64                  `json:"term"`
	Epoch     uint64                  `json:"epoch"`
	PublicKey keymem.SessionPublicKey `json:"public_key"`
}

type shareReply struct {
	PublicKey keymem.SessionPublicKey `json:"public_key"`
	Share     keymem.WrappedKey       `json:"share"`
}

func (n *node) releaseShare(_ context.Context, peer transport.Peer, request shareRequest) (shareReply, error) {
	r := n.current.Load()
	if r == nil {
		return shareReply{}, n.newUnavailableError()
	}
	if err := r.machine.getView().Credentials.CheckNotRemoved(peer.ID); err != nil {
		return shareReply{}, err
	}
	status := r.group.GetStatus()
	share, err := r.member.ReleaseShare(r.machine.getView(), status.Leader, status.Term,
		erasure.ShareRequest{Leader: peer.ID, Term: request.Term, Epoch: request.Epoch})
	if err != nil {
		return shareReply{}, err
	}
	defer share.Value.Destroy()
	cipher, publicKey, err := n.newReplyCipher(request.PublicKey)
	if err != nil {
		return shareReply{}, err
	}
	defer cipher.Destroy()
	return shareReply{PublicKey: publicKey, Share: cipher.Wrap(share.Value, keymem.GenerateNonce(), nil)}, nil
}

// newReplyCipher returns the cipher that wraps keys for the caller with callerKey,
// and the public key from which the caller derives the same cipher.
func (n *node) newReplyCipher(callerKey keymem.SessionPublicKey) (*keymem.Cipher, keymem.SessionPublicKey, error) {
	session := n.exchange.Acquire()
	defer session.Release()
	cipher, err := session.NewCipher(callerKey)
	return cipher, session.PublicKey(), err
}

func (t *term) fetchShare(ctx context.Context, view *state.View, member wire.NodeID) (share seal.Share, err error) {
	session := t.exchange.Acquire()
	defer session.Release()
	request := shareRequest{Term: t.number, Epoch: view.Epoch, PublicKey: session.PublicKey()}
	reply, err := transport.CallJSON[shareReply](ctx, t.Endpoint.To(member), transport.LaneControl, methodGetShare, request)
	if err != nil {
		return share, err
	}
	cipher, err := session.NewCipher(reply.PublicKey)
	if err != nil {
		return share, err
	}
	defer cipher.Destroy()
	share.Member = member
	if share.Value, err = cipher.Unwrap(reply.Share, nil); err != nil {
		return share, err
	}
	if err = view.SealedRoot.VerifyShare(share); err != nil {
		share.Value.Destroy()
	}
	return share, err
}

// pollShare sends the share of member to results, unless ctx ends first. A member
// that has not yet applied the epoch or heard of the election refuses at first.
func (t *term) pollShare(ctx context.Context, view *state.View, member wire.NodeID, results chan<- seal.Share) {
	for delay := minShareRetryDelay; ; delay = min(2*delay, retryDelay) {
		share, err := t.fetchShare(ctx, view, member)
		if err == nil {
			results <- share
		}
		if err == nil || !waitForEvent(ctx, delay, nil) {
			return
		}
	}
}

// collectShares returns a threshold of shares, or fewer if the term ends.
func (t *term) collectShares(view *state.View) (shares []seal.Share) {
	ctx, cancel := context.WithCancel(t.ctx)
	results := make(chan seal.Share, len(view.SealedRoot.Shares))
	var polls sync.WaitGroup
	for _, sealed := range view.SealedRoot.Shares {
		polls.Go(func() { t.pollShare(ctx, view, sealed.Member, results) })
	}
	for len(shares) < view.Majority() && ctx.Err() == nil {
		select {
		case share := <-results:
			shares = append(shares, share)
		case <-ctx.Done():
		case <-time.After(admissionGracePeriod):
			t.reportProblem(ctx, "open root", fmt.Errorf("%d shares of epoch %d are available, expected %d: "+
				"key nodes are down, or their seal stores are newer than their data directories", len(shares), view.Epoch, view.Majority()))
		}
	}
	cancel()
	polls.Wait()
	for len(results) > 0 {
		shares = append(shares, <-results)
	}
	return shares
}

// openRoot sets t.unlocked, and returns false if the term ends first.
func (t *term) openRoot() bool {
	return t.retryUntilDone("open root", func() (err error) {
		shares := t.collectShares(t.state.View())
		defer seal.DestroyShares(shares)
		// Unlocking destroys the previous keyring, which must not be a later term's.
		t.terms.unlockMutex.Lock()
		defer t.terms.unlockMutex.Unlock()
		if err = t.ctx.Err(); err == nil {
			t.unlocked, err = lookup.Unlock(t.state, shares)
		}
		return err
	})
}
