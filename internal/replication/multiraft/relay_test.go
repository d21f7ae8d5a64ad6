package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// The followers ignore the leader's queries, so only a relay can confirm a read.
func TestRelayConfirmsOnlyItsOwnTokenInTheLeadersTerm(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, followers := cluster.waitForLeader(cluster.nodes...)
		for _, follower := range followers {
			follower.config.Endpoint.HandleInline(methodConfirmationQuery, wire.RoleStorage, func(transport.Request) {})
		}
		term, voter := leader.getGroup().getTermState().Term, followers[0].replica
		addRelay := func(key relayKey, voter wire.ReplicaID) {
			leader.host.relays.addPart(relaySlot{key: key, voter: voter})
		}
		token := uint64(0)
		for _, test := range []struct {
			name     string
			relay    func()
			expected bool
		}{
			{"a follower", func() { followers[0].getGroup().RelayConfirmation(token) }, true},
			{"the leader itself", func() { leader.getGroup().RelayConfirmation(token) }, false},
			{"another token of the slot", func() { followers[0].getGroup().RelayConfirmation(token + relaySlotCount) }, false},
			{"an earlier term", func() { addRelay(relayKey{token, term - 1, testGroup}, voter) }, false},
			{"a later term", func() { addRelay(relayKey{token, term + 1, testGroup}, voter) }, false},
			{"another group", func() { addRelay(relayKey{token, term, testGroup + 1}, voter) }, false},
			{"a replaced replica", func() { addRelay(relayKey{token, term, testGroup}, voter+1) }, false},
		} {
			for _, isRelayFirst := range []bool{true, false} {
				token++
				if isRelayFirst {
					test.relay()
					time.Sleep(10 * time.Millisecond)
				}
				read := make(recordedRead, 3)
				isStarted := leader.getGroup().StartParallelRead(read, token)
				if !isRelayFirst {
					test.relay()
				}
				if isValid := isStarted && <-read && <-read; isValid != test.expected {
					t.Errorf("relay of %s, isRelayFirst %t: isValid = %t, expected %t", test.name, isRelayFirst, isValid, test.expected)
				}
				if time.Sleep(time.Second); len(read) > 0 {
					t.Errorf("relay of %s: the read got a second confirmation", test.name)
				}
			}
		}
	})
}
