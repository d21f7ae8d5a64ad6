package keyapi

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// UserWatermark records the last of those changes of a user whose loss would make a copy of the user's partition
// destroy or revive versions. Its fields never decrease. It needs wire.ClusterVersion6.
type UserWatermark struct {
	User wire.StorageID `json:"user"`
	// RuleGeneration is the generation of the bucket's last acknowledged lifecycle rules.
	RuleGeneration int64 `json:"rule_generation,omitempty"`
	// Release is a position at which the partition had ended the user's last released hold, and had not begun a later one.
	// Its Incarnation is an order.
	Release storageapi.PartitionPosition `json:"release,omitzero"`
}

// IsReleasedSince reports whether every record that a hold kept for the user at position has been released.
func (w UserWatermark) IsReleasedSince(position storageapi.PartitionPosition) bool {
	return w.Release != storageapi.PartitionPosition{} && position.Compare(w.Release) <= 0
}
