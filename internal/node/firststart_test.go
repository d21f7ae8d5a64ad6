package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestFirstStartIsRefusedAfterAMarkerOrLongAfterInit(t *testing.T) {
	certificate := testutil.RequireValue(pki.NewAuthority(wire.ClusterID{1})).Certificate()
	options := KeyOptions{StartMarkerFile: filepath.Join(t.TempDir(), "key.token.used"), AllowsVolatileStore: true}
	fresh := testutil.RequireValue(newFirstStartEvidence(options, "first", certificate))
	testutil.RequireNoError(t, fresh.checkFirstStart())
	late, otherCluster := fresh, fresh
	late.initializedAt, otherCluster.clusterID = time.Now().Add(-maxFirstStartDelay-time.Minute), "second"
	if late.checkFirstStart() == nil {
		t.Error("a first start long after init is accepted")
	}
	testutil.RequireNoError(t, fresh.writeMarker())
	if fresh.checkFirstStart() == nil {
		t.Error("a first start beside the marker is accepted")
	}
	testutil.RequireNoError(t, otherCluster.checkFirstStart())
}

func TestNodeDoesNotStartUnlessItCanWriteTheMarkerThatItReliesOn(t *testing.T) {
	directory := t.TempDir()
	for _, test := range []struct {
		path      string
		isRefused bool
	}{
		{filepath.Join(directory, "started"), false},
		{filepath.Join(directory, "absent", "key.token.used"), false},
		{directory, true}, // It passes checkMarkerPath, and cannot be written.
	} {
		evidence := firstStartEvidence{markerPath: test.path, clusterID: "first", allowsVolatileMarker: true}
		if err := evidence.probeMarker(); (err != nil) != test.isRefused || evidence.hasMarker() {
			t.Errorf("probeMarker() for %s = %v, expected a refusal: %t, and no marker", test.path, err, test.isRefused)
		}
	}
}
