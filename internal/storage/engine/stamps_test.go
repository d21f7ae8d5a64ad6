package engine

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The child of a split continues the parent's indexes, and may reach the same terms.
func TestSurvivorCoversNoEntryOfAChildThatItNeverStarted(t *testing.T) {
	lower, upper := wire.StorageID{1}, wire.StorageID{0x90}
	state := newState(placement.Descriptor{})
	state.RecordEntry(1, 5)
	state.RecordDeparture(wire.Range{Start: wire.StorageID{0x80}}, 6)
	state.RecordEntry(2, 9)
	state.AppliedIndex = 9
	state = testutil.RequireValue(decodeState(state.encode(nil), placement.Descriptor{}))
	state.beginIncarnation(2, 2, 100)
	state.RecordEntry(3, 101)

	beforeSplit, afterSplit, recovered := storageapi.NewEntryStamp(0, 1, 5), storageapi.NewEntryStamp(0, 2, 9), storageapi.NewEntryStamp(2, 3, 101)
	for _, stamp := range []storageapi.Stamp{beforeSplit, afterSplit, recovered} {
		if actual := state.GetStamp(stamp.Revision); actual != stamp {
			t.Errorf("stamp = %+v, expected %+v", actual, stamp)
		}
		for _, user := range []wire.StorageID{lower, upper} {
			coverage := state.getCoverage(0, true).SelectAddress(storageapi.ObjectAddress{User: user})
			if expected := user == lower || stamp != afterSplit; coverage.Covers(stamp) != expected {
				t.Errorf("user %x: coverage of %+v = %v, expected %v", user, stamp, !expected, expected)
			}
		}
	}
}
