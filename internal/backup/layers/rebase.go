package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A rebase is a backup of one range that belongs to no job. Its files are named after a round, and only restore points
// name its index. It starts a chain that does not exist, that no delta can continue, or whose base is partial.
const (
	rebaseOutageTimeout = 2 * time.Second
	// maxPartialRebaseDelay separates the rebases of a partial base while one of its chunks stays unavailable.
	maxPartialRebaseDelay = 10 * time.Minute
)

// finishedRebase waits for the next delta.
type finishedRebase struct {
	// source is the entry that it replaces.
	source, entry Entry
}

// isFor reports whether the rebase may replace previous. A prune that closes a chain gives it a new SourceID, and may delete its blobs.
func (r *finishedRebase) isFor(previous *Entry) bool {
	return r.source.Index == previous.Index && (!previous.Chain.IsClosed || r.source.Chain.SourceID == previous.Chain.SourceID)
}

// isRebased reports whether a rebase has written the index of the entry.
func (e *Entry) isRebased() bool {
	parsed, _ := parseFileName(e.Index)
	return parsed.isOfRound()
}

// Round is the round during which a rebase begins.
type Round struct {
	// ID is part of the names of the files. StartedAt is its time.
	ID        string
	StartedAt time.Time
	// CheckFiles follows the last write. The rebase is discarded if it fails.
	CheckFiles func(context.Context) error
}

// WriteRebase writes a new base for the users of request from view, which was opened
// after round began. It runs beside WriteDelta, which then uses the result.
func (w *DeltaWriter) WriteRebase(ctx context.Context, files repository.Repository, view export.View, request DeltaRequest, round Round) error {
	if !view.GetRange().Covers(request.Base.Range) {
		return fmt.Errorf("the partition has range %s, which does not cover %s: %w", view.GetRange(), request.Base.Range, wire.ErrStale)
	}
	w.mutex.Lock()
	damage, previousRebaseAt := w.damage.Add(request.Damage...), w.rebasedAt
	isContinued := w.next.isOf(&request.Previous) || w.current.isOf(&request.Previous)
	w.mutex.Unlock()

	// The files of a closed or damaged chain are reused only after a check.
	parent := request.Previous
	backup := Request{
		JobID: round.ID, StartedAt: round.StartedAt, Range: request.Base.Range, Lineage: request.Lineage, PreviousCreateID: request.LastCreateID,
		Damage: damage, StoresChecksums: true, StoresLocations: true, OutageTimeout: rebaseOutageTimeout, isRebase: true,
	}
	if parent.IsMissing() || parent.Chain.IsClosed {
		if parent = request.Base; !request.Previous.IsMissing() {
			backup.RestorePoint = []Entry{request.Previous}
		}
	} else if isContinued && parent.IsPartial() && time.Since(previousRebaseAt) < maxPartialRebaseDelay {
		if err := checkOmittedChunks(ctx, NewReader(files), view, parent); err != nil {
			return err
		}
	}
	backup.Parents = []Entry{parent}
	result, err := Write(ctx, files, view, backup)
	if err == nil {
		err = round.CheckFiles(ctx)
	}
	if err != nil {
		return err
	}
	entry := result.Entry
	entry.Chain = ChainHead{BaseID: request.Base.Chain.BaseID, CopiedFrom: round.ID}
	if entry.IsPartial() {
		entry.CarriedFrom = parent.GetCompleteness(round.ID).CompleteBefore
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.damage = slices.DeleteFunc(slices.Clone(w.damage), func(found Damage) bool { return slices.Contains(damage, found) })
	w.rebase, w.rebasedAt = &finishedRebase{source: request.Previous, entry: entry}, time.Now()
	return nil
}

// checkOmittedChunks fails with export.ErrChunkUnavailable while a blob that entry lacks of an incomplete user is unavailable.
func checkOmittedChunks(ctx context.Context, reader *Reader, view export.View, entry Entry) error {
	index, err := reader.ReadIndex(ctx, entry)
	if err != nil {
		return err
	}
	incomplete, isStored := omissionSet{}, map[userBlob]bool{}
	for _, address := range index.IncompleteUsers {
		incomplete[address.User] = nil
	}
	users := incomplete.listUsers()
	err = reader.visitUsers(ctx, users, func(users wire.Range) elementSequence { return reader.mergeCatalog(ctx, index, users) }, func(stored *item) {
		for _, blob := range stored.blobs {
			isStored[userBlob{stored.User, blob.id}] = true
		}
	})
	checkBlob := func(user wire.StorageID, blob storageapi.BlobRef) error {
		for chunkIndex := uint32(0); chunkIndex < blob.ChunkCount && !isStored[userBlob{user, blob.ID}]; chunkIndex++ {
			if _, err := view.AppendChunk(ctx, nil, user, blob, chunkIndex); errors.Is(err, export.ErrChunkUnavailable) {
				return err
			}
		}
		return ctx.Err()
	}
	for userIndex := 0; userIndex < len(users) && err == nil; userIndex++ {
		err = view.VisitBlobRecords(GetUserRange(users[userIndex], users[userIndex]), func(record *export.Item) (err error) {
			for blobIndex := 0; blobIndex < len(record.Record.Blobs) && err == nil; blobIndex++ {
				err = checkBlob(record.User, record.Record.Blobs[blobIndex])
			}
			return err
		})
	}
	return err
}
