package blob

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDecisionsSurviveRestarts(t *testing.T) {
	h := newHistory(t, transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage))
	memory := newMemoryDisk(vfs.NewCrashableMem())
	d := testutil.RequireValue(h.open(memory))
	defer func() { d.close() }()
	header, data := getTestChunk(0)
	writeChunk := func() {
		d.availableBytes.Store(1 << 30)
		testutil.RequireNoError(t, d.replicas[keptVolume].storeChunk(header, data, iosched.Foreground))
	}
	storeDecision := func(incarnation uint64, isAdoption bool) {
		r, decision := d.replicas[keptVolume], blobapi.Decision{Upload: header.Upload, Stamp: blobapi.NewStamp(incarnation, 5), IsAdoption: isAdoption}
		testutil.RequireNoError(t, errors.Join(r.storeDecisions([]blobapi.Decision{decision}), r.reclaimGarbage()))
	}
	restartAndCheck := func(expected blobapi.ChunkState) {
		t.Helper()
		expectedDigest := d.replicas[keptVolume].state.GetReport().Digest
		d.close()
		d = testutil.RequireValue(h.open(memory))
		r := d.replicas[keptVolume]
		testutil.RequireNoError(t, r.reclaimGarbage())
		state, digest := r.state.Find(header.ChunkID).State, r.state.GetReport().Digest
		chunk, _ := r.readChunk(blobapi.ReadRequest{Chunk: header.ChunkID, Length: blobapi.MaxChunkBytes})
		if state != expected || digest != expectedDigest || bytes.Equal(chunk.data, data) != (expected == blobapi.ChunkIntact) {
			t.Fatalf("state %d, digest %x and %d bytes, expected state %d and digest %x", state, digest, len(chunk.data), expected, expectedDigest)
		}
	}

	writeChunk()
	testutil.RequireNoError(t, d.replicas[keptVolume].storeIndex())
	storeDecision(2, true)
	storeDecision(0, false)
	storeDecision(1, false)
	restartAndCheck(blobapi.ChunkIntact)

	// The stored index still lists the chunk, whose record is now a hole.
	storeDecision(2, false)
	restartAndCheck(blobapi.ChunkDeleted)
	storeDecision(3, true)
	restartAndCheck(blobapi.ChunkAbsent)

	// The superseded deletion is still in the file when repair copies the chunk again.
	writeChunk()
	restartAndCheck(blobapi.ChunkIntact)
	storeDecision(4, false)
	storeDecision(3, true)
	restartAndCheck(blobapi.ChunkDeleted)
}
