package transport_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
)

func TestKeyNodeTellsARemovedStorageNodeWhyItIsRefused(t *testing.T) {
	network := transporttest.NewNetwork(t)
	server, client := network.AddEndpoint("key-1", wire.RoleKey), network.AddEndpoint("storage-1", wire.RoleStorage)
	server.HandleInline(testMethod, wire.AnyCaller, func(transport.Request) { t.Error("the handler ran for a removed node") })
	server.DenyPeer(client.ID())
	assertCallError(t, client, server, wire.ErrDenied)
}
