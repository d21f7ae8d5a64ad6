package protocol

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

// Environment performs the I/O of Synchronize and PrepareRemoval. A method that fails leaves
// part of its work undone, which the rules see in the listings and in the replica.
type Environment interface {
	// ListDifferences asks each target, and returns nil for those that did not answer.
	ListDifferences(targets []blobapi.Target, digests *Digests) []*Listing
	// StoreDecisions syncs decisions and passes each to AddDecision.
	StoreDecisions(decisions []blobapi.Decision)
	// CopyChunks fetches chunks, syncs them and passes each to AddChunk.
	CopyChunks(chunks []MissingChunk)
	// VerifyChunks reads the replica back from its disk, and passes any damage to SetState.
	// It returns false if it could not finish.
	VerifyChunks() bool
}

// MissingChunk is a chunk to copy, and the replicas that hold it.
type MissingChunk struct {
	ID      blobapi.ChunkID
	Sources []blobapi.Target
}

// Synchronize copies the decisions and chunks that the replica lacks from every member and
// unassigned replica that answers. It never infers a deletion. The report then names the members whose
// whole content the replica has, and the controller decides whether those suffice.
func (r *Replica) Synchronize(order blobapi.SyncOrder, environment Environment) {
	volume, err := r.checkAssigned(order.Target)
	if err != nil {
		return
	}
	var sources []blobapi.Target
	for _, disk := range slices.Concat(volume.ListMembers(), order.UnassignedDisks) {
		if disk != order.Disk {
			sources = append(sources, volume.GetTarget(disk))
		}
	}
	digests, damageCount := r.getDigests()
	listings := environment.ListDifferences(sources, digests)
	environment.StoreDecisions(r.SelectEffective(listDecisions(listings...)))
	environment.CopyChunks(r.findMissingChunks(sources, listings))
	// An incoming replica replaces another, which is then destroyed.
	if order.Disk == volume.Incoming && !environment.VerifyChunks() {
		return
	}
	var synced blobapi.MemberSet
	if slot := volume.FindSlot(order.Disk); slot >= 0 {
		synced = synced.With(slot)
	}
	for index, listing := range listings {
		if slot := volume.FindSlot(sources[index].Disk); slot >= 0 && listing != nil && r.containsListing(listing) {
			synced = synced.With(slot)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The listings omit the buckets that were equal, so they say nothing about a chunk that was found damaged since.
	if r.damageCount == damageCount {
		r.progress = blobapi.ReplicaReport{SyncCount: r.progress.SyncCount + 1, SyncedGeneration: volume.Generation, SyncedMembers: synced}
	}
}

func (r *Replica) getDigests() (digests *Digests, damageCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return new(r.index.digests), r.damageCount
}

func (r *Replica) lacksChunk(id blobapi.ChunkID) bool {
	state := r.Find(id).State
	return state != blobapi.ChunkIntact && state != blobapi.ChunkDeleted
}

func (r *Replica) containsListing(listing *Listing) bool {
	return !slices.ContainsFunc(listing.Chunks, r.lacksChunk) && !slices.ContainsFunc(listDecisions(listing), r.lacksDecision)
}

func (r *Replica) findMissingChunks(sources []blobapi.Target, listings []*Listing) (missing []MissingChunk) {
	positions := map[blobapi.ChunkID]int{}
	for index, listing := range listings {
		if listing == nil {
			continue
		}
		for _, id := range listing.Chunks {
			if position, exists := positions[id]; exists {
				missing[position].Sources = append(missing[position].Sources, sources[index])
			} else if r.lacksChunk(id) {
				positions[id], missing = len(missing), append(missing, MissingChunk{ID: id, Sources: []blobapi.Target{sources[index]}})
			}
		}
	}
	return missing
}

// IsUnassigned reports whether the disk holds the replica although the volume is not assigned to it.
func (a Assignment) IsUnassigned() bool {
	return a.Disk != 0 && a.Volume.ID != 0 && !a.Volume.IsAssignedTo(a.Disk)
}

// PrepareRemoval returns true if the caller must remove the replica's files, after which the replica answers nothing.
// A controller assignment alone does not permit the removal: each of three members must confirm, at the generation
// that excludes this replica, that it holds all of the replica's content. A retired volume has no members, so its
// replica is removed only if each of its chunks is deleted.
func (r *Replica) PrepareRemoval(environment Environment) bool {
	assignment := r.getAssignment()
	volume := assignment.Volume
	if !assignment.IsUnassigned() {
		return false
	}
	if volume.State == blobapi.VolumeRetired {
		return r.dropIfContained(assignment, nil, nil)
	}
	if volume.Incoming != 0 || slices.Contains(volume.Members[:], 0) {
		return false
	}
	var members []blobapi.Target
	for _, member := range volume.Members {
		members = append(members, volume.GetTarget(member))
	}
	digests, _ := r.getDigests()
	return r.dropIfContained(assignment, digests, environment.ListDifferences(members, digests))
}

func (r *Replica) dropIfContained(assignment Assignment, digests *Digests, listings []*Listing) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.HasUnmergedEntries = slices.ContainsFunc(listings, func(listing *Listing) bool { return listing != nil && !r.isContainedIn(listing) })
	if assignment.Volume.State == blobapi.VolumeRetired {
		r.progress.HasUnmergedEntries = r.index.intactCount+r.index.damagedCount > 0
	}
	// At a later generation the replica may be a member again, on which another unassigned replica relies.
	isUnchanged := r.getAssignment() == assignment && (digests == nil || *digests == r.index.digests)
	r.isDropped = r.isDropped || (isUnchanged && !r.progress.HasUnmergedEntries && !slices.Contains(listings, nil))
	return r.isDropped
}

// isContainedIn reports whether the listing's replica has each intact chunk or its deletion, and each decision.
func (r *Replica) isContainedIn(listing *Listing) bool {
	listed := make(map[blobapi.ChunkID]bool, len(listing.Chunks)+len(listing.Deletions))
	for _, id := range listing.Chunks {
		listed[id] = true
	}
	for _, upload := range listing.Deletions {
		listed[blobapi.ChunkID{Upload: upload, Index: deletionIndex}] = true
	}
	stamped := make(map[blobapi.UploadID]blobapi.Decision, len(listing.Decisions))
	for _, decision := range listing.Decisions {
		stamped[decision.Upload] = decision
	}
	isUnlisted := func(entry Entry) bool {
		if _, isStamped := stamped[entry.Upload]; isStamped && entry.State == blobapi.ChunkDeleted {
			return false // hasLaterDecision compares the stamps.
		}
		return entry.State != blobapi.ChunkDamaged && !listed[entry.ChunkID] && !listed[blobapi.ChunkID{Upload: entry.Upload, Index: deletionIndex}]
	}
	for bucket, isListed := range listing.IsListed {
		if isListed && slices.ContainsFunc(r.index.buckets[bucket], isUnlisted) {
			return false
		}
	}
	return !r.index.hasLaterDecision(listing, stamped)
}
