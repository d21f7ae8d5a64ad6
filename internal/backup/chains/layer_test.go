package chains

import (
	"bytes"
	"errors"
	"hash/crc32"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const chainLength = 48

// testPartition is a partition whose record at log index i has key i, and a
// repository with its nightly backups.
type testPartition struct {
	t          *testing.T
	directory  string
	files      repository.Repository
	logIndex   uint64
	valueBytes int
	now        time.Time
	// chain names the layers that the next one extends.
	chain []string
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

func (p *testPartition) exportStream(sinceIndex uint64) []byte {
	var stream bytes.Buffer
	writer, err := export.NewWriter(&stream, export.Header{SinceIndex: sinceIndex, Index: p.logIndex})
	p.requireNoError(err)
	for index := sinceIndex + 1; index <= p.logIndex; index++ {
		record := storageapi.Record{Key: wire.AppendUint64(make([]byte, 8), index), Revision: index, Value: make([]byte, p.valueBytes)}
		p.requireNoError(writer.WriteItem(&export.Item{Kind: export.KindRecord, Record: record}))
	}
	p.requireNoError(writer.Close())
	return stream.Bytes()
}

func (p *testPartition) generateJobID(elapsed time.Duration) string {
	p.now = p.now.Add(elapsed)
	return p.now.Format("20060102T150405.000Z")
}

// writeLayer adds recordCount records, and stores them as release 0.2.0 did a day after the last job.
func (p *testPartition) writeLayer(recordCount uint64) (name string) {
	sinceIndex := p.logIndex
	if len(p.chain)%chainLength == 0 {
		sinceIndex, p.chain = 0, nil
	}
	p.logIndex += recordCount
	stream := p.exportStream(sinceIndex)
	name = formatPartitionPrefix(0) + p.generateJobID(24*time.Hour) + "-0123456789abcdef"
	index := layer{Name: name, LogIndex: p.logIndex, Ancestors: p.chain, SizeBytes: int64(len(stream))}
	for block := range slices.Chunk(stream, blockBytes) {
		index.Checksums = append(index.Checksums, crc32.Checksum(block, castagnoli))
	}
	for offset := 0; offset < len(stream); offset += partBytes {
		p.requireNoError(p.files.Put(p.t.Context(), formatPartName(name, int64(offset)), stream[offset:min(offset+partBytes, len(stream))]))
	}
	encoded, err := repository.EncodeDocument(index)
	p.requireNoError(errors.Join(err, p.files.Put(p.t.Context(), name+documentSuffix, encoded)))
	p.chain = append(p.chain, name)
	return name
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
	for range chainLength + retentionDays + 1 {
		name := p.writeLayer(1)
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

func TestOfflineStreamSpansParts(t *testing.T) {
	p := newTestPartition(t, blockBytes)
	name := p.writeLayer(20)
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
