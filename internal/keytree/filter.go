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
// only in memory, and bit 0 says that it is complete. See journal/key-database.md.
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

// loadFilter completes the filter of leaf on its first use. A concurrent commit
// adds its own subjects, and bits are never cleared.
func (t *Tree) loadFilter(leaf Position) (*leafFilter, error) {
	filter := t.getFilter(leaf)
	if filter[0].Load()&1 != 0 {
		return filter, nil
	}
	var users []UserEntry
	_, exists, err := t.findNode(leaf)
	if exists {
		users, err = t.appendSurvivors(nil, leaf, nil)
	}
	if err != nil {
		return nil, err
	}
	t.addToFilters(users)
	filter[0].Or(1)
	return filter, nil
}

// addToFilters must precede the store write of users.
func (t *Tree) addToFilters(users []UserEntry) {
	for index := range users {
		subject := &users[index].Subject
		t.getFilter(t.shape.locateLeaf(*subject)).addSubject(subject)
	}
}
