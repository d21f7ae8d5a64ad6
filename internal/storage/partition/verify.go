package partition

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/maintenance"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// verifier finds the records that are damaged beyond repair, and repairs the others.
type verifier struct {
	replica       *replica
	class         iosched.Class
	looksUpChunks bool
	buffer        []byte
	// hasLocalDamage means that a value was unreadable on this node. hasPendingRepair means
	// that a copy is damaged or was not found, and that a node which may have an intact one did not answer.
	hasLocalDamage, hasPendingRepair bool
}

// findDamaged returns those of items that it has proved damaged, and why it could not check some other.
func (v *verifier) findDamaged(ctx context.Context, items []engine.Item) (damaged []engine.Item, firstErr error) {
	var isIncomplete map[blobapi.UploadID]bool
	if v.looksUpChunks {
		isIncomplete, firstErr = v.findIncompleteUploads(ctx, items)
		v.hasPendingRepair = v.hasPendingRepair || firstErr != nil
	}
	records, err := v.replica.server.engine.ReadRecords(ctx, v.class, items)
	if err != nil {
		v.hasPendingRepair = true
		return nil, err
	}
	for index, item := range items {
		err := v.readChunkFiles(ctx, &item)
		if records[index].Revision == 0 {
			var readErr error
			records[index], readErr = v.replica.readRecord(&item, true, &v.buffer)
			err, v.hasLocalDamage = cmp.Or(readErr, err), true
		}
		v.hasPendingRepair = v.hasPendingRepair || (err != nil && !errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, wire.ErrNotFound))
		if records[index].IsMissingBlobs() || slices.ContainsFunc(item.Blobs, func(blob storageapi.BlobRef) bool { return isIncomplete[blob.Upload] }) {
			err = wire.ErrNotFound
		}
		if ctx.Err() != nil {
			return damaged, ctx.Err()
		}
		if err == nil {
			continue
		}
		// Peers and volumes no longer have a record that has been replaced meanwhile.
		if v.replica.isReplaced(&item) {
			continue
		}
		if errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrNotFound) {
			damaged = append(damaged, item)
		} else {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return damaged, firstErr
}

func (v *verifier) readChunkFiles(ctx context.Context, item *engine.Item) (damage error) {
	for _, blob := range item.Blobs {
		for index := uint32(0); blob.IsInChunkFiles() && index < blob.ChunkCount && ctx.Err() == nil; index++ {
			var err error
			v.buffer, err = v.replica.appendChunkFileInBulk(ctx, v.class, v.buffer[:0], storageapi.ChunkID{User: item.User, Blob: blob, Index: index})
			damage = cmp.Or(damage, err)
		}
	}
	return damage
}

// findIncompleteUploads returns the uploads of items that have a chunk which no
// replica of its volume holds intact.
func (v *verifier) findIncompleteUploads(ctx context.Context, items []engine.Item) (map[blobapi.UploadID]bool, error) {
	var blobs []storageapi.BlobRef
	for _, item := range items {
		blobs = append(blobs, item.Blobs...)
	}
	unreadable, err := v.replica.server.config.Client.FindUnreadableChunks(ctx, blobs)
	isIncomplete := map[blobapi.UploadID]bool{}
	for chunk, cause := range unreadable {
		if errors.Is(cause, wire.ErrNotFound) {
			isIncomplete[chunk.Upload] = true
		}
	}
	return isIncomplete, err
}

func (r *replica) serveFindDamaged(request *wire.Decoder, reply []byte) ([]byte, error) {
	scan := storageapi.DecodeScan(request)
	if err := request.Finish(); err != nil {
		return nil, err
	}
	page, err := r.partition.Scan(&scan, maxReplyBytes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout)
	defer cancel()
	damaged, err := (&verifier{replica: r, class: iosched.Foreground, looksUpChunks: true}).findDamaged(ctx, page.Items)
	if err != nil {
		return nil, err
	}
	if len(damaged) > 0 {
		r.server.RequestScrub() // Its count reaches the verdict.
	}
	var report storageapi.DamageReport
	if page.More {
		report.After = page.Items[len(page.Items)-1].Key
	}
	selectsLostSpans := !scan.IsRetained && len(scan.After) == 0 && bytes.HasPrefix(storageapi.LostSpansKey[:], scan.Prefix)
	if selectsLostSpans && r.partition.GetFill().LostSpans.Overlaps(storageapi.NewPrefixSpan(scan.User, nil)) {
		report.Records = append(report.Records, storageapi.Record{Key: storageapi.LostSpansKey[:]})
	}
	for _, item := range damaged {
		summary, _ := r.readRecord(&item, false, new([]byte)) // Meta stays empty if it is damaged too.
		report.Records = append(report.Records, storageapi.Record{Key: item.Key, Revision: item.Revision, Meta: summary.Meta, Expiry: item.Expiry})
	}
	return report.Append(wire.AppendUvarint(reply, page.AppliedIndex)), nil
}

// RequestScrub starts a scrub soon.
func (s *Server) RequestScrub() { s.scrubber.RequestScrub() }

// CountDamagedRecords returns the number of records that the last scrub could not repair.
func (s *Server) CountDamagedRecords() int { return s.scrubber.GetDamagedCount() }

func (s *Server) newScrubber() *maintenance.Scrubber {
	return maintenance.NewScrubber(maintenance.ScrubConfig{
		Engine: s.engine, FS: s.config.FS, Directory: s.config.Directory, Logger: s.config.Logger,
		Interval: s.config.ScrubInterval, MinDelay: s.config.ReclaimInterval, VerifyPage: s.verifyPage, VerifyLog: func() { s.host.VerifyLog() },
		DamagedRecords: s.metrics.damagedRecords, FinishedScrubs: s.metrics.scrubs,
	})
}

// verifyPage implements maintenance.ScrubConfig.VerifyPage.
func (s *Server) verifyPage(partition wire.PartitionID, page []engine.Item, hasSuspicion bool) maintenance.PageResult {
	r := s.getReplica(partition)
	if r == nil {
		return maintenance.PageResult{IsUnfinished: true}
	}
	scrub := verifier{replica: r, class: iosched.Scrub, looksUpChunks: hasSuspicion || r.isLeader.Load()}
	damaged, err := scrub.findDamaged(r.ctx, page)
	r.logFailure("scrub", err)
	if len(damaged) > 0 {
		s.config.Logger.Error("records are damaged and no reachable peer has a copy; `shredstore damage list` names them",
			"partition", partition, "record_count", len(damaged))
	}
	return maintenance.PageResult{
		DamagedCount: len(damaged), IsUnfinished: scrub.hasPendingRepair || r.ctx.Err() != nil, HasLocalDamage: scrub.hasLocalDamage,
	}
}
