package placement

import "github.com/harbornote/shredstore/internal/api/wire"

// These take an adminapi.MaintenanceRequest and an adminapi.DiskDrainRequest. They need wire.ClusterVersion5.
const (
	MethodSetMaintenance = wire.ControllerMethodBase + 70
	MethodDrainDisk      = wire.ControllerMethodBase + 71
)
