package transport

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// requestIdentityMarker starts a payload that has a wire.RequestIdentity before its JSON.
const requestIdentityMarker = 0

type identifyingCaller struct{ next Caller }

// ForwardRequestIdentity returns a Caller that sends the wire.RequestIdentity of its context, if
// there is one, with each JSON payload. Use it for the calls that change replicated state.
func ForwardRequestIdentity(next Caller) Caller { return identifyingCaller{next: next} }

func (c identifyingCaller) Call(ctx context.Context, lane Lane, method wire.Method, payload []byte) ([]byte, error) {
	if identity, found := wire.GetRequestIdentity(ctx); found {
		payload = append(identity.AppendTo([]byte{requestIdentityMarker}), payload...)
	}
	return c.next.Call(ctx, lane, method, payload)
}

// AcceptRequestIdentity moves what ForwardRequestIdentity sent from a JSON payload to the
// context of handle.
func AcceptRequestIdentity(handle Handler) Handler {
	return func(ctx context.Context, peer Peer, payload []byte) ([]byte, error) {
		if len(payload) == 0 || payload[0] != requestIdentityMarker {
			return handle(ctx, peer, payload)
		}
		decoder := wire.NewDecoder(payload[1:])
		identity := decoder.RequestIdentity()
		if err := decoder.Err(); err != nil {
			return nil, err
		}
		return handle(wire.WithRequestIdentity(ctx, identity), peer, decoder.Next(decoder.Remaining()))
	}
}
