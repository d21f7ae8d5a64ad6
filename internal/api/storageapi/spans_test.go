package storageapi

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The addresses straddle the boundary between two users.
func TestSpanSetMatchesABitmap(t *testing.T) {
	const addressCount = 32
	boundary, random := ObjectAddress{User: wire.StorageID{1}}, rand.New(rand.NewPCG(1, 2))
	getAddress := func(index int) ObjectAddress { return boundary.addOffset(index - addressCount/2) }
	generateSet := func() (_ SpanSet, isMember [addressCount]bool) {
		var spans []Span
		for range random.IntN(6) {
			first := random.IntN(addressCount)
			last := min(first+random.IntN(8), addressCount-1)
			spans = append(spans, Span{getAddress(first), getAddress(last)})
			for index := first; index <= last; index++ {
				isMember[index] = true
			}
		}
		return JoinSpans(spans...), isMember
	}
	for range 1000 {
		spans, isMember := generateSet()
		removed, isRemoved := generateSet()
		difference, selected := spans.Subtract(removed), spans.SelectUsers(wire.Range{Start: boundary.User})
		for index := range addressCount {
			single := Span{getAddress(index), getAddress(index)}
			if difference.Overlaps(single) != (isMember[index] && !isRemoved[index]) || selected.Overlaps(single) != (isMember[index] && index >= addressCount/2) {
				t.Fatalf("address %d is wrong in the selection of %v, or in its difference from %v", index, isMember, isRemoved)
			}
		}
		if decoded := DecodeRecoveryState(wire.NewDecoder((&RecoveryState{LostSpans: spans}).Append(nil))); !slices.Equal(decoded.LostSpans, spans) {
			t.Fatalf("decoded %v, expected %v", decoded.LostSpans, spans)
		}
	}
}
