package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
)

func TestCallToFrozenPeerFailsAndLaterCallsResume(t *testing.T) {
	authority, err := pki.NewAuthority(wire.ClusterID{})
	if err != nil {
		t.Fatal(err)
	}
	node := startTestNode(t, authority, "self", wire.RoleKey)
	endpoint := node.Endpoint
	endpoint.SetPeer(node.info)
	resumed := make(chan struct{})
	endpoint.HandleInline(1, wire.AllRoles, func(request Request) {
		<-resumed // blocks the reading goroutine, as a paused process would
		request.Reply(request.Payload, nil)
	})

	_, err = endpoint.Call(t.Context(), endpoint.ID(), LaneDefault, 1, []byte("first"))
	if !endpoint.GetHealth(endpoint.ID()).HasFailed(time.Now()) {
		t.Error("the health table lacks the ping timeout")
	}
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

func TestFailedReadDoesNotCountAsAnAnswer(t *testing.T) {
	connection := &bufferedConn{reader: bufio.NewReader(strings.NewReader("x")), readCount: new(atomic.Uint64)}
	if _, err := io.ReadAll(connection); err != nil || connection.readCount.Load() != 1 {
		t.Errorf("readCount = %d, %v after one byte and the end of the stream, expected 1", connection.readCount.Load(), err)
	}
}
