package database

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const cursorCount = 32

type cursor struct {
	mutex sync.Mutex
	// iterator is nil or was opened at version.
	iterator *pebble.Iterator
	version  uint64
}

func (c *cursor) closeIterator() (err error) {
	if c.iterator != nil {
		err = c.iterator.Close()
	}
	c.iterator = nil
	return err
}

// cursorPool reuses iterators for the point reads between two flushes. Unlike
// pebble.DB.Get, an iterator consults the filters of the last level, and keeps
// its tables open from one key to a nearby one. See journal/key-database.md.
type cursorPool struct {
	// version is odd during a write.
	version   atomic.Uint64
	cursors   [cursorCount]cursor
	nextIndex atomic.Uint32
	// recent tends to give a goroutine the cursor that it used last.
	recent sync.Pool
}

func (p *cursorPool) acquireCursor() *cursor {
	c, isRecent := p.recent.Get().(*cursor)
	if !isRecent || !c.mutex.TryLock() {
		c = &p.cursors[p.nextIndex.Add(1)%cursorCount]
		c.mutex.Lock()
	}
	return c
}

func (p *cursorPool) releaseCursor(c *cursor) {
	if c.version != p.version.Load() {
		_ = c.closeIterator() // Each read has already returned its error.
	}
	c.mutex.Unlock()
	p.recent.Put(c)
}

// runWrite must not be called concurrently. It closes the idle iterators, which
// would keep memtables and tables alive.
func (p *cursorPool) runWrite(write func() error) error {
	p.version.Add(1)
	defer p.version.Add(1)
	for index := range p.cursors {
		if c := &p.cursors[index]; c.mutex.TryLock() {
			_ = c.closeIterator() // Each read has already returned its error.
			c.mutex.Unlock()
		}
	}
	return write()
}

// getStored is Get without the user table and the write buffers. It is fastest if
// consecutive calls of a goroutine have ascending keys.
func (d *Database) getStored(destination, key []byte) (value []byte, found bool, err error) {
	version := d.pool.version.Load()
	if version%2 == 1 {
		// An open iterator might lack a write that another read has already seen.
		return d.getFromSource(destination, key)
	}
	c := d.pool.acquireCursor()
	defer d.pool.releaseCursor(c)
	if c.iterator == nil || c.version != version {
		_ = c.closeIterator() // Each read has already returned its error.
		if c.iterator, err = d.pebble.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, false, classifyError(err)
		}
		c.version = version
	}
	// With the default comparer, the prefix of a key is the whole key.
	if found = c.iterator.SeekPrefixGE(key); found {
		destination = append(destination, c.iterator.Value()...)
	}
	if c.iterator.Error() != nil {
		return nil, false, classifyError(c.closeIterator())
	}
	return destination, found, nil
}
