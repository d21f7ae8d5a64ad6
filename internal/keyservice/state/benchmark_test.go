package state_test

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const benchmarkAccessKeyID = "benchmark"

// newPopulatedFixture returns a state in a real database with as many users in a leaf as a cluster of 40 million has.
func newPopulatedFixture(b *testing.B) (_ *fixture, userIDs []string) {
	shape := keytree.Shape{FanoutBits: 2, Depth: 9}
	store := testutil.RequireValue(database.Open(database.Config{ParentDirectory: b.TempDir(), Logger: slog.Default()}))
	b.Cleanup(func() { testutil.RequireNoError(b, store.Close()) })
	for store.IsLoading() {
		time.Sleep(time.Millisecond)
	}
	f := newFixtureWithConfig(b, state.Config{Store: store, Tree: keytree.Config{Shape: shape}})
	testutil.RequireNoError(b, f.LoadCaches(b.Context()))
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion5})
	f.requireAccepted(&state.RecordArchive{Sequence: 1})
	f.requireAccepted(&state.CreateAccessKey{AccessKey: state.AccessKey{Key: wire.AccessKey{ID: benchmarkAccessKeyID, Permissions: wire.AllPermissions}}})
	for index := range 10 << (shape.FanoutBits * shape.Depth) {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	for batch := range slices.Chunk(userIDs, keyapi.MaxBatchUserCount) {
		f.requireAccepted(f.buildCreation(batch...))
	}
	return f, userIDs
}

// BenchmarkApplyErasures times the work that every member does serially, by command. An operation is one erasure.
func BenchmarkApplyErasures(b *testing.B) {
	const epochRemovalCount = 200
	f, liveUserIDs := newPopulatedFixture(b)
	for _, batchUserCount := range []int{1, 50, 10_000} {
		b.Run(fmt.Sprint(batchUserCount), func(b *testing.B) {
			userIDs := liveUserIDs[:b.N]
			liveUserIDs = liveUserIDs[b.N:]
			durations := map[string]time.Duration{}
			applyTimed := func(name string, command state.Command) {
				data, startedAt := state.Encode(command), time.Now()
				testutil.RequireNoError(b, testutil.RequireValue(f.Apply(f.View().AppliedIndex+1, data)).Rejection)
				durations[name] += time.Since(startedAt)
				durations["ns/op"] += time.Since(startedAt)
			}
			for batch := range slices.Chunk(userIDs, batchUserCount) {
				request := f.buildErasure(batch...)
				request.AccessKeyID = benchmarkAccessKeyID
				identity := wire.RequestIdentity{AccessKeyID: benchmarkAccessKeyID}
				testutil.RequireValue(rand.Read(identity.ID[:]))
				applyTimed("request-ns/op", &state.ApplyOnce{Request: identity, Command: request})
				for f.View().RequestCount-f.View().RemovedCount >= epochRemovalCount {
					logging := &state.LogRemovals{}
					for offset := range uint64(epochRemovalCount) {
						logging.Sequences = append(logging.Sequences, f.View().RemovedCount+offset)
					}
					applyTimed("epoch-ns/op", testutil.RequireValue(f.sequencer.BuildEpoch(f.View(), epochRemovalCount)))
					f.sequencer.FinishUpdate(true)
					applyTimed("logging-ns/op", logging)
				}
			}
			for name, duration := range durations {
				b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N), name)
			}
		})
	}
}
