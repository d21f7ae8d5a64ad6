package main

import (
	"fmt"
	"net/http"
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
