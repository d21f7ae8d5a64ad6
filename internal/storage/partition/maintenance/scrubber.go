// Package maintenance decides when the background work of a storage node is due: scrubs, the deletion
// of dead uploads, and the abort of idle uploads and pins. Package partition performs the steps
// that need a Raft group or a peer.
package maintenance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	scrubFileName      = "scrub.json"
	scrubSaveInterval  = 10 * time.Second
	maxScrubRetryDelay = 10 * time.Minute
	// Recounts of damaged records pause for recountPauseFactor times their duration, and at least minRecountDelay.
	recountPauseFactor = 20
	minRecountDelay    = 15 * time.Second
)

// ScrubProgress describes the current or the next scrub.
type ScrubProgress struct {
	DueAt time.Time `json:"due_at"`
	// HasSuspicion makes followers look up chunks too.
	HasSuspicion bool `json:"has_suspicion,omitempty"`
	// Cursor is the first user that has not been verified.
	Cursor wire.StorageID `json:"cursor,omitzero"`
	// DamagedCount counts the records beyond repair before Cursor, and LastDamagedCount
	// those of the previous scrub.
	DamagedCount     int `json:"damaged_count,omitempty"`
	LastDamagedCount int `json:"last_damaged_count,omitempty"`
	// Damaged and LastDamaged hold the users of the records in those two counts.
	Damaged     []wire.Range `json:"damaged,omitempty"`
	LastDamaged []wire.Range `json:"last_damaged,omitempty"`
	// Unfinished holds the users whose records could not be checked or repaired. They are tried again before DueAt.
	Unfinished []wire.Range `json:"unfinished,omitempty"`
	// hasLocalDamage means that some value was unreadable on this node.
	hasLocalDamage bool
}

// PageResult is the outcome of verifying one page of records.
type PageResult struct {
	// DamagedCount counts the records that are beyond repair.
	DamagedCount int
	// IsUnfinished means that some record could not be checked or repaired yet.
	IsUnfinished bool
	// HasLocalDamage means that some value was unreadable on this node.
	HasLocalDamage bool
}

// ScrubConfig configures a Scrubber. Every field is required.
type ScrubConfig struct {
	Engine *engine.Engine
	// FS and Directory locate the file that stores the progress.
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Interval is the mean time between scrubs.
	Interval time.Duration
	// MinDelay precedes the first scrub, and the first retry of an unfinished range.
	MinDelay time.Duration
	// VerifyPage checks and repairs records of one partition. hasSuspicion is ScrubProgress.HasSuspicion.
	VerifyPage func(partition wire.PartitionID, page []engine.Item, hasSuspicion bool) PageResult
	// VerifyLog checks the part of the log that a restart replays, which also holds dead values and Raft's records.
	VerifyLog      func()
	DamagedRecords prometheus.Gauge
	FinishedScrubs prometheus.Counter
}

// Scrubber schedules the verification of all records of a node, and resumes it after a restart.
type Scrubber struct {
	config       ScrubConfig
	requests     chan struct{}
	damagedCount atomic.Int64
}

// NewScrubber returns a Scrubber that is idle until Run is called.
func NewScrubber(config ScrubConfig) *Scrubber {
	return &Scrubber{config: config, requests: make(chan struct{}, 1)}
}

// GetDamagedCount returns the number of records that the last scrub could not repair.
func (s *Scrubber) GetDamagedCount() int { return int(s.damagedCount.Load()) }

func (s *Scrubber) setDamagedCount(count int) {
	s.damagedCount.Store(int64(count))
	s.config.DamagedRecords.Set(float64(count))
}

// HasPendingRequest reports whether Run has yet to start a scrub for a call of RequestScrub.
func (s *Scrubber) HasPendingRequest() bool { return len(s.requests) > 0 }

// RequestScrub starts a scrub soon. Damage is rarely confined to one value.
func (s *Scrubber) RequestScrub() {
	select {
	case s.requests <- struct{}{}:
	default:
	}
}

