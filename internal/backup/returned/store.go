package returned

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	directoryName = "returned"
	temporaryName = "incomplete"
	blockBytes    = 4 << 20
	// minFreeBytes remain for the node's log and index, which stop its whole store on ENOSPC.
	minFreeBytes = 64 << 20
)

// Store holds the returned replicas of one node. It is safe for concurrent use.
type Store struct {
	directory string
	mutex     sync.Mutex
	replicas  map[string]placement.ReturnedReplica
}

// OpenStore finds the replicas under dataDirectory. It logs and skips a file whose header is damaged.
func OpenStore(dataDirectory string, logger *slog.Logger) (*Store, error) {
	s := &Store{directory: filepath.Join(dataDirectory, directoryName), replicas: map[string]placement.ReturnedReplica{}}
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), export.ReplicaFileSuffix) {
			continue
		}
		if err := s.addFile(filepath.Join(s.directory, entry.Name())); err != nil {
			logger.Error("a returned replica is unreadable", "file", entry.Name(), "error", err)
		}
	}
	return s, nil
}

// GetDirectory returns the directory of the replicas' files.
func (s *Store) GetDirectory() string { return s.directory }

func (s *Store) getPath(name string) string {
	return filepath.Join(s.directory, name+export.ReplicaFileSuffix)
}

func (s *Store) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := export.NewReader(file)
	if err != nil {
		return err
	}
	var replica placement.ReturnedReplica
	if err := json.Unmarshal(reader.Header().ReplicaState, &replica); err != nil {
		return err
	}
	replica.SizeBytes, err = file.Seek(0, io.SeekEnd)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[replica.FormatName()] = replica
	return err
}

// Description is the export.Header.ReplicaState of a replica's file. Its last three fields are the arguments of export.BeginReplicaFunc.
type Description struct {
	placement.ReturnedReplica
	EncodedFill      []byte              `json:"fill,omitempty"`
	TombstoneHorizon uint64              `json:"tombstone_horizon,omitempty"`
	Coverage         storageapi.Coverage `json:"coverage,omitempty"`

	fill storageapi.RecoveryState
}

// DecodeDescription reads the header of a replica's file. One of release 0.4.0 has no fill, and gets unknownHorizon.
func DecodeDescription(header export.Header) (description Description, _ error) {
	if err := json.Unmarshal(header.ReplicaState, &description); err != nil || len(description.EncodedFill) == 0 {
		description.TombstoneHorizon = unknownHorizon
		return description, err
	}
	decoder := wire.NewDecoder(description.EncodedFill)
	description.fill = storageapi.DecodeRecoveryState(decoder)
	return description, decoder.Finish()
}

// SaveReplica durably stores the items that writeItems writes and counts, if there are any.
// Calls must not overlap.
func (s *Store) SaveReplica(replica placement.ReturnedReplica, writeItems func(placement.ReturnedReplica, export.BeginReplicaFunc) (int, error)) error {
	if err := durable.CreateDirectory(vfs.Default, s.directory); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.directory, temporaryName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	var writer *export.Writer
	itemCount, err := writeItems(replica, func(fill *storageapi.RecoveryState, tombstoneHorizon uint64, coverage storageapi.Coverage) (*export.Writer, error) {
		description, err := json.Marshal(Description{ReturnedReplica: replica, EncodedFill: fill.Append(nil), TombstoneHorizon: tombstoneHorizon, Coverage: coverage})
		if err == nil {
			writer, err = export.NewWriter(&reserveWriter{file: file}, export.Header{Partition: replica.Partition, Index: replica.LastIndex, ReplicaState: description})
		}
		return writer, err
	})
	if err != nil || itemCount == 0 {
		return err
	}
	if err := errors.Join(writer.Close(), file.Sync()); err != nil {
		return err
	}
	path := s.getPath(replica.FormatName())
	if err := errors.Join(os.Rename(file.Name(), path), durable.SyncDirectory(vfs.Default, s.directory)); err != nil {
		return err
	}
	return s.addFile(path)
}

// reserveWriter fails with ENOSPC before the disk has less than minFreeBytes.
type reserveWriter struct {
	file           *os.File
	uncheckedBytes int
}

func (w *reserveWriter) Write(data []byte) (int, error) {
	if w.uncheckedBytes += len(data); w.uncheckedBytes >= blockBytes {
		w.uncheckedBytes = 0
		if usage, err := vfs.Default.GetDiskUsage(w.file.Name()); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < minFreeBytes {
			return 0, fmt.Errorf("the disk has %d bytes free, expected at least %d: %w", usage.AvailBytes, minFreeBytes, syscall.ENOSPC)
		}
	}
	return w.file.Write(data)
}

// ListReplicas returns the replicas in the order of their names.
func (s *Store) ListReplicas() (replicas []placement.ReturnedReplica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.replicas)) {
		replicas = append(replicas, s.replicas[name])
	}
	return replicas
}

// DeleteReplicas durably deletes those of names that the store has.
func (s *Store) DeleteReplicas(names []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		if _, exists := s.replicas[name]; !exists {
			continue
		}
		if err := errors.Join(os.RemoveAll(s.getPath(name)), durable.SyncDirectory(vfs.Default, s.directory)); err != nil {
			return err
		}
		delete(s.replicas, name)
	}
	return nil
}

// BlockRequest names the part of a replica's file that starts at Offset.
type BlockRequest struct {
	Replica placement.ReturnedReplica `json:"replica"`
	Offset  int64                     `json:"offset"`
}

// ReadBlock returns the next bytes of a file, and none at its end.
func (s *Store) ReadBlock(request BlockRequest) ([]byte, error) {
	file, err := os.Open(s.getPath(request.Replica.FormatName()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, request.Offset, blockBytes))
}

// NewReader returns the items of replica, whose blocks readBlock fetches.
func NewReader(replica placement.ReturnedReplica, readBlock func(BlockRequest) ([]byte, error)) (*export.Reader, error) {
	return export.NewReader(&blockReader{next: BlockRequest{Replica: replica}, readBlock: readBlock})
}

type blockReader struct {
	next      BlockRequest
	readBlock func(BlockRequest) ([]byte, error)
	unread    bytes.Reader
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	if r.unread.Len() == 0 {
		block, err := r.readBlock(r.next)
		if err != nil {
			return 0, err
		}
		r.next.Offset += int64(len(block))
		r.unread.Reset(block)
	}
	return r.unread.Read(buffer)
}
