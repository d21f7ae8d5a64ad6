package layers

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestDamagedLayerRevealsNoOlderVersion(t *testing.T) {
	m := newModel(t, 8, 3)
	m.fillUsers(10)
	m.createBackup(Request{})
	olderNames := m.listFiles(recordsSuffix)
	m.putRecord(recordName{m.users[1], formatKey(2, 0)}, 10)
	m.deleteRecord(recordName{m.users[1], formatKey(3, 0)})
	backup := m.createBackup(Request{})
	for _, name := range m.listFiles(recordsSuffix) {
		if !slices.Contains(olderNames, name) {
			m.files.files[name][20] ^= 1
		}
	}
	m.checkRefusals(backup, 1)
}

func TestLayersOfAnotherHistoryAreNotExtended(t *testing.T) {
	for name, changeHistory := range map[string]func(*model){
		"re-created partition": func(m *model) { m.lineage.Incarnation++ },
		"rolled-back cluster":  func(m *model) { m.lastID = "" },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 9, 3)
			m.fillUsers(10)
			m.createBackup(Request{})
			// The new history has other contents at the same log indexes.
			m.logIndex = 0
			changeHistory(m)
			m.fillUsers(10)
			backup := m.createBackup(Request{})
			m.checkBackup(backup)
			if restored, _ := m.restoreBackup(m.backups[0], wire.Range{}, 0); len(restored) != len(backup.contents) {
				t.Fatalf("the earlier backup has %d records, expected %d", len(restored), len(backup.contents))
			}
		})
	}
}
