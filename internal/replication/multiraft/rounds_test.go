package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRoundIntervalFollowsRateAndGatewayCount(t *testing.T) {
	for _, test := range []struct {
		requestsPerSecond float64
		gatewayCount      int
		expected          time.Duration
	}{{1000, 100, 0}, {20_000, 2, 0}, {50_000, 2, time.Millisecond}, {500_000, 2, 2 * time.Millisecond}, {15_000, 8, maxRoundInterval}} {
		if actual := chooseRoundInterval(test.requestsPerSecond, test.gatewayCount); actual != test.expected {
			t.Errorf("%+v: interval = %s", test, actual)
		}
	}
}

func TestRoundsShrinkWhileTheyMergeFewRequests(t *testing.T) {
	const fullInterval = 6375 * time.Microsecond
	for _, test := range []struct {
		isLong            bool
		requestsPerSecond float64
		gatewayCount      int
		expected          roundPlan
	}{
		{true, 20_000, 2, roundPlan{3750 * time.Microsecond, 3750 * time.Microsecond, true}},
		{true, 11_000, 8, roundPlan{6 * time.Millisecond, 6 * time.Millisecond, false}},
		{true, 11_600, 48, roundPlan{minSparseInterval, 2 * minSparseInterval, false}},
		{true, 40_000, 48, roundPlan{fullInterval, fullInterval, false}},
		{false, 20_000, 2, roundPlan{interval: 1200 * time.Microsecond}},
		{false, 11_600, 48, roundPlan{interval: minSparseInterval}},
		{false, 11_000, 8, roundPlan{interval: maxRoundInterval}},
		{false, 100, 48, roundPlan{}},
	} {
		if actual := planRounds(test.isLong, test.requestsPerSecond, 3*test.requestsPerSecond, test.gatewayCount); actual != test.expected {
			t.Errorf("%+v: plan = %+v", test, actual)
		}
	}
}

// The host's clock ends the batching at each tick, and the clients start it again, so
// the requests also cross every change of mode. The host closes with requests in flight.
func TestBatchingHostAnswersEveryRequest(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		var clients sync.WaitGroup
		var confirmedCount atomic.Int32
		for index := range 24 {
			node := cluster.nodes[index%len(cluster.nodes)]
			clients.Go(func() {
				for group := node.getGroup(); group.ctx.Err() == nil; {
					node.host.rounds.intervalNanos.Store(int64(time.Millisecond))
					node.host.rounds.isLong.Store(index%2 == 0)
					node.host.rounds.isDense.Store(index%4 == 0)
					_, err := group.ProposeAndWait(t.Context(), []byte("command"))
					if startRead(group)() && err == nil {
						confirmedCount.Add(1)
					} else {
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
		testutil.WaitUntil(t, testTimeout, "writes and reads succeed", func() bool { return confirmedCount.Load() > 1000 })
		for _, node := range cluster.nodes {
			testutil.RequireNoError(t, node.host.Close())
		}
		clients.Wait()
	})
}

// keepBatching overrides the interval that the host's clock chooses, until the test ends.
func keepBatching(t *testing.T, host *Host, interval time.Duration) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(interval / 10) {
			host.rounds.intervalNanos.Store(int64(interval))
			host.rounds.isLong.Store(true)
		}
	}()
}

func TestBlockedWorkerDelaysNoOtherGroup(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const interval, proposalCount = 4 * time.Millisecond, 100
		cluster := newTestCluster(t, 3, Config{})
		cluster.createGroup(testGroup + 1)
		cluster.commitCommands(1, cluster.nodes...)
		leader, _ := cluster.waitForLeader(cluster.nodes...)
		keepBatching(t, leader.host, interval)
		leader.host.GetGroup(testGroup + 1).enqueueTask(func(*core.Replica) { <-t.Context().Done() })
		start := time.Now()
		for range proposalCount {
			_, err := leader.getGroup().ProposeAndWait(t.Context(), []byte("command"))
			testutil.RequireNoError(t, err)
		}
		if mean := time.Since(start) / proposalCount; mean > interval*5/4 {
			t.Errorf("a proposal took %s, expected one round of %s", mean, interval)
		}
	})
}

