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

// MethodReadReturnedRecords takes a ReturnedRecordsRequest from a gateway, and returns ReturnedRecords. It needs wire.ClusterVersion5.
const MethodReadReturnedRecords = wire.ControllerMethodBase + 61

// ReturnedRecordsRequest selects records of the replica whose adminapi.ReturnedReplica.ID is ReplicaID.
type ReturnedRecordsRequest struct {
	ReplicaID string `json:"replica_id"`
	// JobID names a merge of returned replicas, and lists the records of the objects that it has left.
	// If it is empty, the result is the one record at Position, with its contents.
	JobID    string `json:"job_id,omitempty"`
	Position string `json:"position,omitempty"`
}

// ReturnedRecords is a page of a returned replica's records. It may be empty.
type ReturnedRecords struct {
	Records []ReturnedRecord `json:"records,omitempty"`
	// NextPosition is empty on the last page.
	NextPosition string `json:"next_position,omitempty"`
}

// ReturnedRecord is a record, a tombstone or a config in a returned replica.
type ReturnedRecord struct {
	Position string         `json:"position"`
	User     wire.StorageID `json:"user"`
	// Encoded is a result of storageapi.AppendRecord, and so ciphertext. A config has no key.
	Encoded []byte `json:"encoded,omitempty"`
}
