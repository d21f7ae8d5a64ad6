// Package offline reads every wrapped key, encrypted share and tombstone in the
// files of key nodes and of the key archive, without opening a database and
// without modifying anything. The audit uses it.
package offline

import (
	"io"
	"os"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// Findings pools key material of any age, committed or not. It is held in
// memory and is not safe for concurrent use.
type Findings struct {
	Pool *keytree.Pool
	// SealedRoots holds each distinct epoch's encrypted shares.
	SealedRoots []*seal.SealedRoot
	// Tombstones maps each subject whose erasure was proposed to its storage ID,
	// which is zero if the user had no key.
	Tombstones map[wire.Subject]wire.StorageID

	seenRoots map[string]bool
}

// NewFindings returns empty findings.
func NewFindings() *Findings {
	return &Findings{Pool: keytree.NewPool(), Tombstones: map[wire.Subject]wire.StorageID{}, seenRoots: map[string]bool{}}
}

// AddFile adds the contents of a log segment, a table of a key database or a key
// archive file. It ignores any other file, so callers may pass it every file of
// a directory tree. After wire.ErrCorrupt the findings remain usable.
func (f *Findings) AddFile(path string) error {
	switch {
	case wal.IsSegmentFile(path):
		return multiraft.ReadEntries(path, func(entry multiraft.LoggedEntry) error {
			if entry.Group == wire.KeyServiceGroup {
				f.AddCommand(entry.Data)
			}
			return nil
		})
	case database.IsTableFile(path):
		return database.ReadTable(path, f.AddRecord)
	default:
		return f.addArchiveFile(path)
	}
}

func hasArchiveMagic(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, int64(len(archive.FileMagic))))
	return string(header) == archive.FileMagic, err
}

func (f *Findings) addArchiveFile(path string) error {
	if isArchiveFile, err := hasArchiveMagic(path); !isArchiveFile {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	switch kind, body, err := archive.DecodeFile(path, content); kind {
	case archive.KindSegment:
		commands, err := archive.DecodeSegment(body)
		for _, command := range commands {
			f.AddCommand(command)
		}
		return err
	case archive.KindBasePart:
		records, err := state.DecodeChunk(body)
		for _, record := range records {
			f.AddRecord(record.Key, record.Value)
		}
		return err
	default:
		return err
	}
}

// AddCommand adds the contents of an encoded command. It ignores other data.
func (f *Findings) AddCommand(data []byte) {
	decoded, _ := state.Decode(data) // Raft's own entries are not commands.
	switch command := decoded.(type) {
	case *state.Genesis:
		f.addEpoch(&command.Epoch)
	case *state.CommitEpoch:
		f.addEpoch(command)
	case *state.CreateUsers:
		f.Pool.AddUpdate(command.Update)
	case *state.RequestErasures:
		for _, target := range command.Targets {
			f.addTombstone(target.Subject, target.StorageID)
		}
	}
}

// AddRecord adds the contents of a record of the state.
func (f *Findings) AddRecord(key, value []byte) {
	f.Pool.AddRecord(key, value)
	switch control, erased, tombstone := state.InspectRecord(key, value); {
	case control != nil && control.SealedRoot != nil:
		f.addSealedRoot(control.SealedRoot)
	case erased != nil:
		f.addTombstone(*erased, tombstone.StorageID)
	}
}

func (f *Findings) addEpoch(epoch *state.CommitEpoch) {
	if epoch.Update != nil && epoch.SealedRoot != nil {
		f.Pool.AddUpdate(epoch.Update)
		f.addSealedRoot(epoch.SealedRoot)
	}
}

func (f *Findings) addSealedRoot(sealed *seal.SealedRoot) {
	if encoded := string(sealed.AppendTo(nil)); !f.seenRoots[encoded] {
		f.seenRoots[encoded] = true
		f.SealedRoots = append(f.SealedRoots, sealed)
	}
}

func (f *Findings) addTombstone(subject wire.Subject, storageID wire.StorageID) {
	if f.Tombstones[subject] == (wire.StorageID{}) {
		f.Tombstones[subject] = storageID
	}
}
