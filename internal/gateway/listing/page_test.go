package listing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// BenchmarkReadColdPage collects and decodes pages of overwritten entries that are not in the CPU's cache.
func BenchmarkReadColdPage(b *testing.B) {
	const windowCount, entryCount = 2000, 200
	var batch Batch
	for index := range entryCount {
		batch.Entries = append(batch.Entries, &Entry{RecordKey: fmt.Sprintf("%016x", rand.Uint64()), Summary: envelope.Summary{
			Name: fmt.Sprintf("notes/%010d.md", index), ETag: fmt.Sprintf("%032x", index), Size: 1000, ModifiedMillis: time.Now().UnixMilli(),
		}})
	}
	windows := make([]*window, windowCount)
	for index := range windows {
		rand.Shuffle(entryCount, func(left, right int) {
			batch.Entries[left], batch.Entries[right] = batch.Entries[right], batch.Entries[left]
		})
		windows[index] = newWindow(1 << 20)
		windows[index].applyBatch(&batch)
		windows[index].sortEntries()
	}
	var page Page
	var entry Entry
	b.Run(fmt.Sprint("entries=", entryCount), func(b *testing.B) {
		for b.Loop() {
			windows[rand.IntN(windowCount)].collectPage(&Query{Prefix: "notes/", MaxCount: 1000, Now: 1}, &page)
			for index := range page.GetEntryCount() {
				page.ReadEntry(index, &entry)
			}
		}
	})
}
