package keyclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// callWithReferences is transport.CallJSON for a method of keyapi.SealedMethods.
func callWithReferences[Reply, Request any](
	ctx context.Context, c *Client, caller transport.Caller, lane transport.Lane, method wire.Method, request Request,
) (reply Reply, err error) {
	if c.endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return transport.CallJSON[Reply](ctx, caller, lane, method, request)
	}
	for leaderKey := c.leaderKey.Load(); ; leaderKey = nil {
		if leaderKey == nil {
			opened, err := transport.CallJSON[keymem.EphemeralPublicKey](ctx, c.leader, transport.LaneDefault, keyapi.MethodOpenExchange, struct{}{})
			if err != nil {
				return reply, err
			}
			leaderKey = &opened
			c.leaderKey.Store(leaderKey)
		}
		call := keyapi.SealedCall[Request]{Request: request, LeaderKey: *leaderKey}
		sealed, err := sendSealedCall[Reply](ctx, c, caller, lane, keyapi.SealedMethods[method], call)
		if err != nil || !sealed.IsKeyUnknown {
			return sealed.Reply, err
		}
	}
}

func sendSealedCall[Reply, Request any](
	ctx context.Context, c *Client, caller transport.Caller, lane transport.Lane, method wire.Method, call keyapi.SealedCall[Request],
) (reply keyapi.SealedReply[Reply], _ error) {
	clientKey := c.referenceExchange.Acquire()
	call.ClientKey = clientKey.PublicKey()
	cipher, err := clientKey.NewCipher(call.LeaderKey)
	clientKey.Release()
	if err != nil {
		return reply, err
	}
	defer cipher.Destroy()
	keyapi.SealReferences(cipher, &call.Request)
	if reply, err = transport.CallJSON[keyapi.SealedReply[Reply]](ctx, caller, lane, method, call); err != nil {
		return reply, err
	}
	err = keyapi.OpenReferences(cipher, &reply.Reply)
	return reply, err
}
