package backup

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// testPartition is a partition whose record at log index i has key i, and a
// repository with its nightly backups.
type testPartition struct {
	t          *testing.T
	directory  string
	files      repository.Repository
	logIndex   uint64
	valueBytes int
	now        time.Time
	lastTask   Task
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
	return p.now.Format(idLayout)
}

// exportChanges adds recordCount records and exports them a day after the last job.
func (p *testPartition) exportChanges(recordCount uint64) TaskResult {
	p.logIndex += recordCount
	p.lastTask.PreviousCreateID, p.lastTask.JobID = p.lastTask.JobID, p.generateJobID(24*time.Hour)
	worker := &Worker{config: WorkerConfig{Exporter: p, Logger: slog.New(slog.DiscardHandler)}}
	result, err := worker.exportPartition(p.t.Context(), p.files, p.lastTask)
	p.requireNoError(err)
	return result
}

func (p *testPartition) checkLayer(name string, expectedCount uint64) {
	p.t.Helper()
	source, err := OpenPartition(p.t.Context(), p.files, name)
	p.requireNoError(err)
	if summary, err := countObjects(source); err != nil || summary.RestoredObjects != expectedCount {
		p.t.Fatalf("layer %s has %d records, expected %d: %v", name, summary.RestoredObjects, expectedCount, err)
	}
}

func TestNightlyPruningNeverBreaksKeptBackup(t *testing.T) {
	const retentionDays = 35
	p := newTestPartition(t, 10)
	recordCounts := map[string]uint64{}
	var deletedBytes int64
	for night := range minChainLimit + retentionDays + 1 {
		manifest := Manifest{Layers: []string{p.exportChanges(1).Layer}}
		manifest.ID = p.lastTask.JobID
		p.requireNoError(writeDocument(t.Context(), p.files, formatManifestName(manifest.ID), manifest))
		recordCounts[manifest.ID] = p.logIndex
		prune := Job{BackupJob: client.BackupJob{ID: p.generateJobID(time.Second), Request: client.BackupRequest{Operation: client.BackupPrune}}}
		coordinator := Coordinator{Files: p.files}
		result, err := coordinator.RunJob(t.Context(), prune, client.Policy{BackupRetentionSeconds: retentionDays * 24 * 3600}, func(client.BackupProgress) {})
		p.requireNoError(err)
		deletedBytes += result.DeletedBytes
		ids, err := listBackupIDs(t.Context(), p.files)
		if err != nil || len(ids) != min(night+1, retentionDays) {
			t.Fatalf("night %d: %d backups are kept: %v", night, len(ids), err)
		}
		for _, id := range []string{ids[0], ids[len(ids)/2], manifest.ID} {
			kept, err := ReadManifest(t.Context(), p.files, wire.ClusterID{}, id)
			p.requireNoError(err)
			p.checkLayer(kept.Layers[0], recordCounts[id])
		}
	}
	if deletedBytes == 0 {
		t.Fatal("the first chain was never deleted")
	}
}

func TestExportBuildsOnlyOnTrustworthyLayers(t *testing.T) {
	for name, disturb := range map[string]func(*testPartition, TaskResult){
		"missing part": func(p *testPartition, first TaskResult) {
			p.requireNoError(os.Remove(filepath.Join(p.directory, formatPartName(first.Layer, 0))))
		},
		"re-created partition": func(p *testPartition, _ TaskResult) { p.lastTask.Lineage.Incarnation++ },
		"rolled-back cluster":  func(p *testPartition, first TaskResult) { p.lastTask.JobID = getJobID(first.Layer) },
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
	if summary, err := countObjects(reader); err != nil || summary.RestoredObjects != 20 {
		t.Fatalf("read %d records, expected 20: %v", summary.RestoredObjects, err)
	}
}
