package layers

import (
	"maps"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The other writes of a user may be part of a batch with the unavailable one, so a backup has all of them or none.
func TestUnavailableObjectKeepsThePreviousCopyOfItsUser(t *testing.T) {
	// These backups extend the layers, and rewrite all in several steps.
	for _, request := range []Request{{}, {IsFull: true, TimeLimit: 1}} {
		checkBackupsDuringOutage(t, request)
	}
}

func checkBackupsDuringOutage(t *testing.T, request Request) {
	m := newModel(t, 6, 3)
	m.fillUsers(10)
	previous := m.createBackup(Request{}).contents
	current, noncurrent, added := recordName{m.users[1], formatKey(50, 0)}, recordName{m.users[1], formatKey(50, 1)}, recordName{m.users[2], formatKey(60, 0)}
	m.deleteRecord(recordName{m.users[1], formatKey(1, 0)})
	m.putRecord(current, 10)
	m.putRecord(noncurrent, 10, 9)
	m.putRecord(added, 10, 1)
	m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[noncurrent].Record.Blobs[0].ID: true, m.items[added].Record.Blobs[0].ID: true}

	request.OutageTimeout = time.Millisecond
	for backupIndex := range 3 {
		for _, user := range m.users {
			m.putRecord(recordName{user, formatKey(51, 0)}, 10, 1)
		}
		backup := m.createBackup(request)
		expected, expectedDamagedCount := backup.contents, uint64(0)
		if backupIndex == 0 {
			maps.DeleteFunc(expected, func(name recordName, _ string) bool { return name.user != m.users[0] })
			maps.DeleteFunc(previous, func(name recordName, _ string) bool { return name.user == m.users[0] })
			maps.Copy(expected, previous)
		} else { // The other writes are protected again, and a restore reports the two records.
			delete(expected, noncurrent)
			delete(expected, added)
			expectedDamagedCount = 2
		}
		m.pruneBackups(1)
		if restored, result := m.restoreBackup(backup, wire.Range{}, 0); !maps.Equal(restored, expected) || result.DamagedObjects != expectedDamagedCount {
			t.Fatalf("backup %d restored %d records with result %+v, expected %d others", backupIndex, len(restored), result, len(expected))
		}
		if count := backup.entries[0].UnavailableObjects; count != 2 || backup.result.LostRecordCount != 0 {
			t.Fatalf("%d objects are unavailable and %d lost, expected 2 and 0", count, backup.result.LostRecordCount)
		}
	}
	m.unavailableBlobs = nil
	backup := m.createBackup(Request{})
	m.checkBackup(backup)
	if backup.entries[0].IsPartial() {
		t.Fatalf("entry = %+v, expected a complete one", backup.entries[0])
	}
}
