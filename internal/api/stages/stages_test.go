package stages

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestCallIsDividedAmongItsStages(t *testing.T) {
	for name, test := range map[string]struct {
		storage  Storage
		expected Durations
	}{
		"without the leader's stages": {expected: Durations{Key: 1, Batch: 2, Retry: 3, Network: 20, Reply: 4}},
		"with them": {
			storage:  Storage{Raft: 2, Sync: 9, Apply: 1, Read: 3},
			expected: Durations{Key: 1, Batch: 2, Retry: 3, Raft: 2, Sync: 9, Apply: 1, Read: 3, Network: 5, Reply: 4},
		},
		"with more than the round trip": {
			storage:  Storage{Raft: 2, Sync: 90, Apply: 1},
			expected: Durations{Key: 1, Batch: 2, Retry: 3, Raft: 2, Sync: 18, Reply: 4},
		},
	} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			var record Record
			start := time.Now()
			record.Start(start)
			time.Sleep(time.Nanosecond)
			record.EndStage(Key)
			time.Sleep(29 * time.Nanosecond)
			record.EndCall(7, &Call{Node: 3, StartedAt: start.Add(3), SentAt: start.Add(6), RepliedAt: start.Add(26), Storage: test.storage})
			if record.Durations != test.expected || record.GetElapsed() != 30 || record.Partition != 7 || record.Node != 3 {
				t.Errorf("%s: record = %+v, expected the durations %v", name, record, test.expected)
			}
		})
	}
}

func TestSocketWaitPrecedesTheStartUnlessTheClockHasStepped(t *testing.T) {
	now := time.Now()
	for arrivedAt, expected := range map[time.Time]time.Duration{
		now.Add(-time.Second): time.Second, now.Add(time.Second): 0, now.Add(-time.Hour): 0, {}: 0,
	} {
		var record Record
		record.Start(now)
		record.AddSocketWait(arrivedAt)
		if record.Durations[Socket] != expected || record.GetElapsed() != expected || !record.GetEndTime().Equal(now) {
			t.Errorf("arrivedAt %s: record = %+v, expected a socket wait of %s that ends at %s", arrivedAt, record, expected, now)
		}
	}
}
