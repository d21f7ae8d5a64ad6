package membership

import (
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/receipt"
)

// Watermark is how far a key node's log has durably advanced. Its peers record it.
type Watermark struct {
	Generation uint32       `json:"generation"`
	Position   wal.Position `json:"position"`
}

// IsBehind reports whether w lacks something that recorded had.
func (w Watermark) IsBehind(recorded Watermark) bool {
	if w.Generation != recorded.Generation {
		return w.Generation < recorded.Generation
	}
	return w.Position.IsBehind(recorded.Position)
}

// NodeRecord is a key node's own durable state, kept in its data directory
// beside its replica.
type NodeRecord struct {
	// Directory is the random name of the replica's directory.
	Directory string `json:"directory"`
	// Replica is zero until the node has bootstrapped or joined the Raft group.
	Replica     wire.ReplicaID    `json:"replica"`
	Incarnation uint64            `json:"incarnation"`
	SigningKey  receipt.PublicKey `json:"signing_key"`
	// Origin is set if Directory was prepared from the key archive.
	Origin Origin `json:"origin"`
	// Bootstrap is set if Replica is an initial voter.
	Bootstrap *Bootstrap          `json:"founding,omitempty"`
	Peers     []wire.NamedAddress `json:"peers"`
	// CheckpointSize is at least the checkpoint size of every key in the seal
	// store, unless this record went back in time.
	CheckpointSize uint64 `json:"checkpoint_size"`
	// Watermarks holds the last positions that peers reported.
	Watermarks map[wire.NodeID]Watermark `json:"witnessed,omitempty"`
	// Defect, once set, says why Replica must never run again.
	Defect string `json:"defect,omitempty"`
	// CopiedWriteCount is the seal store's write count when it was last copied to another
	// medium. Only the copy records that, and a restart may find the original.
	CopiedWriteCount uint64 `json:"copied_write_count,omitempty"`
	// IsRetired means that another node has replaced this one.
	IsRetired bool `json:"is_retired,omitempty"`
}

func getCheckpointSize(store *seal.Store) (size uint64) {
	for _, key := range store.ListKeys() {
		size = max(size, key.Checkpoint.Size)
	}
	return size
}

// CheckReplica returns why the recorded replica cannot run with store, or nil.
func (r *NodeRecord) CheckReplica(store *seal.Store) error {
	switch identity, _ := store.Identity(); {
	case r.Replica == 0:
		return fmt.Errorf("the data directory holds no replica: %w", wire.ErrNotFound)
	case r.Defect != "":
		return errors.New(r.Defect)
	case r.SigningKey != erasure.GetSigningKey(store):
		return fmt.Errorf("the seal store is not the one that this data directory was used with; "+
			"check its mount, and whether the data directory is a copy: %w", wire.ErrStale)
	case identity.Incarnation > r.Incarnation:
		return fmt.Errorf("the data directory is of incarnation %d, but a recovery moved the seal store to %d: %w",
			r.Incarnation, identity.Incarnation, wire.ErrStale)
	case getCheckpointSize(store) > r.CheckpointSize:
		return fmt.Errorf("the data directory is an old copy: it has seen a receipt log of size %d, but the seal store has "+
			"seen size %d, and seal keys that are older than a receipt are destroyed: %w",
			r.CheckpointSize, getCheckpointSize(store), wire.ErrStale)
	}
	return nil
}

// Admit points the record at a new, empty replica in directory.
func (r *NodeRecord) Admit(decision JoinDecision, directory string, store *seal.Store) {
	if r.SigningKey != erasure.GetSigningKey(store) {
		r.CopiedWriteCount = 0
	}
	*r = NodeRecord{
		Directory:        directory,
		Replica:          decision.Replica,
		Incarnation:      decision.Incarnation,
		SigningKey:       erasure.GetSigningKey(store),
		Peers:            decision.Peers,
		CheckpointSize:   getCheckpointSize(store),
		Watermarks:       r.Watermarks,
		CopiedWriteCount: max(r.CopiedWriteCount, decision.CopiedWriteCount),
	}
}

// MarkCopiedStore sets HasFormerCopy on store if it has not been written since it was
// copied. The copy has that flag already, and clears it with a write.
func (r *NodeRecord) MarkCopiedStore(store *seal.Store) error {
	if r.CopiedWriteCount == 0 || r.SigningKey != erasure.GetSigningKey(store) || store.WriteCount() > r.CopiedWriteCount {
		return nil
	}
	if err := store.RecordFormerCopy(r.CopiedWriteCount); err != nil {
		return fmt.Errorf("record the copy of the seal store: %w", err)
	}
	return nil
}

// ClaimStore moves store to the record's incarnation, which locks out every data
// directory of an earlier one. The record must be durable, and the replica may
// start only afterwards.
func (r *NodeRecord) ClaimStore(store *seal.Store) error {
	// Any other write would raise the write count by which a former medium is recognized.
	if err := r.MarkCopiedStore(store); err != nil {
		return err
	}
	if identity, _ := store.Identity(); identity.Incarnation == r.Incarnation {
		return nil
	}
	return store.SetIncarnation(r.Incarnation)
}
