package chains

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// testPartition is a partition whose record at log index i has key i, and a
// repository with its nightly backups.
type testPartition struct {
	t           *testing.T
	directory   string
	files       repository.Repository
	logIndex    uint64
	valueBytes  int
	now         time.Time
	lastRequest Request
}

func newTestPartition(t *testing.T, valueBytes int) *testPartition {
	p := &testPartition{t: t, directory: t.TempDir(), valueBytes: valueBytes, now: time.Now().UTC()}
	var err error
	p.files, err = repository.Open(p.directory)
	p.requireNoError(err)
	return p
}

func (p *testPartition) requireNoError(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *testPartition) Export(_ context.Context, _ wire.PartitionID, sinceIndex uint64, output io.Writer) (export.Header, error) {
	header := export.Header{SinceIndex: sinceIndex, Index: p.logIndex}
	writer, err := export.NewWriter(output, header)
	p.requireNoError(err)
	for index := sinceIndex + 1; index <= p.logIndex; index++ {
		record := storageapi.Record{Key: wire.AppendUint64(make([]byte, 8), index), Revision: index, Value: make([]byte, p.valueBytes)}
		p.requireNoError(writer.WriteItem(&export.Item{Kind: export.KindRecord, Record: record}))
	}
	return header, writer.Close()
}

func (p *testPartition) generateJobID(elapsed time.Duration) string {
	p.now = p.now.Add(elapsed)
	return p.now.Format("20060102T150405.000Z")
}

// exportChanges adds recordCount records and exports them a day after the last job.
func (p *testPartition) exportChanges(recordCount uint64) Result {
	p.logIndex += recordCount
	p.lastRequest.PreviousCreateID, p.lastRequest.JobID = p.lastRequest.JobID, p.generateJobID(24*time.Hour)
	result, err := Write(p.t.Context(), p.files, p, p.lastRequest)
	p.requireNoError(err)
	return result
}

func (p *testPartition) checkLayer(name string, expectedCount uint64) {
	p.t.Helper()
	source, err := Open(p.t.Context(), p.files, name)
	p.requireNoError(err)
	if count, err := countItems(source); err != nil || count != expectedCount {
		p.t.Fatalf("layer %s has %d records, expected %d: %v", name, count, expectedCount, err)
	}
}

func countItems(source export.Source) (count uint64, err error) {
	err = export.VisitItems(source, func(*export.Item) error {
		count++
		return nil
	})
	return count, err
}

func TestNightlyPruningNeverBreaksKeptBackup(t *testing.T) {
	const retentionDays = 35
	p := newTestPartition(t, 10)
	recordCounts := map[string]uint64{}
	var kept []string
	var deletedBytes int64
	for range minChainLimit + retentionDays + 1 {
		name := p.exportChanges(1).Layer
		recordCounts[name], kept = p.logIndex, append(kept[max(0, len(kept)-retentionDays+1):], name)
		sizeBytes, err := Pruning{KeptLayers: kept, IsEligible: func(string) bool { return true }}.Prune(t.Context(), p.files)
		p.requireNoError(err)
		deletedBytes += sizeBytes
		for _, name := range []string{kept[0], kept[len(kept)/2], name} {
			p.checkLayer(name, recordCounts[name])
		}
	}
	if deletedBytes == 0 {
		t.Fatal("the first chain was never deleted")
	}
}

func TestExportBuildsOnlyOnTrustworthyLayers(t *testing.T) {
	for name, disturb := range map[string]func(*testPartition, Result){
		"missing part": func(p *testPartition, first Result) {
			p.requireNoError(os.Remove(filepath.Join(p.directory, formatPartName(first.Layer, 0))))
		},
		"re-created partition": func(p *testPartition, _ Result) { p.lastRequest.Lineage.Incarnation++ },
		"rolled-back cluster":  func(p *testPartition, first Result) { p.lastRequest.JobID = getJobID(first.Layer) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t, 1000)
			first := p.exportChanges(10)
			if second := p.exportChanges(1); second.WrittenBytes > 2000 || p.exportChanges(0).Layer != second.Layer {
				t.Fatalf("second export = %+v, expected only the change, and no layer after it", second)
			}
			disturb(p, first)
			last := p.exportChanges(1)
			if p.checkLayer(last.Layer, 12); last.WrittenBytes != last.ChainBytes {
				t.Fatalf("last export = %+v, expected a full layer", last)
			}
		})
	}
}

func TestOfflineStreamSpansParts(t *testing.T) {
	p := newTestPartition(t, blockBytes)
	name := p.exportChanges(20).Layer
	p.checkLayer(name, 20)
	paths, err := filepath.Glob(filepath.Join(p.directory, name+".*"))
	if err != nil || len(paths) != 3 || !IsFirstPart(paths[0]) || IsFirstPart(paths[1]) || IsFirstPart(paths[2]) {
		t.Fatalf("files = %v, expected the first part, another part and the index: %v", paths, err)
	}
	reader, err := export.NewReader(OpenStream(paths[0]))
	p.requireNoError(err)
	if count, err := countItems(reader); err != nil || count != 20 {
		t.Fatalf("read %d records, expected 20: %v", count, err)
	}
}
