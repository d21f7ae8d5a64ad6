package transport_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

const testMethod wire.Method = 1

func echoPayload(_ context.Context, _ transport.Peer, payload []byte) ([]byte, error) {
	return payload, nil
}

func startPair(t *testing.T) (network *transporttest.Network, client, server *transport.Endpoint) {
	network = transporttest.NewNetwork(t)
	server = network.AddEndpoint("server", wire.RoleKey)
	server.Handle(testMethod, wire.RoleGateway, echoPayload)
	return network, network.AddEndpoint("client", wire.RoleGateway), server
}

func assertCallError(t *testing.T, client, server *transport.Endpoint, expected error) {
	t.Helper()
	if _, err := client.Call(t.Context(), server.ID(), transport.LaneDefault, testMethod, nil); !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	_, client, server := startPair(t)
	assertConcurrentEchoes(t, client, server)
}

func TestBorrowedReplyIsReleasedOnlyAfterItIsWritten(t *testing.T) {
	_, client, server := startPair(t)
	var borrowed sync.WaitGroup
	server.HandleInline(testMethod, wire.AllRoles, func(request transport.Request) {
		borrowed.Add(1)
		request.ReplyWithoutCopy(request.Payload, func() {
			clear(request.Payload)
			bufferpool.Put(request.Payload)
			borrowed.Done()
		})
	})
	assertConcurrentEchoes(t, client, server)
	borrowed.Wait()
}

func assertConcurrentEchoes(t *testing.T, client, server *transport.Endpoint) {
	var callers sync.WaitGroup
	for callerIndex := range 32 {
		callers.Go(func() {
			for _, size := range []int{0, 1, 1000, 70_000, 1 << 20, 5} {
				request := bytes.Repeat([]byte{byte(callerIndex)}, size)
				reply, err := client.Call(t.Context(), server.ID(), transport.LaneDefault, testMethod, request)
				if err != nil || !bytes.Equal(reply, request) {
					t.Errorf("caller %d, %d bytes: reply of %d bytes, error = %v", callerIndex, size, len(reply), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestRoleIsEnforced(t *testing.T) {
	network, _, server := startPair(t)
	assertCallError(t, network.AddEndpoint("storage", wire.RoleStorage), server, wire.ErrDenied)
}

func TestOtherClusterIsRefused(t *testing.T) {
	_, client, server := startPair(t)
	foreign := transporttest.NewNetwork(t).AddEndpoint("client", wire.RoleGateway)
	foreign.SetPeer(client.ListPeers(wire.RoleKey)[0])
	assertCallError(t, foreign, server, wire.ErrUnavailable)
}

func TestWrongNodeAtAddressIsRefused(t *testing.T) {
	network, client, server := startPair(t)
	network.AddEndpoint("other", wire.RoleStorage).Handle(testMethod, wire.AllRoles, echoPayload)
	client.SetPeer(transport.PeerInfo{ID: server.ID(), Role: wire.RoleKey, Address: client.ListPeers(wire.RoleStorage)[0].Address})
	assertCallError(t, client, server, wire.ErrUnavailable)
}

func TestDeniedPeerIsLockedOut(t *testing.T) {
	_, client, server := startPair(t)
	assertCallError(t, client, server, nil)
	server.DenyPeer(client.ID())
	assertCallError(t, client, server, wire.ErrUnavailable)
	client.Reconnect(wire.AllRoles)
	assertCallError(t, client, server, wire.ErrUnavailable)
}

func TestOversizedReplyFailsOnlyItsCall(t *testing.T) {
	_, client, server := startPair(t)
	server.HandleInline(testMethod, wire.AllRoles, func(request transport.Request) {
		request.Reply(make([]byte, transport.MaxPayloadBytes+1), nil)
	})
	// The handler has run, so the class is not that of a refusal.
	if _, err := client.Call(t.Context(), server.ID(), transport.LaneDefault, testMethod, nil); !errors.Is(err, wire.ErrUnavailable) || !wire.IsRemoteError(err) {
		t.Fatalf("error = %v, expected ErrUnavailable as the server's answer", err)
	}
}

func TestBrokenConnectionFailsPendingCall(t *testing.T) {
	network, client, server := startPair(t)
	server.HandleInline(testMethod, wire.AllRoles, func(transport.Request) { network.Isolate(server.ID()) })
	assertCallError(t, client, server, wire.ErrUnavailable)
}

func TestLeaderClientFindsLeader(t *testing.T) {
	network, client, leader := startPair(t)
	dead := network.AddEndpoint("dead", wire.RoleKey)
	dead.Close()
	network.AddEndpoint("follower", wire.RoleKey).HandleInline(testMethod, wire.AllRoles, func(request transport.Request) {
		request.Reply(nil, &wire.NotLeaderError{Leader: dead.ID()})
	})
	transport.HandleJSON(leader, testMethod, wire.AllRoles, func(_ context.Context, _ transport.Peer, value int) (int, error) {
		return 2 * value, nil
	})
	for value := range 20 {
		reply, err := transport.CallJSON[int](t.Context(), transport.NewLeaderClient(client), transport.LaneControl, testMethod, value)
		if err != nil || reply != 2*value {
			t.Fatalf("reply = %d, %v, expected %d", reply, err, 2*value)
		}
	}
}

func TestSeedAddressIsTheFallback(t *testing.T) {
	_, client, _ := startPair(t)
	info, err := client.Identify(t.Context(), wire.RoleKey, client.ListPeers(wire.RoleKey)[0].Address)
	if err != nil {
		t.Fatal(err)
	}
	client.AddSeed(info)
	info.Address = client.ListPeers(wire.RoleGateway)[0].Address
	client.SetPeer(info)
	if _, err := transport.NewLeaderClient(client).Call(t.Context(), transport.LaneDefault, testMethod, nil); err != nil {
		t.Fatal(err)
	}
}
