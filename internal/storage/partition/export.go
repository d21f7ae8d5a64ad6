package partition

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// exportView completes header and writes the snapshot that it describes. A snapshot has no chunks. Even a
// full one has the tombstones, because its receiver goes on to answer for the same history as the sender.
func (r *replica) exportView(ctx context.Context, view *engine.View, header export.Header, output io.Writer) error {
	header.Partition, header.Index = r.partition.ID(), view.GetIndex()
	if !view.KnowsChangesSince(header.SinceIndex) {
		header.SinceIndex = 0
	}
	writer, err := export.NewWriter(output, header)
	if err != nil {
		return err
	}
	e := exporter{replica: r, view: view, writer: writer}
	if err := view.VisitUsers(wire.StorageID{}, header.SinceIndex, e.writeUser); err != nil {
		return err
	}
	for kind := range engine.KindHold + 1 {
		if err := e.writeEntries(ctx, kind, header.SinceIndex); err != nil {
			return err
		}
	}
	return writer.Close()
}

type exporter struct {
	replica *replica
	view    *engine.View
	writer  *export.Writer
}

func (e *exporter) writeUser(user wire.StorageID, state engine.UserState, config []byte) error {
	item := export.Item{Kind: export.KindConfig, User: user, Record: storageapi.Record{Revision: state.GetRevision(), Value: config}}
	if state.IsFenced() {
		item.Kind = export.KindFence
	}
	return e.writer.WriteItem(&item)
}

func (e *exporter) writeEntries(ctx context.Context, kind engine.EntryKind, sinceIndex uint64) error {
	var page []engine.Item
	pageBytes := 0
	err := e.view.VisitSnapshotEntries(kind, sinceIndex, func(item *engine.Item) error {
		if kind >= engine.KindUpload {
			record := storageapi.Record{Key: item.Key, Revision: item.Revision, Deleted: item.Deleted, Value: item.Inline}
			return e.writer.WriteItem(&export.Item{Kind: engine.ExportKinds[kind], User: item.User, Record: record})
		}
		page = append(page, item.Clone())
		if pageBytes += item.GetSizeBytes(true); len(page) < maxBulkPageRecords && pageBytes < maxReplyBytes {
			return nil
		}
		full := page
		page, pageBytes = page[:0], 0
		return e.writePage(ctx, full)
	})
	if err != nil {
		return err
	}
	return e.writePage(ctx, page)
}

// selectIOClass returns iosched.Foreground while the partition cannot commit without a lagging
// voter. Clients then wait for the snapshot, so it must not queue behind the device's repairs.
func (e *exporter) selectIOClass() iosched.Class {
	group := e.replica.server.host.GetGroup(e.replica.partition.ID().Group())
	if group != nil && group.GetStatus().LacksCurrentMajority() {
		return iosched.Foreground
	}
	return iosched.Repair
}

// writePage continues the snapshot after a record that no replica can read. Otherwise that one record would prevent
// the rebuilding of the whole partition.
func (e *exporter) writePage(ctx context.Context, page []engine.Item) error {
	toleratesDamage := e.view.GetChunkFilePhase() != engine.ChunkFilesOpen
	records, damage, err := e.replica.readInBulk(ctx, e.selectIOClass(), page)
	for index := 0; index < len(page) && err == nil; index++ {
		item := export.Item{Kind: engine.ExportKinds[page[index].Kind], User: page[index].User, Record: records[index], IsDamaged: damage[index] != nil}
		if item.Record.Deleted {
			item.Record.Value = page[index].Inline
		}
		if item.IsDamaged {
			item.Record.Meta = page[index].Pointer.EncodeLost()
			if !e.replica.repairs.hasSentLostValue.Swap(true) {
				e.replica.server.RequestScrub() // Its count survives a restart.
			}
			if !toleratesDamage {
				return fmt.Errorf("no replica has an intact copy of a record at revision %d: %w", item.Record.Revision, wire.ErrCorrupt)
			}
		}
		err = e.writer.WriteItem(&item)
	}
	return errors.Join(err, ctx.Err(), e.replica.ctx.Err())
}
