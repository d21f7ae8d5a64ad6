package archive

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestSegmentsWrittenDuringABaseHastenItAndCountTowardTheNext(t *testing.T) {
	leader := startArchive(t)
	bytesBefore := leader.writer.getSegmentBytes()
	var concurrentBytes int64
	var wasBehind bool
	snapshot := interceptedStore{Store: leader.store, afterScan: func() {
		leader.writeSegmentUpTo(100)
		concurrentBytes = leader.writer.getSegmentBytes() - bytesBefore
	}}
	testutil.RequireNoError(t, leader.writer.WriteBase(t.Context(), snapshot, func(_ int, isBehind bool) { wasBehind = isBehind }))
	if counted := leader.writer.getSegmentBytes(); !wasBehind || counted != concurrentBytes {
		t.Errorf("isBehind = %t and segmentBytes = %d, expected true and %d", wasBehind, counted, concurrentBytes)
	}
	requireRestoredSequence(t, leader.archive, 100)
}

type interceptedStore struct {
	keytree.Store
	afterScan func()
}

func (s interceptedStore) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	defer s.afterScan()
	return s.Store.Scan(lower, upper, visit)
}

func TestOnlyAGapStartsALargeBaseRightAfterAnElection(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		for _, hasGap := range []bool{false, true} {
			leader := startArchive(t)
			testutil.RequireNoError(t, leader.openWriter())
			leader.writer.baseBytes, leader.writer.segmentBytes = 4e9, 3e9
			if leader.applyUpTo(8); hasGap {
				leader.buffer.Trim(8)
			}
			leader.writeSegmentUpTo(9)
			if time.Sleep(50 * time.Second); leader.writer.NeedsBase() != hasGap {
				t.Errorf("hasGap = %t: NeedsBase = %t after 50 s", hasGap, !hasGap)
			}
			if time.Sleep(10 * time.Second); !leader.writer.NeedsBase() {
				t.Errorf("hasGap = %t: NeedsBase = false after 60 s, expected true", hasGap)
			}
		}
	})
}

func TestBaseForWhichNothingWaitsWritesFewPartsAtATime(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		for hasGap, expectedDuration := range map[bool]time.Duration{false: 4 * transferTime, true: 2 * transferTime} {
			leader := startArchive(t)
			leader.mountRepository(&slowRepository{Repository: leader.mountRepository(nil)})
			for index := range byte(2 * maxBackgroundPartCount) {
				testutil.RequireNoError(t, leader.store.Write([]keytree.Write{{Key: []byte{0xe0, index}, Value: make([]byte, largeFileBytes)}}))
			}
			if leader.applyUpTo(8); hasGap {
				leader.buffer.Trim(8)
			}
			leader.writeSegmentUpTo(9)
			startedAt := time.Now()
			if leader.writeBase(); time.Since(startedAt) != expectedDuration {
				t.Errorf("hasGap = %t: duration = %s, expected %s", hasGap, time.Since(startedAt), expectedDuration)
			}
		}
	})
}

// largeSegmentRepository lists each segment with the size of minRebaseBytes.
type largeSegmentRepository struct{ repository.Repository }

func (r largeSegmentRepository) List(ctx context.Context, prefix string) ([]repository.File, error) {
	files, err := r.Repository.List(ctx, prefix)
	for index := range files {
		if strings.Contains(files[index].Name, "segment-") {
			files[index].SizeBytes = minRebaseBytes
		}
	}
	return files, err
}

func TestNewLeaderWritesAnOverdueBaseAtOnceAndAtFullSpeed(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		leader := startArchive(t)
		leader.mountRepository(largeSegmentRepository{leader.mountRepository(nil)})
		reopened := testutil.RequireValue(leader.archive.OpenWriter(t.Context(), Source{State: leader.state, Buffer: &leader.buffer, FollowsFailure: true}))
		if testutil.RequireNoError(t, leader.openWriter()); !leader.writer.NeedsBase() || reopened.NeedsBase() {
			t.Fatalf("NeedsBase = %t after an election and %t after a failure, expected true and false", leader.writer.NeedsBase(), reopened.NeedsBase())
		}
		var wasBehind bool
		testutil.RequireNoError(t, leader.writer.WriteBase(t.Context(), leader.store, func(_ int, isBehind bool) { wasBehind = isBehind }))
		if !wasBehind || leader.writer.NeedsBase() {
			t.Errorf("isBehind = %t during the base and NeedsBase = %t after it, expected true and false", wasBehind, leader.writer.NeedsBase())
		}
	})
}
