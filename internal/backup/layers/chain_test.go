package layers

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// pointModel adds restore points to a model.
type pointModel struct {
	*model
	writers    map[wire.Range]*DeltaWriter
	points     []modelBackup
	roundCount int
	timeLimit  time.Duration
	// contentsByIndex holds the contents at each index at which a delta or a backup was written.
	contentsByIndex map[uint64]contents
	dueRollups      []Entry
}

func newPointModel(t *testing.T, seed uint64, userCount int) *pointModel {
	return &pointModel{model: newModel(t, seed, userCount), writers: map[wire.Range]*DeltaWriter{}, contentsByIndex: map[uint64]contents{}}
}

func (m *pointModel) createBase() modelBackup {
	var request Request
	if len(m.points) > 0 {
		request.RestorePoint = m.points[len(m.points)-1].entries
	}
	m.contentsByIndex[m.logIndex] = m.describeContents()
	return m.createBackup(request)
}

func (m *pointModel) getWriter(users wire.Range) *DeltaWriter {
	if m.writers[users] == nil {
		m.writers[users] = &DeltaWriter{rollupDeltaCount: 6}
	}
	return m.writers[users]
}

// writeDeltas returns the entries of a round, which becomes a restore point only through addPoint.
func (m *pointModel) writeDeltas() (entries []Entry, _ error) {
	m.roundCount++
	m.contentsByIndex[m.logIndex], m.dueRollups = m.describeContents(), nil
	bundler, bases := NewBundler(m.files, fmt.Sprintf("%06dP", m.roundCount)), slices.Clone(m.backups[len(m.backups)-1].entries)
	for index := range bases {
		bases[index].Chain = ChainHead{BaseID: m.lastID}
	}
	chains := bases
	if len(m.points) > 0 {
		chains = m.points[len(m.points)-1].entries
	}
	for _, users := range m.partitions {
		for _, base := range ClipEntries(bases, users) {
			for _, previous := range ClipEntries(chains, base.Range) {
				request := DeltaRequest{Base: ClipEntries([]Entry{base}, previous.Range)[0], Previous: previous, Lineage: m.lineage, LastCreateID: m.lastID, TimeLimit: m.timeLimit}
				result, err := m.getWriter(previous.Range).WriteDelta(m.t.Context(), modelView{model: m.model, users: users}, bundler, request)
				if err != nil {
					return nil, err
				}
				if entries = append(entries, result.Entry); result.IsRollupDue {
					m.dueRollups = append(m.dueRollups, result.Entry)
				}
			}
		}
	}
	return entries, bundler.Flush(m.t.Context())
}

// addPoint expects each deferred user as of the index that the last delta states.
func (m *pointModel) addPoint() modelBackup {
	entries, err := m.writeDeltas()
	if errors.Is(err, ErrNeedsBackup) {
		m.createBase()
		entries, err = m.writeDeltas()
	}
	testutil.RequireNoError(m.t, err)
	point := modelBackup{entries: entries, contents: m.describeContents()}
	for _, entry := range entries {
		for _, deferred := range new(testutil.RequireValue(NewReader(m.files).readChain(m.t.Context(), entry))).listDeferred() {
			maps.DeleteFunc(point.contents, func(name recordName, _ string) bool { return name.user == deferred.Position.User })
			for name, content := range m.contentsByIndex[deferred.SinceIndex] {
				if name.user == deferred.Position.User {
					point.contents[name] = content
				}
			}
		}
	}
	m.points = append(m.points, point)
	return point
}

func (m *pointModel) writeRollups() {
	for _, entry := range m.dueRollups {
		err := m.getWriter(entry.Range).WriteRollup(m.t.Context(), m.files, modelView{model: m.model}, entry)
		if !errors.Is(err, wire.ErrUnavailable) && !errors.Is(err, wire.ErrStale) {
			testutil.RequireNoError(m.t, err)
		}
	}
	m.dueRollups = nil
}

