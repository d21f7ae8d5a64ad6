package protocol

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

var testEntry = NewEntry(blobapi.ChunkID{Upload: blobapi.UploadID{1}}, blobapi.ChunkIntact, Range{End: SizeUnitBytes})

// agreeingPeers is an Environment in which every peer has the content of the local replica.
type agreeingPeers struct{ verify func() bool }

func (agreeingPeers) ListDifferences(targets []blobapi.Target, _ *Digests) (listings []*Listing) {
	for range targets {
		listings = append(listings, new(Listing))
	}
	return listings
}

func (agreeingPeers) StoreDecisions([]blobapi.Decision) {}

func (agreeingPeers) CopyChunks([]MissingChunk) {}

func (p agreeingPeers) VerifyChunks() bool { return p.verify() }

func newReplicaWithChunk(volume blobapi.Volume, disk blobapi.DiskID) *Replica {
	r := NewReplica(func() Assignment { return Assignment{Volume: volume, Disk: disk} })
	r.AddChunk(testEntry)
	return r
}

func TestIncomingReplicaIsSyncedOnlyAfterItWasReadBackIntact(t *testing.T) {
	volume := blobapi.Volume{ID: 1, Generation: 3, State: blobapi.VolumeSealed, Members: [...]blobapi.DiskID{1, 2, 3}, Incoming: 4}
	for name, test := range map[string]struct {
		state                blobapi.ChunkState
		isFinished, isSynced bool
	}{
		"intact":      {state: blobapi.ChunkIntact, isFinished: true, isSynced: true},
		"damaged":     {state: blobapi.ChunkDamaged, isFinished: true},
		"interrupted": {state: blobapi.ChunkIntact},
	} {
		r := newReplicaWithChunk(volume, volume.Incoming)
		r.Synchronize(blobapi.SyncOrder{Target: volume.GetTarget(volume.Incoming)}, agreeingPeers{verify: func() bool {
			r.SetState(testEntry, test.state)
			return test.isFinished
		}})
		if isSynced := r.GetReport().SyncedGeneration == volume.Generation; isSynced != test.isSynced {
			t.Errorf("%s: isSynced = %t, expected %t", name, isSynced, test.isSynced)
		}
	}
}

func TestRetiredReplicaGoesOnlyOnceItsChunksAreDeleted(t *testing.T) {
	for _, state := range []blobapi.ChunkState{blobapi.ChunkIntact, blobapi.ChunkDamaged} {
		r := newReplicaWithChunk(blobapi.Volume{ID: 1, Generation: 3, State: blobapi.VolumeRetired}, 1)
		r.SetState(testEntry, state)
		if r.PrepareRemoval(agreeingPeers{}) || !r.GetReport().HasUnmergedEntries {
			t.Errorf("a replica with a chunk in state %d was dropped, or not reported", state)
		}
		r.AddDecision(blobapi.Decision{Upload: testEntry.Upload})
		if !r.PrepareRemoval(agreeingPeers{}) {
			t.Error("a replica without chunks was kept")
		}
	}
}
