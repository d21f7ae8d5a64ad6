package keyservice

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// referenceKeyLifetime bounds how long the references in a node's unwiped buffers stay decryptable.
const referenceKeyLifetime = time.Minute

// referenceExchange holds the keys of keyapi.SealedCall.LeaderKey. It shares none with the lookups of user keys, whose keys live much shorter.
type referenceExchange struct {
	exchange keymem.Exchange
	mutex    sync.Mutex
	keys     map[keymem.EphemeralPublicKey]*keymem.EphemeralKey
}

// openExchange answers keyapi.MethodOpenExchange.
func (e *referenceExchange) openExchange(leaderCall, struct{}) (keymem.EphemeralPublicKey, error) {
	key := e.exchange.Acquire()
	publicKey := key.PublicKey()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.keys[publicKey] != nil {
		key.Release()
		return publicKey, nil
	}
	e.keys[publicKey] = key
	time.AfterFunc(referenceKeyLifetime, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.keys, publicKey)
		key.Release()
	})
	return publicKey, nil
}

// newCipher returns nil if leaderKey has expired, or is that of another node.
func (e *referenceExchange) newCipher(leaderKey, clientKey keymem.EphemeralPublicKey) (*keymem.Cipher, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if key := e.keys[leaderKey]; key != nil {
		return key.NewCipher(clientKey)
	}
	return nil, nil //nolint:nilnil // The caller answers that the key is unknown.
}

// adaptSealed returns the handler of the keyapi.SealedMethods counterpart of the method that handle serves.
func adaptSealed[Request, Reply any](exchange *referenceExchange, handle func(context.Context, transport.Peer, Request) (Reply, error)) transport.Handler {
	return transport.AdaptJSON(func(ctx context.Context, peer transport.Peer, call keyapi.SealedCall[Request]) (reply keyapi.SealedReply[Reply], _ error) {
		cipher, err := exchange.newCipher(call.LeaderKey, call.ClientKey)
		if cipher == nil {
			return keyapi.SealedReply[Reply]{IsKeyUnknown: true}, err
		}
		defer cipher.Destroy()
		if err = keyapi.OpenReferences(cipher, &call.Request); err == nil {
			reply.Reply, err = handle(ctx, peer, call.Request)
		}
		keyapi.SealReferences(cipher, &reply.Reply)
		return reply, err
	})
}

// handleWithReferences is handleJSON for a method of keyapi.SealedMethods and its counterpart.
func handleWithReferences[Request, Reply any](n *node, exchange *referenceExchange, method wire.Method, handle func(leaderCall, Request) (Reply, error)) {
	handleJSON(n, method, wire.RoleGateway, handle)
	n.Endpoint.Handle(keyapi.SealedMethods[method], wire.RoleGateway, adaptSealed(exchange, onLeader(n, withRoot, handle)))
}