// prunePoints keeps the last keptCount restore points and their bases, as a prune job does.
func (m *pointModel) prunePoints(keptCount int) {
	m.points = m.points[max(0, len(m.points)-keptCount):]
	firstRoundID, baseIndex := "999999P", len(m.backups)-1
	for _, entry := range m.points[0].entries {
		firstRoundID = min(firstRoundID, entry.Chain.FirstRoundID)
		baseIndex = min(baseIndex, slices.IndexFunc(m.backups, func(backup modelBackup) bool { return backup.id == entry.Chain.BaseID }))
	}
	m.backups = m.backups[baseIndex:]
	m.inspectBackups(append(m.points[:1:1], m.backups...), func(inspection Inspection, ctx context.Context, files repository.Repository) (InspectionResult, error) {
		return pruneFiles(ctx, inspection, files, func(jobID string) (bool, error) { return !strings.HasSuffix(jobID, "P") || jobID < firstRoundID, nil })
	})
}

func (m *pointModel) drawName() recordName {
	return recordName{m.users[m.random.IntN(len(m.users))], formatKey(m.random.IntN(6), m.random.IntN(2))}
}

func (m *pointModel) renameRecord(source recordName, key string) {
	if stored, exists := m.items[source]; exists && !stored.Record.Deleted && source.key != key {
		m.setItem(stored.Kind, recordName{source.user, key}, stored.Record)
		m.deleteRecord(source)
	}
}

func TestEveryRestorePointEqualsTheModel(t *testing.T) {
	var deferredCount, rollupCount int
	for seed := range uint64(3) {
		m := newPointModel(t, seed, 8)
		m.timeLimit, m.chunkBytes = time.Nanosecond, 20
		m.putRecord(m.drawName(), 10)
		m.createBase()
		var removed []recordName
		removedRecords := map[recordName]storageapi.Record{}
		for range 500 {
			switch name, step := m.drawName(), m.random.IntN(200); {
			case step < 50:
				m.putRecord(name, 1+m.random.IntN(300))
			case step < 70:
				m.putRecord(name, 10, uint32(1+m.random.IntN(12)))
			case step < 71:
				m.putRecord(name, 10, maxUndeferredChunkCount+1)
			case step < 85:
				if stored := m.items[name]; len(stored.Record.Blobs) > 0 {
					removed, removedRecords[name] = append(removed, name), stored.Record
				}
				m.deleteRecord(name)
			case step < 90 && len(removed) > 0: // A restore brings a blob back under its ID.
				name = removed[m.random.IntN(len(removed))]
				m.setItem(m.items[name].Kind, name, removedRecords[name])
			case step < 100:
				m.renameRecord(name, m.drawName().key)
			case step < 101:
				m.splitPartition(name.user)
			case step < 103:
				clear(m.writers) // The leaders change.
			case step < 107:
				_, _ = m.writeDeltas() // The controller fails before it has written the manifest.
				m.dueRollups = nil
			case step < 109:
				m.createBase()
			case step < 113 && len(m.points) > 0:
				m.prunePoints(1 + m.random.IntN(6))
			case step < 114 && seed%3 == 0:
				m.horizon = m.logIndex
			case step < 115 && seed%3 == 1:
				m.lineage.Incarnation, m.dueRollups = 0, nil
				m.lineage.HistoryID++
			case step < 116 && seed%3 == 2:
				m.fenceUser(name.user)
			case step < 135 && seed%3 != 0: // Chains without rollups exceed linkedDeltaCount.
				m.writeRollups()
			default:
				point := m.addPoint()
				m.checkBackup(point)
				m.checkBackup(m.points[m.random.IntN(len(m.points))])
				loaded := testutil.RequireValue(NewReader(m.files).readChain(t.Context(), point.entries[0]))
				deferredCount, rollupCount = deferredCount+len(loaded.listDeferred()), rollupCount+len(loaded.rollups)
			}
		}
		for _, backup := range slices.Concat(m.backups, m.points) {
			m.checkBackup(backup)
		}
	}
	if deferredCount == 0 || rollupCount == 0 {
		t.Errorf("the restore points had %d deferred users and %d rollups, expected some of each", deferredCount, rollupCount)
	}
}

