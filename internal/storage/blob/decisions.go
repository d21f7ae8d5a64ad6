package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

// A deletions file is a sequence of records that each end with a checksum. A deletion with
// the zero stamp is an upload ID. Any other decision is stampedMagic, the decision and an
// offset. It takes exactly three times the space, so that reading can resume after damage.
const (
	deletionBytes = len(blobapi.UploadID{}) + checksumBytes
	stampedMagic  = "SHREDVA\x01\x00\x00\x00\x00\x00\x00\x00"
	stampedBytes  = len(stampedMagic) + blobapi.DecisionBytes + 8 + checksumBytes
)

// decisionRecord is a record of a deletions file.
type decisionRecord struct {
	blobapi.Decision
	// validOffset is zero unless an adoption superseded a deletion. The upload's chunks before
	// it may then have been freed, although the stored index still lists them.
	validOffset int64
}

func (r decisionRecord) appendTo(buffer []byte) []byte {
	start := len(buffer)
	if r.Stamp.IsZero() {
		buffer = append(buffer, r.Upload[:]...)
	} else {
		buffer = wire.AppendUint64(r.Append(append(buffer, stampedMagic...)), uint64(r.validOffset))
	}
	return wire.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// loadDecisions enters the records of a deletions file, after the chunks. It starts with the last,
// so that a deletion does not remove the chunks that were copied after an adoption superseded it.
func (r *replica) loadDecisions(content []byte) {
	r.files.maxDeletionsBytes.Store(int64(len(content)))
	content = content[:len(content)/deletionBytes*deletionBytes]
	r.writer.deletionsOffset = int64(len(content))
	for end := len(content); end > 0; {
		if stamped := content[max(end-stampedBytes, 0):end]; bytes.HasPrefix(stamped, []byte(stampedMagic)) && trimChecksum(stamped) != nil {
			decoder := wire.NewDecoder(stamped[len(stampedMagic):])
			decision := blobapi.DecodeDecision(decoder)
			r.state.DiscardChunksBefore(decision.Upload, int64(decoder.Uint64()))
			r.state.AddDecision(decision)
			end -= stampedBytes
			continue
		}
		if upload := trimChecksum(content[end-deletionBytes : end]); upload != nil {
			r.state.AddDecision(blobapi.Decision{Upload: blobapi.UploadID(upload)})
		}
		end -= deletionBytes
	}
}

// storeDecisions returns once decisions, or later ones about their uploads, are synced and in the index.
func (r *replica) storeDecisions(decisions []blobapi.Decision) error {
	return r.submit(&r.writer.decisions, &appendRequest{decisions: decisions})
}

// appendDecisions writes only those that take effect, so the file has each upload's decisions in order.
func (r *replica) appendDecisions(requests []*appendRequest) error {
	var decisions []blobapi.Decision
	for _, request := range requests {
		decisions = append(decisions, request.decisions...)
	}
	decisions = r.state.SelectEffective(decisions)
	var deleted []blobapi.UploadID
	var records []byte
	for _, decision := range decisions {
		record := decisionRecord{Decision: decision}
		if !decision.IsAdoption {
			deleted = append(deleted, decision.Upload)
		} else if r.state.Find(blobapi.ChunkID{Upload: decision.Upload}).State == blobapi.ChunkDeleted {
			record.validOffset, _ = r.state.GetProgress()
		}
		records = record.appendTo(records)
	}
	err := r.writeDecisions(records)
	if isDiskFull(err) {
		// A deletion is already committed, so its chunks may be freed before it is stored, to make room for its
		// record.
		if err = r.discardUploads(deleted); err == nil {
			err = r.writeDecisions(records)
		}
	}
	if err != nil {
		return err
	}
	r.writer.deletionsOffset += int64(len(records))
	for _, decision := range decisions {
		r.state.AddDecision(decision)
	}
	if len(deleted) > 0 {
		r.disk.metrics.deletedUploads.Add(float64(len(deleted)))
		sendSignal(r.disk.reclaimRequests)
	}
	return nil
}

func (r *replica) writeDecisions(records []byte) error {
	file, sizeBytes, err := r.openForWriting(deletionsSuffix)
	if err != nil {
		return err
	}
	maxBytes := r.files.maxDeletionsBytes.Load()
	if sizeBytes > maxBytes || sizeBytes < r.writer.deletionsOffset {
		return errors.Join(r.reloadIfChanged(errFileChanged), file.Close())
	}
	r.files.maxDeletionsBytes.Store(max(maxBytes, r.writer.deletionsOffset+int64(len(records))))
	// Zeros replace what a failed write has left, whose deletions would otherwise follow a later adoption.
	records = append(records, make([]byte, max(sizeBytes-r.writer.deletionsOffset-int64(len(records)), 0))...)
	return errors.Join(writeAndSync(file, records, r.writer.deletionsOffset), file.Close())
}

func deleteUploads(_ context.Context, r *replica, target blobapi.Target, body *wire.Decoder) ([]byte, error) {
	deletions := blobapi.DecodeDeletions(body)
	hasAdoption := slices.ContainsFunc(deletions, func(decision blobapi.Decision) bool { return decision.IsAdoption })
	if body.Finish() != nil || len(deletions) > blobapi.MaxListLength || hasAdoption {
		return nil, fmt.Errorf("expected a list of at most %d deletions: %w", blobapi.MaxListLength, wire.ErrInvalid)
	}
	return nil, r.state.Delete(target, deletions, r.storeDecisions)
}

func adoptUpload(ctx context.Context, r *replica, target blobapi.Target, body *wire.Decoder) ([]byte, error) {
	request := blobapi.DecodeAdoptionRequest(body)
	if body.Finish() != nil || request.ChunkCount == 0 || request.ChunkCount > blobapi.MaxAdoptedChunks || request.Stamp.IsZero() {
		return nil, fmt.Errorf("expected an adoption with a stamp and 1 to %d chunks: %w", blobapi.MaxAdoptedChunks, wire.ErrInvalid)
	}
	return nil, r.state.Adopt(target, request, r.storeDecisions, func(id blobapi.ChunkID) error {
		// Users wait for a restore, so its reads are not background I/O.
		return r.disk.runForegroundRead(ctx, func() error {
			chunk, err := r.readChunk(blobapi.ReadRequest{Chunk: id, Length: blobapi.MaxChunkBytes})
			if err != nil {
				return err
			}
			bufferpool.Put(chunk.buffer)
			if chunk.header.User != request.First.User || chunk.header.Blob != request.First.Blob {
				return fmt.Errorf("chunk %s belongs to another user or blob: %w", id, wire.ErrNotFound)
			}
			return nil
		})
	})
}
