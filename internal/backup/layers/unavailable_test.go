package layers

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

func TestUnavailableObjectKeepsItsPreviousCopy(t *testing.T) {
	m := newModel(t, 6, 3)
	m.fillUsers(10)
	previous := m.createBackup(Request{}).contents
	current, noncurrent, added := recordName{m.users[1], formatKey(50, 0)}, recordName{m.users[1], formatKey(50, 1)}, recordName{m.users[2], formatKey(60, 0)}
	m.putRecord(current, 10)
	m.putRecord(noncurrent, 10, 9)
	m.putRecord(added, 10, 1)
	m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[noncurrent].Record.Blobs[0].ID: true, m.items[added].Record.Blobs[0].ID: true}

	// These backups extend the layers, rewrite two users, and rewrite all in several steps.
	for _, request := range []Request{{}, {}, {IsFull: true, TimeLimit: 1}} {
		m.putRecord(recordName{m.users[1], formatKey(51, 0)}, 10, 1)
		request.OutageTimeout = time.Millisecond
		backup := m.createBackup(request)
		backup.contents[current] = previous[current]
		delete(backup.contents, noncurrent)
		delete(backup.contents, added)
		m.pruneBackups(1)
		m.checkBackup(backup)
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