// Run scrubs when that is due or requested, until ctx ends. A scrub that a restart interrupts stays
// due, and one that left ranges unfinished repeats those with a growing delay. Until the next scrub, it
// recounts the damaged records, which a restore or a deletion may have replaced.
func (s *Scrubber) Run(ctx context.Context) {
	progress := s.LoadProgress()
	s.setDamagedCount(progress.LastDamagedCount)
	backoff := wait.Backoff{MinDelay: s.config.MinDelay, MaxDelay: max(maxScrubRetryDelay, s.config.MinDelay)}
	recountDelay := minRecountDelay
	// The first delay also lets the replicas start.
	for retryDelay := s.config.MinDelay; ; s.SaveProgress(&progress) {
		delay := min(max(time.Until(progress.DueAt), retryDelay), 2*s.config.Interval)
		if len(progress.Unfinished) > 0 {
			delay = retryDelay
		}
		isRecountDue := progress.LastDamagedCount > 0 && len(progress.Unfinished) == 0 && time.Until(progress.DueAt) > recountDelay && delay > recountDelay
		if isRecountDue {
			delay = recountDelay
		}
		select {
		case <-time.After(delay):
		case <-s.requests:
			progress = ScrubProgress{DueAt: time.Now(), HasSuspicion: true, LastDamagedCount: progress.LastDamagedCount}
			isRecountDue = false
			s.SaveProgress(&progress)
		case <-ctx.Done():
			return
		}
		switch {
		case isRecountDue:
			startedAt := time.Now()
			s.recountDamagedRecords(ctx, &progress)
			recountDelay = max(recountPauseFactor*time.Since(startedAt), minRecountDelay)
		case len(progress.Unfinished) > 0 && time.Now().Before(progress.DueAt):
			s.retryUnfinishedRanges(ctx, &progress)
			retryDelay = backoff.GetNextDelay(retryDelay)
		case s.ScrubRecords(ctx, &progress, s.SaveProgress):
			damagedCount := s.GetDamagedCount()
			progress = ScrubProgress{
				DueAt: s.drawScrubTime(), HasSuspicion: damagedCount > 0, LastDamagedCount: damagedCount, LastDamaged: progress.Damaged, Unfinished: progress.Unfinished,
			}
			retryDelay = s.config.MinDelay
		}
	}
}

// retryUnfinishedRanges requests another scrub once no range is left, because only that counts each damaged record once.
func (s *Scrubber) retryUnfinishedRanges(ctx context.Context, progress *ScrubProgress) {
	retry := ScrubProgress{HasSuspicion: true} // As in the requested scrub, which would otherwise be unfinished again.
	if s.scrubRanges(ctx, progress.Unfinished, &retry) != nil {
		return
	}
	if progress.Unfinished = retry.Unfinished; len(progress.Unfinished) == 0 {
		s.RequestScrub()
	}
}

// recountDamagedRecords keeps the count unless it could check every record. The file of an earlier release lacks the ranges.
func (s *Scrubber) recountDamagedRecords(ctx context.Context, progress *ScrubProgress) {
	recount := ScrubProgress{HasSuspicion: true}
	if len(progress.LastDamaged) == 0 {
		s.RequestScrub()
	} else if s.config.Engine.Flush() == nil && s.scrubRanges(ctx, progress.LastDamaged, &recount) == nil && len(recount.Unfinished) == 0 {
		progress.LastDamagedCount, progress.LastDamaged = recount.DamagedCount, recount.Damaged
		s.setDamagedCount(recount.DamagedCount)
	}
}

// scrubRanges visits each user of the sorted ranges once. A step may continue past the end of its range.
func (s *Scrubber) scrubRanges(ctx context.Context, ranges []wire.Range, progress *ScrubProgress) error {
	for _, users := range ranges {
		if bytes.Compare(progress.Cursor[:], users.Start[:]) < 0 {
			progress.Cursor = users.Start
		}
		for users.Contains(progress.Cursor) {
			if err := s.takeScrubStep(ctx, progress); err != nil || progress.Cursor == (wire.StorageID{}) {
				return err
			}
		}
	}
	return nil
}

