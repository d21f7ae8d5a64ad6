// Package changedusers implements the feed of changed users, which docs/guide/change-feed.md describes.
//
// The feed runs in passes over all storage IDs. A pass draws a number, commits it to each partition as a feed
// mark, and then reports the partition's users who have changed since the mark of the previous pass. The
// cluster stores nothing about a reader, so one that stalls delays nothing.
//
//  1. Each partition keeps the log index of up to 128 marks. A mark that was dropped stands for the one before it.
//  2. A partition finds the users with an entry after the previous mark in its change index. For a mark that is older
//     than two minutes, it reads its whole index.
//  3. The key leader turns the storage IDs into user IDs with the user index, which maps each to that user's
//     encrypted entry in the listing. An erasure request deletes the mapping. The key service builds that index in
//     the background once the cluster is large, and extends it when a request needs newer users. A request gets 503
//     if that takes over 5 s.
//  4. A cursor holds a mark for each of up to 28 ranges of storage IDs, and no user ID. A partition without a
//     majority keeps its old mark, and delays each page by 3 s. With more than 13 such partitions, ranges are joined,
//     so each pass repeats some users.
package changedusers

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	maxPageUserCount = 5000
	// probeInterval is how often a waiting request asks each partition for a change.
	probeInterval = 200 * time.Millisecond
	// probeTimeout bounds how long a partition without a leader delays the users of the others.
	probeTimeout = 3 * time.Second
	// A page reads firstWaveSize partitions at once, and twice as many in each further wave, so a page that
	// fills early wastes little.
	firstWaveSize      = 4
	maxConcurrentCalls = 256
)

// Storage is the part of storageclient.Client that the feed uses.
type Storage interface {
	ListPartitions() []*placement.Partition
	AddFeedMark(ctx context.Context, user wire.StorageID, mark uint64) error
	ScanChangedUsers(ctx context.Context, scan storageapi.ChangedUserScan) (storageapi.ChangedUserPage, error)
}

// Feed is safe for concurrent use.
type Feed struct {
	Storage Storage
	// FindUserIDs is that of keyclient.Client.
	FindUserIDs func(context.Context, keyapi.StorageIDs) ([]string, error)
	// GetTime need not be accurate. Marks follow it only so that their distances reflect their ages.
	GetTime func() time.Time
}

// partitionScan is a part of a segment that lies in one partition, and the outcome of its last scan.
type partitionScan struct {
	segment
	page storageapi.ChangedUserPage
	err  error
}

// ReadPage returns the users who have changed after cursorText, and waits up to maxWait for one. An empty cursorText
// starts the feed, and returns at once. It fails with model.ErrCursorExpired after the loss of a partition.
func (f *Feed) ReadPage(ctx context.Context, cursorText string, maxWait time.Duration) (adminapi.ChangedUsersPage, error) {
	if cursorText == "" {
		return f.startFeed(ctx)
	}
	position, progress, err := parseCursor(cursorText)
	if err != nil {
		return adminapi.ChangedUsersPage{}, err
	}
	deadline := time.Now().Add(maxWait)
	if err := wait.Sleep(ctx, min(f.getPassDelay(position), maxWait)); err != nil {
		return adminapi.ChangedUsersPage{}, err
	}
	for {
		reader := pageReader{Feed: f, position: position, progress: progress}
		if err := reader.readUsers(ctx); err != nil {
			return adminapi.ChangedUsersPage{}, err
		}
		page := adminapi.ChangedUsersPage{Users: []string{}, Cursor: formatCursor(reader.position, reader.progress), HasMore: reader.hasMore}
		if len(reader.users) > 0 {
			userIDs, err := f.FindUserIDs(ctx, reader.users)
			if err != nil {
				return adminapi.ChangedUsersPage{}, err
			}
			page.Users = append(page.Users, userIDs...)
		}
		if len(page.Users) > 0 || !time.Now().Before(deadline) {
			return page, nil
		}
		if slices.Equal(position, reader.position) || !reader.hasMore {
			if err := wait.Sleep(ctx, min(probeInterval, time.Until(deadline))); err != nil {
				return adminapi.ChangedUsersPage{}, err
			}
		}
		position, progress = reader.position, reader.progress
	}
}

// getPassDelay spaces the passes of a waiting reader by probeInterval, because each commits to every partition.
func (f *Feed) getPassDelay(position cursor) time.Duration {
	age := f.GetTime().Sub(time.UnixMilli(int64(position[0].mark)))
	if len(position) > 1 || age < 0 {
		return 0
	}
	return max(probeInterval-age, 0)
}

// startFeed needs every partition, because the cursor must not precede the first mark of any.
func (f *Feed) startFeed(ctx context.Context) (adminapi.ChangedUsersPage, error) {
	if _, err := f.FindUserIDs(ctx, nil); err != nil {
		return adminapi.ChangedUsersPage{}, err
	}
	// Another reader may add a higher first mark during the first round, so the second round uses the highest.
	// The cursor has the mark of the last round, because each partition has marks on both sides of only that one.
	var mark, highest uint64
	for round := 0; round == 0 || round == 1 && highest != mark; round++ {
		mark = f.chooseMark(highest)
		scans := f.divideCursor(cursor{{}})
		f.runScans(ctx, scans, mark, 1)
		for _, scan := range scans {
			if scan.err != nil {
				return adminapi.ChangedUsersPage{}, scan.err
			} else if scan.page.Scanned != scan.users {
				return adminapi.ChangedUsersPage{}, fmt.Errorf("a partition has just split, and its child is %w", wire.ErrUnavailable)
			}
		}
		highest = getHighestMark(scans)
	}
	return adminapi.ChangedUsersPage{Users: []string{}, Cursor: formatCursor(cursor{{mark: mark}}, passProgress{})}, nil
}

