package backup

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestTombstoneProvesADeletionOnlyBesideAnIdentifiedCurrentVersion(t *testing.T) {
	objectID, label := make([]byte, storageapi.ObjectIDBytes), storageapi.VersionLabel{ID: storageapi.VersionID{1}}
	tombstone := storageapi.Record{Key: storageapi.NewNoncurrentKey(objectID, label.ID), Deleted: true}
	otherMeta, otherObjectID := storageapi.VersionLabel{ID: storageapi.VersionID{2}}.Append(nil), append([]byte{1}, objectID[1:]...)
	for name, test := range map[string]struct {
		current  storageapi.Record
		expected export.FilledVersion
	}{
		"other current version":   {storageapi.Record{Key: objectID, Meta: otherMeta}, export.FilledVersion{IsDeleted: true}},
		"deleted current version": {storageapi.Record{Key: objectID, Deleted: true}, export.FilledVersion{IsDeleted: true}},
		"promoted":                {storageapi.Record{Key: objectID, Meta: label.Append(nil)}, export.FilledVersion{Label: label, HasLabel: true}},
		"current without a label": {storageapi.Record{Key: objectID, Meta: []byte{1}}, export.FilledVersion{}},
		"current version is lost": {storageapi.Record{Key: otherObjectID, Meta: otherMeta}, export.FilledVersion{}},
	} {
		versions := filledVersions{byKey: map[string]export.FilledVersion{}}
		versions.addRecord(test.current)
		versions.addRecord(tombstone)
		if actual := versions.byKey[string(tombstone.Key)]; actual != test.expected {
			t.Errorf("%s: version = %+v, expected %+v", name, actual, test.expected)
		}
	}
}
