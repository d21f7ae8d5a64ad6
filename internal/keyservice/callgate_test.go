package keyservice

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

func TestCallBeyondTheLimitIsRefused(t *testing.T) {
	var gated transport.Handler
	depth := 0
	gated = gateCalls(2, 0, func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
		depth++
		return gated(ctx, peer, payload)
	})
	for range 2 {
		depth = 0
		_, err := gated(t.Context(), transport.Peer{}, nil)
		if requireErrorClass(t, err, wire.ErrOverloaded); depth != 2 {
			t.Fatalf("%d nested calls were admitted, expected 2", depth)
		}
	}
}
