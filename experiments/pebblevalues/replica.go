package main

import (
	"context"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

const (
	segmentBytes         = 64 << 20
	retainedSegmentCount = 8
	writesPerSync        = 512
)

// write is a value that the log has synced at address.
type write struct {
	name    recordName
	value   []byte
	address wal.Address
}

// store is one design for what happens after the log.
type store interface {
	apply(writes []write) error
	// flush makes the applied writes durable without the log's replay.
	flush() error
	// reclaim frees retired segments.
	reclaim() error
	get(name *recordName, scratch *[]byte) ([]byte, error)
	close() error
}

type replica struct {
	log   *wal.Log
	store store
}

func openReplica(directory, design string, cacheBytes int64) *replica {
	log, err := wal.Open(wal.Config{
		FS: vfs.Default, Directory: filepath.Join(directory, "log"), SegmentBytes: segmentBytes,
		Replay: func(wal.Address, []byte) error { return nil }, ObserveSync: func(int, time.Duration) {}, ObserveFailure: exitOnError,
	})
	exitOnError(err)
	if design != "engine" {
		return &replica{log: log, store: openPebbleStore(filepath.Join(directory, "index"), design, log, cacheBytes)}
	}
	opened, err := engine.Open(engine.Config{
		Directory: directory, FS: vfs.Default, Log: log, Logger: slog.Default(), OnFailure: exitOnError, IndexCacheBytes: cacheBytes,
	})
	exitOnError(err)
	exitOnError(opened.OpenPartition(0).Bootstrap(opened.GetInitialDescriptor(0)))
	return &replica{log: log, store: &engineStore{engine: opened, partition: opened.OpenPartition(0)}}
}

// applyWorkload logs, applies and truncates concurrently, as a Raft host does.
func (r *replica) applyWorkload(load *workload) {
	synced, applied, retired := make(chan []write, 4), make(chan wal.SegmentID, 1), make(chan struct{}, 1)
	var stages sync.WaitGroup
	stages.Go(func() {
		defer close(applied)
		var flushed wal.SegmentID
		for writes := range synced {
			exitOnError(r.store.apply(writes))
			if segment := writes[0].address.Segment; segment >= flushed+retainedSegmentCount/2 {
				applied <- flushed
				flushed = segment
			}
		}
	})
	stages.Go(func() {
		defer close(retired)
		for segment := range applied {
			exitOnError(r.store.flush())
			exitOnError(r.log.RetireBefore(max(segment, 1)))
			retired <- struct{}{}
		}
	})
	stages.Go(func() {
		for range retired {
			exitOnError(r.store.reclaim())
		}
	})
	r.logWorkload(load, synced)
	stages.Wait()
}

func (r *replica) logWorkload(load *workload, synced chan<- []write) {
	defer close(synced)
	for first := 0; first < load.writeCount; first += writesPerSync {
		writes := make([]write, min(writesPerSync, load.writeCount-first))
		for index := range writes {
			next := &writes[index]
			load.fillName(&next.name, load.getRecord(first+index))
			next.value = load.getValue(first + index)
			next.address, _ = r.log.Append(next.value, nil)
		}
		exitOnError(r.log.Sync())
		synced <- writes
	}
}

// engineStore is the design that storage nodes use.
type engineStore struct {
	engine    *engine.Engine
	partition *engine.Partition
}

func (s *engineStore) apply(writes []write) error {
	index := s.partition.GetAppliedIndex() + 1
	return s.partition.Update(index, func(transaction engine.Transaction) error {
		for position := range writes {
			next := &writes[position]
			user, key := next.name.split()
			pointer := values.NewPointer(values.NewAddress(next.address.Segment, next.address.Offset), nil, next.value)
			transaction.Put(user, key, &engine.Entry{Revision: storageapi.NewRevision(index, position), Pointer: pointer})
		}
		return nil
	})
}

func (s *engineStore) flush() error { return s.engine.Flush() }

func (s *engineStore) reclaim() (err error) {
	if s.engine.IsReclaimDue(time.Now(), time.Minute, math.MaxInt64) {
		_, err = s.engine.Reclaim(context.Background(), time.Now(), math.MaxInt64)
	}
	return err
}

func (s *engineStore) get(name *recordName, scratch *[]byte) ([]byte, error) {
	entry, _, err := s.partition.Get(name.split())
	if err != nil {
		return nil, err
	}
	record, err := s.engine.ReadRecord(&engine.Item{Entry: entry}, true, scratch)
	return record.Value, err
}

func (s *engineStore) close() error { return s.engine.Close() }
