package keyservice

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestBacklogCountsAcceptedAndReservedErasures(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	testutil.RequireValue(current.Apply(1, state.Encode(&state.RequestErasures{Targets: make([]state.ErasureTarget, 1)})))
	var backlog removalBacklog
	if !backlog.tryReserve(current, maxUnremovedCount-2) || backlog.tryReserve(current, 2) || !backlog.tryReserve(current, 1) {
		t.Fatalf("expected that reservations succeed only up to %d beside one accepted erasure", maxUnremovedCount-1)
	}
	if backlog.releaseReservation(2); !backlog.tryReserve(current, 2) {
		t.Fatal("a released reservation still counts")
	}
}

func TestBatchesLeaveCapacityForSingleErasures(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	targets := make([]state.ErasureTarget, maxUnremovedCount+singleErasureHeadroom)
	for index := range targets {
		binary.BigEndian.PutUint32(targets[index].Subject[:], uint32(index))
	}
	var backlog removalBacklog
	// A batch that is applied but not yet answered counts twice.
	backlog.tryReserve(current, maxUnremovedCount)
	testutil.RequireValue(current.Apply(1, state.Encode(&state.RequestErasures{Targets: targets[:maxUnremovedCount]})))
	if !backlog.tryReserve(current, 1) {
		t.Fatal("a single erasure was refused because of batches")
	}
	testutil.RequireValue(current.Apply(2, state.Encode(&state.RequestErasures{Targets: targets[maxUnremovedCount:]})))
	if backlog.tryReserve(current, 1) {
		t.Fatalf("a single erasure was admitted beside %d others", len(targets))
	}
}

func TestCallBeyondTheLimitIsRefused(t *testing.T) {
	var gated transport.Handler
	depth := 0
	gated = gateCalls(2, func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
		depth++
		return gated(ctx, peer, payload)
	})
	for range 2 {
		depth = 0
		_, err := gated(t.Context(), transport.Peer{}, nil)
		if requireErrorClass(t, err, wire.ErrOverloaded); depth != 2 {
			t.Fatalf("%d nested calls were admitted, expected 2", depth)
		}
	}
}
