package keyservice

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
)

const (
	recordFileName         = "key-node.json"
	recordFormatVersion    = 1
	replicaDirectoryPrefix = "replica-"
)

type storedRecord struct {
	Version int                   `json:"version"`
	Cluster wire.ClusterID        `json:"cluster"`
	Name    string                `json:"name"`
	Record  membership.NodeRecord `json:"record"`
}

type checksummedJSON struct {
	Checksum uint32          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

// recordFile implements driver.RecordFile. It is safe for concurrent use.
type recordFile struct {
	directory repository.Repository
	cluster   wire.ClusterID
	name      string

	writeMutex sync.Mutex
	current    atomic.Pointer[membership.NodeRecord]
}

func generateDirectoryName() string { return replicaDirectoryPrefix + rand.Text() }

// openRecordFile reads the record. With wire.ErrNotFound and wire.ErrCorrupt it
// also returns a usable file, whose record is that of a new node.
func openRecordFile(dataDirectory string, settings wire.ClusterSettings, name string) (*recordFile, error) {
	directory, err := repository.Open(dataDirectory)
	if err != nil {
		return nil, err
	}
	file := &recordFile{directory: directory, cluster: settings.ClusterID, name: name}
	file.current.Store(&membership.NodeRecord{Directory: generateDirectoryName(), Peers: settings.KeyNodes})
	encoded, err := directory.Get(context.Background(), recordFileName)
	if err != nil {
		return file, err
	}
	var envelope checksummedJSON
	var stored storedRecord
	if json.Unmarshal(encoded, &envelope) != nil || crc32.ChecksumIEEE(envelope.Content) != envelope.Checksum ||
		json.Unmarshal(envelope.Content, &stored) != nil {
		return file, fmt.Errorf("%s in the data directory has a wrong checksum: %w", recordFileName, wire.ErrCorrupt)
	}
	if stored.Version != recordFormatVersion || stored.Cluster != file.cluster || stored.Name != name {
		return nil, fmt.Errorf("the data directory belongs to key node %s of cluster %s in format version %d, expected %s, %s and %d: %w",
			stored.Name, stored.Cluster, stored.Version, name, file.cluster, recordFormatVersion, wire.ErrInvalid)
	}
	file.current.Store(&stored.Record)
	return file, nil
}

func isRecordAbsent(err error) bool {
	return errors.Is(err, wire.ErrNotFound) || errors.Is(err, wire.ErrCorrupt)
}

func (f *recordFile) Get() *membership.NodeRecord { return f.current.Load() }

func (f *recordFile) Update(edit func(*membership.NodeRecord)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	stored := storedRecord{Version: recordFormatVersion, Cluster: f.cluster, Name: f.name, Record: *f.Get()}
	stored.Record.Watermarks = maps.Clone(stored.Record.Watermarks)
	edit(&stored.Record)
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(checksummedJSON{Checksum: crc32.ChecksumIEEE(content), Content: content})
	if err != nil {
		return err
	}
	if err := f.directory.Put(context.Background(), recordFileName, encoded); err != nil {
		return err
	}
	f.current.Store(&stored.Record)
	return nil
}
