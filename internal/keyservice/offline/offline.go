// Package offline reads every wrapped key, encrypted share and tombstone in the
// files of key nodes and of the key archive, without opening a database and
// without modifying anything. The audit uses it.
package offline

import (
	"cmp"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// Findings pools key material of any age, committed or not. It is held in
// memory and is not safe for concurrent use.
type Findings struct {
	Pool *keytree.Pool
	// Epochs holds each distinct set of encrypted shares.
	Epochs []Epoch
	// Erasures holds each subject whose erasure was proposed.
	Erasures map[wire.Subject]*Erasure

	seenRoots map[string]bool
	// logDirectories holds the directories of the key service's log segments.
	logDirectories map[string]bool
}

// Epoch is a root's encrypted shares and the number of their epoch.
type Epoch struct {
	Number uint64
	Root   *seal.SealedRoot
}

// Erasure is what the files show of a subject's erasure. A field is zero if
// they do not show it, and StorageID also if the user had no key.
type Erasure struct {
	StorageID wire.StorageID
	// RemovalEpoch is the last epoch that was proposed to remove the subject.
	RemovalEpoch uint64
	// RemovalIndex is the index of the removal in the receipt log.
	RemovalIndex uint64
}

// NewFindings returns empty findings.
func NewFindings() *Findings {
	return &Findings{
		Pool: keytree.NewPool(), Erasures: map[wire.Subject]*Erasure{}, seenRoots: map[string]bool{}, logDirectories: map[string]bool{},
	}
}

// AddFile adds the contents of a log segment, a table of a key database or a key
// archive file. It ignores any other file, so callers may pass it every file of
// a directory tree. After wire.ErrCorrupt the findings remain usable.
func (f *Findings) AddFile(path string) error {
	switch {
	case wal.IsSegmentFile(path):
		directory := filepath.Dir(path)
		if _, err := os.Stat(filepath.Join(directory, "..", database.DirectoryName)); err == nil {
			f.logDirectories[directory] = true
		}
		return raftlog.ReadEntries(path, func(entry raftlog.LoggedEntry) error {
			if entry.Group == wire.KeyServiceGroup {
				f.logDirectories[directory] = true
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

// ListDamagedLogs returns the log directories of added segments that lack a
// segment or a synced batch.
func (f *Findings) ListDamagedLogs() []string {
	isIntact := func(directory string) bool { return wal.VerifyDirectory(directory) == nil }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.logDirectories)), isIntact)
}

// IsIrreplaceable reports whether damage to the file at path may hide key
// material. An unfinished table or archive file only repeats its node's log or tables.
func IsIrreplaceable(path string) bool {
	if repository.IsTemporary(path) {
		return false
	}
	return !database.IsTableFile(path) || filepath.Ext(path) == database.TableExtension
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
	switch command := state.Unwrap(decoded).(type) {
	case *state.Genesis:
		f.addEpoch(&command.Epoch)
	case *state.CommitEpoch:
		f.addEpoch(command)
	case *state.CreateUsers:
		f.Pool.AddUpdate(command.Update)
	case *state.RequestErasures:
		for _, target := range command.Targets {
			if !target.IsDeferred {
				f.addErasure(target.Subject, Erasure{StorageID: target.StorageID})
			}
		}
	}
}

// AddRecord adds the contents of a record of the state.
func (f *Findings) AddRecord(key, value []byte) {
	f.Pool.AddRecord(key, value)
	switch control, erased, tombstone := state.InspectRecord(key, value); {
	case control != nil && control.SealedRoot != nil:
		f.addSealedRoot(control.Epoch, control.SealedRoot)
	case erased != nil:
		f.addErasure(*erased, Erasure{StorageID: tombstone.StorageID, RemovalIndex: tombstone.RemovalIndex})
	}
}

func (f *Findings) addEpoch(epoch *state.CommitEpoch) {
	if epoch.Update != nil && epoch.SealedRoot != nil {
		f.Pool.AddUpdate(epoch.Update)
		f.addSealedRoot(epoch.ParentEpoch+1, epoch.SealedRoot)
		for _, subject := range epoch.Update.Removed {
			f.addErasure(subject, Erasure{RemovalEpoch: epoch.ParentEpoch + 1})
		}
	}
}

func (f *Findings) addSealedRoot(epoch uint64, sealed *seal.SealedRoot) {
	if encoded := string(sealed.AppendTo(nil)); !f.seenRoots[encoded] {
		f.seenRoots[encoded] = true
		f.Epochs = append(f.Epochs, Epoch{epoch, sealed})
	}
}

func (f *Findings) addErasure(subject wire.Subject, found Erasure) {
	if known := f.Erasures[subject]; known != nil {
		found = Erasure{cmp.Or(known.StorageID, found.StorageID), max(known.RemovalEpoch, found.RemovalEpoch), max(known.RemovalIndex, found.RemovalIndex)}
	}
	f.Erasures[subject] = &found
}
