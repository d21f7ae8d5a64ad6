package engine

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func newHashedKey(number int) []byte {
	hash := sha256.Sum256(newKey(number))
	return hash[:storageapi.ObjectIDBytes]
}

// putEntries writes the keys first to first+count-1 in one log entry, without payloads.
func (f *fixture) putEntries(user wire.StorageID, first, count int) {
	f.update(func(transaction Transaction, revision uint64) {
		for number := range count {
			transaction.Put(user, newHashedKey(first+number), &Entry{Revision: revision})
		}
	})
}

// scanChanges returns the number of changes after sinceIndex, and of the entries that were read to find them.
func (f *fixture) scanChanges(user wire.StorageID, sinceIndex uint64) (changeCount, visitedCount int) {
	f.t.Helper()
	_, cursor, err := f.partition.startScan(&storageapi.Scan{User: user, Since: storageapi.PartitionPosition{Index: sinceIndex}})
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, cursor.visitAndClose(func(*Item) bool {
		changeCount++
		return true
	}))
	return changeCount, cursor.visitedCount
}

// restoreFrom applies a snapshot of the records of source, which have no payloads.
func (f *fixture) restoreFrom(source *fixture, sinceIndex uint64) {
	view := testutil.RequireValue(source.partition.OpenCurrentView())
	defer view.Close()
	var stream bytes.Buffer
	header := export.Header{Partition: f.partition.id, SinceIndex: sinceIndex, Index: view.GetIndex(), ReplicaState: view.EncodeState()}
	writer := testutil.RequireValue(export.NewWriter(&stream, header))
	testutil.RequireNoError(f.t, view.VisitChanges(sinceIndex, true, func(item *Item) error {
		return writer.WriteItem(&export.Item{Kind: export.KindRecord, User: item.User, Record: item.newRecord(nil, true)})
	}))
	testutil.RequireNoError(f.t, view.VisitSnapshotEntries(KindHold, sinceIndex, func(item *Item) error {
		record := storageapi.Record{Key: item.Key, Revision: item.Revision, Value: item.Inline}
		return writer.WriteItem(&export.Item{Kind: export.KindHold, User: item.User, Record: record})
	}))
	testutil.RequireNoError(f.t, writer.Close())
	testutil.RequireNoError(f.t, f.partition.Restore(f.t.Context(), testutil.RequireValue(export.NewReader(&stream))))
}

func TestScanForChangesOfLargeUserReadsOnlyChangedZones(t *testing.T) {
	const objectCount, changeCount = 50_000, 20
	f := newFixture(t)
	f.putEntries(upperUser, 0, objectCount)
	f.reclaim()
	sinceIndex := f.partition.GetAppliedIndex()
	if actual, visitedCount := f.scanChanges(upperUser, sinceIndex); actual != 0 || visitedCount != 0 {
		t.Errorf("without a change: found %d changes in %d entries, expected to read none", actual, visitedCount)
	}
	f.putEntries(upperUser, objectCount-changeCount/2, changeCount)
	expectCheapScan := func(f *fixture, event string, expectedCount int) {
		t.Helper()
		testutil.RequireNoError(t, f.engine.Flush())
		if actual, visitedCount := f.scanChanges(upperUser, sinceIndex); actual != expectedCount || visitedCount > expectedCount*(zoneEntryCount+1) {
			t.Errorf("after %s: found %d changes in %d entries, expected %d in one zone each", event, actual, visitedCount, expectedCount)
		}
	}
	expectCheapScan(f, "a flush", changeCount)
	f.reopenEngine()
	f.reclaim()
	expectCheapScan(f, "a restart", changeCount)

	follower := newFixture(t)
	follower.restoreFrom(f, 0)
	follower.reclaim()
	expectCheapScan(follower, "a full snapshot", changeCount)
	f.putEntries(upperUser, 0, changeCount)
	follower.restoreFrom(f, follower.partition.GetAppliedIndex())
	if actual, _ := follower.scanChanges(upperUser, sinceIndex); actual != 2*changeCount {
		t.Errorf("found %d changes before the zone map was built again, expected %d", actual, 2*changeCount)
	}
	follower.reclaim()
	expectCheapScan(follower, "an incremental snapshot", 2*changeCount)

	f.putEntries(upperUser, changeCount, changeCount)
	f.partition = f.split()
	expectCheapScan(f, "a split", 3*changeCount)
	f.update(func(transaction Transaction, revision uint64) { transaction.Fence(upperUser, revision) })
	f.reclaim()
	if mapCount := len(f.engine.zoneMaps.byUser); mapCount != 0 {
		t.Errorf("%d zone maps remain after the fence", mapCount)
	}
}

func TestViewFindsChangedUsersFromCheckpoints(t *testing.T) {
	f := newFixture(t)
	for number := range 256 {
		f.putEntries(wire.StorageID{byte(number)}, 0, 1)
	}
	testutil.RequireNoError(t, f.engine.Flush())
	sinceIndex := f.partition.GetAppliedIndex()
	f.putEntries(wire.StorageID{0x10}, 0, 1)
	f.putEntries(wire.StorageID{0x90}, 0, 1)
	testutil.RequireNoError(t, f.engine.Flush())
	f.putEntries(wire.StorageID{0xa0}, 0, 1)
	f.split()
	expected := []userInterval{{0x90 << 56, 0x90 << 56}, {0xa0 << 56, 0xa0 << 56}}
	if actual := f.engine.listChangedUsers(upperRange, sinceIndex); !slices.Equal(actual, expected) {
		t.Errorf("changed users of the child = %x, expected %x", actual, expected)
	}
	f.engine.addCheckpoint(time.Now().Add(checkpointLifetime + time.Minute))
	if actual := f.engine.listChangedUsers(upperRange, sinceIndex); !slices.Equal(actual, []userInterval{allUsers}) {
		t.Errorf("changed users without a checkpoint = %x, expected all", actual)
	}
}

