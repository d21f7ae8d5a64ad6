package engine

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestCompactionSalvagesTheReadablePartOfATruncatedSegment(t *testing.T) {
	f, user := newFixture(t), wire.StorageID{1}
	for version := range 100 {
		f.put(user, newKey(version%2), newPayload(version))
	}
	segment := f.log.segments[f.log.activeID]
	f.log.segments[f.log.activeID] = segment[:len(segment)-1]
	if report := f.reclaim(); !report.HasLostValues || report.FreedBytes == 0 {
		t.Fatalf("report = %+v, expected a lost value and a freed segment", report)
	}
	f.reopenEngine()
	f.expectPayload(user, newKey(0), newPayload(98))
}
