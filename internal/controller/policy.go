package controller

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	secondsPerHour   = 60 * 60
	secondsPerDay    = 24 * secondsPerHour
	maxPolicySeconds = 100 * 365 * secondsPerDay
)

// continuousBackupField needs wire.ClusterVersion5.
const continuousBackupField = "continuous_backup_seconds"

var defaultPolicy = adminapi.Policy{
	// A short delay is cheap: a node that returns keeps every replica whose move
	// has not begun, and MaxMovesPerNode lets only a few begin at a time.
	RepairDelaySeconds:     60,
	MaxMovesPerNode:        4,
	BackupIntervalSeconds:  secondsPerDay,
	BackupOffsetSeconds:    2 * secondsPerHour,
	BackupRetentionSeconds: 35 * secondsPerDay,
	BackupBytesPerSecond:   128 << 20,
}

// applyPolicyChanges sets fields by their JSON names. It changes nothing if a
// name is unknown or a value is out of range.
func applyPolicyChanges(policy *adminapi.Policy, changes map[string]int64) error {
	next := *policy
	fields := map[string]struct {
		value            *int64
		minimum, maximum int64
	}{
		"repair_delay_seconds":          {&next.RepairDelaySeconds, 1, maxPolicySeconds},
		"max_moves_per_node":            {&next.MaxMovesPerNode, 1, 256},
		"partition_bytes":               {&next.PartitionBytes, 1 << 20, 1 << 40},
		"partition_requests_per_second": {&next.PartitionRequestsPerSecond, 10, 1 << 30},
		"backup_interval_seconds":       {&next.BackupIntervalSeconds, 0, maxPolicySeconds},
		"backup_offset_seconds":         {&next.BackupOffsetSeconds, 0, maxPolicySeconds},
		"backup_retention_seconds":      {&next.BackupRetentionSeconds, 1, maxPolicySeconds},
		"backup_bytes_per_second":       {&next.BackupBytesPerSecond, 1 << 20, 1 << 40},
		continuousBackupField:           {&next.ContinuousBackupSeconds, 0, secondsPerHour},
		"backup_verify_bytes":           {&next.BackupVerifyBytes, 0, 1 << 60},
	}
	for name, value := range changes {
		field, exists := fields[name]
		if !exists {
			return fmt.Errorf("policy has no field %.64q: %w", name, wire.ErrInvalid)
		}
		if value < field.minimum || value > field.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d: %w", name, value, field.minimum, field.maximum, wire.ErrInvalid)
		}
		*field.value = value
	}
	*policy = next
	return nil
}
