package state

import (
	"bytes"
	"hash/maphash"
	"sync"

	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/receiptlog"
)

const (
	// A full cache takes 32 MiB, and holds some 8 s of a wave of 6,667 erasures/s.
	recentShardCount   = 4096
	recentSetsPerShard = 8
	recentSetSize      = 8
	// maxRecentRecordBytes bounds a cached key and value together.
	maxRecentRecordBytes = 126
)

type recentRecord struct {
	keyBytes, totalBytes uint8
	content              [maxRecentRecordBytes]byte
}

// recentSet replaces its records in the order of their insertion.
type recentSet struct {
	// hashes holds a part of each record's key hash, or zero for an unused record.
	hashes    [recentSetSize]uint32
	nextIndex int
	records   [recentSetSize]recentRecord
}

func (s *recentSet) findRecord(key []byte, hash uint32) (index int, found bool) {
	for index := range s.hashes {
		if record := &s.records[index]; s.hashes[index] == hash && bytes.Equal(record.content[:record.keyBytes], key) {
			return index, true
		}
	}
	return 0, false
}

func (s *recentSet) followWrite(write keytree.Write, hash uint32) {
	index, found := s.findRecord(write.Key, hash)
	if write.Value == nil || len(write.Key)+len(write.Value) > maxRecentRecordBytes {
		if found {
			s.hashes[index] = 0
		}
		return
	}
	if !found {
		index, s.nextIndex = s.nextIndex, (s.nextIndex+1)%recentSetSize
	}
	record := &s.records[index]
	content := append(append(record.content[:0], write.Key...), write.Value...)
	s.hashes[index], record.keyBytes, record.totalBytes = hash, uint8(len(write.Key)), uint8(len(content))
}

type recentShard struct {
	mutex sync.Mutex
	// A set is nil until its first write.
	sets [recentSetsPerShard]*recentSet
}

// recentStore is a Store with a write-through cache of the records that an erasure
// writes and then reads again before its receipt is delivered.
type recentStore struct {
	Store
	seed   maphash.Seed
	shards [recentShardCount]recentShard
}

func newRecentStore(store Store) *recentStore {
	return &recentStore{Store: store, seed: maphash.MakeSeed()}
}

func isErasureRecord(key []byte) bool {
	return key[0] == tombstonePrefix || key[0] == pendingPrefix || key[0] == receiptlog.RecordPrefix
}

// locateKey returns a hash that is not zero, and the mutex that guards set.
func (s *recentStore) locateKey(key []byte) (set **recentSet, hash uint32, mutex *sync.Mutex) {
	sum := maphash.Bytes(s.seed, key)
	shard := &s.shards[sum%recentShardCount]
	return &shard.sets[sum/recentShardCount%recentSetsPerShard], uint32(sum>>32) | 1, &shard.mutex
}

func (s *recentStore) getCached(destination, key []byte) (value []byte, found bool) {
	set, hash, mutex := s.locateKey(key)
	mutex.Lock()
	defer mutex.Unlock()
	if *set == nil {
		return nil, false
	}
	index, found := (*set).findRecord(key, hash)
	if !found {
		return nil, false
	}
	record := &(*set).records[index]
	return append(destination, record.content[record.keyBytes:record.totalBytes]...), true
}

func (s *recentStore) Get(destination, key []byte) (value []byte, found bool, err error) {
	if isErasureRecord(key) {
		if value, found = s.getCached(destination, key); found {
			return value, true, nil
		}
	}
	return s.Store.Get(destination, key)
}

func (s *recentStore) Write(writes []keytree.Write) error {
	if err := s.Store.Write(writes); err != nil {
		return err
	}
	for _, write := range writes {
		if isErasureRecord(write.Key) {
			s.followWrite(write)
		}
	}
	return nil
}

func (s *recentStore) followWrite(write keytree.Write) {
	set, hash, mutex := s.locateKey(write.Key)
	mutex.Lock()
	defer mutex.Unlock()
	if *set == nil {
		*set = new(recentSet)
	}
	(*set).followWrite(write, hash)
}
