package main

import (
	"net"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func startRelay(t *testing.T, fanOut int, nextAddresses ...string) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() { _ = relayMessages(listener, newHop(nextAddresses, fanOut)) }()
	return listener
}

func TestLeaderAnswersOnlyWithOneFollower(t *testing.T) {
	for stoppedCount := range 3 {
		followers := []net.Listener{startRelay(t, 1), startRelay(t, 1)}
		leader := startRelay(t, 2, followers[0].Addr().String(), followers[1].Addr().String())
		for _, follower := range followers[:stoppedCount] {
			follower.Close()
		}
		err := newHop([]string{leader.Addr().String()}, 1).forwardMessage()
		if (err != nil) != (stoppedCount == 2) {
			t.Errorf("error = %v with %d stopped followers", err, stoppedCount)
		}
	}
}
