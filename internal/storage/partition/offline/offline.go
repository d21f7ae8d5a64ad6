// Package offline reads every record and chunk in the files of a storage node, without running the node.
package offline

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/chunkfiles"
)

// StoredDataVisitor receives what VisitStoredData finds, in no particular order
// and possibly more than once. It may retain its arguments.
type StoredDataVisitor interface {
	// VisitRecord receives a record, or with an empty Key a user's config as Value.
	VisitRecord(user wire.StorageID, record storageapi.Record) error
	// VisitChunk receives a chunk. Its blob has only an ID.
	VisitChunk(id storageapi.ChunkID, chunk []byte) error
}

// VisitStoredData passes visitor every record and chunk in the storage files at or
// below path, for an audit. It ignores fences, deletions and whether a log entry
// or an upload was ever committed. It writes nothing, and skips damaged data and
// files that a running node deletes meanwhile.
func VisitStoredData(path string, visitor StoredDataVisitor) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = visitStoredPath(path, entry, visitor)
		}
		if err == nil || errors.Is(err, wire.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("read %s: %w", path, err)
	})
}

func visitStoredPath(path string, entry fs.DirEntry, visitor StoredDataVisitor) error {
	switch {
	case entry.IsDir() && engine.HasPacks(path):
		return engine.VisitPackedRecords(path, visitor.VisitRecord)
	case !entry.Type().IsRegular():
		return nil
	case wal.IsSegmentFile(path):
		return raftlog.ReadEntries(path, func(entry raftlog.LoggedEntry) error { return visitLoggedEntry(entry, visitor) })
	case strings.HasSuffix(path, export.ReplicaFileSuffix):
		return visitReturnedReplica(path, visitor)
	case chunkfiles.IsChunkFile(path):
		id, chunk, err := chunkfiles.ReadChunkFile(path)
		if err != nil {
			return err
		}
		return visitor.VisitChunk(id, chunk)
	default:
		return nil
	}
}

func visitReturnedReplica(path string, visitor StoredDataVisitor) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := export.NewReader(file)
	if err != nil {
		return err
	}
	return export.VisitItems(reader, func(item *export.Item) error { return visitor.VisitRecord(item.User, item.Record) })
}

func visitLoggedEntry(entry raftlog.LoggedEntry, visitor StoredDataVisitor) (err error) {
	if _, isPartition := entry.Group.Partition(); !isPartition {
		return nil
	}
	var decoder storageapi.BatchDecoder
	decoder.Reset(entry.Data)
	for commandIndex := 0; err == nil && decoder.Next(); commandIndex++ {
		command, revision := &decoder.Command, storageapi.NewRevision(entry.Index, commandIndex)
		if len(command.NewConfig) > 0 {
			err = visitor.VisitRecord(command.User, storageapi.Record{Revision: revision, Value: command.NewConfig})
		}
		for _, put := range command.Mutations {
			if err == nil && (put.Operation == storageapi.OperationPut || put.Operation == storageapi.OperationPutRetained) {
				err = visitor.VisitRecord(command.User, storageapi.Record{
					Key: put.Key, Revision: revision, Meta: put.Meta, Value: put.Value, Blobs: put.Blobs, Expiry: put.Expiry, Attributes: put.Attributes,
				})
			}
		}
	}
	return err
}
