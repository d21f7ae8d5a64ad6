package simulation

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// upload is what a client knows about one of its uploads, which has one chunk.
type upload struct {
	id                                        blobapi.UploadID
	volume                                    blobapi.VolumeID
	isWritten, isDeletionRequested, isDeleted bool
	// isDamaged means that a fault has destroyed a copy, so the chunk may be on a minority for a while.
	isDamaged bool
	// hasLostCopy means that a disk with a copy was wiped or rolled back, or may have obeyed lostDeletion.
	hasLostCopy bool
	// decision is the partition's latest, and lostDeletion that of the incarnation before the last adoption.
	decision, lostDeletion blobapi.Decision
}

func (u *upload) requestDeletion() blobapi.Decision {
	u.isDeletionRequested, u.decision = true, blobapi.Decision{Upload: u.id, Stamp: u.decision.Stamp}
	return u.decision
}

// getState returns the upload's state on m. A chunk that a late deletion can still remove counts as absent.
func (u *upload) getState(m *medium) blobapi.ChunkState {
	if u.decision.IsAdoption && m.decisions[u.id] != u.decision {
		return blobapi.ChunkAbsent
	}
	return m.files[u.volume][u.id]
}

func (u *upload) isLive() bool { return u.isWritten && !u.isDeletionRequested }

type oracle struct {
	uploads []*upload
	// lostDisks holds the IDs of the disks that were wiped or rolled back. The invariant counts them as having everything.
	lostDisks map[blobapi.DiskID]bool
}

func (w *world) recordRetiredDisks() {
	for id, disk := range w.cluster.State.Disks {
		if disk.IsRolledBack {
			w.recordLostDisk(id)
		}
	}
}

func (w *world) recordLostDisk(id blobapi.DiskID) {
	if w.lostDisks == nil {
		w.lostDisks = map[blobapi.DiskID]bool{}
	}
	w.lostDisks[id] = true
}

func (w *world) runClient(t *task) {
	for current := new(blobapi.Map); ; t.sleep(t.drawDuration(time.Second)) {
		// A client may keep an old map for long.
		if !t.drawFault(0.6) {
			current = t.fetchMap(current)
		}
		pending := slices.DeleteFunc(slices.Clone(w.uploads), func(u *upload) bool { return u.isDeleted || (w.isCalm && !u.isDeletionRequested) })
		if len(pending) > 0 && (w.isCalm || w.random.IntN(5) < 2) {
			u := pending[w.random.IntN(len(pending))]
			w.deleteUpload(current.GetVolume(u.volume), u)
		} else if len(current.OpenVolumes) > 0 && !w.isCalm {
			volume := current.OpenVolumes[w.random.IntN(len(current.OpenVolumes))]
			// Few buckets make uploads share them.
			u := &upload{id: blobapi.UploadID{byte(w.random.IntN(3)), byte(len(w.uploads)), byte(len(w.uploads) >> 8)}, volume: volume.ID}
			w.uploads = append(w.uploads, u)
			w.writeUpload(volume, u)
		}
	}
}

func (w *world) recordAcknowledgement(u *upload, isAcknowledged *bool) {
	if !*isAcknowledged {
		*isAcknowledged = true
		w.statistics["acknowledgements"]++
		w.checkUpload(u)
	}
}

func (w *world) writeUpload(volume blobapi.Volume, u *upload) {
	write := func(p *process, t *task, target blobapi.Target) error {
		replica := p.getReplica(volume.ID)
		return replica.Write(target, blobapi.ChunkID{Upload: u.id}, func() error { return p.storeChunk(t, volume.ID, replica, u.id) })
	}
	w.sendToQuorum(volume, write, func() { w.recordAcknowledgement(u, &u.isWritten) })
}

func (w *world) deleteUpload(volume blobapi.Volume, u *upload) {
	deletion := u.requestDeletion()
	if volume.State == blobapi.VolumeRetired {
		u.isDeleted = true
	}
	w.sendToQuorum(volume, newDecisionHandler(deletion), func() {
		if u.decision == deletion {
			w.recordAcknowledgement(u, &u.isDeleted)
		}
	})
}

// requestHandler runs on the node of target, and returns nil to acknowledge.
type requestHandler func(p *process, t *task, target blobapi.Target) error

// sendToQuorum calls acknowledge once a quorum has answered, however late.
func (w *world) sendToQuorum(volume blobapi.Volume, handle requestHandler, acknowledge func()) {
	var acknowledged []blobapi.DiskID
	for _, disk := range volume.ListDisks() {
		w.sendToDisk(volume, disk, handle, func() {
			hadQuorum := volume.HasQuorum(acknowledged)
			acknowledged = append(acknowledged, disk)
			if !hadQuorum && volume.HasQuorum(acknowledged) {
				acknowledge()
			}
		})
	}
}

