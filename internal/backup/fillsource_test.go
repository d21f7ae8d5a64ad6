package backup

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestTombstoneProvesADeletionOnlyBesideAnIdentifiedCurrentVersion(t *testing.T) {
	objectID, label := make([]byte, storageapi.ObjectIDBytes), storageapi.VersionLabel{ID: storageapi.VersionID{1}}
	tombstone := storageapi.Record{Key: storageapi.NewNoncurrentKey(objectID, label.ID), Deleted: true}
	otherMeta, otherObjectID := storageapi.VersionLabel{ID: storageapi.VersionID{2}}.Append(nil), append([]byte{1}, objectID[1:]...)
	for name, test := range map[string]struct {
		current  storageapi.Record
		expected storageapi.Stamp
	}{
		"other current version":   {storageapi.Record{Key: objectID, Meta: otherMeta}, unstampedDeletion},
		"deleted current version": {storageapi.Record{Key: objectID, Deleted: true}, unstampedDeletion},
		"promoted":                {storageapi.Record{Key: objectID, Meta: label.Append(nil)}, storageapi.Stamp{}},
		"current without a label": {storageapi.Record{Key: objectID, Meta: []byte{1}}, storageapi.Stamp{}},
		"current version is lost": {storageapi.Record{Key: otherObjectID, Meta: otherMeta}, storageapi.Stamp{}},
	} {
		versions := filledDeletions{byKey: map[string]storageapi.Stamp{}}
		versions.addRecord(test.current)
		versions.addRecord(tombstone)
		if actual := versions.byKey[string(tombstone.Key)]; actual != test.expected {
			t.Errorf("%s: version = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

// readErrorRepository fails every Get with err.
type readErrorRepository struct {
	repository.Repository
	err error
}

func (r readErrorRepository) Get(context.Context, string) ([]byte, error) { return nil, r.err }

func TestOnlyTransientReadErrorsOfTheFillBackupFailATask(t *testing.T) {
	virtualtime.Run(t, checkReadErrorsOfFillBackup)
}

func checkReadErrorsOfFillBackup(t *testing.T) {
	var user wire.StorageID
	entries := []layers.Entry{{Range: layers.GetUserRange(user, user), Index: "index.json"}}
	for readErr, expected := range map[error]error{fs.ErrPermission: nil, wire.ErrNotFound: nil, wire.ErrUnavailable: wire.ErrUnavailable} {
		files := readErrorRepository{err: readErr}
		filled, err := newFillSource(files, Task{FillEntries: entries}).findDeletion(t.Context(), user, nil)
		if !errors.Is(err, expected) || !filled.IsZero() {
			t.Errorf("index read fails with %v: version = %+v, error = %v, expected zero and %v", readErr, filled, err, expected)
		}
		run := jobRun{Coordinator: &Coordinator{Store: &Store{Files: files}}}
		if err := run.setFillEntries(t.Context(), new(Task), "20270101T000000.000Z"); !errors.Is(err, expected) {
			t.Errorf("manifest read fails with %v: error = %v, expected %v", readErr, err, expected)
		}
	}
}
