package keyservice

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

type shareRequest struct {
	Term      uint64                    `json:"term"`
	Epoch     uint64                    `json:"epoch"`
	PublicKey keymem.EphemeralPublicKey `json:"public_key"`
}

type shareReply struct {
	PublicKey keymem.EphemeralPublicKey `json:"public_key"`
	Share     keymem.WrappedKey         `json:"share"`
}

func (o *storeOwner) releaseShare(_ context.Context, peer transport.Peer, request shareRequest) (shareReply, error) {
	r := o.current.Load()
	if r == nil {
		return shareReply{}, o.newUnavailableError()
	}
	share, err := o.logic.ReleaseShare(r.logic, peer.ID, request.Term, request.Epoch)
	if err != nil {
		return shareReply{}, err
	}
	defer share.Value.Destroy()
	cipher, publicKey, err := o.newReplyCipher(request.PublicKey)
	if err != nil {
		return shareReply{}, err
	}
	defer cipher.Destroy()
	return shareReply{PublicKey: publicKey, Share: cipher.Wrap(share.Value, keymem.GenerateNonce(), nil)}, nil
}

// newReplyCipher returns the cipher that wraps keys for the caller with callerKey,
// and the public key from which the caller derives the same cipher.
func (n *node) newReplyCipher(callerKey keymem.EphemeralPublicKey) (*keymem.Cipher, keymem.EphemeralPublicKey, error) {
	ephemeralKey := n.exchange.Acquire()
	defer ephemeralKey.Release()
	cipher, err := ephemeralKey.NewCipher(callerKey)
	return cipher, ephemeralKey.PublicKey(), err
}

func (n network) FetchShare(ctx context.Context, member wire.NodeID, term, epoch uint64) (share seal.Share, err error) {
	ephemeralKey := n.exchange.Acquire()
	defer ephemeralKey.Release()
	request := shareRequest{Term: term, Epoch: epoch, PublicKey: ephemeralKey.PublicKey()}
	reply, err := transport.CallJSON[shareReply](ctx, n.Endpoint.To(member), transport.LaneControl, methodGetShare, request)
	if err != nil {
		return share, err
	}
	cipher, err := ephemeralKey.NewCipher(reply.PublicKey)
	if err != nil {
		return share, err
	}
	defer cipher.Destroy()
	share.Member = member
	share.Value, err = cipher.Unwrap(reply.Share, nil)
	return share, err
}
