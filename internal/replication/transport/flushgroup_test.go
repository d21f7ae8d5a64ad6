package transport_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

type replyRecorder chan transport.Reply

func (r replyRecorder) HandleReply(reply transport.Reply) { r <- reply }

func startCall(t *testing.T, client, server *transport.Endpoint, group *transport.FlushGroup, payload []byte, replies replyRecorder) transport.StartedCall {
	t.Helper()
	started, err := client.StartCall(group, server.ID(), transport.LaneDefault, testMethod, payload, replies)
	testutil.RequireNoError(t, err)
	return started
}

func TestFlushGroupDefersOnlySmallFramesWhileItIsOpen(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, client, server := startPair(t)
		assertCallError(t, client, server, nil)
		var group transport.FlushGroup
		for _, step := range []struct {
			name          string
			before, after func()
			payloadBytes  int
		}{
			{name: "closed group"},
			{name: "large frame", before: group.Open, payloadBytes: 1 << 20},
			{name: "flush", after: group.Flush},
			{name: "undeferred frame", after: func() { assertCallError(t, client, server, nil) }},
			{name: "close", after: group.Close},
			{name: "group that was closed"},
		} {
			replies := make(replyRecorder, 1)
			if step.before != nil {
				step.before()
			}
			startCall(t, client, server, &group, make([]byte, step.payloadBytes), replies)
			time.Sleep(10 * time.Millisecond)
			if isDeferred := len(replies) == 0; isDeferred != (step.after != nil) {
				t.Fatalf("%s: isDeferred = %t", step.name, isDeferred)
			}
			if step.after != nil {
				step.after()
			}
			if time.Sleep(10 * time.Millisecond); len(replies) == 0 {
				t.Fatalf("%s: the request was not sent", step.name)
			}
		}
	})
}

// The client reads no reply until the server has flushed far more than its socket accepts.
func TestFlushNeitherBlocksNorReordersOnAFullSocket(t *testing.T) {
	const callCount, replyBytes, interval = 1000, 40_000, 3 * time.Millisecond
	_, client, server := startPair(t)
	var group transport.FlushGroup
	group.Open()
	group.AnnounceInterval(interval)
	requests := make(chan transport.Request, callCount)
	server.HandleInline(testMethod, wire.AllRoles, func(request transport.Request) { requests <- request })
	replies := make(replyRecorder)
	for range callCount {
		startCall(t, client, server, nil, nil, replies)
	}
	for index := range callCount {
		request := <-requests
		request.DeferReply(&group)
		request.Reply(bytes.Repeat([]byte{byte(index)}, replyBytes), nil)
		group.Flush()
	}
	for index := range callCount {
		reply := <-replies
		if reply.Err != nil || reply.FlushInterval != interval || !bytes.Equal(reply.Payload, bytes.Repeat([]byte{byte(index)}, replyBytes)) {
			t.Errorf("reply %d has %d bytes, FlushInterval %s and error %v", index, len(reply.Payload), reply.FlushInterval, reply.Err)
		}
	}
}

func TestCanceledCallGetsExactlyOneOutcome(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		_, client, server := startPair(t)
		replies := make(replyRecorder, 3)
		started := startCall(t, client, server, nil, nil, replies)
		started.Cancel(context.DeadlineExceeded)
		assertCallError(t, client, server, nil)
		started.Cancel(context.DeadlineExceeded)
		synctest.Wait()
		if reply := <-replies; !errors.Is(reply.Err, wire.ErrUnavailable) || len(replies) > 0 {
			t.Errorf("error = %v with %d further outcomes, expected only %v", reply.Err, len(replies), wire.ErrUnavailable)
		}
	})
}
