package transport

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/harbornote/shredstore/internal/pki"
	"github.com/harbornote/shredstore/internal/wire"
)

func TestCallToFrozenPeerFailsAndLaterCallsResume(t *testing.T) {
	authority, err := pki.NewAuthority(wire.ClusterID{})
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := pki.NewCredentials(authority.Certificate(), "self", wire.RoleKey)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, authority.Certify(credentials)); err != nil {
		t.Fatal(err)
	}
	endpoint := NewEndpoint(Config{Credentials: credentials})
	defer endpoint.Close()
	endpoint.Serve(listener)
	endpoint.SetPeer(PeerInfo{ID: endpoint.ID(), Role: wire.RoleKey, Address: listener.Addr().String()})
	resumed := make(chan struct{})
	endpoint.HandleInline(1, wire.AllRoles, func(request Request) {
		<-resumed // blocks the reading goroutine, as a paused process would
		request.Reply(request.Payload, nil)
	})

	_, err = endpoint.Call(t.Context(), endpoint.ID(), LaneDefault, 1, []byte("first"))
	close(resumed)
	if !errors.Is(err, errPingTimeout) || !errors.Is(err, wire.ErrUnavailable) {
		t.Fatalf("error = %v, expected a ping timeout", err)
	}
	if reply, err := NewLeaderClient(endpoint).Call(t.Context(), LaneDefault, 1, []byte("second")); string(reply) != "second" {
		t.Fatalf("reply = %q, %v, expected the second request's", reply, err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(appendFrame(nil, frameHeader{kind: frameRequest, method: 2, callID: 3, timeoutMillis: 4}, []byte("payload")))
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded []byte
		_ = readFrames(bytes.NewReader(input), maxUnenrolledPayloadBytes, func(header frameHeader, payload []byte) error {
			encoded = appendFrame(encoded, header, payload)
			return nil
		})
		if !bytes.HasPrefix(input, encoded) {
			t.Fatalf("frames of %x encode as %x", input, encoded)
		}
	})
}
