package state

import (
	"crypto/sha256"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestUnremovedSetStaysExactUnderBacklog(t *testing.T) {
	const removedCount, requestCount, userCount = 50_000, 250_000, 300_000
	deriveSubject := func(index uint64) wire.Subject { return sha256.Sum256(wire.AppendUint64(nil, index)) }
	var current State
	for index := range uint64(requestCount) {
		tombstone := Tombstone{StorageID: wire.StorageID{byte(index % 2)}}
		current.unremoved.addErasure(PendingErasure{Subject: deriveSubject(index), Tombstone: tombstone})
	}
	for index := range uint64(removedCount) {
		current.unremoved.deleteSubject(deriveSubject(index))
	}
	for index := range uint64(userCount) {
		expected := index >= removedCount && index < requestCount
		if existed, found := current.FindUnremoved(deriveSubject(index)); found != expected || existed != (expected && index%2 == 1) {
			t.Fatalf("user %d: existed = %t, found = %t, expected found = %t", index, existed, found, expected)
		}
	}
}
