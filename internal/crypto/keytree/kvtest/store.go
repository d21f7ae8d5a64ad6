// Package kvtest provides a key-value store for tests and benchmarks of the key
// tree and the receipt log.
package kvtest

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

// Store implements keytree.Store and receiptlog.Store on Pebble.
type Store struct{ DB *pebble.DB }

// NewStore returns an empty store in memory that lasts until the test ends.
func NewStore(t testing.TB) Store {
	t.Helper()
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return Store{DB: db}
}

// Get appends the value of key to destination.
func (s Store) Get(destination, key []byte) ([]byte, bool, error) {
	value, closer, err := s.DB.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	destination = append(destination, value...)
	return destination, true, closer.Close()
}

// Scan visits the records in [lower, upper). A nil bound is unlimited.
func (s Store) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := s.DB.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// Write applies writes atomically.
func (s Store) Write(writes []keytree.Write) (err error) {
	batch := s.DB.NewBatch()
	defer batch.Close()
	for _, write := range writes {
		if write.Value == nil {
			err = batch.Delete(write.Key, nil)
		} else {
			err = batch.Set(write.Key, write.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
