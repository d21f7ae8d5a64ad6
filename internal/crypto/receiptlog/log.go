// Package receiptlog maintains the append-only Merkle log of erasures in a
// key-value store. It is deterministic and performs no I/O except through Store.
package receiptlog

import (
	"fmt"
	"math/bits"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

const (
	// recordPrefix precedes an entry's index in a key. The value is the entry,
	// then the hash of each subtree above it that ends at that entry.
	recordPrefix = 4
	// cachedHashCount covers the proofs of the last 65,536 entries in 6 MiB.
	cachedHashCount = 1 << 17
)

// Store reads the log's records. It must be safe for concurrent use. The log
// owns every key whose first byte is 4.
type Store interface {
	// Get appends the value of key to destination.
	Get(destination, key []byte) (value []byte, found bool, err error)
	// Scan visits the records in [lower, upper) in key order, and stops at the
	// first error.
	Scan(lower, upper []byte, visit func(key, value []byte) error) error
}

// Log is one replica's receipt log. One goroutine at a time may call Append,
// Size and RootHash. The other methods are safe concurrently with them.
type Log struct {
	store    Store
	frontier Frontier

	cacheMutex sync.Mutex
	// cache is direct-mapped by stored hash index. Hashes never change.
	// It grows to cachedHashCount slots.
	cache []cachedHash
}

type cachedHash struct {
	storedIndex int64
	hash        tlog.Hash
	isSet       bool
}

func encodeKey(index uint64) []byte { return wire.AppendUint64([]byte{recordPrefix}, index) }

// Open returns the log of the first size entries in store. The caller persists
// Size together with the records.
func Open(store Store, size uint64) (*Log, error) {
	log := &Log{store: store, frontier: Frontier{size: size}}
	for end := size; end != 0; end &= end - 1 {
		level := bits.TrailingZeros64(end)
		hash, err := log.loadHash(level, end-1)
		if err != nil {
			return nil, fmt.Errorf("open receipt log of size %d: %w", size, err)
		}
		log.frontier.hashes[level] = hash
	}
	return log, nil
}

// Size returns the number of entries, which is the index of the next one.
func (l *Log) Size() uint64 { return l.frontier.Size() }

// RootHash returns the hash of all appended entries. It does not read the store.
func (l *Log) RootHash() receipt.Hash { return l.frontier.RootHash() }

// Append adds an entry and returns the one record that the caller must write to
// the store. It does not read the store.
func (l *Log) Append(entry receipt.Entry) (key, value []byte) {
	index := l.Size()
	l.frontier.Append(entry)
	hashes := l.frontier.listCompletedHashes()
	value = entry.AppendTo(make([]byte, 0, receipt.EntryBytes+(len(hashes)-1)*tlog.HashSize))
	for _, hash := range hashes[1:] {
		value = append(value, hash[:]...)
	}
	firstStoredIndex := tlog.StoredHashIndex(0, int64(index))
	l.cacheHashes(firstStoredIndex, hashes...)
	return encodeKey(index), value
}

// Prove returns the inclusion proof of the entry at index in the log of the
// given size, whose records must be readable from the store.
func (l *Log) Prove(index, size uint64) ([]receipt.Hash, error) {
	hashes, err := tlog.ProveRecord(int64(size), int64(index), tlog.HashReaderFunc(l.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove entry %d in receipt log of size %d: %w", index, size, err)
	}
	return convertHashes(hashes), nil
}

// ProveConsistency returns the proof that the log of size extends that of oldSize.
func (l *Log) ProveConsistency(oldSize, size uint64) ([]receipt.Hash, error) {
	if oldSize == 0 {
		return nil, nil
	}
	hashes, err := tlog.ProveTree(int64(size), int64(oldSize), tlog.HashReaderFunc(l.readHashes))
	if err != nil {
		return nil, fmt.Errorf("prove that the receipt log of size %d extends size %d: %w", size, oldSize, err)
	}
	return convertHashes(hashes), nil
}

func convertHashes(hashes []tlog.Hash) []receipt.Hash {
	proof := make([]receipt.Hash, len(hashes))
	for position, hash := range hashes {
		proof[position] = receipt.Hash(hash)
	}
	return proof
}

// ReadEntry returns the entry at index, which must be readable from the store.
func (l *Log) ReadEntry(index uint64) (receipt.Entry, error) {
	value, err := l.readRecord(index, receipt.EntryBytes)
	if err != nil {
		return receipt.Entry{}, err
	}
	return receipt.ParseEntry(value)
}

// readRecord returns the first length bytes of the record at index.
func (l *Log) readRecord(index uint64, length int) ([]byte, error) {
	value, _, err := l.store.Get(nil, encodeKey(index))
	if err != nil {
		return nil, err
	}
	if len(value) < length {
		return nil, fmt.Errorf("receipt log record %d has %d bytes, expected at least %d: %w", index, len(value), length, wire.ErrCorrupt)
	}
	return value[:length], nil
}

// ReadEntries returns count entries from index start, all of which must be
// readable from the store.
func (l *Log) ReadEntries(start uint64, count int) ([]receipt.Entry, error) {
	entries := make([]receipt.Entry, 0, count)
	err := l.store.Scan(encodeKey(start), encodeKey(start+uint64(count)), func(_, value []byte) error {
		entry, err := receipt.ParseEntry(value[:min(len(value), receipt.EntryBytes)])
		entries = append(entries, entry)
		return err
	})
	if err == nil && len(entries) != count {
		err = fmt.Errorf("found %d: %w", len(entries), wire.ErrNotFound)
	}
	if err != nil {
		return nil, fmt.Errorf("read %d receipt log entries from index %d: %w", count, start, err)
	}
	return entries, nil
}

func (l *Log) readHashes(storedIndexes []int64) ([]tlog.Hash, error) {
	hashes, missingPositions := l.findCachedHashes(storedIndexes)
	for _, position := range missingPositions {
		level, offset := tlog.SplitStoredHashIndex(storedIndexes[position])
		var err error
		if hashes[position], err = l.loadHash(level, uint64(offset+1)<<level-1); err != nil {
			return nil, err
		}
		l.cacheHashes(storedIndexes[position], hashes[position])
	}
	return hashes, nil
}

// loadHash reads the hash of the subtree of 2^level entries that ends at lastIndex.
func (l *Log) loadHash(level int, lastIndex uint64) (tlog.Hash, error) {
	value, err := l.readRecord(lastIndex, receipt.EntryBytes+level*tlog.HashSize)
	if err != nil {
		return tlog.Hash{}, err
	}
	if level == 0 {
		return tlog.RecordHash(value), nil
	}
	return tlog.Hash(value[len(value)-tlog.HashSize:]), nil
}

// findCachedHashes locks once for a whole proof, because Append competes with the receipts of a whole round.
func (l *Log) findCachedHashes(storedIndexes []int64) (hashes []tlog.Hash, missingPositions []int) {
	hashes = make([]tlog.Hash, len(storedIndexes))
	l.cacheMutex.Lock()
	defer l.cacheMutex.Unlock()
	for position, storedIndex := range storedIndexes {
		slot := int(storedIndex % cachedHashCount)
		if slot < len(l.cache) && l.cache[slot].isSet && l.cache[slot].storedIndex == storedIndex {
			hashes[position] = l.cache[slot].hash
		} else {
			missingPositions = append(missingPositions, position)
		}
	}
	return hashes, missingPositions
}

// cacheHashes takes hashes with consecutive stored indexes.
func (l *Log) cacheHashes(firstStoredIndex int64, hashes ...tlog.Hash) {
	l.cacheMutex.Lock()
	defer l.cacheMutex.Unlock()
	for offset, hash := range hashes {
		storedIndex := firstStoredIndex + int64(offset)
		slot := int(storedIndex % cachedHashCount)
		if slot >= len(l.cache) {
			l.cache = append(l.cache, make([]cachedHash, slot+1-len(l.cache))...)
		}
		l.cache[slot] = cachedHash{storedIndex: storedIndex, hash: hash, isSet: true}
	}
}
