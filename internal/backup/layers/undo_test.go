package layers

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (n recordName) getAddress() ObjectAddress {
	return storageapi.NewPrefixSpan(n.user, []byte(n.key)[:storageapi.ObjectIDBytes]).First
}

// addLostSpans returns entry with spans in its index.
func (m *model) addLostSpans(entry Entry, spans ...storageapi.Span) Entry {
	index := testutil.RequireValue(NewReader(m.files).ReadIndex(m.t.Context(), entry))
	index.LostSpans = spans
	return testutil.RequireValue(writeIndex(m.t.Context(), m.files, m.lastID, index))
}

func (m *model) compareWithBackup(backup modelBackup, comparison Comparison) Difference {
	reader := NewReader(m.files)
	comparison.LastCreateID = m.lastID
	index := testutil.RequireValue(reader.ReadIndex(m.t.Context(), backup.entries[0]))
	return testutil.RequireValue(reader.CompareWithView(m.t.Context(), index, modelView{model: m}, comparison))
}

func TestRollbackOmitsExactlyTheUsersWhomItsUndoPointCannotBringBack(t *testing.T) {
	for name, testCase := range map[string]struct {
		// createUndo follows a write of photo.
		createUndo func(m *model, photo recordName) Entry
		isOmitted  bool
	}{
		"complete": {func(m *model, _ recordName) Entry { return m.createBackup(Request{}).entries[0] }, false},
		"unavailable chunk": {func(m *model, photo recordName) Entry {
			m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[photo].Record.Blobs[0].ID: true}
			return m.createBackup(Request{OutageTimeout: time.Millisecond}).entries[0]
		}, true},
		"lost span": {func(m *model, photo recordName) Entry {
			return m.addLostSpans(m.createBackup(Request{}).entries[0], storageapi.NewPrefixSpan(photo.user, nil))
		}, true},
		"lost object": {func(m *model, photo recordName) Entry {
			m.damagedBlobs[m.items[photo].Record.Blobs[0].ID] = true
			return m.createBackup(Request{}).entries[0]
		}, false},
		"lost object with an intact version": {func(m *model, photo recordName) Entry {
			m.damagedBlobs[m.items[photo].Record.Blobs[0].ID] = true
			m.putRecord(recordName{photo.user, photo.key + "1"}, 10)
			return m.createBackup(Request{}).entries[0]
		}, true},
		"lost object and a deleted one": {func(m *model, photo recordName) Entry {
			m.damagedBlobs[m.items[photo].Record.Blobs[0].ID] = true
			m.deleteRecord(recordName{photo.user, formatKey(900, 0)})
			return m.createBackup(Request{}).entries[0]
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 2)
			m.fillUsers(10)
			m.putRecord(recordName{m.users[0], formatKey(900, 0)}, 10)
			source, photo, note := m.createBackup(Request{}), recordName{m.users[0], formatKey(2, 0)}, recordName{m.users[1], formatKey(2, 0)}
			m.putRecord(note, 10)
			m.putRecord(photo, 10, 1)
			undo := testCase.createUndo(m, photo)
			difference := m.compareWithBackup(source, Comparison{})
			testutil.RequireNoError(t, NewReader(m.files).OmitIrreversible(t.Context(), []Entry{undo}, &difference))
			isReported := slices.Contains(difference.IncompleteRanges, GetUserRange(photo.user, photo.user))
			if !difference.Changed[note.getAddress()] || difference.Changed[photo.getAddress()] == testCase.isOmitted || isReported != testCase.isOmitted {
				t.Fatalf("difference = %+v, expected isOmitted = %t for the first user only", difference, testCase.isOmitted)
			}
		})
	}
}

func TestComparisonCountsWhatAnEarlierAttemptHasChanged(t *testing.T) {
	m := newModel(t, 1, 1)
	m.fillUsers(10)
	source := m.createBackup(Request{})
	reverted, removed, absent := recordName{m.users[0], formatKey(1, 0)}, recordName{m.users[0], formatKey(900, 0)}, recordName{m.users[0], formatKey(901, 0)}
	original := m.items[reverted]
	m.putRecord(reverted, 10)
	m.putRecord(removed, 10)
	startIndex, undo := m.logIndex, m.createBackup(Request{})
	m.setItem(original.Kind, reverted, original.Record)
	m.deleteRecord(removed)
	m.deleteRecord(absent)

	difference := m.compareWithBackup(source, Comparison{StartIndex: startIndex})
	removedCount := testutil.RequireValue(NewReader(m.files).CountRemoved(t.Context(), undo.entries, &difference))
	if difference.RevertedCount != 1 || removedCount != 1 || len(difference.Changed)+len(difference.Added) > 0 {
		t.Fatalf("difference = %+v and removedCount = %d, expected one reverted and one removed object", difference, removedCount)
	}
}

func TestComparisonIncludesUnchangedObjectsThatAreDue(t *testing.T) {
	m := newModel(t, 1, 1)
	m.fillUsers(10)
	source, due := m.createBackup(Request{}), recordName{m.users[0], formatKey(1, 0)}.getAddress()
	if difference := m.compareWithBackup(source, Comparison{DueObjects: []ObjectAddress{due}}); len(difference.Changed) != 1 || !difference.Changed[due] {
		t.Fatalf("difference = %+v, expected only the due object", difference)
	}
}

func TestBackupResolvesOnlyTheSpansInWhichItIsIntact(t *testing.T) {
	m := newModel(t, 1, 2)
	m.fillUsers(10)
	entry, first, second := m.createBackup(Request{}).entries[0], storageapi.NewPrefixSpan(m.users[0], nil), storageapi.NewPrefixSpan(m.users[1], nil)
	unresolved, mayHaveRecord, err := NewReader(m.files).FindUnresolvedSpans(t.Context(), []Entry{m.addLostSpans(entry, second)}, storageapi.SpanSet{first, second})
	if err != nil || !mayHaveRecord || !slices.Equal(unresolved, storageapi.SpanSet{second}) {
		t.Fatalf("unresolved = %v, mayHaveRecord = %t, error = %v, expected the second span and a record", unresolved, mayHaveRecord, err)
	}
	unused := storageapi.SpanSet{storageapi.NewPrefixSpan(wire.StorageID{1}, nil)}
	if unresolved, mayHaveRecord, err = NewReader(m.files).FindUnresolvedSpans(t.Context(), []Entry{entry}, unused); err != nil || mayHaveRecord || len(unresolved) > 0 {
		t.Fatalf("unresolved = %v, mayHaveRecord = %t, error = %v, expected no span and no record", unresolved, mayHaveRecord, err)
	}
}
