package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/storage/partition/offline"
)

const (
	// lostValueScanTimeout bounds a peer's scan of its whole index.
	lostValueScanTimeout = time.Hour
	// maxListedLostCount keeps a reply below the transport's limit.
	maxListedLostCount = 10_000
)

var errTooManyLostValues = fmt.Errorf("a node has more than %d lost values, so the search must be repeated", maxListedLostCount)

// payloadID identifies a payload by its user, lengths and checksums, whatever its key and location.
type payloadID struct {
	user    wire.StorageID
	pointer values.Pointer
}

// lostRecord is a record that a snapshot has carried without its payload.
type lostRecord struct {
	Partition wire.PartitionID `json:"partition"`
	Kind      engine.EntryKind `json:"kind"`
	User      wire.StorageID   `json:"user"`
	Key       []byte           `json:"key"`
	Pointer   values.Pointer   `json:"pointer"`
	// Meta and Value are set only for storageapi.MethodSupplyLostValue.
	Meta  []byte `json:"meta,omitempty"`
	Value []byte `json:"value,omitempty"`

	node wire.NodeID
}

// salvager implements offline.StoredDataVisitor.
type salvager struct {
	ctx    context.Context
	server *Server
	lost   map[payloadID][]lostRecord
	// repairErr is a failure of a running store, unlike the other errors of a visit.
	repairErr error
}

func (s *Server) registerSalvageHandlers() {
	endpoint := s.config.Endpoint
	transport.HandleJSON(endpoint, storageapi.MethodListLostValues, wire.RoleStorage, func(ctx context.Context, _ transport.Peer, _ struct{}) ([]lostRecord, error) {
		return s.listLostRecords(ctx, maxListedLostCount)
	})
	transport.HandleJSON(endpoint, storageapi.MethodSupplyLostValue, wire.RoleStorage, func(_ context.Context, _ transport.Peer, record lostRecord) (struct{}, error) {
		return struct{}{}, s.repairLostRecord(record)
	})
}

// HasSentLostValue reports whether a snapshot has passed over a value, which CountDamagedRecords may not include yet.
func (s *Server) HasSentLostValue() bool {
	return slices.ContainsFunc(s.listRunningReplicas(), func(r *replica) bool { return r.repairs.hasSentLostValue.Load() })
}

// SalvageLostValues repairs lost values from the retired stores or returned replicas in directories. A value counts as
// lost while the disk with its only intact copy is missing, and its partition may have moved to peers since.
// After an error, the directories are still needed.
func (s *Server) SalvageLostValues(ctx context.Context, directories []string, peers []wire.NodeID) error {
	visitor := &salvager{ctx: ctx, server: s, lost: map[payloadID][]lostRecord{}}
	records, err := s.listLostRecords(ctx, 0)
	if err != nil {
		return err
	}
	visitor.addRecords(s.config.Endpoint.ID(), records)
	var peerErr error
	if s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 {
		peerErr = visitor.addRecordsOfPeers(peers)
	}
	for index := 0; index < len(directories) && len(visitor.lost) > 0 && ctx.Err() == nil; index++ {
		if err := offline.VisitStoredData(directories[index], visitor); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("a retired store or returned replica is unreadable, so it supplies no further lost values", "error", err)
		}
	}
	return cmp.Or(ctx.Err(), visitor.repairErr, peerErr)
}

