package partition

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/storage/partition/offline"
)

// payloadID identifies a payload by its user, lengths and checksums, whatever its key and location.
type payloadID struct {
	user    wire.StorageID
	pointer values.Pointer
}

// lostRecord is a record that a snapshot has carried without its payload.
type lostRecord struct {
	replica     *replica
	replacement engine.Replacement
}

// salvager implements offline.StoredDataVisitor.
type salvager struct {
	ctx  context.Context
	lost map[payloadID][]lostRecord
	// repairErr is a failure of the running store, unlike the other errors of a visit.
	repairErr error
}

// SalvageLostValues repairs the lost values of the running replicas from the retired stores or returned replicas in directories.
// A value counts as lost while the disk with its only intact copy is missing. After an error, those are still needed.
func (s *Server) SalvageLostValues(ctx context.Context, directories []string) error {
	s.mutex.RLock()
	if s.ctx.Err() != nil {
		s.mutex.RUnlock()
		return errStopping
	}
	s.calls.Add(1)
	s.mutex.RUnlock()
	defer s.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	visitor := &salvager{ctx: ctx, lost: map[payloadID][]lostRecord{}}
	for _, r := range s.listRunningReplicas() {
		if _, hasState := r.partition.GetDescriptor(); hasState {
			if err := visitor.addLostRecords(r); err != nil {
				return err
			}
		}
	}
	for index := 0; index < len(directories) && len(visitor.lost) > 0; index++ {
		if err := offline.VisitStoredData(directories[index], visitor); visitor.repairErr != nil || ctx.Err() != nil {
			return cmp.Or(visitor.repairErr, ctx.Err())
		} else if err != nil {
			s.config.Logger.Warn("a retired store or returned replica is unreadable, so it supplies no further lost values", "error", err)
		}
	}
	return ctx.Err()
}

func (v *salvager) addLostRecords(r *replica) error {
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return err
	}
	defer view.Close()
	for _, kind := range []engine.EntryKind{engine.KindRecord, engine.KindRetained} {
		err = errors.Join(err, view.VisitEntries(kind, wire.StorageID{}, 0, false, func(item *engine.Item) error {
			if item.Pointer.Address != 0 {
				return v.ctx.Err()
			}
			if _, err := r.server.engine.ReadRecord(item, true, new([]byte)); errors.Is(err, wire.ErrCorrupt) {
				id, record := payloadID{item.User, item.Pointer}, storageapi.Record{Key: slices.Clone(item.Key), Revision: item.Revision}
				v.lost[id] = append(v.lost[id], lostRecord{r, engine.Replacement{Kind: kind, User: item.User, Record: record}})
			}
			return nil
		}))
	}
	return err
}

func (v *salvager) VisitRecord(user wire.StorageID, stored storageapi.Record) error {
	id := payloadID{user, values.NewPointer(0, stored.Meta, stored.Value)}
	for _, lost := range v.lost[id] {
		lost.replacement.Record.Meta, lost.replacement.Record.Value = stored.Meta, stored.Value
		if v.repairErr = lost.replica.partition.Repair([]engine.Replacement{lost.replacement}); v.repairErr != nil {
			return v.repairErr
		}
		lost.replica.server.config.Logger.Warn("repaired a lost value from a retired store or returned replica", "partition", lost.replica.partition.ID())
	}
	delete(v.lost, id)
	return v.ctx.Err()
}

func (v *salvager) VisitChunk(storageapi.ChunkID, []byte) error { return nil }