func (s *Scrubber) drawScrubTime() time.Time { return time.Now().Add(rand.N(2 * s.config.Interval)) }

// LoadProgress schedules a new scrub if the file is missing or damaged.
func (s *Scrubber) LoadProgress() (progress ScrubProgress) {
	file, err := s.config.FS.Open(filepath.Join(s.config.Directory, scrubFileName))
	if err == nil {
		err = errors.Join(json.NewDecoder(file).Decode(&progress), file.Close())
	}
	if err != nil {
		progress = ScrubProgress{DueAt: s.drawScrubTime()}
		s.SaveProgress(&progress)
	}
	return progress
}

// SaveProgress stores progress. It only logs a failure, which at worst repeats part of a scrub.
func (s *Scrubber) SaveProgress(progress *ScrubProgress) {
	content, err := json.Marshal(progress)
	if err == nil {
		err = durable.ReplaceFile(s.config.FS, filepath.Join(s.config.Directory, scrubFileName), content)
	}
	if err != nil {
		s.config.Logger.Warn("saving the progress of the scrub failed", "error", err)
	}
}

// ScrubRecords verifies every index block, value and chunk file from progress.Cursor on, and repairs
// from peers. Volumes scrub their own chunks, so it only looks those up. It calls save every scrubSaveInterval.
// It reports whether it has reached the last user.
func (s *Scrubber) ScrubRecords(ctx context.Context, progress *ScrubProgress, save func(*ScrubProgress)) bool {
	if ctx.Err() != nil || s.config.Engine.Flush() != nil {
		return false
	}
	isFromStart := progress.Cursor == wire.StorageID{}
	if isFromStart {
		progress.Unfinished = nil
		s.config.VerifyLog()
	}
	s.config.Engine.DropCachedValues()
	for savedAt := time.Now(); ; {
		if err := s.takeScrubStep(ctx, progress); err != nil {
			if ctx.Err() == nil {
				s.config.Logger.Warn("the scrub cannot read the index", "error", err)
			}
			return false
		}
		if progress.Cursor == (wire.StorageID{}) {
			break
		}
		if time.Since(savedAt) >= scrubSaveInterval {
			save(progress)
			savedAt = time.Now()
		}
	}
	if len(progress.Unfinished) > 0 {
		s.setDamagedCount(max(progress.DamagedCount, progress.LastDamagedCount)) // The skipped records may still be damaged.
		s.config.Logger.Warn("the scrub could not check or repair some records, and will try again", "range_count", len(progress.Unfinished))
		return true
	}
	s.setDamagedCount(progress.DamagedCount)
	if isFromStart && !progress.hasLocalDamage {
		s.config.Engine.ReleaseDamagedPacks()
	}
	s.config.FinishedScrubs.Inc()
	return true
}

// takeScrubStep skips the records that it cannot check, and adds their range to progress.Unfinished.
// It leaves progress unchanged if it fails.
func (s *Scrubber) takeScrubStep(ctx context.Context, progress *ScrubProgress) error {
	damagedCount, isUnfinished := 0, false
	next, err := s.config.Engine.VisitRecordPages(progress.Cursor, func(partition *engine.Partition, page []engine.Item) error {
		result := s.config.VerifyPage(partition.ID(), page, progress.HasSuspicion)
		damagedCount += result.DamagedCount
		isUnfinished = isUnfinished || result.IsUnfinished
		progress.hasLocalDamage = progress.hasLocalDamage || result.HasLocalDamage
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if isUnfinished {
		progress.Unfinished = wire.JoinRanges(append(progress.Unfinished, wire.Range{Start: progress.Cursor, End: next})...)
	}
	if damagedCount > 0 {
		progress.Damaged = wire.JoinRanges(append(progress.Damaged, wire.Range{Start: progress.Cursor, End: next})...)
	}
	progress.Cursor, progress.DamagedCount = next, progress.DamagedCount+damagedCount
	return nil
}
