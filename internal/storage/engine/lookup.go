package engine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/ringcache"
)

// newEntryCache returns the cache that lets point reads skip the database.
func newEntryCache(config Config) *ringcache.Cache {
	const bytesPerSlot = 128
	return ringcache.New(config.IndexCacheBytes/2, bytesPerSlot)
}

// Get returns the entry of a record, with a zero Revision if there is none, and
// the revision of the user's config. It fails with wire.ErrErased if the user is
// fenced.
func (p *Partition) Get(user wire.StorageID, key []byte) (entry Entry, configRevision uint64, err error) {
	return p.GetEntry(KindRecord, user, key)
}

// GetEntry is Get for any kind of entry.
func (p *Partition) GetEntry(kind EntryKind, user wire.StorageID, key []byte) (entry Entry, configRevision uint64, err error) {
	const typicalEntryBytes = 160
	indexKey := appendEntryKey(make([]byte, 0, userKeyBytes+storageapi.MaxKeyBytes), kind, user, key)
	value, configRevision, err := p.readUserValue(make([]byte, 0, typicalEntryBytes), user, indexKey)
	if err != nil {
		return Entry{}, 0, err
	}
	entry, err = decodeLiveEntry(value)
	return entry, configRevision, err
}

// GetConfig returns the config of user, with a zero revision if there is none.
// It fails with wire.ErrErased if the user is fenced.
func (p *Partition) GetConfig(user wire.StorageID) (config []byte, revision uint64, err error) {
	if revision, err = p.GetConfigRevision(user); revision == 0 {
		return nil, 0, err
	}
	value, _, err := p.readUserValue(nil, user, appendUserKey(nil, user))
	if err != nil {
		return nil, 0, err
	}
	state, config, err := decodeUser(value)
	return config, state.GetRevision(), err
}

// readUserValue returns the value at indexKey, which may alias scratch. It reads
// the database outside the lock, so that a cache miss does not delay updates. It
// checks the fence last, because a fence hides records.
func (p *Partition) readUserValue(scratch []byte, user wire.StorageID, indexKey []byte) (value []byte, configRevision uint64, err error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if err := p.checkRestored(user); err != nil {
		return nil, 0, err
	}
	value, isInMemory := p.getBufferedValue(indexKey)
	if !isInMemory {
		value, isInMemory = p.engine.entryCache.AppendValue(scratch, p.getCacheKey(indexKey))
	}
	if !isInMemory {
		if value, err = p.loadValue(bytes.Clone(indexKey)); err != nil {
			return nil, 0, err
		}
	}
	configRevision, err = p.checkUser(user)
	return value, configRevision, err
}

// loadValue reads a key that is not buffered, and caches its value unless that may
// have changed meanwhile. It releases the caller's read lock during the read.
func (p *Partition) loadValue(indexKey []byte) ([]byte, error) {
	databaseVersion := p.databaseVersion
	p.mutex.RUnlock()
	value, err := readValue(p.engine.database, indexKey)
	p.mutex.RLock()
	if _, isBuffered := p.getBufferedValue(indexKey); err == nil && !isBuffered && p.databaseVersion == databaseVersion {
		p.hasCachedEntries.Store(true)
		p.engine.entryCache.Set(p.getCacheKey(indexKey), value)
	}
	return value, err
}

func (p *Partition) getCacheKey(indexKey []byte) ringcache.Key {
	return ringcache.Key{Scope: p.cacheScope, Name: indexKey}
}

func (p *Partition) getBufferedValue(indexKey []byte) (value []byte, exists bool) {
	if value, exists = p.active.get(indexKey); exists {
		return value, true
	}
	return p.frozen.get(indexKey)
}

// readValue returns a copy of the value at indexKey, or nil.
func readValue(reader pebble.Reader, indexKey []byte) ([]byte, error) {
	value, closer, err := reader.Get(indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// decodeLiveEntry returns the zero entry for an empty value or a tombstone.
func decodeLiveEntry(value []byte) (entry Entry, err error) {
	if len(value) == 0 {
		return Entry{}, nil
	}
	if err := entry.decode(value); err != nil || entry.Deleted {
		return Entry{}, err
	}
	return entry, nil
}
