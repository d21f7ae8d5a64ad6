package keytree

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	filterWordCount = 8
	filterHashCount = 4
)

// leafFilter is a Bloom filter of the subjects in one leaf: one cache line, with
// 0.5% false positives at 38 users. It lets creations skip the store. It is kept
// only in memory, so it is complete only if this process saw the leaf created or
// rotated; bit 0 says so. See journal/key-database.md.
type leafFilter [filterWordCount]atomic.Uint64

// locateBit uses the end of subject, because its start selects the leaf.
func (f *leafFilter) locateBit(subject *wire.Subject, hashIndex int) (word *atomic.Uint64, mask uint64) {
	bit := 1 + binary.BigEndian.Uint16(subject[subjectBytes-2*(hashIndex+1):])%(64*filterWordCount-1)
	return &f[bit/64], 1 << (bit % 64)
}

func (f *leafFilter) addSubject(subject *wire.Subject) {
	for hashIndex := range filterHashCount {
		word, mask := f.locateBit(subject, hashIndex)
		word.Or(mask)
	}
}

func (f *leafFilter) excludesSubject(subject *wire.Subject) bool {
	if f[0].Load()&1 == 0 {
		return false
	}
	for hashIndex := range filterHashCount {
		if word, mask := f.locateBit(subject, hashIndex); word.Load()&mask == 0 {
			return true
		}
	}
	return false
}

func (t *Tree) getFilter(leaf Position) *leafFilter {
	return &t.filters[int(leaf)-t.shape.interiorCount()]
}

// updateFilters must precede the store write of change.
func (t *Tree) updateFilters(change *Change) {
	for index := range change.update.Users {
		subject := &change.update.Users[index].Subject
		t.getFilter(t.shape.locateLeaf(*subject)).addSubject(subject)
	}
	markComplete := func(position Position) {
		if int(position) >= t.shape.interiorCount() {
			t.getFilter(position)[0].Or(1)
		}
	}
	for _, position := range change.rotated {
		markComplete(position)
	}
	if !change.update.IsRotation() {
		for _, node := range change.update.Nodes {
			markComplete(node.Position)
		}
	}
}
