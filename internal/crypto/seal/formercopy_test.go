package seal_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A former medium is recognized by a write count that does not exceed the one at the move.
func TestWriteCountCoversAFailedWriteThatReachedTheMedium(t *testing.T) {
	device := &sealtest.Device{}
	store := testutil.RequireValue(seal.Open(device))
	testutil.RequireNoError(t, store.Initialize(wire.ClusterID{1}, 1))
	device.FailWrite(0, seal.SlotBytes)
	_, err := store.GenerateKey(seal.Checkpoint{})
	testutil.RequireError(t, err, sealtest.ErrInjected)
	if stored := testutil.RequireValue(seal.Open(device.Clone())).WriteCount(); stored > store.WriteCount() {
		t.Errorf("the medium has write count %d, expected at most %d", stored, store.WriteCount())
	}
}
