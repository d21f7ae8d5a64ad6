package keytree

import "github.com/harbornote/shredstore/internal/api/wire"

// VisitSubjects passes visit each subject that starts with prefix and has a key,
// in ascending order, and stops at the first error.
func (t *Tree) VisitSubjects(prefix []byte, visit func(wire.Subject) error) error {
	var first, last wire.Subject
	for index := range last {
		last[index] = 0xff
	}
	copy(first[:], prefix)
	copy(last[:], prefix)
	return t.store.Scan(appendUserKey(nil, first), append(appendUserKey(nil, last), 0), func(key, value []byte) error {
		entry, err := decodeUserRecord(key, value)
		if err != nil {
			return err
		}
		return visit(entry.Subject)
	})
}
