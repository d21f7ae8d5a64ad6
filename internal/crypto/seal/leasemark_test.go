package seal_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestLeaseMarkOnlyRisesAndSharesItsFieldWithoutLoss(t *testing.T) {
	const generation, incarnation = 1<<40 - 1, 1<<16 - 1
	device := &sealtest.Device{}
	store := testutil.RequireValue(seal.Open(device))
	testutil.RequireNoError(t, store.Initialize(wire.ClusterID{1}, 1))
	for _, minutes := range []uint8{2, 60, 5} {
		testutil.RequireNoError(t, store.RaiseLeaseMark(minutes))
	}
	testutil.RequireNoError(t, store.RaiseMirrorGeneration(generation))
	testutil.RequireNoError(t, store.SetIncarnation(incarnation))
	store = testutil.RequireValue(seal.Open(device.Clone()))
	if identity, _ := store.Identity(); store.GetLeaseMark() != 60 || store.GetMirrorGeneration() != generation || identity.Incarnation != incarnation {
		t.Errorf("mark, generation and incarnation = %d, %d and %d", store.GetLeaseMark(), store.GetMirrorGeneration(), identity.Incarnation)
	}
}
