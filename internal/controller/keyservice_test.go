package controller

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// serveEmptyKeyArchive answers the calls about the recoveryState as a key service that keeps none.
func serveEmptyKeyArchive(endpoint *transport.Endpoint) {
	for _, method := range []wire.Method{keyapi.MethodSaveControllerState, keyapi.MethodGetControllerState} {
		transport.HandleJSON(endpoint, method, wire.RoleKey, func(context.Context, transport.Peer, struct{}) (struct{}, error) {
			return struct{}{}, nil
		})
	}
}