// changeModel maps a user and a key to the index of the last change.
type changeModel map[string]uint64

func (m changeModel) listChanges(prefix string, sinceIndex uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(name string) bool { return m[name] <= sinceIndex || name[:len(prefix)] != prefix })
}

func expectViewChanges(t *testing.T, view *View, model changeModel, sinceIndex uint64) {
	t.Helper()
	var actual []string
	testutil.RequireNoError(t, view.VisitChanges(sinceIndex, true, func(item *Item) error {
		actual = append(actual, string(item.User[:])+string(item.Key))
		return nil
	}))
	if expected := model.listChanges("", sinceIndex); !slices.Equal(actual, expected) {
		t.Fatalf("the view at index %d has %d changes after index %d, expected %d", view.GetIndex(), len(actual), sinceIndex, len(expected))
	}
}

func TestChangeIndexNeverSkipsAChange(t *testing.T) {
	const keyCount = 1500
	users := []wire.StorageID{{1}, {1, 15: 1}, {2}, {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}}
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			f, follower, random, model := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 0)), changeModel{}
			oldView, oldModel := testutil.RequireValue(f.partition.OpenView()), changeModel{}
			defer func() { oldView.Close() }()
			for range 400 {
				user, appliedIndex := users[random.IntN(len(users))], f.partition.GetAppliedIndex()
				sinceIndex := max(appliedIndex-random.Uint64N(min(appliedIndex+1, 30)), 1)
				switch choice := random.IntN(100); {
				case choice < 50 || appliedIndex == 0:
					first, count := random.IntN(keyCount), 1+random.IntN(1<<random.IntN(11))
					f.putEntries(user, first, count)
					for number := range count {
						model[string(user[:])+string(newHashedKey(first+number))] = appliedIndex + 1
					}
				case choice < 65:
					if actual, _ := f.scanChanges(user, sinceIndex); actual != len(model.listChanges(string(user[:]), sinceIndex)) {
						t.Fatalf("the scan found %d changes after index %d", actual, sinceIndex)
					}
				case choice < 75:
					testutil.RequireNoError(t, f.engine.Flush())
				case choice < 82:
					f.engine.zoneMaps.requestBuild(user)
				case choice < 86:
					f.reclaim()
					follower.reclaim()
				case choice < 90:
					follower.restoreFrom(f, follower.partition.GetAppliedIndex())
					view := testutil.RequireValue(follower.partition.OpenView())
					expectViewChanges(t, view, model, sinceIndex)
					view.Close()
				default:
					expectViewChanges(t, oldView, oldModel, max(oldView.GetIndex(), 10)-9)
					if oldView.Close(); choice == 99 {
						f.reopenEngine()
					}
					oldView, oldModel = testutil.RequireValue(f.partition.OpenCurrentView()), maps.Clone(model)
					expectViewChanges(t, oldView, model, sinceIndex)
				}
			}
		})
	}
}

func TestOldViewIgnoresAZoneMapThatLacksItsTombstone(t *testing.T) {
	f := newFixture(t)
	f.putEntries(upperUser, 0, 2*minLargeUserEntries)
	f.put(upperUser, newHashedKey(0), nil)
	view := testutil.RequireValue(f.partition.OpenCurrentView())
	defer view.Close()
	f.update(func(transaction Transaction, _ uint64) {
		transaction.setEntryValue(KindRecord, upperUser, newHashedKey(0), nil)
	})
	f.reclaim()
	expectViewChanges(t, view, changeModel{string(upperUser[:]) + string(newHashedKey(0)): 2}, 1)
}

// BenchmarkScanChanges finds 20 flushed changes among 200,000 records.
func BenchmarkScanChanges(b *testing.B) {
	for _, hasZoneMap := range []bool{false, true} {
		b.Run(fmt.Sprintf("zone map %v", hasZoneMap), func(b *testing.B) {
			f := newFixture(b)
			f.putEntries(upperUser, 0, 200_000)
			f.reclaim()
			f.putEntries(upperUser, 0, 20)
			testutil.RequireNoError(b, f.engine.Flush())
			if !hasZoneMap {
				f.engine.zoneMaps.replaceMap(upperUser, nil)
			}
			for b.Loop() {
				f.scanChanges(upperUser, 1)
			}
		})
	}
}

// BenchmarkFlushWithZoneMaps applies and flushes writes of 100,000 users, of whom some or all have a zone map.
func BenchmarkFlushWithZoneMaps(b *testing.B) {
	const userCount = 100_000
	for _, mapCount := range []int{0, 100, userCount} {
		b.Run(fmt.Sprintf("%d maps", mapCount), func(b *testing.B) {
			f := newFixture(b)
			for number := range mapCount {
				f.engine.zoneMaps.replaceMap(newUser(number), &zoneMap{zones: []zone{{}, {start: math.MaxUint64 / 2}}})
			}
			entry := Entry{Meta: make([]byte, 85)}
			for b.Loop() {
				f.update(func(transaction Transaction, revision uint64) {
					entry.Revision = revision
					for number := range userCount {
						key := newUser(rand.Int())
						transaction.Put(newUser(number), key[:], &entry)
					}
				})
				testutil.RequireNoError(b, f.engine.Flush())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*userCount), "ns/write")
		})
	}
}
