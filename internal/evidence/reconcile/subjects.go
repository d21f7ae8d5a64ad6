package reconcile

import (
	"hash/maphash"

	"github.com/harbornote/shredstore/receipt"
)

// subjectTable finds the listed user of a subject. It is a hash table with linear
// probing, which takes 40 bytes a user and stores no subject in its free slots.
type subjectTable struct {
	// seed keeps an export from choosing salts that collide.
	seed maphash.Seed
	// subjects is indexed by user. A user without a salt has a zero subject.
	subjects []receipt.Hash
	// slots hold a user index plus 1, or 0. At most half are used.
	slots []int32
}

func newSubjectTable(userCount int) subjectTable {
	return subjectTable{maphash.MakeSeed(), make([]receipt.Hash, userCount), make([]int32, 2*userCount+1)}
}

// findSlot returns the slot of subject, or the free slot in which it belongs.
func (t *subjectTable) findSlot(subject receipt.Hash) *int32 {
	index := int(maphash.Comparable(t.seed, subject) % uint64(len(t.slots)))
	for t.slots[index] != 0 && t.subjects[t.slots[index]-1] != subject {
		index = (index + 1) % len(t.slots)
	}
	return &t.slots[index]
}

// addSubject does nothing if the user already has a subject.
func (t *subjectTable) addSubject(userIndex int32, subject receipt.Hash) {
	if t.subjects[userIndex] == (receipt.Hash{}) {
		t.subjects[userIndex] = subject
		*t.findSlot(subject) = userIndex + 1
	}
}

func (t *subjectTable) findUser(subject receipt.Hash) (userIndex int32, isListed bool) {
	slot := *t.findSlot(subject)
	return slot - 1, slot != 0
}
