package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Delete is like Write for deletions; store syncs them and passes each to AddDecision. It
// also acknowledges a deletion that a later adoption has superseded.
func (r *Replica) Delete(target blobapi.Target, deletions []blobapi.Decision, store func([]blobapi.Decision) error) error {
	return r.acceptDecisions(target, deletions, store)
}

func (r *Replica) acceptDecisions(target blobapi.Target, decisions []blobapi.Decision, store func([]blobapi.Decision) error) error {
	if _, err := r.checkAssigned(target); err != nil {
		return err
	}
	if remaining := r.SelectEffective(decisions); len(remaining) > 0 {
		if err := store(remaining); err != nil {
			return err
		}
	}
	_, err := r.checkAssigned(target)
	return err
}

// Adopt returns nil if the replica holds the chunks of request, and ignores every earlier
// deletion of their upload from now on. The argument store is as in Delete, and verify
// reads a chunk from the disk.
//
// The chunks are verified after the adoption has been synced, because until then an
// earlier deletion can still remove them.
func (r *Replica) Adopt(target blobapi.Target, request blobapi.AdoptionRequest, store func([]blobapi.Decision) error, verify func(blobapi.ChunkID) error) error {
	if _, err := r.checkAssigned(target); err != nil {
		return err
	}
	chunks := request.ListChunks()
	if err := r.checkIntact(chunks, func(blobapi.ChunkID) error { return nil }); err != nil {
		return err
	}
	if err := r.acceptDecisions(target, []blobapi.Decision{request.GetDecision()}, store); err != nil {
		return err
	}
	if err := r.checkIntact(chunks, verify); err != nil {
		return err
	}
	// Repair may have copied a chunk again at a later generation.
	return r.getAssignment().CheckTarget(target)
}

func (r *Replica) checkIntact(chunks []blobapi.ChunkID, verify func(blobapi.ChunkID) error) error {
	for _, id := range chunks {
		if r.Find(id).State != blobapi.ChunkIntact {
			return fmt.Errorf("the replica has no intact copy of chunk %s: %w", id, wire.ErrNotFound)
		}
		if err := verify(id); err != nil {
			return err
		}
	}
	return nil
}

// SelectEffective returns the latest of decisions about each upload, if that supersedes what the replica has.
func (r *Replica) SelectEffective(decisions []blobapi.Decision) (effective []blobapi.Decision) {
	positions := map[blobapi.UploadID]int{}
	for _, decision := range decisions {
		if position, exists := positions[decision.Upload]; !exists && r.lacksDecision(decision) {
			positions[decision.Upload] = len(effective)
			effective = append(effective, decision)
		} else if exists && decision.Supersedes(effective[position]) {
			effective[position] = decision
		}
	}
	return effective
}

func (r *Replica) lacksDecision(decision blobapi.Decision) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.index.lacksDecision(decision)
}

// AddDecision enters a synced decision unless the replica has a later one. An adoption does
// not bring back the chunks that an earlier deletion has made garbage: repair copies them again.
func (r *Replica) AddDecision(decision blobapi.Decision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.index.lacksDecision(decision) {
		return
	}
	if !decision.Stamp.IsZero() {
		r.index.setStamped(decision)
	}
	if decision.IsAdoption {
		r.index.removeEntries(decision.Upload, func(entry Entry) bool { return entry.State == blobapi.ChunkDeleted })
	} else {
		r.addFreed(r.index.deleteUpload(decision.Upload))
	}
}

// DiscardChunksBefore makes garbage of the records of upload that start before offset. When a
// replica loads, it repeats the effect of a deletion that an adoption superseded at that offset.
func (r *Replica) DiscardChunksBefore(upload blobapi.UploadID, offset int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endOffset = max(r.endOffset, offset)
	r.addFreed(r.index.removeEntries(upload, func(entry Entry) bool { return entry.State != blobapi.ChunkDeleted && entry.Offset < offset }))
}

func (r *Replica) addFreed(freed []Range) {
	r.garbage = append(r.garbage, freed...)
	r.changeCount += int64(len(freed))
}

func (x *index) searchStamped(upload blobapi.UploadID) (position int, exists bool) {
	return slices.BinarySearchFunc(x.stamped[upload[0]], upload, func(decision blobapi.Decision, upload blobapi.UploadID) int {
		return bytes.Compare(decision.Upload[:], upload[:])
	})
}

// lacksDecision reports whether the index has neither decision nor a later one about its upload.
func (x *index) lacksDecision(decision blobapi.Decision) bool {
	if position, exists := x.searchStamped(decision.Upload); exists {
		return decision.Supersedes(x.stamped[decision.Upload[0]][position])
	}
	return !decision.Stamp.IsZero() || x.find(blobapi.ChunkID{Upload: decision.Upload}).State != blobapi.ChunkDeleted
}

// setStamped inserts decision, or replaces the one about its upload.
func (x *index) setStamped(decision blobapi.Decision) {
	if x.stamped == nil {
		x.stamped = map[byte][]blobapi.Decision{}
	}
	bucket, hashChange := decision.Upload[0], hashDecision(decision)
	if position, exists := x.searchStamped(decision.Upload); exists {
		hashChange -= hashDecision(x.stamped[bucket][position])
		x.stamped[bucket][position] = decision
	} else {
		x.stamped[bucket] = slices.Insert(x.stamped[bucket], position, decision)
	}
	x.digests[bucket] += hashChange
	x.digest += hashChange
}

// hashDecision is part of the protocol. It omits IsAdoption, because a deletion also has an Entry.
func hashDecision(decision blobapi.Decision) uint64 {
	return hashWords(hashChunkID(blobapi.ChunkID{Upload: decision.Upload}), decision.Stamp.Incarnation, decision.Stamp.Revision)
}

// listDecisions returns the deletions and adoptions of those listings that are not nil.
func listDecisions(listings ...*Listing) (decisions []blobapi.Decision) {
	for _, listing := range listings {
		if listing != nil {
			decisions = slices.Concat(decisions, listing.Decisions, blobapi.NewDeletions(listing.Deletions...))
		}
	}
	return decisions
}

// hasLaterDecision reports whether a stamped decision of the index supersedes listed, those of listing.
func (x *index) hasLaterDecision(listing *Listing, listed map[blobapi.UploadID]blobapi.Decision) bool {
	isUnlisted := func(decision blobapi.Decision) bool { return decision.Supersedes(listed[decision.Upload]) }
	for bucket, decisions := range x.stamped {
		if listing.IsListed[bucket] && slices.ContainsFunc(decisions, isUnlisted) {
			return true
		}
	}
	return false
}
