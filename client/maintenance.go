package client

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// MaintenanceRequest is the body of POST nodes/maintenance.
type MaintenanceRequest = adminapi.MaintenanceRequest

// MaintenanceResponse answers a MaintenanceRequest.
type MaintenanceResponse = adminapi.MaintenanceResponse

// DiskDrainRequest is the body of POST disks/drain.
type DiskDrainRequest = adminapi.DiskDrainRequest

// SetMaintenance postpones the rebuild of the selected storage nodes' replicas. It replaces their earlier windows.
func (c *Client) SetMaintenance(ctx context.Context, request MaintenanceRequest) (MaintenanceResponse, error) {
	return postJSON[MaintenanceResponse](ctx, c, "nodes/maintenance", request)
}

// DrainDisk starts to move every volume off a blob disk. It is idempotent;
// poll GetNode until the disk's state is NodeDrained.
func (c *Client) DrainDisk(ctx context.Context, request DiskDrainRequest) (NodeStatus, error) {
	return postJSON[NodeStatus](ctx, c, "disks/drain", request)
}
