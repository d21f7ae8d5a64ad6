package controller

import (
	"encoding/json"

	"github.com/harbornote/shredstore/internal/api/placement"
)

// ListStorageNodes returns the storage nodes in the controller's archived document.
func ListStorageNodes(document []byte) []placement.Node {
	var saved recoveryState
	_ = json.Unmarshal(document, &saved) // An absent document names no node.
	return saved.StorageNodes
}

// ListStorageAddresses returns the addresses of the storage nodes in a keyapi.ControllerState's document, which may be nil.
func ListStorageAddresses(document []byte) (addresses []string) {
	for _, node := range ListStorageNodes(document) {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
