package engine

import (
	"slices"
	"testing"
)

func TestLookupOfAnObjectVisitsFewChangesOfALargeUser(t *testing.T) {
	buffer := newWriteBuffer(bufferCounts{})
	expectRecords := func(number, expectedCount int) {
		t.Helper()
		objectKey := appendEntryKey(nil, KindRecord, crashUser, newKey(number))
		reader, visitedCount := &cursor{user: crashUser, objectKey: objectKey}, 0
		buffer.visitCandidates(reader, func(keyValue) { visitedCount++ })
		found := buffer.appendRange(nil, reader, objectKey, slices.Concat(objectKey, keyUpperBound))
		if len(found) != expectedCount || visitedCount > maxUserChainSteps {
			t.Fatalf("object %d has %d records after %d visits, expected %d", number, len(found), visitedCount, expectedCount)
		}
	}
	for number := range 2000 {
		expectRecords(number, 0)
		for _, suffix := range []string{"", "version", ""} {
			buffer.set(appendEntryKey(nil, KindRecord, crashUser, append(newKey(number), suffix...)), nil, 1)
		}
		buffer.set(appendEntryKey(nil, KindHold, crashUser, nil), nil, 1)
		expectRecords(number, 2)
		expectRecords(number/2, 2)
	}
}
