package backup

import (
	"context"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// maxLeftSpanCount bounds adminapi.BackupResult.LeftSpans, which is part of the controller's state.
const maxLeftSpanCount = 256

// addLeftSpans adds to result.LeftSpans.
func addLeftSpans(result *adminapi.BackupResult, added storageapi.SpanSet) {
	if len(added) == 0 {
		return
	}
	spans := ParseLeftSpans(result).JoinBounded(added, maxLeftSpanCount)
	result.LeftSpans = make([]string, len(spans))
	for index, span := range spans {
		first, _ := span.First.MarshalText() // It cannot fail.
		last, _ := span.Last.MarshalText()
		result.LeftSpans[index] = string(first) + "-" + string(last)
	}
}

// ParseLeftSpans returns result.LeftSpans, which only this package writes.
func ParseLeftSpans(result *adminapi.BackupResult) (spans storageapi.SpanSet) {
	for _, text := range result.LeftSpans {
		var span storageapi.Span
		first, last, _ := strings.Cut(text, "-")
		if span.First.UnmarshalText([]byte(first)) == nil && span.Last.UnmarshalText([]byte(last)) == nil {
			spans = append(spans, span)
		}
	}
	return spans
}

// ReadReturnedRecords calls returned.Store.ReadRecords on the storage node of caller.
func ReadReturnedRecords(ctx context.Context, caller transport.Caller, request returned.RecordsRequest) (placement.ReturnedRecords, error) {
	return transport.CallJSON[placement.ReturnedRecords](ctx, caller, transport.LaneBulk, methodReadReturnedRecords, request)
}
