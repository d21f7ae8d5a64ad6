package multiraft

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"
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
// directory proves that it has not: the host creates it only once a later batch follows all that the node's messages
// have caused, and durably removes it before it delivers another. See GroupConfig.AbsentNodes.

const (
	absenceMarkerPrefix = "ABSENT-"
	// absenceDelay spares a brief outage the marker, whose removal delays the node's return by one sync.
	absenceDelay = 2 * time.Second
)

// absence belongs to one call of trackAbsence.
type absence struct {
	// returned is closed at the node's first message.
	returned   chan struct{}
	returnOnce sync.Once
	// isMarked means that the marker may exist. It is guarded by Host.mutex.
	isMarked bool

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

func (h *Host) getAbsenceMarkerPath(node wire.NodeID) string {
	return h.config.FS.PathJoin(h.config.Directory, absenceMarkerPrefix+strconv.FormatUint(uint64(node), 10))
}

// loadAbsenceMarkers keeps the markers only while a replica needs them. They say nothing about a gap.
func (h *Host) loadAbsenceMarkers() error {
	names, err := h.config.FS.List(h.config.Directory)
	isNeeded := !h.hasGap && slices.ContainsFunc(slices.Collect(maps.Values(h.logs)), mayLackEntries)
	for _, name := range names {
		digits, isMarker := strings.CutPrefix(name, absenceMarkerPrefix)
		if node, parseErr := strconv.ParseUint(digits, 10, 64); isMarker && parseErr == nil && isNeeded {
			h.absentAtOpen = append(h.absentAtOpen, wire.NodeID(node))
		} else if isMarker && parseErr == nil {
			err = errors.Join(err, h.removeAbsenceMarker(wire.NodeID(node)))
		}
	}
	return err
}

func mayLackEntries(log *raftlog.Log) bool { return log.MayLackEntries && !log.IsRemoved }

func (h *Host) removeAbsenceMarker(node wire.NodeID) error {
	if err := h.config.FS.Remove(h.getAbsenceMarkerPath(node)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(h.config.FS, h.config.Directory)
}

// updateAbsence follows a change of the node's reachability. isMarked means that its marker exists.
func (h *Host) updateAbsence(node wire.NodeID, isReachable, isMarked bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.absences[node]; current != nil && isReachable {
		current.end()
	} else if current == nil && !isReachable && !h.isStopping {
		created := &absence{returned: make(chan struct{}), isMarked: isMarked}
		h.absences[node] = created
		h.background.Go(func() { h.trackAbsence(node, created, isMarked) })
	}
}

func (h *Host) trackAbsence(node wire.NodeID, a *absence, isMarked bool) {
	for !isMarked && !a.hasEnded() && h.ctx.Err() == nil {
		select {
		case <-time.After(absenceDelay):
			isMarked = h.markAbsence(node, a)
		case <-a.returned:
		case <-h.ctx.Done():
		}
	}
	select {
	case <-a.returned:
	case <-h.ctx.Done():
		return
	}
	if isMarked {
		if err := h.removeAbsenceMarker(node); err != nil {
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
	h.updateAbsence(node, h.detector.IsReachable(node), false)
}

// markAbsence reports whether the marker may exist.
func (h *Host) markAbsence(node wire.NodeID, a *absence) bool {
	if h.config.Endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return false
	}
	// A marker must not vouch for an earlier unreadable batch. The second pass follows the writes of the first.
	isSettled := true
	for id := range h.ListStoredGroups() {
		for range 2 {
			isSettled = h.inspectLog(id, func(log *raftlog.Log) { isSettled = isSettled && !mayLackEntries(log) }) && isSettled
		}
	}
	if !isSettled || h.isUnused() || h.log.Sync() != nil || h.log.Sync() != nil {
		return false
	}
	h.mutex.Lock()
	isMarked := !a.hasEnded()
	a.isMarked = isMarked
	h.mutex.Unlock()
	if !isMarked {
		return false
	}
	file, err := h.config.FS.Create(h.getAbsenceMarkerPath(node), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(h.config.FS, h.config.Directory))
	}
	if err != nil {
		h.config.Logger.Warn("storing that a peer is absent failed", "peer", node.String(), "error", err)
	}
	return true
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
	if a == nil || !a.isMarked {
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