func (w *world) sendToDisk(volume blobapi.Volume, disk blobapi.DiskID, handle requestHandler, acknowledge func()) {
	w.send(func() {
		if p := w.findProcess(disk); p != nil {
			w.spawn(p.isAlive, func(t *task) {
				if handle(p, t, volume.GetTarget(disk)) == nil {
					w.send(acknowledge)
				}
			})
		}
	})
}

func (w *world) getStoredState(disk blobapi.DiskID, u *upload) blobapi.ChunkState {
	for _, n := range w.nodes {
		if n.medium.id == disk {
			return u.getState(n.medium)
		}
	}
	return blobapi.ChunkAbsent
}

// countCopies counts the disks on which the upload is in state.
func (w *world) countCopies(u *upload, state blobapi.ChunkState) (count int) {
	for _, n := range w.nodes {
		if u.getState(n.medium) == state {
			count++
		}
	}
	return count
}

func (w *world) checkVolumes() {
	for _, u := range w.uploads {
		w.checkUpload(u)
	}
}

// checkUpload checks the invariant of blobapi.Volume, which a recovered volume does not promise.
func (w *world) checkUpload(u *upload) {
	if u.isLive() && w.countCopies(u, blobapi.ChunkIntact) == 0 && !u.isDamaged {
		failf("at %v, no disk holds acknowledged upload %s", w.now, u.id)
	}
	if !u.isDeletionRequested && w.countCopies(u, blobapi.ChunkDeleted) > 0 {
		failf("at %v, a disk has deleted upload %s, which nobody asked for", w.now, u.id)
	}
	record := w.cluster.State.GetRecord(u.volume)
	if record == nil || (!u.isLive() && !u.isDeleted) {
		return
	}
	if record.State == blobapi.VolumeRetired && u.isLive() && !u.isDamaged {
		failf("at %v, volume %s was retired with live upload %s", w.now, u.volume, u.id)
	}
	if record.State == blobapi.VolumeRetired || record.IsRecovered || (u.isLive() && u.isDamaged) {
		return
	}
	expected, holderCount := blobapi.ChunkIntact, 0
	if u.isDeleted {
		expected = blobapi.ChunkDeleted
	}
	for slot, member := range record.Members {
		if member != 0 && (w.lostDisks[member] || w.getStoredState(member, u) == expected) {
			holderCount++
		} else if u.isLive() && !u.decision.IsAdoption && record.Complete.Has(slot) {
			failf("at %v, member %d of %+v is called complete, but lacks upload %s", w.now, slot, *record, u.id)
		}
	}
	if holderCount < record.GetMajority() {
		failf("at %v, %d members of %+v hold upload %+v", w.now, holderCount, *record, *u)
	}
}

// checkDestruction requires that removing a replica left three copies of each chunk, less those that faults took.
func (w *world) checkDestruction(volume blobapi.VolumeID, destroyed map[blobapi.UploadID]blobapi.ChunkState) {
	w.statistics["handoffs"]++
	for _, u := range w.uploads {
		if u.volume != volume || !u.isLive() || u.isDamaged || destroyed[u.id] != blobapi.ChunkIntact {
			continue
		}
		if count := w.countCopies(u, blobapi.ChunkIntact); count == 0 || (count < blobapi.ReplicaCount && !u.hasLostCopy) {
			failf("at %v, a handoff left %d copies of upload %s", w.now, count, u.id)
		}
	}
}

// describeUnconverged returns "" once each live chunk has exactly three copies, and no deleted one has any.
func (w *world) describeUnconverged() string {
	for _, u := range w.uploads {
		intactCount := w.countCopies(u, blobapi.ChunkIntact)
		switch record := w.cluster.State.GetRecord(u.volume); {
		case u.isDeleted && intactCount > 0 && record != nil && !record.IsRecovered && !u.isDamaged:
			return "deleted upload " + u.id.String() + " takes space"
		case !u.isLive() || (u.isDamaged && intactCount == 0):
		case intactCount != blobapi.ReplicaCount || record == nil:
			return "live upload " + u.id.String() + " does not have three copies"
		case slices.ContainsFunc(record.Members[:], func(member blobapi.DiskID) bool { return w.getStoredState(member, u) != blobapi.ChunkIntact }):
			return "a member lacks live upload " + u.id.String()
		}
	}
	if counts := w.tracker.Assess(&w.cluster, time.Time{}, w.getTime()).Counts; counts.Open == 0 || counts.Moving+counts.Unavailable > 0 {
		return "volumes are moving, unavailable or not open"
	}
	return ""
}
