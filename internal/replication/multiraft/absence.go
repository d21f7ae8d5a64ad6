package multiraft

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// An unreadable last batch may have committed entries together with a voter that is now down. A marker file in the log's
// directory proves that it has not; the section "Absent voters" of package core has the argument.

const (
	absenceMarkerPrefix = "ABSENT-"
	// absenceMarkerFormat holds the node, and the sequence of a batch that follows all records that its messages have caused.
	absenceMarkerFormat = absenceMarkerPrefix + "%d-%d"
	// absenceDelay spares a brief outage the marker, whose removal delays the node's return by one sync.
	absenceDelay = 2 * time.Second
)

// absence belongs to one call of trackAbsence.
type absence struct {
	// returned is closed at the node's first message.
	returned   chan struct{}
	returnOnce sync.Once
	// markerName is empty unless the marker may exist. Only trackAbsence changes it, under Host.mutex.
	markerName string

	mutex sync.Mutex
	held  []core.Message
}

func (a *absence) end() { a.returnOnce.Do(func() { close(a.returned) }) }

func (a *absence) hasEnded() bool {
	select {
	case <-a.returned:
		return true
	default:
		return false
	}
}

// loadAbsenceMarkers removes each marker that no replica needs, or whose batches the replay has not read intact. That
// precedes the first new batch, which may reuse a lost sequence. It returns the names of the others.
func (h *Host) loadAbsenceMarkers() (map[wire.NodeID]string, error) {
	names, err := h.config.FS.List(h.config.Directory)
	isNeeded := !h.hasGap && slices.ContainsFunc(slices.Collect(maps.Values(h.logs)), mayLackEntries)
	markers := map[wire.NodeID]string{}
	for _, name := range names {
		if !strings.HasPrefix(name, absenceMarkerPrefix) {
			continue
		}
		var node, sequence uint64
		_, parseErr := fmt.Sscanf(name, absenceMarkerFormat, &node, &sequence)
		if parseErr == nil && isNeeded && sequence <= h.log.GetPositionAtOpen().Sequence && markers[wire.NodeID(node)] == "" {
			markers[wire.NodeID(node)] = name
		} else {
			err = errors.Join(err, h.removeAbsenceMarker(name))
		}
	}
	return markers, err
}

// mayLackEntries includes the entries that a partition's leader has applied before their sync.
func mayLackEntries(log *raftlog.Log) bool {
	return !log.IsRemoved && (log.MayLackEntries || log.FollowsCrash && core.IsPartition(log.Group))
}

func (h *Host) removeAbsenceMarker(name string) error {
	if err := h.config.FS.Remove(h.config.FS.PathJoin(h.config.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(h.config.FS, h.config.Directory)
}

// updateAbsence follows a change of the node's reachability. markerName is empty unless its marker exists.
func (h *Host) updateAbsence(node wire.NodeID, isReachable bool, markerName string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.absences[node]; current != nil && isReachable {
		current.end()
	} else if current == nil && !isReachable && !h.isStopping {
		created := &absence{returned: make(chan struct{}), markerName: markerName}
		h.absences[node] = created
		h.background.Go(func() { h.trackAbsence(node, created) })
	}
}

func (h *Host) trackAbsence(node wire.NodeID, a *absence) {
	for a.markerName == "" && !a.hasEnded() && h.ctx.Err() == nil {
		select {
		case <-time.After(absenceDelay):
			h.markAbsence(node, a)
		case <-a.returned:
		case <-h.ctx.Done():
		}
	}
	select {
	case <-a.returned:
	case <-h.ctx.Done():
		return
	}
	if a.markerName != "" {
		if err := h.removeAbsenceMarker(a.markerName); err != nil {
			h.fail(err)
			return
		}
	}
	h.mutex.Lock()
	delete(h.absences, node)
	for index := range a.held {
		h.deliverMessageLocked(&a.held[index])
	}
	h.mutex.Unlock()
	h.updateAbsence(node, h.detector.IsReachable(node), "")
}

// markAbsence creates the marker unless the node has returned, or a condition is not met yet.
func (h *Host) markAbsence(node wire.NodeID, a *absence) {
	if h.config.Endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return
	}
	// A marker must not vouch for an earlier unreadable or unsynced batch. The second pass follows the writes of the first.
	isSettled := true
	for id := range h.ListStoredGroups() {
		for range 2 {
			isSettled = h.inspectLog(id, func(log *raftlog.Log) { isSettled = isSettled && !mayLackEntries(log) }) && isSettled
		}
	}
	if !isSettled || h.isUnused() || h.log.Sync() != nil {
		return
	}
	h.mutex.Lock()
	if !a.hasEnded() {
		a.markerName = fmt.Sprintf(absenceMarkerFormat, uint64(node), h.GetPosition().Sequence)
	}
	h.mutex.Unlock()
	if a.markerName == "" {
		return
	}
	file, err := h.config.FS.Create(h.config.FS.PathJoin(h.config.Directory, a.markerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(h.config.FS, h.config.Directory))
	}
	if err != nil {
		h.config.Logger.Warn("storing that a peer is absent failed", "peer", node.String(), "error", err)
	}
}

// deliverMessage reports whether the recipient of m runs, and otherwise returns the replica that runs in its place, if any.
func (h *Host) deliverMessage(sender wire.NodeID, m *core.Message) (isDelivered bool, running wire.ReplicaID) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	group := h.groups[m.Group]
	if group == nil {
		return false, 0
	} else if group.replicaID != wire.ReplicaID(m.To) {
		return false, group.replicaID
	}
	a := h.absences[sender]
	if a != nil {
		a.end()
	}
	if a == nil || a.markerName == "" {
		group.enqueueMessage(m)
		return true, group.replicaID
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.held) < maxQueuedMessageCount {
		a.held = append(a.held, *m)
	}
	return true, group.replicaID
}

func (h *Host) deliverMessageLocked(m *core.Message) {
	if group := h.groups[m.Group]; group != nil && group.replicaID == wire.ReplicaID(m.To) {
		group.enqueueMessage(m)
	}
}
