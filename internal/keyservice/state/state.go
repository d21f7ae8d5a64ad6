// Package state is the replicated state machine of the key service: the key
// tree, tombstones, the receipt log, members, leases and access keys. It is
// deterministic, holds no secret and performs no I/O except through Store.
package state

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog"
	"github.com/harbornote/shredstore/receipt"
)

// Store is an ordered key-value store that is safe for concurrent use.
type Store interface {
	keytree.Store
	// Write applies writes atomically. It need not sync them.
	Write(writes []keytree.Write) error
}

// Config describes a state machine.
type Config struct {
	Cluster wire.ClusterID
	Store   Store
	// Tree sets the optional fields of the key tree's configuration.
	Tree keytree.Config
}

// State is one replica's state. One goroutine at a time may call Apply; all
// other methods are safe concurrently with it.
type State struct {
	cluster       wire.ClusterID
	store         Store
	tree          *keytree.Tree
	log           *receiptlog.Log
	view          atomic.Pointer[View]
	unremoved     unremovedSet
	tombstones    keyFilter
	outcomes      keyFilter
	cancellations cancellationIndex
	// filterMutex keeps the allocation of the filters from falling between keyFilter.addKey and the write of its record.
	filterMutex sync.Mutex
}

// Open returns the state in config.Store. Its cost does not depend on the user count.
func Open(config Config) (*State, error) {
	s := &State{cluster: config.Cluster, store: config.Store}
	view, err := ReadView(config.Store)
	if err != nil {
		return nil, err
	}
	s.view.Store(view)
	config.Tree.Cluster, config.Tree.Store = config.Cluster, config.Store
	if s.tree, err = keytree.Open(config.Tree); err != nil {
		return nil, err
	}
	if s.log, err = receiptlog.Open(config.Store, view.LogSize); err != nil {
		return nil, err
	}
	return s, errors.Join(s.loadUnremoved(), s.loadCancellationIndex())
}

// Cluster returns the ID of the cluster.
func (s *State) Cluster() wire.ClusterID { return s.cluster }

// Tree returns the key tree. Only Apply may commit to it.
func (s *State) Tree() *keytree.Tree { return s.tree }

// View returns the summary of the last applied entry. The store is never behind
// it, and may be ahead.
func (s *State) View() *View { return s.view.Load() }

// Result is the outcome of a command.
type Result struct {
	// Value is documented by the command.
	Value any
	// Rejection is why the command changed nothing, or nil.
	Rejection error
}

// Apply applies the log entry at index, whose data is empty or the output of
// Encode. An error is a failure of the store or an unknown command format, after
// which the state must be opened again.
func (s *State) Apply(index uint64, data []byte) (Result, error) {
	base := *s.View()
	base.AppliedIndex = index
	if len(data) == 0 {
		return Result{}, (&transaction{State: s, next: base}).commit()
	}
	command, err := Decode(data)
	if err != nil {
		return Result{}, fmt.Errorf("entry %d: %w", index, err)
	}
	base.Mark = base.Mark.Advance(data)
	tx := &transaction{State: s, next: base}
	value, err := command.apply(tx)
	if rejection, isRejected := value.(committedRejection); isRejected && err == nil {
		return Result{Rejection: rejection.err}, tx.commit()
	} else if err == nil {
		return Result{Value: value}, tx.commit()
	}
	if !isRejection(err) {
		return Result{}, fmt.Errorf("apply entry %d: %w", index, err)
	}
	return Result{Rejection: err}, (&transaction{State: s, next: base}).commit()
}

func isRejection(err error) bool {
	classes := []error{wire.ErrStale, wire.ErrInvalid, wire.ErrConflict, wire.ErrDenied, wire.ErrQuota, wire.ErrNotFound}
	return slices.ContainsFunc(classes, func(class error) bool { return errors.Is(err, class) })
}

