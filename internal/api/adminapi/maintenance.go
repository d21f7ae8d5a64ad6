package adminapi

// MaintenanceRequest is the body of POST nodes/maintenance. It names either Nodes or a Zone.
type MaintenanceRequest struct {
	Nodes []string `json:"nodes,omitempty"`
	// Zone selects the storage nodes that are in it at the time of the request.
	Zone string `json:"zone,omitempty"`
	// DurationSeconds is how long from now the replicas of those nodes are not rebuilt. 0 ends their window.
	DurationSeconds *int64 `json:"duration_seconds"`
}

// MaintenanceResponse answers a MaintenanceRequest.
type MaintenanceResponse struct {
	Nodes []NodeStatus `json:"nodes"`
}

// DiskDrainRequest is the body of POST disks/drain.
type DiskDrainRequest struct {
	Node string `json:"node"`
	// Directory is that of a DiskStatus of the node.
	Directory string `json:"directory"`
	// Cancel makes the disk active again.
	Cancel bool `json:"cancel,omitempty"`
}
