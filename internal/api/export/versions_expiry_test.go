package export

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestMovedVersionStaysDueOnlyIfItsValueHasExpired(t *testing.T) {
	const markerAt, valueAt, now = 100, 200, 300
	for _, hasNoValue := range []bool{false, true} {
		hint := storageapi.Expiry{
			IsHint: true, IsMarker: true, At: valueAt, MarkerAt: markerAt, ValueAt: valueAt, HasNoValue: hasNoValue, Source: storageapi.SourceBucketRules,
		}
		version := ParseVersion(storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Expiry: hint})
		moved := version.Move(time.Unix(now, 0)).Expiry
		operation, isDue := storageapi.RuleHistories{}.FindDueOperation(&moved, now)
		if isDeleted := isDue && operation == storageapi.OperationDelete; isDeleted != hasNoValue || moved.HasNoValue != hasNoValue || moved.IsMarker {
			t.Errorf("HasNoValue = %t: moved expiry = %+v, expected a deletion exactly without a value", hasNoValue, moved)
		}
	}
}