// transaction collects the effects of one command. Reads do not see its writes.
type transaction struct {
	*State
	next       View
	writes     []keytree.Write
	treeChange *keytree.Change
	// requested receive a tombstone, and removed leave the key tree.
	requested, removed []wire.Subject
	// arena is the unused part of the memory that the keys and values of a large command share.
	arena []byte
}

func (tx *transaction) setRecord(key, value []byte) {
	tx.writes = append(tx.writes, keytree.Write{Key: key, Value: value})
}

// reserveRecords preallocates count writes, and those that commit adds.
func (tx *transaction) reserveRecords(count int) {
	const commitRecordCount = 8
	tx.writes = slices.Grow(tx.writes, count+commitRecordCount)
}

// copyBytes returns the concatenation of parts, with far fewer allocations than records.
func (tx *transaction) copyBytes(parts ...[]byte) []byte {
	const arenaBytesPerRecord, maxArenaBytes = 64, 32 << 10
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > cap(tx.arena) {
		tx.arena = make([]byte, 0, max(length, min(cap(tx.writes)*arenaBytesPerRecord, maxArenaBytes)))
	}
	copied := tx.arena
	for _, part := range parts {
		copied = append(copied, part...)
	}
	tx.arena = copied[length:]
	return slices.Clip(copied)
}

// copyRecord is setRecord for a key suffix and a value that may be on the caller's stack.
func (tx *transaction) copyRecord(prefix byte, suffix, value []byte) {
	record := tx.copyBytes([]byte{prefix}, suffix, value)
	keyBytes := 1 + len(suffix)
	tx.setRecord(record[:keyBytes:keyBytes], record[keyBytes:])
}

// copyIndexedRecord is copyRecord for the key of encodeIndexKey.
func (tx *transaction) copyIndexedRecord(prefix byte, index uint64, value []byte) {
	tx.copyRecord(prefix, wire.AppendUint64(make([]byte, 0, 8), index), value)
}

func (tx *transaction) deleteRecord(key []byte) { tx.setRecord(key, nil) }

// editControl returns a copy of the control record that the command may modify.
func (tx *transaction) editControl() *Control {
	if tx.next.Control == tx.View().Control {
		tx.next.Control = tx.next.clone()
	}
	return tx.next.Control
}

// appendLogEntry returns the index of a new receipt log entry. The command must
// not be rejected afterwards.
func (tx *transaction) appendLogEntry(entry receipt.Entry) uint64 {
	tx.setRecord(tx.log.Append(entry))
	tx.next.LogSize = tx.log.Size()
	return tx.next.LogSize - 1
}

func (tx *transaction) commit() error {
	tx.recordChecksum()
	tx.recordScheduleSummary()
	tx.setRecord([]byte{progressPrefix}, encodeFixed(&tx.next.Progress))
	if tx.next.Control != tx.View().Control {
		if err := tx.setJSON([]byte{controlPrefix}, tx.next.Control); err != nil {
			return err
		}
	}
	if err := tx.writeRecords(); err != nil {
		return err
	}
	for _, write := range tx.writes {
		tx.cancellations.followWrite(write.Key, write.Value)
	}
	for _, subject := range tx.removed {
		tx.unremoved.deleteSubject(subject)
	}
	tx.view.Store(new(tx.next))
	return nil
}

// writeRecords adds the keys to the filters first, because readers run concurrently. One that has seen
// any record of the command must find all others.
func (tx *transaction) writeRecords() error {
	tx.filterMutex.Lock()
	defer tx.filterMutex.Unlock()
	for _, write := range tx.writes {
		if write.Key[0] == outcomePrefix && write.Value != nil {
			tx.outcomes.addKey(write.Key)
		}
	}
	for _, subject := range tx.requested {
		tx.tombstones.addKey(subject[:])
	}
	if tx.treeChange == nil {
		return tx.store.Write(tx.writes)
	}
	return tx.tree.Commit(tx.treeChange, func(writes []keytree.Write) error {
		return tx.store.Write(append(writes, tx.writes...))
	})
}
