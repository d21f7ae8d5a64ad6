package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The replicas of a node share one index, so their ranges must not overlap. A
// replica gets or changes its range only under the engine's ingestMutex.

// ErrOverlap means that another replica on the node still holds a part of a
// range, because it has not applied a split yet. It matches wire.ErrUnavailable.
var ErrOverlap = fmt.Errorf("another replica holds a part of the range: %w", wire.ErrUnavailable)

// GetInitialDescriptor returns the descriptor of a partition that never split.
func (e *Engine) GetInitialDescriptor(id wire.PartitionID) placement.Descriptor {
	return placement.Descriptor{Range: wire.GetInitialRange(id, e.config.InitialPartitionCount)}
}

// GetDescriptor returns the replica's descriptor as of its applied index. A
// replica that waits for its first snapshot has none.
func (p *Partition) GetDescriptor() (descriptor placement.Descriptor, exists bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.Descriptor, p.hasRange
}

// GetOrigin returns State.Origin.
func (p *Partition) GetOrigin() *Origin {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.Origin
}

// CheckOverlap fails with ErrOverlap unless the replica could hold users.
func (p *Partition) CheckOverlap(users wire.Range) error {
	for _, other := range p.engine.ListPartitions() {
		if other == p {
			continue
		}
		if held, exists := other.GetDescriptor(); exists && held.Range.Overlaps(users) {
			return fmt.Errorf("range %s of partition %d overlaps range %s of partition %d: %w", users, p.id, held.Range, other.id, ErrOverlap)
		}
	}
	return nil
}

// Bootstrap gives a replica whose log starts with the creation of its group the
// descriptor of that time, unless the replica has one.
func (p *Partition) Bootstrap(descriptor placement.Descriptor) error {
	return p.BootstrapIncarnation(descriptor, 0, 0, nil)
}

// BootstrapIncarnation is Bootstrap for any incarnation. One other than zero replaces a
// lost group, and so awaits all its users from its first entry on. Its log continues from
// origin at index, which are nil and zero for a log that starts with the empty state.
func (p *Partition) BootstrapIncarnation(descriptor placement.Descriptor, incarnation, index uint64, origin *Origin) error {
	if _, exists := p.GetDescriptor(); exists {
		return nil
	}
	e := p.engine
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	if err := p.CheckOverlap(descriptor.Range); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasRange {
		return nil
	}
	next := p.state
	next.Descriptor, next.Incarnation, next.Fill.IsActive = descriptor, incarnation, incarnation != 0
	next.Origin, next.AppliedIndex, next.TombstoneHorizon = origin, index, index
	if descriptor.Generation == 0 && incarnation == 0 {
		p.state, p.hasRange = next, true // A restart derives the same descriptor from the partition ID.
		return nil
	}
	return p.replaceStates(func(table *tableWriter) error { return table.Set(appendStateKey(nil, p.id), next.encode(nil)) })
}

// Split describes the entry that moves the users from Key upward to Child.
type Split struct {
	Entry EntryID
	Key   wire.StorageID
	Child wire.PartitionID
	// Replica and Voters are those of the child's Origin.
	Replica wire.ReplicaID
	Voters  []wire.ReplicaID
	// RecordsAncestry adds Entry, which must be committed, to the child's State.Ancestry. It needs wire.ClusterVersion5.
	RecordsAncestry bool
}

// Split applies split, whose key must be inside the range and above its start. The
// child gets a copy of the state, and no index entry moves. One ingestion stores
// both replicas, so a crash leaves either the parent before the entry or both
// after it. It must not overlap with Update.
func (p *Partition) Split(split Split) error {
	e := p.engine
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	child := e.OpenPartition(split.Child)
	if _, exists := child.GetDescriptor(); exists {
		return fmt.Errorf("partition %d, the child of partition %d, exists already: %w", child.id, p.id, wire.ErrCorrupt)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	child.mutex.Lock()
	defer child.mutex.Unlock()
	lower := p.state
	lower.AppliedIndex, lower.Generation, lower.Origin = split.Entry.Index, lower.Generation+1, nil
	upper := lower
	lower.Range.End, lower.Splits = split.Key, append(slices.Clip(lower.Splits), split.Entry)
	upper.Range.Start, upper.Splits = split.Key, nil
	if split.RecordsAncestry {
		entry := storageapi.CommittedEntry{Incarnation: lower.Incarnation, Term: split.Entry.Term, Index: split.Entry.Index}
		upper.Ancestry = append(slices.Clip(upper.Ancestry), storageapi.Ancestor{Partition: p.id, SplitEntry: entry})
	}
	upper.Origin = &Origin{Term: split.Entry.Term, Replica: split.Replica, Voters: split.Voters}
	shares := []frozenPartition{newFrozenPartition(p, &lower, p.active), newFrozenPartition(child, &upper, nil)}
	return p.replaceStates(func(table *tableWriter) error { return writeFrozen(table, shares) }, child)
}

// GetAncestry returns State.Ancestry, and whether the replica has a state.
func (p *Partition) GetAncestry() (_ storageapi.Ancestry, exists bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.Ancestry, p.hasRange && !p.isRemoved
}

// Rebase makes the replica the start of a new group, at an index above every one
// that the old group can have reached, and drops the users outside descriptor.
// Revisions, sessions and positions of the old group's lost entries then match
// nothing. appliedTerm is as storageapi.FillSource.Term. It must not overlap with Update.
func (p *Partition) Rebase(descriptor placement.Descriptor, incarnation, appliedTerm, index uint64, origin Origin) error {
	e := p.engine
	if err := e.Flush(); err != nil {
		return err
	}
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasRange || !p.state.Range.Covers(descriptor.Range) || index <= p.state.AppliedIndex {
		return fmt.Errorf("partition %d with range %s at index %d cannot continue with range %s at index %d: %w",
			p.id, p.state.Range, p.state.AppliedIndex, descriptor.Range, index, wire.ErrConflict)
	}
	next := p.state
	if incarnation > next.Incarnation {
		next.beginIncarnation(incarnation, appliedTerm, index)
	}
	next.Descriptor, next.Splits, next.Origin, next.Sessions = descriptor, nil, &origin, nil
	next.AppliedIndex, next.TombstoneHorizon, next.EvictionIndex = index, index, index
	return p.replaceStates(func(table *tableWriter) error {
		return errors.Join(deleteRanges(table, p.state.Range.ListGaps([]wire.Range{next.Range})...),
			table.Set(appendStateKey(nil, p.id), next.encode(nil)))
	})
}

// replaceStates ingests the keys that fill adds, and reloads p and others. The caller
// holds ingestMutex and the lock of each partition. A failure is permanent.
func (p *Partition) replaceStates(fill func(*tableWriter) error, others ...*Partition) error {
	if p.isRemoved {
		return errRemoved
	}
	err := p.engine.flushErr
	if err == nil {
		err = p.engine.ingestTable(fill)
	}
	for _, partition := range append(others, p) {
		err = partition.reloadOrFail(err)
	}
	return err
}

// reloadOrFail follows an ingestion that replaced the partition's state and ended with ingestErr.
func (p *Partition) reloadOrFail(ingestErr error) error {
	p.engine.reclaimer.requestPass()
	err := ingestErr
	if err == nil {
		err = p.load()
	}
	if err != nil {
		p.isRemoved = true
		p.discardChanges()
		p.engine.config.OnFailure(fmt.Errorf("replace the state of partition %d: %w", p.id, err))
	}
	return err
}
