package engine

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Transaction reads and changes a partition inside Partition.Update. Its reads
// see its own changes.
type Transaction struct {
	partition *Partition
}

// Update calls apply, and advances the applied index to appliedIndex. Readers and
// flushes see all of the changes or none. After an error from apply the
// partition refuses every operation until the engine is opened again.
func (p *Partition) Update(appliedIndex uint64, apply func(Transaction) error) error {
	return p.modify(func(transaction Transaction) error {
		p.updateIndex = appliedIndex
		if err := apply(transaction); err != nil {
			p.discardChanges()
			p.isRemoved = true
			return err
		}
		p.state.AppliedIndex, p.state.Origin = appliedIndex, nil
		p.appliedIndex.Store(appliedIndex)
		return nil
	})
}

// modify runs change under the lock, and then bounds the write buffers.
func (p *Partition) modify(change func(Transaction) error) error {
	p.mutex.Lock()
	err := errRemoved
	if !p.isRemoved && p.hasRange {
		p.isDirty = true
		sizeBefore := p.active.getSizeBytes()
		err = change(Transaction{p})
		p.engine.bufferedBytes.Add(max(p.active.getSizeBytes()-sizeBefore, 0))
	}
	p.mutex.Unlock()
	if err != nil {
		return err
	}
	return p.engine.limitBufferedBytes()
}

// GetState returns the replica's state for modification.
func (t Transaction) GetState() *State { return &t.partition.state }

// Holds reports whether user is in the partition's range. No other user may be
// read or changed.
func (t Transaction) Holds(user wire.StorageID) bool { return t.partition.holds(user) }

// GetUser returns the state of user.
func (t Transaction) GetUser(user wire.StorageID) UserState { return t.partition.users[user] }

// Get returns the entry of a record, with a zero Revision if there is none.
func (t Transaction) Get(user wire.StorageID, key []byte) (Entry, error) {
	return t.GetEntry(KindRecord, user, key)
}

// GetEntry is Get for any kind of entry.
func (t Transaction) GetEntry(kind EntryKind, user wire.StorageID, key []byte) (Entry, error) {
	value, err := t.getValue(kind, user, key)
	if err != nil {
		return Entry{}, err
	}
	return decodeLiveEntry(value)
}

func (t Transaction) getValue(kind EntryKind, user wire.StorageID, key []byte) ([]byte, error) {
	p := t.partition
	p.keyScratch = appendEntryKey(p.keyScratch[:0], kind, user, key)
	if value, isBuffered := p.getBufferedValue(p.keyScratch); isBuffered {
		return value, nil
	}
	return readValue(p.engine.database, p.keyScratch)
}

// VisitPrefix passes visit the records of user whose keys start with prefix,
// until it returns false. The function may change the partition, and must not
// retain the item.
func (t Transaction) VisitPrefix(user wire.StorageID, prefix []byte, visit func(*Item) bool) error {
	cursor, err := t.partition.openCursor(&storageapi.Scan{User: user, Prefix: prefix})
	if err != nil {
		return err
	}
	return cursor.visitAndClose(visit)
}

// Put sets the entry, or tombstone, of a record without reading the index.
func (t Transaction) Put(user wire.StorageID, key []byte, entry *Entry) {
	t.PutEntry(KindRecord, user, key, entry)
}

// PutEntry is Put for any kind of entry. Its pointer must be new, or have been in the
// index at the start of the update, because reclamation may have freed any other.
func (t Transaction) PutEntry(kind EntryKind, user wire.StorageID, key []byte, entry *Entry) {
	p := t.partition
	p.valueScratch = entry.encode(p.valueScratch[:0])
	t.setEntryValue(kind, user, key, p.valueScratch)
	if slices.ContainsFunc(entry.Blobs, storageapi.BlobRef.IsInChunkFiles) {
		p.lastBlobIndex.Store(max(p.lastBlobIndex.Load(), storageapi.GetEntryIndex(entry.Revision)))
	}
	if segment := entry.Pointer.Address.GetSegment(); segment != 0 {
		p.active.oldestSegment = min(p.active.oldestSegment, segment)
	}
}

// SetConfig replaces the config of user.
func (t Transaction) SetConfig(user wire.StorageID, revision uint64, config []byte) {
	t.setUser(user, UserState(revision)|t.GetUser(user)&(userHeldBit|userCountedBit), config)
}

// Fence marks user as erased for good.
func (t Transaction) Fence(user wire.StorageID, revision uint64) {
	t.setUser(user, UserState(revision)|userFencedBit, nil)
}

func (t Transaction) setUser(user wire.StorageID, state UserState, config []byte) {
	t.partition.users[user] = state
	t.setValue(appendUserKey(nil, user), encodeUser(nil, state, config))
}

func (t Transaction) setEntryValue(kind EntryKind, user wire.StorageID, key, value []byte) {
	p := t.partition
	p.keyScratch = appendEntryKey(p.keyScratch[:0], kind, user, key)
	t.setValue(p.keyScratch, value)
}

func (t Transaction) setValue(indexKey, value []byte) {
	p := t.partition
	if p.active == nil {
		p.active = newWriteBuffer(p.lastCounts)
	}
	p.active.set(indexKey, value, max(p.updateIndex, p.state.AppliedIndex))
	if p.hasCachedEntries.Load() {
		p.engine.entryCache.Replace(p.getCacheKey(indexKey), value)
	}
}