// A proposal that waited for the previous sync would miss its own round's, and delay the next proposal in the same way.
func TestRoundAppendsProposalsDuringASync(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const interval = 4 * time.Millisecond
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, _ := cluster.waitForLeader(cluster.nodes...)
		keepBatching(t, leader.host, interval)
		group := leader.getGroup()
		_, err := group.ProposeAndWait(t.Context(), []byte("command"))
		testutil.RequireNoError(t, err)
		accepted := make(chan [2]bool)
		group.enqueueTask(func(r *core.Replica) {
			r.Propose([]Proposal{{Data: []byte("unsynced")}})
			r.Advance()
			accepted <- [2]bool{r.CanAcceptProposals(false), group.canAcceptProposals(false)}
		})
		if actual := <-accepted; actual != [2]bool{false, true} {
			t.Errorf("accepted without and with rounds = %v, expected only with rounds", actual)
		}
	})
}

// Requests arrive all the time, and half of them are answered at once.
func TestGatewayGetsRepliesOncePerRound(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const interval, roundCount, requestsPerRound, method = 4 * time.Millisecond, 100, 8, wire.Method(1)
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, _ := cluster.waitForLeader(cluster.nodes...)
		keepBatching(t, leader.host, interval)
		leader.config.Endpoint.HandleInline(method, wire.RoleGateway, func(request transport.Request) {
			leader.host.DeferReply(&request)
			if request.Payload[0]%2 == 0 {
				request.Reply(nil, nil)
				return
			}
			leader.getGroup().Propose(Proposal{Data: request.Payload, Done: func(_ any, err error) { request.Reply(nil, err) }})
		})
		gateway := cluster.network.AddEndpoint("gateway", wire.RoleGateway)
		var calls sync.WaitGroup
		var mutex sync.Mutex
		replyTimes := map[time.Time]bool{}
		for index := range roundCount * requestsPerRound {
			calls.Go(func() {
				start := time.Now()
				_, err := gateway.Call(t.Context(), leader.replica.Node(), transport.LaneDefault, method, []byte{byte(index)})
				if err != nil || time.Since(start) > 3*interval {
					t.Errorf("call %d took %s, error = %v", index, time.Since(start), err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				replyTimes[time.Now()] = true
			})
			time.Sleep(interval / requestsPerRound)
		}
		if calls.Wait(); len(replyTimes) > roundCount*5/4 {
			t.Errorf("replies arrived at %d moments in %d rounds", len(replyTimes), roundCount)
		}
	})
}

// replyingRead replies to its request once the leader is confirmed.
type replyingRead struct{ request transport.Request }

func (*replyingRead) ObserveApplied(bool) {}

func (r *replyingRead) ObserveConfirmation(isConfirmed bool) {
	r.request.Reply(wire.AppendBool(nil, isConfirmed), nil)
}

// Every host runs rounds, so each could defer its answer to a confirmation query, and the leader its replies.
func TestDenseRoundRepliesToReadsAfterTheirConfirmation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const interval, readCount, method = 4 * time.Millisecond, 400, wire.Method(1)
		cluster := newTestCluster(t, 3, Config{})
		cluster.commitCommands(1, cluster.nodes...)
		leader, _ := cluster.waitForLeader(cluster.nodes...)
		for _, node := range cluster.nodes {
			keepBatching(t, node.host, interval)
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(interval / 10) {
					node.host.rounds.isDense.Store(true)
					node.host.rounds.addProposingGroup(node.getGroup())
				}
			}()
			time.Sleep(interval / 3)
		}
		leader.config.Endpoint.HandleInline(method, wire.RoleGateway, func(request transport.Request) {
			leader.host.DeferReply(&request)
			if !leader.getGroup().StartParallelRead(&replyingRead{request}, 0) {
				request.Reply(nil, wire.ErrNotLeader)
			}
		})
		gateway := cluster.network.AddEndpoint("gateway", wire.RoleGateway)
		var calls sync.WaitGroup
		var totalNanos atomic.Int64
		for index := range readCount {
			calls.Go(func() {
				start := time.Now()
				reply, err := gateway.Call(t.Context(), leader.replica.Node(), transport.LaneDefault, method, nil)
				if err != nil || !wire.NewDecoder(reply).Bool() {
					t.Errorf("read %d: reply = %v, error = %v, expected a confirmation", index, reply, err)
				}
				totalNanos.Add(int64(time.Since(start)))
			})
			time.Sleep(interval / 7)
		}
		calls.Wait()
		if mean := time.Duration(totalNanos.Load()) / readCount; mean > interval*3/4 {
			t.Errorf("the mean read took %s, expected half a round of %s", mean, interval)
		}
	})
}