func TestUnavailableChunkDefersItsWholeUserForALimitedTime(t *testing.T) {
	m := newPointModel(t, 1, 2)
	photo, note, other := recordName{m.users[0], formatKey(1, 0)}, recordName{m.users[0], formatKey(2, 0)}, recordName{m.users[1], formatKey(1, 0)}
	m.putRecord(note, 10)
	m.createBase()
	before := m.describeContents()
	m.putRecord(photo, 10, 1)
	m.putRecord(note, 20)
	m.putRecord(other, 10)
	m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[photo].Record.Blobs[0].ID: true}
	for range maxOutageCount - 1 {
		point := m.addPoint()
		if restored, _ := m.restoreBackup(point, wire.Range{}, 0); restored[note] != before[note] || restored[other] == "" || point.entries[0].Chain.DeferredObjects != 1 {
			t.Fatalf("head = %+v, expected the earlier note of the deferred user, and the note of the other", point.entries[0].Chain)
		}
	}
	reader := NewReader(m.files)
	index := testutil.RequireValue(reader.ReadIndex(t.Context(), m.points[0].entries[0]))
	difference := testutil.RequireValue(reader.CompareWithView(t.Context(), index, modelView{model: m.model}, Comparison{Lineage: m.lineage, LastCreateID: m.lastID}))
	if difference.OmitUsers(index.IncompleteUsers); len(difference.Changed)+len(difference.Added) > 0 || len(difference.IncompleteRanges) != 1 {
		t.Errorf("difference = %+v, expected no object of the deferred user, and the range of that user", difference)
	}
	restored, result := m.restoreBackup(m.addPoint(), wire.Range{}, 0)
	if restored[note] != m.describeContents()[note] || result.DamagedObjects != 1 {
		t.Errorf("result = %+v, expected the later note, and the photo as damaged", result)
	}
}

func TestBlobsAreCopiedOnceAndIdleRoundsWriteNothing(t *testing.T) {
	m := newPointModel(t, 1, 1)
	video, photo := recordName{m.users[0], formatKey(1, 0)}, recordName{m.users[0], formatKey(2, 0)}
	m.putRecord(video, 10, maxUncheckedChunkCount+1)
	m.createBase()
	m.putRecord(photo, 10, 1)
	m.addPoint()
	m.renameRecord(video, formatKey(3, 0))
	m.renameRecord(photo, formatKey(4, 0))
	clear(m.writers)
	m.checkBackup(m.addPoint())
	m.checkBackup(m.createBase())
	m.checkBackup(m.addPoint())
	if names := m.listFiles(blobDirectory); len(names) != 3 {
		t.Errorf("blob files = %v, expected two of the video and one of the photo", names)
	}
	m.logIndex++
	m.files.writtenBytes, m.files.readBytes = 0, 0
	if testutil.RequireValue(m.writeDeltas()); m.files.writtenBytes+m.files.readBytes > 0 {
		t.Errorf("a round without changes wrote %d bytes and read %d", m.files.writtenBytes, m.files.readBytes)
	}
}

func TestDamagedBundleIsReportedAndALaterChainAvoidsIt(t *testing.T) {
	m := newPointModel(t, 1, 1)
	m.putRecord(m.drawName(), 10)
	m.createBase()
	m.putRecord(m.drawName(), 11)
	damaged := m.addPoint()
	name := damaged.entries[0].Chain.Last.Name
	m.files.files[name][blockHeaderBytes+1]++
	if result := m.inspectBackups([]modelBackup{damaged}, Inspection.Verify); len(result.Damage) != 1 || result.Damage[0].File != name {
		t.Errorf("damage = %v, expected %s", result.Damage, name)
	}
	delete(m.files.files, name)
	if _, err := NewReader(m.files).ReadIndex(t.Context(), damaged.entries[0]); !errors.Is(err, wire.ErrCorrupt) {
		t.Errorf("error = %v, expected damage", err)
	}
	clear(m.writers)
	m.checkBackup(m.addPoint())
}

func TestListedUsersCostAtMostOneReadOfTheChain(t *testing.T) {
	m := newPointModel(t, 1, 200)
	for round := range 5 {
		for _, user := range m.users {
			m.putRecord(recordName{user, formatKey(round, 0)}, 8000)
		}
		if round == 0 {
			m.createBase()
		}
		m.addPoint()
	}
	point := m.points[len(m.points)-1]
	for userCount, maxFraction := range map[int]float64{1: 0.2, 3: 0.5, 150: 1.05} {
		m.selectedUsers = slices.Clone(m.users)
		m.random.Shuffle(len(m.users), reflect.Swapper(m.selectedUsers))
		m.selectedUsers = slices.SortedFunc(slices.Values(m.selectedUsers[:userCount]), wire.StorageID.Compare)
		expected := maps.Clone(point.contents)
		maps.DeleteFunc(expected, func(name recordName, _ string) bool { return !slices.Contains(m.selectedUsers, name.user) })
		restored, _ := m.restoreBackup(point, wire.Range{}, 0)
		if limit := maxFraction * float64(len(point.contents)*8000); !maps.Equal(restored, expected) || float64(m.files.readBytes) > limit {
			t.Errorf("%d users: restored %d records from %d bytes, expected %d from at most %.0f", userCount, len(restored), m.files.readBytes, len(expected), limit)
		}
	}
}

