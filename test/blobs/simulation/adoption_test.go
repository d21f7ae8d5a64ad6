package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// addRestores makes the run also lose partitions, whose successors adopt uploads while the
// deletions of the lost ones still arrive, and replace disks that later return.
func (w *world) addRestores() {
	w.repeat(2*time.Second, func() {
		if u := w.drawUpload(func(u *upload) bool { return u.isWritten && (!u.isDeleted || w.random.IntN(8) == 0) }); u != nil {
			w.spawn(func() bool { return true }, func(t *task) { t.restoreUpload(u) })
		}
	})
	w.spawn(func() bool { return true }, func(t *task) {
		for current := new(blobapi.Map); ; t.sleep(t.drawDuration(time.Second)) {
			current = t.fetchMap(current)
			if u := t.drawUpload(func(u *upload) bool { return u.decision.IsAdoption && u.isLive() }); u != nil {
				t.sendToQuorum(current.GetVolume(u.volume), newDecisionHandler(u.lostDeletion), func() { t.statistics["late deletions"]++ })
			}
		}
	})
	w.repeat(40*time.Second, w.detachDisk)
}

// drawUpload returns nil if there is no candidate, or the faults have ended.
func (w *world) drawUpload(isCandidate func(*upload) bool) *upload {
	candidates := slices.DeleteFunc(slices.Clone(w.uploads), func(u *upload) bool { return !isCandidate(u) })
	if len(candidates) == 0 || w.isCalm {
		return nil
	}
	return candidates[w.random.IntN(len(candidates))]
}

// restoreUpload loses the partition of u just after that has decided to delete it. If the
// adoption by the next incarnation is not acknowledged, a client deletes the upload again.
func (t *task) restoreUpload(u *upload) {
	volume := t.fetchMap(new(blobapi.Map)).GetVolume(u.volume)
	if t.isCalm {
		return
	}
	u.lostDeletion = u.requestDeletion()
	for _, disk := range volume.ListDisks() {
		if t.drawFault(0.3) {
			t.sendToDisk(volume, disk, newDecisionHandler(u.lostDeletion), func() {})
		}
	}
	adoption := blobapi.Decision{Upload: u.id, Stamp: u.decision.Stamp, IsAdoption: true}
	if adoption.Stamp.IsZero() || t.drawFault(0.7) {
		adoption.Stamp = blobapi.NewStamp(adoption.Stamp.Incarnation+1, t.random.Uint64N(10))
	} else {
		adoption.Stamp.Revision++ // The same incarnation restores what it has deleted and forgotten.
	}
	u.decision, u.isDeleted, u.hasLostCopy = adoption, false, true
	t.sleep(t.drawDelay())
	t.sendToQuorum(volume, newDecisionHandler(adoption), func() {
		if u.decision == adoption {
			u.isDeletionRequested = false
			t.statistics["adoptions"]++
			t.checkUpload(u)
		}
	})
}

// detachDisk replaces a disk with an empty one, and later puts it back.
func (w *world) detachDisk() {
	if w.isCalm {
		return
	}
	n := w.nodes[w.random.IntN(len(w.nodes))]
	detached := n.medium
	w.replaceMedium(n, w.newMedium())
	if n.medium == detached {
		return
	}
	w.schedule(w.drawDuration(time.Minute), func() {
		if !w.isCalm {
			w.replaceMedium(n, detached)
		}
		if n.medium == detached {
			w.statistics["returned disks"]++
		}
	})
}

// newDecisionHandler returns what a node does with a deletion or an adoption.
func newDecisionHandler(decision blobapi.Decision) requestHandler {
	return func(p *process, t *task, target blobapi.Target) error {
		replica := p.getReplica(target.Volume)
		store := func(decisions []blobapi.Decision) error {
			return p.storeDecisions(t, target.Volume, replica, decisions)
		}
		if !decision.IsAdoption {
			return replica.Delete(target, []blobapi.Decision{decision}, store)
		}
		request := blobapi.AdoptionRequest{First: blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: decision.Upload}}, ChunkCount: 1, Stamp: decision.Stamp}
		return replica.Adopt(target, request, store, func(id blobapi.ChunkID) error {
			t.sleep(t.drawDelay())
			if p.readChunk(target.Volume, id.Upload) != blobapi.ChunkIntact {
				return wire.ErrCorrupt
			}
			return nil
		})
	}
}

func TestSimulationWithRestores(t *testing.T) {
	simulateSeeds(t, (*world).addRestores, "adoptions", "adoptions copied without their chunk", "late deletions", "returned disks")
}
