package partition

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// minScrubReadBytes is what the pacer charges for a small random read.
const minScrubReadBytes = 8 << 10

// RequestScrub starts a scrub soon. Damage is rarely confined to one value.
func (s *Server) RequestScrub() {
	select {
	case s.scrubRequests <- struct{}{}:
	default:
	}
}

func (s *Server) runScrubs() {
	for {
		select {
		case <-time.After(rand.N(2 * s.config.ScrubInterval)):
		case <-s.scrubRequests:
		case <-s.ctx.Done():
			return
		}
		s.scrubReplicas()
	}
}

// scrubReplicas verifies every index block, value and chunk, and repairs from
// peers. It returns the number of records that it could not repair.
func (s *Server) scrubReplicas() (damagedCount int) {
	pacer := &engine.Pacer{BytesPerSecond: s.config.ScrubBytesPerSecond}
	for _, r := range s.listRunningReplicas() {
		scrub := scrubber{replica: r, pacer: pacer}
		r.logFailure("scrub", scrub.verifyPartition(r.ctx))
		if damagedCount += scrub.damagedCount; scrub.damagedCount > 0 {
			s.config.Logger.Error("records are damaged and no reachable peer has a copy",
				"partition", r.partition.ID(), "record_count", scrub.damagedCount)
		}
	}
	s.metrics.damagedRecords.Set(float64(damagedCount))
	s.metrics.scrubs.Inc()
	return damagedCount
}

type scrubber struct {
	replica      *replica
	pacer        *engine.Pacer
	buffer       []byte
	damagedCount int
}

func (s *scrubber) verifyPartition(ctx context.Context) error {
	r := s.replica
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return err
	}
	defer view.Close()
	defer r.storeRepairs()
	return view.VisitRecords(func(item *engine.Item) error {
		if err := s.verifyRecord(ctx, item); err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		// Peers no longer have a record that has been replaced since the view opened.
		if current, _, _ := r.partition.GetEntry(item.Kind, item.User, item.Key); current.Revision == item.Revision {
			s.damagedCount++
		}
		return nil
	})
}

func (s *scrubber) verifyRecord(ctx context.Context, item *engine.Item) error {
	_, damage := s.replica.readRecord(item, true, &s.buffer)
	for id := range storageapi.EnumerateChunks(item.User, item.Blobs...) {
		if !id.Blob.IsInChunkFiles() {
			continue
		}
		var err error
		if s.buffer, err = s.replica.appendChunkFile(s.buffer[:0], id.SelectAll()); err != nil {
			damage = err
		}
		if err := s.pacer.Wait(ctx, len(s.buffer)); err != nil {
			return err
		}
	}
	return errors.Join(damage, s.pacer.Wait(ctx, max(item.Pointer.GetLength(true), minScrubReadBytes)))
}
