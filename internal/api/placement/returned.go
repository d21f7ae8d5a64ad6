package placement

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReturnedReplica is a replica that came back after another incarnation of its
// partition had begun. Its node keeps a read-only copy until an administrator discards it.
type ReturnedReplica struct {
	Partition wire.PartitionID `json:"partition"`
	Descriptor
	IncarnationOrder uint64 `json:"incarnation"`
	// LastTerm and LastIndex are those of the last entry in the replica's log.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	SizeBytes int64  `json:"size_bytes,omitempty"`
}

// FormatName returns the name of the replica among those of its node.
func (r ReturnedReplica) FormatName() string {
	return fmt.Sprintf("%d-%x-%d", r.Partition, r.IncarnationOrder, r.LastIndex)
}
