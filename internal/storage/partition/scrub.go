package partition

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	scrubFileName      = "scrub.json"
	scrubSaveInterval  = 10 * time.Second
	maxScrubRetryDelay = 10 * time.Minute
)

// scrubProgress describes the current or the next scrub.
type scrubProgress struct {
	DueAt time.Time `json:"due_at"`
	// HasSuspicion makes followers look up chunks too.
	HasSuspicion bool `json:"has_suspicion,omitempty"`
	// Cursor is the first user that has not been verified.
	Cursor wire.StorageID `json:"cursor,omitzero"`
	// DamagedCount counts the records beyond repair before Cursor, and LastDamagedCount
	// those of the previous scrub.
	DamagedCount     int `json:"damaged_count,omitempty"`
	LastDamagedCount int `json:"last_damaged_count,omitempty"`
	// Unfinished holds the users whose records could not be checked or repaired. They are tried again before DueAt.
	Unfinished []wire.Range `json:"unfinished,omitempty"`
	// hasLocalDamage means that some value was unreadable on this node.
	hasLocalDamage bool
}

// RequestScrub starts a scrub soon. Damage is rarely confined to one value.
func (s *Server) RequestScrub() {
	select {
	case s.scrubRequests <- struct{}{}:
	default:
	}
}

// runScrubs scrubs when that is due or requested. A scrub that a restart interrupts stays due,
// and one that left ranges unfinished repeats those with a growing delay.
func (s *Server) runScrubs() {
	progress := s.loadScrubProgress()
	s.metrics.damagedRecords.Set(float64(progress.LastDamagedCount))
	// The first delay also lets the replicas start.
	for retryDelay := s.config.ReclaimInterval; ; s.saveScrubProgress(&progress) {
		delay := min(max(time.Until(progress.DueAt), retryDelay), 2*s.config.ScrubInterval)
		if len(progress.Unfinished) > 0 {
			delay = retryDelay
		}
		select {
		case <-time.After(delay):
		case <-s.scrubRequests:
			progress = scrubProgress{DueAt: time.Now(), HasSuspicion: true, LastDamagedCount: progress.LastDamagedCount}
			s.saveScrubProgress(&progress)
		case <-s.ctx.Done():
			return
		}
		if len(progress.Unfinished) > 0 && time.Now().Before(progress.DueAt) {
			s.retryUnfinishedRanges(&progress)
			retryDelay = min(2*retryDelay, max(maxScrubRetryDelay, s.config.ReclaimInterval))
		} else if s.scrubReplicas(&progress, s.saveScrubProgress) {
			progress = scrubProgress{DueAt: s.drawScrubTime(), LastDamagedCount: progress.DamagedCount, Unfinished: progress.Unfinished}
			retryDelay = s.config.ReclaimInterval
		}
	}
}

// retryUnfinishedRanges requests another scrub once no range is left, because only that counts each damaged record once.
func (s *Server) retryUnfinishedRanges(progress *scrubProgress) {
	var retry scrubProgress
	for _, users := range progress.Unfinished {
		for retry.Cursor = users.Start; ; {
			if s.takeScrubStep(&retry) != nil {
				return
			}
			if retry.Cursor == (wire.StorageID{}) || !users.Contains(retry.Cursor) {
				break
			}
		}
	}
	if progress.Unfinished = retry.Unfinished; len(progress.Unfinished) == 0 {
		s.RequestScrub()
	}
}

func (s *Server) drawScrubTime() time.Time { return time.Now().Add(rand.N(2 * s.config.ScrubInterval)) }

// loadScrubProgress starts afresh if the file is missing or damaged.
func (s *Server) loadScrubProgress() (progress scrubProgress) {
	file, err := s.config.FS.Open(filepath.Join(s.config.Directory, scrubFileName))
	if err == nil {
		err = errors.Join(json.NewDecoder(file).Decode(&progress), file.Close())
	}
	if err != nil {
		progress = scrubProgress{DueAt: s.drawScrubTime()}
		s.saveScrubProgress(&progress)
	}
	return progress
}

func (s *Server) saveScrubProgress(progress *scrubProgress) {
	content, err := json.Marshal(progress)
	if err == nil {
		err = durable.ReplaceFile(s.config.FS, filepath.Join(s.config.Directory, scrubFileName), content)
	}
	if err != nil {
		s.config.Logger.Warn("saving the progress of the scrub failed", "error", err)
	}
}

// scrubReplicas verifies every index block, value and chunk file from progress.Cursor on, and repairs
// from peers. Volumes scrub their own chunks, so it only looks those up. It calls save now and then.
// It reports whether it has reached the last user.
func (s *Server) scrubReplicas(progress *scrubProgress, save func(*scrubProgress)) bool {
	if s.ctx.Err() != nil || s.engine.Flush() != nil {
		return false
	}
	isFromStart := progress.Cursor == wire.StorageID{}
	if isFromStart {
		progress.Unfinished = nil
	}
	s.engine.DropCachedValues()
	for savedAt := time.Now(); ; {
		if err := s.takeScrubStep(progress); err != nil {
			if s.ctx.Err() == nil {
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
	s.metrics.damagedRecords.Set(float64(progress.DamagedCount))
	if len(progress.Unfinished) > 0 {
		s.config.Logger.Warn("the scrub could not check or repair some records, and will try again", "range_count", len(progress.Unfinished))
		return true
	}
	if isFromStart && !progress.hasLocalDamage {
		s.engine.ReleaseDamagedPacks()
	}
	s.metrics.scrubs.Inc()
	return true
}

// takeScrubStep carries on past the records that it cannot check, and adds its range to progress.Unfinished.
// It leaves progress unchanged if it fails.
func (s *Server) takeScrubStep(progress *scrubProgress) error {
	damagedCount, isUnfinished := 0, false
	next, err := s.engine.VisitRecordPages(progress.Cursor, func(partition *engine.Partition, page []engine.Item) error {
		r := s.getReplica(partition.ID())
		if r == nil {
			isUnfinished = true
			return s.ctx.Err()
		}
		scrub := verifier{replica: r, class: iosched.Scrub, looksUpChunks: progress.HasSuspicion || r.isLeader.Load()}
		damaged, err := scrub.findDamaged(r.ctx, page)
		r.logFailure("scrub", err)
		isUnfinished = isUnfinished || scrub.hasPendingRepair || r.ctx.Err() != nil
		progress.hasLocalDamage = progress.hasLocalDamage || scrub.hasLocalDamage
		if len(damaged) > 0 {
			damagedCount += len(damaged)
			s.config.Logger.Error("records are damaged and no reachable peer has a copy; `shredstore damage list` names them",
				"partition", partition.ID(), "record_count", len(damaged))
		}
		return s.ctx.Err()
	})
	if err != nil {
		return err
	}
	if isUnfinished {
		progress.Unfinished = wire.JoinRanges(append(progress.Unfinished, wire.Range{Start: progress.Cursor, End: next})...)
	}
	progress.Cursor, progress.DamagedCount = next, progress.DamagedCount+damagedCount
	return nil
}
