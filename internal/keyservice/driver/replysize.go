package driver

import (
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

const (
	// maxPageBytes ends a page of schedules or events. The rest of the 32 MiB of an RPC is for the
	// cancelled requests that a change reports, and for the users of keyapi.SchedulePage.AbridgedCount.
	maxPageBytes = 12 << 20
	// These bound the JSON of a schedule or an event without its lists, and of a list's element without its text.
	maxBaseBytes, maxElementBytes = 512, 256
	// maxEscapeBytes is the size of \u0026, the longest JSON of one byte of text.
	maxEscapeBytes = 6
)

// estimateRecordBytes returns an upper bound of the JSON that describes record.
func estimateRecordBytes(record *schedule.Record) int {
	totalBytes := maxBaseBytes + len(record.CancelledKeyIDs)*maxElementBytes
	for _, request := range record.Requests {
		totalBytes += maxElementBytes + maxEscapeBytes*len(request.Reference.Ciphertext)
	}
	for _, request := range record.CancelledRequests {
		totalBytes += maxElementBytes + maxEscapeBytes*len(request.Reference.Ciphertext)
	}
	for _, held := range record.ListCases() {
		totalBytes += maxElementBytes + maxEscapeBytes*len(held.Reference.Ciphertext)
	}
	return totalBytes
}

// estimateEventBytes returns an upper bound of the JSON of event.
func estimateEventBytes(event *adminapi.Event) int {
	textBytes := len(event.Source) + len(event.Reference)
	for name, value := range event.Details {
		textBytes += len(name) + len(value) + 1
	}
	return maxBaseBytes + maxEscapeBytes*textBytes
}
