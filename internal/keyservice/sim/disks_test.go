package sim

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// dataDisk is the synced content of a data directory. Its slices are never
// modified in place, so an assignment copies it.
type dataDisk struct {
	record    membership.NodeRecord
	hardState raftpb.HardState
	// snapshot holds the state as of its last flush, and entries follow it.
	snapshot raftpb.Snapshot
	entries  []raftpb.Entry
}

func (d *dataDisk) appendEntries(entries []raftpb.Entry) {
	if len(entries) > 0 {
		d.entries = slices.Concat(d.entries[:entries[0].Index-d.snapshot.Metadata.Index-1], entries)
	}
}

// sealDisk tears the write during which its node crashes.
type sealDisk struct {
	*sealtest.Device
	owner *node
}

// Locate finds the medium of replaceSealMedium.
func (d sealDisk) Locate(mayChangeMedium bool) (seal.Device, error) {
	switch {
	case d.Device == d.owner.device:
		return d.Device.Locate(mayChangeMedium)
	case mayChangeMedium:
		return sealDisk{Device: d.owner.device, owner: d.owner}, nil
	}
	return nil, seal.ErrDetached
}

func (d sealDisk) WriteSlot(index int, data []byte) error {
	if d.Device != d.owner.device {
		return sealtest.ErrInjected
	}
	isCrash := d.owner.countDiskOperation()
	d.owner.faults.sealOperations = append(d.owner.faults.sealOperations, d.owner.faults.operationCount)
	if isCrash || d.owner.drawChance(d.owner.faults.sealFailureProbability) {
		d.FailWrite(0, drawElement(d.owner.simulator, []int{0, d.owner.random.IntN(seal.SlotBytes), seal.SlotBytes}))
	}
	err := d.Device.WriteSlot(index, data)
	if isCrash {
		panic(crashSignal{})
	}
	return err
}

// memoryStore implements state.Store.
type memoryStore map[string][]byte

func (m memoryStore) Get(destination, key []byte) ([]byte, bool, error) {
	value, found := m[string(key)]
	return append(destination, value...), found, nil
}

func (m memoryStore) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(key string) bool { return key < string(lower) || key >= string(upper) })
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit([]byte(key), m[key]); err != nil {
			return err
		}
	}
	return nil
}

func (m memoryStore) Write(writes []keytree.Write) error {
	for _, write := range writes {
		if m[string(write.Key)] = bytes.Clone(write.Value); write.Value == nil {
			delete(m, string(write.Key))
		}
	}
	return nil
}

func (m memoryStore) exportRecords() (exported []byte) {
	requireNoError(state.Export(m, func(chunk []byte) error {
		exported = append(exported, chunk...)
		return nil
	}))
	return exported
}
