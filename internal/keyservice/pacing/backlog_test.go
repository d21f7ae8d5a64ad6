package pacing

import (
	"encoding/binary"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestBacklogCountsAcceptedAndReservedErasures(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	testutil.RequireValue(current.Apply(1, state.Encode(&state.RequestErasures{Targets: make([]state.ErasureTarget, 1)})))
	var backlog RemovalBacklog
	if backlog.Reserve(current, MaxUnremovedCount-2) != nil || backlog.Reserve(current, 2) == nil || backlog.Reserve(current, 1) != nil {
		t.Fatalf("expected that reservations succeed only up to %d beside one accepted erasure", MaxUnremovedCount-1)
	}
	if backlog.Release(2); backlog.Reserve(current, 2) != nil {
		t.Fatal("a released reservation still counts")
	}
}

func TestBatchesLeaveCapacityForSingleErasures(t *testing.T) {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	targets := make([]state.ErasureTarget, MaxUnremovedCount+singleErasureHeadroom)
	for index := range targets {
		binary.BigEndian.PutUint32(targets[index].Subject[:], uint32(index))
	}
	var backlog RemovalBacklog
	// A batch that is applied but not yet answered counts twice.
	testutil.RequireNoError(t, backlog.Reserve(current, MaxUnremovedCount))
	testutil.RequireValue(current.Apply(1, state.Encode(&state.RequestErasures{Targets: targets[:MaxUnremovedCount]})))
	if backlog.Reserve(current, 1) != nil {
		t.Fatal("a single erasure was refused because of batches")
	}
	testutil.RequireValue(current.Apply(2, state.Encode(&state.RequestErasures{Targets: targets[MaxUnremovedCount:]})))
	if backlog.Reserve(current, 1) == nil {
		t.Fatalf("a single erasure was admitted beside %d others", len(targets))
	}
}
