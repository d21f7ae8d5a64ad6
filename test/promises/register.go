package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
)

// absentDigest is the value that a delete writes, and that a 404 returns.
const absentDigest = ""

// zone summarizes one write and the reads that returned its value. If firstEnd
// precedes lastStart, the object held the value throughout that interval;
// otherwise it did at some instant between the two.
type zone struct{ writeStart, firstEnd, lastStart int64 }

// register checks one object for linearizability. Every write has a distinct
// value, for which the zone test of Gibbons and Korach ("Testing Shared
// Memories", 1997) is exact.
type register struct {
	zones map[string]*zone
	// createdAt is the end of the first acknowledged put.
	createdAt int64
}

// collectWrites returns a register, by name, for each object that was written.
func collectWrites(exchanges []*exchange) map[string]*register {
	registers := map[string]*register{}
	for _, e := range exchanges {
		if e.Operation != operationPut && e.Operation != operationDelete {
			continue
		}
		if registers[e.Object] == nil {
			registers[e.Object] = &register{zones: map[string]*zone{}, createdAt: never}
		}
		switch r := registers[e.Object]; {
		case e.isSuccess():
			r.zones[e.Digest] = &zone{writeStart: e.Start, firstEnd: e.End, lastStart: e.Start}
			r.createdAt = min(r.createdAt, e.End)
		case !e.isDefinite() || e.Status == http.StatusGone: // may take effect at any later time
			r.zones[e.Digest] = &zone{writeStart: e.Start, firstEnd: never, lastStart: e.Start}
		}
	}
	return registers
}

// checkObjects treats a listing as one read of each object that it covers, and an
// acknowledged conditional put as a read followed by a write.
func (r *report) checkObjects(userID string, user *userHistory, restoredAt int64) {
	registers := collectWrites(user.exchanges)
	names := slices.Sorted(maps.Keys(registers))
	for _, e := range user.exchanges {
		values := e.getObservedValues(names)
		maps.DeleteFunc(values, func(name, _ string) bool {
			return restoredAt != 0 && e.Start > restoredAt && registers[name] != nil && registers[name].zones[absentDigest] != nil
		})
		for name, digest := range values {
			r.addEvidence(promiseDurability, evidenceReads)
			if err := cmp.Or(registers[name], &register{createdAt: never}).addRead(e, digest); err != nil {
				r.addViolation(promiseDurability, "%s/%s: %v", userID, name, err)
			}
		}
	}
	for name, object := range registers {
		if err := object.checkZones(); err != nil {
			r.addViolation(promiseDurability, "%s/%s: %v", userID, name, err)
		}
	}
	for _, e := range user.exchanges {
		if e.Operation == operationList && e.isSuccess() && (restoredAt == 0 || e.Start < restoredAt) {
			r.checkListingIsSnapshot(e, e.getObservedValues(names), registers)
		}
	}
	r.checkConditionalWrites(user)
}

// getObservedValues returns the digest that e found under each name. sortedNames are all that were written.
func (e *exchange) getObservedValues(sortedNames []string) map[string]string {
	switch {
	case e.Operation == operationGet && (e.isSuccess() || e.Code == "NoSuchKey"):
		return map[string]string{e.Object: e.Digest}
	case e.IfMatch != "" && e.isSuccess():
		return map[string]string{e.Object: e.IfMatch}
	case e.Operation == operationList && e.isSuccess():
		return e.getListedValues(sortedNames)
	}
	return nil
}

// checkConditionalWrites requires that at most one put replaces each value.
func (r *report) checkConditionalWrites(user *userHistory) {
	winners := map[string]*exchange{}
	for _, e := range user.exchanges {
		if e.IfMatch == "" || !e.isSuccess() {
			continue
		}
		if other := winners[e.IfMatch]; other != nil {
			r.addViolation(promiseDurability, "%s and %s both replaced digest %q", e, other, e.IfMatch)
		}
		winners[e.IfMatch] = e
		r.addEvidence(promiseDurability, "conditional writes that alone replaced their value")
	}
}

// getLifetime returns bounds of the interval in which digest was current.
func (r *register) getLifetime(digest string, read *exchange) (earliest, latest int64) {
	held, latest := r.zones[digest], never
	if digest == absentDigest && read.Start < r.createdAt {
		if held != nil { // The read may have seen the deletion or the initial absence.
			return 0, never
		}
		held = &zone{}
	}
	if held == nil { // addRead has reported it.
		return 0, never
	}
	for _, other := range r.zones {
		if other != held && held.firstEnd < other.lastStart {
			latest = min(latest, other.firstEnd)
		}
	}
	return held.writeStart, latest
}

func (r *register) addRead(read *exchange, digest string) error {
	if digest == absentDigest && read.Start < r.createdAt {
		return nil
	}
	z := r.zones[digest]
	if z == nil || read.End < z.writeStart {
		return fmt.Errorf("%s at %d returned digest %q, which nobody had written", read.Operation, read.Start, digest)
	}
	z.firstEnd, z.lastStart = min(z.firstEnd, read.End), max(z.lastStart, read.Start)
	return nil
}

func (r *register) checkZones() error {
	for digest, held := range r.zones {
		if held.firstEnd >= held.lastStart {
			continue
		}
		for otherDigest, other := range r.zones {
			if other != held && held.firstEnd < other.lastStart && other.firstEnd < held.lastStart {
				return fmt.Errorf("digest %q was current by %d and still at %d, but %q was current between those times",
					digest, held.firstEnd, held.lastStart, otherDigest)
			}
		}
	}
	return nil
}
