package expiry

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// A gateway that has not heard of the removal of a default rule still begins uploads by it.
func TestRemovedDefaultRuleExpiresNoUpload(t *testing.T) {
	start, upload := time.Unix(1000*SecondsPerDay, 0), new(envelope.Record)
	upload.ModifiedMillis = start.UnixMilli()
	previous := Rules{Lifecycle: []Rule{{Enabled: true, AbortUploadDays: 1}}, UploadLifetime: 7 * 24 * time.Hour, Source: storageapi.SourceDefaultRules, DefaultsGeneration: 1}
	next := previous
	next.Lifecycle, next.DefaultsGeneration = nil, 2
	stored := previous.GetUploadExpiry(upload)
	if !MayPostponeExpiry(previous.Lifecycle, next.Lifecycle, 0, start) {
		t.Error("MayPostponeExpiry = false, so the partitions would not confirm the change")
	}
	if actual, expected := next.Evaluate(upload, envelope.KindUpload, &stored).DueAt, start.Add(next.UploadLifetime).Unix(); actual != expected {
		t.Errorf("DueAt of the upload = %d, expected %d", actual, expected)
	}
	if dueAt := next.Evaluate(new(envelope.Record), envelope.KindPart, &stored).DueAt; dueAt != 0 {
		t.Errorf("DueAt of a part = %d, expected none before its upload is evaluated", dueAt)
	}
}
