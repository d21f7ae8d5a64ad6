package layers

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var (
	benchmarkUserCount  = flag.Int("users", 2000, "users in the partition of BenchmarkPartitionAtTrueCounts")
	benchmarkNoteBytes  = flag.Int("note-bytes", 1500, "size of a note in BenchmarkPartitionAtTrueCounts")
	benchmarkNightCount = flag.Int("nights", 36, "backups in BenchmarkPartitionAtTrueCounts")
)

// Each user has Harbornote's numbers of objects. Each night replaces 1% of the photos
// and overwrites 5% of the notes. Chunks are small.
const (
	notesPerUser, photosPerUser = 100, 25
	notePeriod, photoPeriod     = 20, 100
	metaBytes                   = 150
	smallChunkBytes             = 500
)

// generatedView computes the records of a partition as of a night.
type generatedView struct{ night int }

func getGeneratedUser(index int) (user wire.StorageID) {
	binary.BigEndian.PutUint64(user[:], uint64(index)*((1<<64-1)/uint64(*benchmarkUserCount)))
	return user
}

func (generatedView) VisitBlobRecords(wire.Range, func(*export.Item) error) error {
	return errors.ErrUnsupported
}

func (generatedView) GetRange() wire.Range                     { return wire.Range{} }
func (v generatedView) GetDateHistory() storageapi.DateHistory { return storageapi.DateHistory{} }

func (v generatedView) GetLostSpans() storageapi.SpanSet { return nil }

func (v generatedView) GetCoverage(wire.Range) storageapi.Coverage { return nil }

func (v generatedView) GetTerm() uint64             { return 1 }
func (v generatedView) GetIndex() uint64            { return uint64(v.night) + 1 }
func (generatedView) KnowsChangesSince(uint64) bool { return true }

// visitObjects passes visit each object of users, and the night of its last change.
func (v generatedView) visitObjects(users wire.Range, visit func(user wire.StorageID, object, night int) error) error {
	for index := range *benchmarkUserCount {
		user := getGeneratedUser(index)
		for object := 0; object < notesPerUser+photosPerUser && users.Contains(user); object++ {
			period := notePeriod
			if object >= notesPerUser {
				period = photoPeriod
			}
			if err := visit(user, object, max(0, v.night-(v.night+index*37+object*7)%period)); err != nil {
				return err
			}
		}
	}
	return nil
}

func getValueBytes(object int) int {
	if object < notesPerUser {
		return *benchmarkNoteBytes
	}
	return 0
}

func (v generatedView) VisitSizes(users wire.Range, visit func(wire.StorageID, storageapi.Revision, int)) error {
	return v.visitObjects(users, func(user wire.StorageID, object, night int) error {
		visit(user, storageapi.NewRevision(uint64(night)+1, 0), metaBytes+getValueBytes(object))
		return nil
	})
}

func (v generatedView) VisitItems(_ context.Context, users wire.Range, isSelected func(wire.StorageID, storageapi.Revision) bool, visit func(*export.Item, bool) error) error {
	payload := make([]byte, max(*benchmarkNoteBytes, metaBytes))
	return v.visitObjects(users, func(user wire.StorageID, object, night int) error {
		record := storageapi.Record{Revision: storageapi.NewRevision(uint64(night)+1, 0), Meta: payload[:metaBytes], Value: payload[:getValueBytes(object)]}
		if !isSelected(user, record.Revision) {
			return nil
		}
		if record.Key = fmt.Appendf(nil, "%016d", object); object >= notesPerUser {
			record.Blobs = []storageapi.BlobRef{{ID: storageapi.BlobID{byte(object), byte(night)}, ChunkCount: 2}}
		}
		return visit(&export.Item{Kind: export.KindRecord, User: user, Record: record}, false)
	})
}

func (generatedView) AppendChunk(_ context.Context, buffer []byte, _ wire.StorageID, _ storageapi.BlobRef, _ uint32) ([]byte, error) {
	return append(buffer, make([]byte, smallChunkBytes)...), nil
}