// listLostRecords returns at most maxCount records, unless that is zero.
func (s *Server) listLostRecords(ctx context.Context, maxCount int) (records []lostRecord, _ error) {
	for _, running := range s.listRunningReplicas() {
		r, err := s.beginCall(running.partition.ID(), wire.RoleStorage)
		if err != nil {
			return nil, err
		}
		records, err = r.appendLostRecords(ctx, records, maxCount)
		if s.calls.Done(); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (r *replica) appendLostRecords(ctx context.Context, records []lostRecord, maxCount int) ([]lostRecord, error) {
	if _, hasState := r.partition.GetDescriptor(); !hasState {
		return records, nil
	}
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	for _, kind := range []engine.EntryKind{engine.KindRecord, engine.KindRetained} {
		err = errors.Join(err, view.VisitEntries(kind, wire.StorageID{}, 0, false, func(item *engine.Item) error {
			if item.Pointer.Address != 0 || maxCount > 0 && len(records) == maxCount {
				return cmp.Or(ctx.Err(), r.ctx.Err())
			}
			if _, err := r.server.engine.ReadRecord(item, true, new([]byte)); errors.Is(err, wire.ErrCorrupt) {
				records = append(records, lostRecord{Partition: r.partition.ID(), Kind: kind, User: item.User, Key: slices.Clone(item.Key), Pointer: item.Pointer})
			}
			return nil
		}))
	}
	return records, err
}

// repairLostRecord does nothing unless the payload of record has the checksums that the replica still lacks.
func (s *Server) repairLostRecord(record lostRecord) error {
	if record.Kind != engine.KindRecord && record.Kind != engine.KindRetained {
		return fmt.Errorf("entry kind %d has no payload: %w", record.Kind, wire.ErrInvalid)
	}
	r, err := s.beginCall(record.Partition, wire.RoleStorage)
	if err != nil {
		return err
	}
	defer s.calls.Done()
	entry, _, err := r.partition.GetEntry(record.Kind, record.User, record.Key)
	if errors.Is(err, wire.ErrNotFound) || errors.Is(err, wire.ErrErased) || err == nil && entry.Pointer != values.NewPointer(0, record.Meta, record.Value) {
		return nil
	} else if err != nil {
		return err
	}
	intact := storageapi.Record{Key: record.Key, Revision: entry.Revision, Meta: record.Meta, Value: record.Value}
	if err := r.partition.Repair([]engine.Replacement{{Kind: record.Kind, User: record.User, Record: intact}}); err != nil {
		return err
	}
	s.config.Logger.Warn("repaired a lost value from a retired store or returned replica", "partition", record.Partition)
	return nil
}

func (v *salvager) addRecords(node wire.NodeID, records []lostRecord) {
	for _, record := range records {
		id := payloadID{record.User, record.Pointer}
		record.node = node
		v.lost[id] = append(v.lost[id], record)
	}
}

// addRecordsOfPeers returns an error if a peer may have further lost records.
func (v *salvager) addRecordsOfPeers(peers []wire.NodeID) (firstErr error) {
	ctx, cancel := context.WithTimeout(v.ctx, lostValueScanTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			records, err := transport.CallJSON[[]lostRecord](ctx, v.server.config.Endpoint.To(peer), transport.LaneBulk, storageapi.MethodListLostValues, struct{}{})
			if len(records) == maxListedLostCount {
				err = errTooManyLostValues
			}
			mutex.Lock()
			defer mutex.Unlock()
			v.addRecords(peer, records)
			firstErr = cmp.Or(firstErr, err)
		})
	}
	calls.Wait()
	return firstErr
}

func (v *salvager) VisitRecord(user wire.StorageID, stored storageapi.Record) error {
	id := payloadID{user, values.NewPointer(0, stored.Meta, stored.Value)}
	for _, lost := range v.lost[id] {
		lost.Meta, lost.Value = stored.Meta, stored.Value
		v.repairErr = cmp.Or(v.repairErr, v.supplyRecord(lost))
	}
	delete(v.lost, id)
	return v.ctx.Err()
}

func (v *salvager) supplyRecord(record lostRecord) error {
	endpoint := v.server.config.Endpoint
	if record.node == endpoint.ID() {
		return v.server.repairLostRecord(record)
	}
	ctx, cancel := context.WithTimeout(v.ctx, peerCallTimeout)
	defer cancel()
	_, err := transport.CallJSON[struct{}](ctx, endpoint.To(record.node), transport.LaneBulk, storageapi.MethodSupplyLostValue, record)
	return err
}

func (v *salvager) VisitChunk(storageapi.ChunkID, []byte) error { return nil }
