package keyapi

import (
	"encoding/json"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The RPCs with which the controller keeps state in the key archive. They need wire.ClusterVersion3.
const (
	// MethodSaveControllerState takes a ControllerState.
	MethodSaveControllerState = wire.KeyMethodBase + 112 + iota
	// MethodGetControllerState returns the ControllerState, which is zero if none was saved.
	MethodGetControllerState
	// MethodCheckAccessKey needs wire.ClusterVersion4.
	MethodCheckAccessKey
)

// ControllerState is what a recovered controller cannot learn from the storage nodes.
type ControllerState struct {
	// LogIndex is the controller's applied index. It orders the states of one incarnation.
	LogIndex uint64 `json:"log_index"`
	// MayBeOutdated means that the key service was recovered, since Document was saved, from an archive that lacked later changes.
	MayBeOutdated bool `json:"may_be_outdated,omitempty"`
	// Document is opaque to the key service.
	Document json.RawMessage `json:"document,omitempty"`
}
