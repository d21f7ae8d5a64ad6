package state

import (
	"crypto/sha256"
	"testing"

	"github.com/harbornote/shredstore/internal/wire"
)

func TestUnremovedFilterStaysExactUnderBacklog(t *testing.T) {
	const removedCount, requestCount, userCount = 50_000, 250_000, 300_000
	deriveSubject := func(index uint64) wire.Subject { return sha256.Sum256(wire.AppendUint64(nil, index)) }
	var filter unremovedFilter
	for index := range uint64(requestCount) {
		filter.addCount(deriveSubject(index), 1)
	}
	for index := range uint64(removedCount) {
		filter.addCount(deriveSubject(index), -1)
	}
	for index := range uint64(userCount) {
		expected := index >= removedCount && index < requestCount
		if actual := filter.containsSubject(deriveSubject(index)); actual != expected {
			t.Fatalf("user %d: containsSubject = %t, expected %t", index, actual, expected)
		}
	}
}
