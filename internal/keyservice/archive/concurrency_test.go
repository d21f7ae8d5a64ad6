package archive

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const (
	largeFileBytes = 4 << 20
	transferTime   = time.Second
)

// slowRepository takes transferTime to write or read a large file.
type slowRepository struct {
	repository.Repository
	// damagesNextRead applies to a large file.
	damagesNextRead atomic.Bool
}

func (r *slowRepository) Put(ctx context.Context, name string, content []byte) error {
	if len(content) >= largeFileBytes {
		time.Sleep(transferTime)
	}
	return r.Repository.Put(ctx, name, content)
}

func (r *slowRepository) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := r.Repository.Get(ctx, name)
	if len(content) >= largeFileBytes {
		if time.Sleep(transferTime); r.damagesNextRead.Swap(false) {
			content[0]++
		}
	}
	return content, err
}

func TestLargeFilesOverlapAndAreAllReadBack(t *testing.T) {
	const fileCount = 4
	for name, test := range map[string]struct {
		addFile          func(leader *testReplica, index byte)
		writeFiles       func(ctx context.Context, leader *testReplica) error
		expectedDuration time.Duration
	}{
		"base parts": {
			addFile: func(leader *testReplica, index byte) {
				testutil.RequireNoError(t, leader.store.Write([]keytree.Write{{Key: []byte{0xe0, index}, Value: make([]byte, largeFileBytes)}}))
				leader.applyCommand(&state.RecordEvent{})
			},
			writeFiles: func(ctx context.Context, leader *testReplica) error {
				return leader.writer.WriteBase(ctx, leader.store, func(int, bool) {})
			},
			expectedDuration: 2 * transferTime,
		},
		"segments": {
			addFile: func(leader *testReplica, _ byte) {
				leader.applyCommand(&state.RecordEvent{Event: keyapi.Event{Type: strings.Repeat("x", maxSegmentBytes)}})
			},
			writeFiles: func(ctx context.Context, leader *testReplica) (err error) {
				for isFull := true; isFull; {
					_, isFull, err = leader.writer.WriteSegments(ctx)
				}
				return err
			},
			expectedDuration: (fileCount + 1) * transferTime,
		},
	} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			leader := startArchive(t)
			slow := &slowRepository{Repository: leader.archive.Repository}
			leader.archive.Repository = slow
			testutil.RequireNoError(t, leader.openWriter())
			for _, isDamaged := range []bool{false, true} {
				expectedSequence := leader.state.View().Mark.Sequence
				for index := range byte(fileCount) {
					test.addFile(leader, index)
				}
				slow.damagesNextRead.Store(isDamaged)
				startedAt := time.Now()
				if err := test.writeFiles(t.Context(), leader); isDamaged {
					testutil.RequireError(t, err, wire.ErrCorrupt)
				} else {
					testutil.RequireNoError(t, err)
					if duration := time.Since(startedAt); duration != test.expectedDuration {
						t.Errorf("%s: duration = %s, expected %s", name, duration, test.expectedDuration)
					}
					expectedSequence += fileCount
					if mark := testutil.RequireValue(restoreArchive(t, leader.archive)).State.View().Mark; mark != leader.state.View().Mark {
						t.Errorf("%s: restored mark = %+v, expected %+v", name, mark, leader.state.View().Mark)
					}
				}
				if sequence := leader.writer.GetArchivedSequence(); sequence != expectedSequence {
					t.Errorf("%s, isDamaged = %t: archived sequence = %d, expected %d", name, isDamaged, sequence, expectedSequence)
				}
			}
		})
	}
}

func TestBackpressureEndsWithTheNextStoredSegmentOrAFailure(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		leader := startArchive(t)
		leader.mountRepository(&slowRepository{Repository: leader.mountRepository(nil)})
		checkBackpressure := func(description string, writer *Writer, expected bool) {
			if actual := writer.NeedsBackpressure(); actual != expected {
				t.Errorf("%s: NeedsBackpressure = %t, expected %t", description, actual, expected)
			}
		}
		writer := leader.writer
		for range maxBacklogBytes / maxSegmentBytes {
			checkBackpressure("below the limit", writer, false)
			leader.applyCommand(&state.RecordEvent{Event: keyapi.Event{Type: strings.Repeat("x", maxSegmentBytes)}})
		}
		checkBackpressure("above the limit", writer, true)
		testutil.RequireNoError(t, leader.openWriter())
		checkBackpressure("reopened after a failure", leader.writer, false)
		time.AfterFunc(transferTime/2, func() { checkBackpressure("during the first segment", writer, true) })
		time.AfterFunc(transferTime*3/2, func() { checkBackpressure("during the second segment", writer, false) })
		_, _, err := writer.WriteSegments(t.Context())
		testutil.RequireNoError(t, err)
	})
}

// distantRepository takes transferTime for each request.
type distantRepository struct{ repository.Repository }

func (r distantRepository) Put(ctx context.Context, name string, content []byte) error {
	time.Sleep(transferTime)
	return r.Repository.Put(ctx, name, content)
}

func (r distantRepository) Get(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(transferTime)
	return r.Repository.Get(ctx, name)
}

func (r distantRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	time.Sleep(transferTime)
	return r.Repository.GetRange(ctx, name, offset, length)
}

// distantMirror makes its checks within the request that writes a file.
type distantMirror struct{ distantRepository }

func (distantMirror) ReadsBackEachPut() {}

func (m distantMirror) PutIfExists(ctx context.Context, name string, content []byte, requiredName string) error {
	if _, err := m.Repository.Get(ctx, requiredName); err != nil {
		return err
	}
	return m.Put(ctx, name, content)
}

func TestSegmentTakesTwoRoundTripsInARepositoryAndOneInAMirror(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		for _, isMirror := range []bool{false, true} {
			leader := startArchive(t)
			distant, expectedDuration := distantRepository{leader.archive.Repository}, 2*transferTime
			leader.archive.Repository = distant
			if isMirror {
				leader.archive.Repository, expectedDuration = distantMirror{distant}, transferTime
			}
			testutil.RequireNoError(t, leader.openWriter())
			startedAt := time.Now()
			leader.writeSegmentUpTo(8)
			if duration := time.Since(startedAt); duration != expectedDuration {
				t.Errorf("isMirror = %t: duration = %s, expected %s", isMirror, duration, expectedDuration)
			}
			leader.requireArchivedSequence(8)

			testutil.RequireNoError(t, distant.Delete(t.Context(), leader.writer.tail.getName(leader.archive.Cluster)))
			leader.applyUpTo(10)
			_, _, err := leader.writer.WriteSegments(t.Context())
			testutil.RequireError(t, err, wire.ErrNotFound)
			leader.requireArchivedSequence(8)
		}
	})
}
