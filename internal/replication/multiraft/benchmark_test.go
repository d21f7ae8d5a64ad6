package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// emptyMachine has no state besides its applied index.
type emptyMachine struct{ appliedIndex atomic.Uint64 }

func (m *emptyMachine) Apply(entries []Entry) error {
	m.appliedIndex.Store(entries[len(entries)-1].Index)
	return nil
}

func (m *emptyMachine) GetDurableIndex() uint64    { return m.appliedIndex.Load() }
func (*emptyMachine) RequestFlush()                {}
func (*emptyMachine) ObserveLeadership(Leadership) {}
func (*emptyMachine) OpenSnapshot() (Snapshot, uint64, error) {
	return nil, 0, errors.ErrUnsupported
}

func (*emptyMachine) RestoreSnapshot(context.Context, uint64, io.Reader) error {
	return errors.ErrUnsupported
}

// startBenchmarkGroups returns the leaders of groups on three hosts with real disks.
func startBenchmarkGroups(b *testing.B, groupCount int) (leaders []*Group) {
	network := transporttest.NewNetwork(b)
	var hosts []*Host
	var voters []wire.ReplicaID
	for index := range 3 {
		host, err := Open(Config{Directory: b.TempDir(), Endpoint: network.AddEndpoint(fmt.Sprint("node", index), wire.RoleStorage)})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = host.Close() })
		hosts, voters = append(hosts, host), append(voters, wire.NewReplicaID(host.nodeID, 1))
	}
	for partition := range wire.PartitionID(groupCount) {
		var groups []*Group
		for index, host := range hosts {
			group, err := host.StartGroup(GroupConfig{ID: partition.Group(), Replica: voters[index], InitialVoters: voters, StateMachine: &emptyMachine{}})
			if err != nil {
				b.Fatal(err)
			}
			groups = append(groups, group)
		}
		testutil.WaitUntil(b, testTimeout, "a leader is elected", func() bool {
			index := slices.IndexFunc(groups, func(group *Group) bool { return group.GetStatus().IsLeader })
			if index >= 0 {
				leaders = append(leaders, groups[index])
			}
			return index >= 0
		})
	}
	return leaders
}

// BenchmarkOpenLoop offers 1 KiB entries to 16 groups at a fixed rate. Its CPU
// time covers all three replicas and their TLS connections.
func BenchmarkOpenLoop(b *testing.B) {
	for _, entriesPerSecond := range []int{1000, 150_000} {
		b.Run(fmt.Sprint("rate=", entriesPerSecond), func(b *testing.B) {
			leaders, data := startBenchmarkGroups(b, 16), make([]byte, 1024)
			latencies := make([]time.Duration, b.N)
			var pending sync.WaitGroup
			var failureCount atomic.Int64
			pending.Add(b.N)
			b.ResetTimer()
			startTime, startProcessorTime := time.Now(), testutil.GetProcessorTime(b)
			for index := range b.N {
				scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(entriesPerSecond))
				time.Sleep(time.Until(scheduledTime))
				leaders[index%len(leaders)].Propose(Proposal{Data: data, Done: func(_ any, err error) {
					latencies[index] = time.Since(scheduledTime)
					if err != nil {
						failureCount.Add(1)
					}
					pending.Done()
				}})
			}
			pending.Wait()
			b.ReportMetric(float64((testutil.GetProcessorTime(b)-startProcessorTime).Microseconds())/float64(b.N), "cpu-µs/op")
			slices.Sort(latencies)
			b.ReportMetric(1000*latencies[b.N/2].Seconds(), "p50-ms")
			b.ReportMetric(1000*latencies[b.N*99/100].Seconds(), "p99-ms")
			b.ReportMetric(float64(failureCount.Load()), "failures")
		})
	}
}