// meteredRepository counts the traffic to a directory.
type meteredRepository struct {
	repository.Repository
	readBytes, recordBytes, blobFileCount, requestCount atomic.Int64
}

func (m *meteredRepository) Put(ctx context.Context, name string, content []byte) error {
	if m.requestCount.Add(1); name[:len(blobDirectory)] == blobDirectory {
		m.blobFileCount.Add(1)
	} else {
		m.recordBytes.Add(int64(len(content)))
	}
	return m.Repository.Put(ctx, name, content)
}

func (m *meteredRepository) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := m.Repository.Get(ctx, name)
	m.requestCount.Add(1)
	m.readBytes.Add(int64(len(content)))
	return content, err
}

func (m *meteredRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	m.requestCount.Add(1)
	m.readBytes.Add(int64(length))
	return m.Repository.GetRange(ctx, name, offset, length)
}

func (m *meteredRepository) measureStep(name string, step func()) {
	startedAt := time.Now()
	step()
	fmt.Printf("%-18s %7.2f s, read %8.2f MB, wrote %8.2f MB of records and %6d blob files, %6d reads and writes\n", name, time.Since(startedAt).Seconds(),
		float64(m.readBytes.Swap(0))/1e6, float64(m.recordBytes.Swap(0))/1e6, m.blobFileCount.Swap(0), m.requestCount.Swap(0))
}

// BenchmarkPartitionAtTrueCounts prints the traffic of each job for one partition, in a
// directory repository. Run it with -benchtime 1x.
func BenchmarkPartitionAtTrueCounts(b *testing.B) {
	const keptCount = 35
	files, ctx := &meteredRepository{Repository: testutil.RequireValue(repository.Open(b.TempDir()))}, b.Context()
	var backups [][]Entry
	inspect := func(backups [][]Entry, run func(Inspection) (InspectionResult, error)) {
		for value := range 16 {
			if result, err := run(Inspection{Prefix: Prefix{Value: value, DigitCount: 1}, Backups: backups}); err != nil || len(result.Damage) > 0 {
				b.Fatal(err, result.Damage)
			}
		}
	}
	for night := range *benchmarkNightCount {
		request := Request{JobID: fmt.Sprintf("%03d", night), PreviousCreateID: "999", StartedAt: time.Unix(int64(night)*24*3600, 0)}
		if night > 0 {
			request.Parents = backups[0]
		}
		files.measureStep(fmt.Sprint("backup ", night), func() {
			backups = append([][]Entry{{testutil.RequireValue(Write(ctx, files, generatedView{night}, request)).Entry}}, backups...)
		})
		user := getGeneratedUser(*benchmarkUserCount / 3)
		files.measureStep("  restore one user", func() {
			testutil.RequireValue(NewReader(files).Restore(ctx, ClipEntries(backups[0], GetUserRange(user, user))[0], 0, discardItems))
		})
	}
	files.measureStep("check", func() {
		inspect(backups[:1], func(n Inspection) (InspectionResult, error) { return n.Check(ctx, files) })
	})
	kept := backups[:min(len(backups), keptCount)]
	files.measureStep("prune", func() {
		inspect(kept, func(n Inspection) (InspectionResult, error) {
			return pruneFiles(ctx, n, files, func(string) (bool, error) { return true, nil })
		})
	})
	files.measureStep("verify all backups", func() {
		inspect(kept, func(n Inspection) (InspectionResult, error) { return n.Verify(ctx, files) })
	})
	for _, entries := range kept[:min(len(kept), 12)] {
		files.measureStep(fmt.Sprintf("restore %.0f MB", float64(entries[0].SizeBytes)/1e6), func() {
			testutil.RequireValue(NewReader(files).Restore(ctx, entries[0], 0, discardItems))
		})
	}
}

func (v generatedView) SelectChanges(uint64) export.View { panic("the benchmark writes no delta") }