func (f *Feed) chooseMark(highest uint64) uint64 {
	return max(highest+1, uint64(max(f.GetTime().UnixMilli(), 0)))
}

func getHighestMark(scans []partitionScan) (highest uint64) {
	for _, scan := range scans {
		highest = max(highest, scan.page.HighestMark)
	}
	return highest
}

// divideCursor divides the segments of position at the bounds of the known partitions.
func (f *Feed) divideCursor(position cursor) (scans []partitionScan) {
	partitions := f.Storage.ListPartitions()
	for _, current := range position {
		for _, partition := range partitions {
			if start := partition.Range.Start; current.users.Contains(start) && start != current.users.Start {
				scans = append(scans, partitionScan{segment: segment{wire.Range{Start: current.users.Start, End: start}, current.mark}})
				current.users.Start = start
			}
		}
		scans = append(scans, partitionScan{segment: current})
	}
	return scans
}

// runScans sets the outcome of each of scans. Unless newMark is zero, each partition has that mark or a higher one when it is read.
func (f *Feed) runScans(ctx context.Context, scans []partitionScan, newMark uint64, limit int) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index := range scans {
		scan := &scans[index]
		calls.Go(func() error {
			if newMark != 0 {
				scan.err = f.Storage.AddFeedMark(ctx, scan.users.Start, newMark)
			}
			if scan.err == nil {
				scan.page, scan.err = f.Storage.ScanChangedUsers(ctx, storageapi.ChangedUserScan{Users: scan.users, SinceMark: scan.mark, Limit: limit})
			}
			if scan.err == nil && (scan.page.IsExpired || scan.page.HighestMark < newMark) {
				scan.err = model.ErrCursorExpired
			}
			return nil
		})
	}
	_ = calls.Wait() // Each error is in its scan.
}

// pageReader reads one page, and advances position.
type pageReader struct {
	*Feed
	position cursor
	progress passProgress
	users    []wire.StorageID
	hasMore  bool
}

// readUsers continues the pass of the cursor. If the available partitions have finished that, and one has a change, it begins the next.
func (r *pageReader) readUsers(ctx context.Context) error {
	available, err := r.probePartitions(ctx)
	if err != nil {
		return err
	}
	// The probes show that a partition has passMark, so a forged cursor cannot raise the marks of the cluster.
	passMark, highest := max(r.position.getHighestMark(), r.progress.mark), getHighestMark(available)
	var pending []partitionScan
	for _, scan := range available {
		if remaining, exists := r.progress.selectRemaining(scan.users); exists && scan.mark != passMark {
			pending = append(pending, partitionScan{segment: segment{remaining, scan.mark}})
		}
	}
	switch {
	case passMark > highest:
		return fmt.Errorf("the partitions that have the cursor's last mark are %w", wire.ErrUnavailable)
	case len(pending) > 0:
		r.hasMore = true // The finished segments may have changed since they were read.
	case slices.ContainsFunc(available, func(scan partitionScan) bool { return len(scan.page.Users) > 0 || scan.page.Scanned != scan.users }):
		pending, passMark = available, r.chooseMark(highest)
	}
	return r.continuePass(ctx, pending, passMark)
}

// probePartitions asks each partition for one changed user, and returns the scans that have succeeded. It fails if there is none.
func (r *pageReader) probePartitions(ctx context.Context) (available []partitionScan, firstErr error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	scans := r.divideCursor(r.position)
	r.runScans(ctx, scans, 0, 1)
	for _, scan := range scans {
		switch {
		case scan.page.IsExpired:
			return nil, scan.err
		case scan.err != nil:
			firstErr, r.hasMore = cmp.Or(firstErr, scan.err), true
		default:
			available = append(available, scan)
		}
	}
	if len(available) == 0 {
		return nil, firstErr
	}
	return available, nil
}

// continuePass stops at the first of pending that it cannot finish, so that the cursor keeps few segments.
func (r *pageReader) continuePass(ctx context.Context, pending []partitionScan, passMark uint64) error {
	for waveSize := firstWaveSize; len(pending) > 0; waveSize *= 2 {
		wave := pending[:min(waveSize, len(pending))]
		pending = pending[len(wave):]
		r.runScans(ctx, wave, passMark, maxPageUserCount-len(r.users))
		for _, scan := range wave {
			if scan.err != nil {
				return scan.err
			}
			scan.page.Truncate(maxPageUserCount - len(r.users))
			r.users = append(r.users, scan.page.Users...)
			r.position = r.position.replaceSegment(segment{scan.page.Scanned, passMark})
			r.progress = passProgress{mark: passMark, passed: wire.Range{End: scan.page.Scanned.End}}
			if scan.page.Scanned != scan.users || len(r.users) == maxPageUserCount {
				r.hasMore = true
				return nil
			}
		}
	}
	return nil
}