// Each user of the backup is copied at another index, and rounds continue meanwhile.
func TestRestorePointsMoveToABackupThatOverlapsThem(t *testing.T) {
	for seed := range uint64(6) {
		m := newPointModel(t, seed, 4)
		m.timeLimit, m.chunkBytes = time.Nanosecond, 20
		m.createBase()
		changeAndCheck := func() {
			for range 4 {
				m.putRecord(m.drawName(), 1+m.random.IntN(9))
			}
			if m.random.IntN(6) == 0 {
				m.putRecord(m.drawName(), 10, maxUndeferredChunkCount+1)
			}
			m.deleteRecord(m.drawName())
			m.checkBackup(m.addPoint())
		}
		for range 4 {
			changeAndCheck()
			m.afterTask = changeAndCheck
			m.createBackup(Request{TimeLimit: time.Nanosecond})
			m.afterTask = nil
			changeAndCheck()
		}
		m.timeLimit = 0
		if changeAndCheck(); m.points[len(m.points)-1].entries[0].Chain.BaseID != m.lastID {
			t.Errorf("seed %d: the last restore point does not extend backup %s", seed, m.lastID)
		}
	}
}

func TestBlobThatARestoreBringsBackSurvivesAPrune(t *testing.T) {
	for _, isDeletedBeforeRollup := range []bool{false, true} {
		m := newPointModel(t, 1, 1)
		photo, note := recordName{m.users[0], formatKey(1, 0)}, recordName{m.users[0], formatKey(2, 0)}
		m.createBase()
		m.putRecord(photo, 10, 1)
		saved := m.items[photo]
		for m.addPoint(); len(m.dueRollups) == 0; m.addPoint() {
			if m.putRecord(note, 10); isDeletedBeforeRollup {
				m.deleteRecord(photo)
			}
		}
		m.writeRollups()
		m.putRecord(photo, 10, 1)
		m.addPoint()
		m.prunePoints(1)
		m.setItem(saved.Kind, photo, saved.Record)
		m.checkBackup(m.addPoint())
	}
}

// No manifest but those of restore points names the index of a rebase.
func TestBlobOfABaseWithoutAManifestSurvivesAPrune(t *testing.T) {
	m := newPointModel(t, 1, 1)
	photo := recordName{m.users[0], formatKey(1, 0)}
	m.putRecord(photo, 10, maxUncheckedChunkCount+1)
	saved := m.items[photo]
	m.createBase()
	m.putRecord(photo, 10, 1)
	m.inspectBackups([]modelBackup{m.addPoint()}, func(inspection Inspection, ctx context.Context, files repository.Repository) (InspectionResult, error) {
		return pruneFiles(ctx, inspection, files, func(jobID string) (bool, error) { return !strings.HasSuffix(jobID, "P"), nil })
	})
	m.setItem(saved.Kind, photo, saved.Record)
	m.checkBackup(m.addPoint())
}

func TestRollupKeepsTheCopyOfARecordThatWasDamagedAfterItsDelta(t *testing.T) {
	m := newPointModel(t, 1, 1)
	photo, note := recordName{m.users[0], formatKey(1, 0)}, recordName{m.users[0], formatKey(2, 0)}
	m.createBase()
	m.putRecord(photo, 10, 1)
	for m.addPoint(); len(m.dueRollups) == 0; m.addPoint() {
		m.putRecord(note, 10)
	}
	m.damagedRecords[photo], m.damagedRecords[note] = true, true
	m.writeRollups()
	m.putRecord(recordName{m.users[0], formatKey(3, 0)}, 10)
	m.addPoint()
	m.prunePoints(1)
	m.checkBackup(m.points[0])
}
