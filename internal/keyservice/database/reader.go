package database

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

// reader implements keytree.Store.
type reader struct {
	source pebble.Reader
	// mutex guards the fields below and the contents of the first buffer.
	mutex sync.RWMutex
	// buffers hold the writes that source may lack, newest first. The slice is
	// replaced, never modified.
	buffers []*writeBuffer
	// lastStored, if not nil, holds the newest writes of source. An erasure reads its
	// records again within seconds, which is faster from there.
	lastStored *writeBuffer
}

// getBuffered is Get without Pebble. The result is valid only if isKnown.
func (r *reader) getBuffered(destination, key []byte) (value []byte, found, isKnown bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	var write keytree.Write
	for index := 0; index < len(r.buffers) && !isKnown; index++ {
		write, isKnown = r.buffers[index].findWrite(key)
	}
	if !isKnown && r.lastStored != nil {
		write, isKnown = r.lastStored.findWrite(key)
	}
	return append(destination, write.Value...), write.Value != nil, isKnown
}

// Get appends the value of key to destination.
func (r *reader) Get(destination, key []byte) (value []byte, found bool, err error) {
	if value, found, isKnown := r.getBuffered(destination, key); isKnown {
		return value, found, nil
	}
	return r.getFromSource(destination, key)
}

func (r *reader) getFromSource(destination, key []byte) (value []byte, found bool, err error) {
	stored, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, classifyError(err)
	}
	value = append(destination, stored...) //nolint:gocritic // The contract is to append to destination.
	return value, true, classifyError(closer.Close())
}

// Snapshot is an unchanging view of a Database. Clear removes its records too, so its
// reads then fail with wire.ErrStale.
type Snapshot struct {
	*reader
	database   *Database
	clearCount uint64
}

func (s Snapshot) checkNotCleared() error {
	if s.database.clearCount.Load() != s.clearCount {
		return fmt.Errorf("the key database was cleared after its snapshot was opened: %w", wire.ErrStale)
	}
	return nil
}

// Get implements keytree.Store.
func (s Snapshot) Get(destination, key []byte) (value []byte, found bool, err error) {
	value, found, err = s.reader.Get(destination, key)
	return value, found, cmp.Or(err, s.checkNotCleared())
}

// Scan implements keytree.Store. It ends at the first record after a Clear.
func (s Snapshot) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	err := s.reader.Scan(lower, upper, func(key, value []byte) error {
		if err := s.checkNotCleared(); err != nil {
			return err
		}
		return visit(key, value)
	})
	return cmp.Or(err, s.checkNotCleared())
}

// Close releases the snapshot.
func (s Snapshot) Close() error { return s.source.Close() }

// OpenSnapshot returns the current contents. Close it before the database.
func (d *Database) OpenSnapshot() Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.freezeBuffer()
	return Snapshot{&reader{source: d.pebble.NewSnapshot(), buffers: d.buffers[1:]}, d, d.clearCount.Load()}
}
