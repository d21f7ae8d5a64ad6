package archive

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// limitedRepository divides 50 MB/s equally among its concurrent writes. It stores one byte of each base part.
type limitedRepository struct {
	repository.Repository
	writeCount atomic.Int64
}

func (*limitedRepository) ReadsBackEachPut() {}

func (r *limitedRepository) Put(ctx context.Context, name string, content []byte) error {
	const step, bytesPerStep = 10 * time.Millisecond, 500_000
	r.writeCount.Add(1)
	defer r.writeCount.Add(-1)
	for remainingBytes := int64(len(content)); remainingBytes > 0; remainingBytes -= bytesPerStep / r.writeCount.Load() {
		time.Sleep(step)
	}
	if strings.Contains(name, "base-") {
		content = content[:1]
	}
	return r.Repository.Put(ctx, name, content)
}

// largeSnapshot exports partCount base parts.
type largeSnapshot struct {
	keytree.Store
	partCount int
}

func (s largeSnapshot) Scan(_, _ []byte, visit func(key, value []byte) error) (err error) {
	value := make([]byte, largeFileBytes)
	for index := 0; index < s.partCount && err == nil; index++ {
		err = visit([]byte{0xe0, byte(index)}, value)
	}
	return err
}

// The rates are those of 3,600 erasures/s.
func TestSegmentsDoNotWaitBehindABase(t *testing.T) {
	const commandBytes, commandInterval, partCount = 900_000, 100 * time.Millisecond, 100
	const maxLag, maxBaseDuration = 2 * time.Second, 12 * time.Second
	virtualtime.RunInProcess(t, func(t *testing.T) {
		leader := startArchive(t)
		leader.archive.Repository = &limitedRepository{Repository: leader.archive.Repository}
		testutil.RequireNoError(t, leader.openWriter())
		leader.writer.isOverdue = true
		var isComplete atomic.Bool
		var writers sync.WaitGroup
		startedAt := time.Now()
		writers.Go(func() {
			defer isComplete.Store(true)
			if err := leader.writer.WriteBase(t.Context(), largeSnapshot{leader.store, partCount}, func(int, bool) {}); err != nil {
				t.Error(err)
			}
		})
		writers.Go(func() {
			for ; !isComplete.Load(); time.Sleep(commandInterval / 10) {
				if _, _, err := leader.writer.WriteSegments(t.Context()); err != nil {
					t.Error(err)
				}
			}
		})
		var lag time.Duration
		for time.Sleep(commandInterval); !isComplete.Load(); time.Sleep(commandInterval) {
			leader.applyCommand(&state.RecordEvent{Event: keyapi.Event{Type: strings.Repeat("x", commandBytes)}})
			lag = max(lag, time.Duration(leader.writer.GetAppliedSequence()-leader.writer.GetArchivedSequence())*commandInterval)
		}
		baseDuration := time.Since(startedAt)
		t.Logf("lag = %s and baseDuration = %s", lag, baseDuration)
		if writers.Wait(); lag > maxLag || baseDuration > maxBaseDuration {
			t.Errorf("lag = %s and baseDuration = %s, expected at most %s and %s", lag, baseDuration, maxLag, maxBaseDuration)
		}
	})
}
