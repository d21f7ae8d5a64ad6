package layers

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// damageNewRecords flips a bit in the first block of the records file that the last backup wrote.
func (m *model) damageNewRecords() {
	index := slices.IndexFunc(m.files.writtenNames, func(name string) bool { return strings.HasSuffix(name, recordsSuffix) })
	m.files.files[m.files.writtenNames[index]][blockHeaderBytes] ^= 1
}

// createIncrementalBackup follows the last backup by an hour, so that no compaction is due.
func (m *model) createIncrementalBackup(request Request) modelBackup {
	m.now = m.now.Add(-23 * time.Hour)
	return m.createBackup(request)
}

func TestDamagedLayerHidesNoRecordOfALaterLayer(t *testing.T) {
	m := newModel(t, 2, 20)
	m.fillUsers(10)
	m.createBackup(Request{})
	for _, user := range m.users {
		m.putRecord(recordName{user, formatKey(2, 0)}, 10)
	}
	m.createIncrementalBackup(Request{})
	m.damageNewRecords()
	for _, user := range m.users {
		m.putRecord(recordName{user, formatKey(30, 0)}, 10)
		m.putRecord(recordName{user, formatKey(2, 1)}, 10)
	}
	backup := m.createIncrementalBackup(Request{})
	overwriter := NewReader(m.files)
	overwriter.OmitsDamagedSpans = true
	middleUser := slices.SortedFunc(slices.Values(m.users), wire.StorageID.Compare)[len(m.users)/2]
	index := testutil.RequireValue(overwriter.ReadIndex(t.Context(), backup.entries[0]))
	for next, err := range overwriter.mergeRecords(t.Context(), index, GetUserRange(middleUser, middleUser)) {
		if err != nil || next.item != nil {
			t.Fatalf("error = %v, or an overwrite got an item within a damaged span", err)
		}
	}
	restored, _ := m.restoreBackup(backup, wire.Range{}, 0)
	for _, user := range m.users {
		if name := (recordName{user, formatKey(30, 0)}); restored[name] != backup.contents[name] {
			t.Fatalf("record %v of the intact layer was not restored", name)
		}
		for version := range 2 {
			if _, isRestored := restored[recordName{user, formatKey(2, version)}]; isRestored {
				t.Fatalf("record %d of an object whose current version is damaged was restored", version)
			}
		}
	}
}

func TestDamageFoundForOneUserIsReplacedForAll(t *testing.T) {
	m := newModel(t, 2, 20)
	m.fillUsers(10)
	backup := m.createBackup(Request{})
	m.damageNewRecords()
	reader := NewReader(m.files)
	entry := ClipEntries(backup.entries, GetUserRange(m.users[0], m.users[0]))[0]
	testutil.RequireError(t, reader.VisitRecords(t.Context(), entry, nil), wire.ErrCorrupt)
	// A partition's task gets only the damage of its range.
	for _, user := range m.users {
		if len(reader.ListDamage().Select(GetUserRange(user, user))) != 1 {
			t.Fatalf("damage = %v, expected it to cover user %s of the same file", reader.ListDamage(), user)
		}
	}
}

// hungFirstCopy answers only the reads of second copies.
type hungFirstCopy struct{ repository.Repository }

func (hungFirstCopy) Get(ctx context.Context, name string) ([]byte, error) {
	if !strings.HasSuffix(name, DuplicateSuffix) {
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

func TestSecondCopyIsReadWhileTheFirstDoesNotAnswer(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*duplicateHedgeDelay)
		defer cancel()
		if _, err := ReadDuplicated(ctx, hungFirstCopy{}, "index.json", false, func(string, []byte) error { return nil }); err != nil {
			t.Fatal(err)
		}
	})
}
