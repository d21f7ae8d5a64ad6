package controller

import "encoding/json"

// ListStorageAddresses returns the addresses of the storage nodes in a keyapi.ControllerState's document, which may be nil.
func ListStorageAddresses(document []byte) (addresses []string) {
	var saved recoveryState
	_ = json.Unmarshal(document, &saved) // An absent document names no node.
	for _, node := range saved.StorageNodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
