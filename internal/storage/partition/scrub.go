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
	scrubFileName     = "scrub.json"
	scrubSaveInterval = 10 * time.Second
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
}

// RequestScrub starts a scrub soon. Damage is rarely confined to one value.
func (s *Server) RequestScrub() {
	select {
	case s.scrubRequests <- struct{}{}:
	default:
	}
}

// runScrubs scrubs when that is due or requested. A scrub that a restart interrupts stays due.
func (s *Server) runScrubs() {
	progress := s.loadScrubProgress()
	s.metrics.damagedRecords.Set(float64(progress.LastDamagedCount))
	// The replicas start after the maintenance does.
	for delay := max(time.Until(progress.DueAt), s.config.ReclaimInterval); ; delay = time.Until(progress.DueAt) {
		select {
		case <-time.After(min(delay, 2*s.config.ScrubInterval)):
		case <-s.scrubRequests:
			progress = scrubProgress{DueAt: time.Now(), HasSuspicion: true, LastDamagedCount: progress.LastDamagedCount}
		case <-s.ctx.Done():
			return
		}
		s.scrubReplicas(&progress, s.saveScrubProgress)
		if s.ctx.Err() == nil {
			progress = scrubProgress{DueAt: s.drawScrubTime(), LastDamagedCount: progress.DamagedCount}
		}
		s.saveScrubProgress(&progress)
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
func (s *Server) scrubReplicas(progress *scrubProgress, save func(*scrubProgress)) {
	if s.ctx.Err() != nil || s.engine.Flush() != nil {
		return
	}
	s.engine.DropCachedValues()
	for savedAt := time.Now(); ; {
		if err := s.takeScrubStep(progress); err != nil {
			if s.ctx.Err() == nil {
				s.config.Logger.Warn("the scrub cannot read the index", "error", err)
			}
			return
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
	s.metrics.scrubs.Inc()
}

// takeScrubStep carries on past the records that it cannot check. It leaves progress unchanged if it fails.
func (s *Server) takeScrubStep(progress *scrubProgress) error {
	damagedCount := 0
	next, err := s.engine.VisitRecordPages(progress.Cursor, func(partition *engine.Partition, page []engine.Item) error {
		r := s.getReplica(partition.ID())
		if r == nil {
			return s.ctx.Err()
		}
		scrub := verifier{replica: r, class: iosched.Scrub, looksUpChunks: progress.HasSuspicion || r.isLeader.Load()}
		damaged, err := scrub.findDamaged(r.ctx, page)
		r.logFailure("scrub", err)
		if len(damaged) > 0 {
			damagedCount += len(damaged)
			s.config.Logger.Error("records are damaged and no reachable peer has a copy; `shredstore damage list` names them",
				"partition", partition.ID(), "record_count", len(damaged))
		}
		return s.ctx.Err()
	})
	if err == nil {
		progress.Cursor, progress.DamagedCount = next, progress.DamagedCount+damagedCount
	}
	return err
}
