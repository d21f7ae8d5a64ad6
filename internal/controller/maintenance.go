package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
)

// maxMaintenanceDuration bounds the time for which a forgotten window suspends repair.
const maxMaintenanceDuration = 24 * time.Hour

// maintenanceWindows maps the name of a storage node to the end of its window. A value is never modified.
type maintenanceWindows map[string]time.Time

// getEnd returns the zero time unless the node's window is open. A window that a
// clock far ahead has dated does not count, since it could suspend repair for years.
func (w maintenanceWindows) getEnd(name string, now time.Time) time.Time {
	if remaining := w[name].Sub(now); remaining <= 0 || remaining > maxMaintenanceDuration+wire.MaxClockOffset {
		return time.Time{}
	}
	return w[name]
}

func (w maintenanceWindows) isOpen(name string, now time.Time) bool {
	return !w.getEnd(name, now).IsZero()
}

// withChange also drops the windows that have ended.
func (w maintenanceWindows) withChange(change *maintenanceChange, now time.Time) maintenanceWindows {
	next := maintenanceWindows{}
	maps.Copy(next, w)
	for _, name := range change.Nodes {
		next[name] = now.Add(time.Duration(change.DurationSeconds) * time.Second)
	}
	maps.DeleteFunc(next, func(name string, _ time.Time) bool { return !next.isOpen(name, now) })
	return next
}

// maintenanceChange replaces the windows of Nodes with ones that begin at the time of its command.
type maintenanceChange struct {
	Nodes           []string `json:"nodes"`
	DurationSeconds int64    `json:"duration_seconds"`
}

func (c *maintenanceChange) listSettings() (settings []string) {
	for _, name := range c.Nodes {
		settings = append(settings, "maintenance of "+name)
	}
	return settings
}

// getCommandTime returns the time that a command proposed now would carry.
func (l *leader) getCommandTime() time.Time {
	return cmp.Or(l.clusterClock.GetTime(), l.clock.Now()).UTC()
}

func (l *leader) setMaintenance(ctx context.Context, request adminapi.MaintenanceRequest) (response adminapi.MaintenanceResponse, _ error) {
	if err := l.getClusterVersion().Require(wire.ClusterVersion5, "a maintenance window"); err != nil {
		return response, err
	}
	maxSeconds := int64(maxMaintenanceDuration.Seconds())
	if seconds := request.DurationSeconds; seconds == nil || *seconds < 0 || *seconds > maxSeconds {
		return response, fmt.Errorf("duration_seconds must be from 0 to %d (%s): %w", maxSeconds, maxMaintenanceDuration, wire.ErrInvalid)
	}
	names, err := l.selectMaintenanceNodes(request)
	if err != nil {
		return response, err
	}
	if _, err := l.propose(ctx, command{SetMaintenance: &maintenanceChange{Nodes: names, DurationSeconds: *request.DurationSeconds}}); err != nil {
		return response, err
	}
	o, err := l.observeRecent(ctx)
	if err != nil {
		return response, err
	}
	for _, name := range names {
		response.Nodes = append(response.Nodes, o.describeNode(wire.NewNodeID(name)))
	}
	return response, nil
}

func (l *leader) selectMaintenanceNodes(request adminapi.MaintenanceRequest) (names []string, _ error) {
	if (request.Zone == "") == (len(request.Nodes) == 0) {
		return nil, fmt.Errorf("name either nodes or a zone: %w", wire.ErrInvalid)
	}
	for _, name := range request.Nodes {
		node, err := l.findNode(name)
		if err != nil {
			return nil, err
		}
		if node.Role != wire.RoleStorage || node.IsRemoved {
			return nil, fmt.Errorf("node %q is removed or is no storage node, so it has no replicas to rebuild: %w", name, wire.ErrInvalid)
		}
		names = append(names, node.Name)
	}
	for _, node := range l.machine.takeSnapshot().Records.Nodes {
		if request.Zone != "" && node.Zone == request.Zone && node.Role == wire.RoleStorage && !node.IsRemoved {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no storage node is in zone %.64q: %w", request.Zone, wire.ErrInvalid)
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

func (l *leader) drainDisk(ctx context.Context, request adminapi.DiskDrainRequest) (status adminapi.NodeStatus, _ error) {
	if err := l.getClusterVersion().Require(wire.ClusterVersion5, "the drain of a disk"); err != nil {
		return status, err
	}
	l.adminMutex.Lock()
	defer l.adminMutex.Unlock()
	node, err := l.findNode(request.Node)
	if err != nil {
		return status, err
	}
	assessment := l.volumes.Assess(time.Time{})
	disk, err := assessment.FindDisk(node.ID(), request.Directory)
	if err != nil {
		return status, err
	}
	if reason := assessment.CheckDiskDrain(disk); reason != "" && !request.Cancel {
		return status, fmt.Errorf("%s: %w", reason, wire.ErrConflict)
	}
	drain := &volumes.DiskDrain{Disk: disk, IsDraining: !request.Cancel}
	if err := l.ProposeVolumeCommand(ctx, &volumes.Command{Drain: drain}); err != nil {
		return status, err
	}
	return l.getNode(ctx, request.Node)
}
