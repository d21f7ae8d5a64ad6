package layers

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (m *model) drawName() recordName {
	return recordName{m.users[m.random.IntN(len(m.users))], formatKey(1+m.random.IntN(4), m.random.IntN(2))}
}

func (m *model) changeRandomly() {
	switch name, choice := m.drawName(), m.random.IntN(400); {
	case choice < 1:
		m.fenceUser(name.user)
	case choice < 3:
		m.splitPartition(name.user)
	case choice < 4:
		m.horizon = m.logIndex
	case choice < 5:
		m.lineage.Incarnation++
	case choice < 15:
		m.setItem(export.KindConfig, recordName{user: name.user}, storageapi.Record{Value: m.generateBytes(10)})
	case choice < 50: // A record keeps its blobs under a new key, as a completed upload does.
		if target := (recordName{name.user, m.drawName().key}); m.items[name].Kind == export.KindRecord && target != name {
			m.setItem(export.KindRecord, target, m.items[name].Record)
			m.deleteRecord(name)
		}
	case choice < 150:
		m.deleteRecord(name)
	case choice < 250:
		m.putRecord(name, 20, 1+m.random.Uint32N(10), 1)
	default:
		m.putRecord(name, 1+m.random.IntN(2000))
	}
}

// listBlobIDs returns the blobs that the records of the model have.
func (m *model) listBlobIDs() (ids []string) {
	for _, stored := range m.items {
		for _, blob := range stored.Record.Blobs {
			ids = append(ids, fmt.Sprintf("%x", blob.ID))
		}
	}
	return ids
}

func getBlobID(fileName string) string {
	return strings.Split(fileName[strings.LastIndex(fileName, "-")+1:], ".")[0]
}

func TestRandomHistories(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomHistory(t, seed)
		})
	}
}

func checkRandomHistory(t *testing.T, seed uint64) {
	const keptCount, nightCount = 5, 40
	m := newModel(t, seed, 30)
	var blobsByNight [][]string
	writtenParts := map[string]bool{}
	for night := range nightCount {
		for range m.random.IntN(60) {
			m.changeRandomly()
		}
		m.createBackup(Request{TimeLimit: time.Duration(m.random.IntN(2)), IsFull: m.random.IntN(20) == 0})
		for _, name := range m.files.writtenNames {
			if part := name[strings.LastIndex(name, "-"):]; strings.HasPrefix(name, blobDirectory) && writtenParts[part] {
				t.Fatalf("night %d: blob file %s was copied again", night, name)
			} else {
				writtenParts[part] = true
			}
		}
		blobsByNight = append(blobsByNight, m.listBlobIDs())
		m.pruneBackups(keptCount)
		for _, backup := range m.backups {
			m.checkBackup(backup)
		}
		needed := slices.Concat(blobsByNight[max(0, night+1-keptCount):]...)
		for _, name := range m.listFiles(blobDirectory) {
			if !slices.Contains(needed, getBlobID(name)) {
				t.Fatalf("night %d: no kept backup has the blob in %s", night, name)
			}
		}
	}
	if result := m.inspectBackups(m.backups, Inspection.Verify); len(result.Damage)+len(result.OlderDamage) > 0 {
		t.Fatalf("verification = %+v, expected no damage", result)
	}
}

func TestDeletedRecordLeavesWithinRetentionPlus14Days(t *testing.T) {
	const retentionDays = 35
	m := newModel(t, 1, 8)
	for _, user := range m.users {
		m.putRecord(recordName{user, formatKey(1, 0)}, 100)
		m.splitPartition(user)
	}
	deletedValues := map[int][]byte{}
	for night := range 80 {
		name := recordName{m.users[night%len(m.users)], formatKey(100+night, 0)}
		m.putRecord(name, 32)
		m.createBackup(Request{})
		deletedValues[night] = m.items[name].Record.Value
		m.deleteRecord(name)
		m.pruneBackups(retentionDays + 1)
		for fileName, content := range m.files.files {
			if expired := deletedValues[night-retentionDays-13]; expired != nil && bytes.Contains(content, expired) {
				t.Fatalf("night %d: file %s holds the record that was deleted %d days ago", night, fileName, retentionDays+13)
			}
		}
	}
}

// fillUsers gives each user 20 notes, two of which are versions of one object, and a photo.
func (m *model) fillUsers(noteBytes int) {
	for _, user := range m.users {
		for object := range 19 {
			m.putRecord(recordName{user, formatKey(1+object, 0)}, noteBytes)
		}
		m.putRecord(recordName{user, formatKey(1, 1)}, noteBytes)
		m.putRecord(recordName{user, formatKey(50, 0)}, 10, 2)
	}
}

func TestDamagedFileRefusesOnlyWhatItHoldsAndIsReplacedAlone(t *testing.T) {
	damages := map[string]func(content []byte) []byte{
		"flipped bit": func(content []byte) []byte { content[len(content)/3] ^= 1; return content },
		"truncated":   func(content []byte) []byte { return content[:len(content)-1] },
		"missing":     func([]byte) []byte { return nil },
	}
	// A block holds about 66 of the 5,250 records, and a segment about 2,200.
	for suffix, maxRefusedCount := range map[string]int{recordsSuffix: 2300, catalogSuffix: 0, indexSuffix: 0, DuplicateSuffix: 0, ".0": 1} {
		for damageName, damage := range damages {
			t.Run(suffix+" "+damageName, func(t *testing.T) {
				t.Parallel()
				limit := maxRefusedCount
				if damageName == "flipped bit" {
					limit = min(limit, 80)
				}
				checkDamagedFile(t, suffix, damage, limit)
			})
		}
	}
}

func (m *model) checkRefusals(backup modelBackup, maxRefusedCount int) {
	restored, _ := m.restoreBackup(backup, wire.Range{}, 0)
	for name, description := range restored {
		if description != backup.contents[name] {
			m.t.Fatalf("record %v was restored with other contents", name)
		}
	}
	if count := len(backup.contents) - len(restored); count > maxRefusedCount || (count == 0) != (maxRefusedCount == 0) {
		m.t.Fatalf("%d records were refused, expected up to %d", count, maxRefusedCount)
	}
}

func checkDamagedFile(t *testing.T, suffix string, damage func([]byte) []byte, maxRefusedCount int) {
	m := newModel(t, 2, 250)
	m.fillUsers(2000)
	m.createBackup(Request{})
	m.deleteRecord(recordName{m.users[0], formatKey(2, 0)})
	m.putRecord(recordName{m.users[1], formatKey(1, 0)}, 10)
	backup := m.createBackup(Request{})
	m.pruneBackups(1)
	names := slices.DeleteFunc(m.listFiles(suffix), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	name := names[0]
	if m.files.files[name] = damage(m.files.files[name]); m.files.files[name] == nil {
		delete(m.files.files, name)
	}
	m.checkRefusals(backup, maxRefusedCount)
	fileCount := len(m.files.files)
	if m.pruneBackups(1); len(m.files.files) != fileCount {
		t.Fatalf("a prune deleted %d files of the damaged backup", fileCount-len(m.files.files))
	}
	found := m.inspectBackups(m.backups, Inspection.Verify).Damage
	if len(found) == 0 || slices.ContainsFunc(found, func(damage Damage) bool { return damage.File != name }) {
		t.Fatalf("verification found %v, expected %s", found, name)
	}
	if m.files.files[name] == nil && len(m.inspectBackups(m.backups, Inspection.Check).Damage) == 0 {
		t.Fatal("the check found no damage")
	}
	if found[0].IsDuplicated() {
		testutil.RequireNoError(t, RepairDuplicate(t.Context(), m.files, name))
	}
	m.now = m.now.Add(-23 * time.Hour)
	m.checkBackup(m.createBackup(Request{Damage: found}))
	writtenBlobs := slices.DeleteFunc(m.files.writtenNames, func(written string) bool { return !strings.HasPrefix(written, blobDirectory) })
	if isBlob := suffix == ".0"; (isBlob && (!slices.Equal(writtenBlobs, []string{name}) || m.files.writtenBytes > 10_000)) ||
		(!isBlob && len(writtenBlobs) > 0) || (suffix != catalogSuffix && m.files.writtenBytes > targetSegmentBytes*11/10) {
		t.Fatalf("the repair wrote %d bytes and the blob files %v", m.files.writtenBytes, writtenBlobs)
	}
	if result := m.inspectBackups(m.backups[1:], Inspection.Verify); len(result.Damage) > 0 {
		t.Fatalf("the next backup has damage %v", result.Damage)
	}
}

func TestPruneSparesTheFilesOfAnUnreadableIndex(t *testing.T) {
	m := newModel(t, 3, 20)
	m.fillUsers(10)
	backup := m.createBackup(Request{})
	for _, name := range m.listFiles(backup.entries[0].Index) {
		delete(m.files.files, name)
	}
	fileCount := len(m.files.files)
	if m.pruneBackups(1); len(m.files.files) != fileCount {
		t.Fatalf("a prune deleted %d files", fileCount-len(m.files.files))
	}
}

func TestRestoreOfOneUserReadsLittle(t *testing.T) {
	m := newModel(t, 4, 500)
	m.fillUsers(2000)
	const noteCount, noteBytes = 100, 60_000
	heavy, light := m.users[100], m.users[400]
	for range 11 {
		for object := range noteCount {
			m.putRecord(recordName{heavy, formatKey(100+object, 0)}, noteBytes)
		}
		for _, user := range m.users {
			m.putRecord(recordName{user, formatKey(2, 0)}, 1000)
		}
		backup := m.createBackup(Request{})
		for user, limitBytes := range map[wire.StorageID]int64{light: 4 << 20, heavy: 2*noteCount*noteBytes + 8<<20} {
			expected := maps.Clone(backup.contents)
			maps.DeleteFunc(expected, func(name recordName, _ string) bool { return name.user != user })
			if restored, _ := m.restoreBackup(backup, GetUserRange(user, user), 0); !maps.Equal(restored, expected) || m.files.readBytes > limitBytes {
				t.Fatalf("restored %d of %d records by reading %d bytes, expected at most %d", len(restored), len(expected), m.files.readBytes, limitBytes)
			}
		}
	}
}

func TestObjectWithoutIntactReplicaFailsNothingElse(t *testing.T) {
	m := newModel(t, 5, 3)
	m.fillUsers(10)
	m.createBackup(Request{})
	backedUp, newNote, newPhoto := recordName{m.users[0], formatKey(2, 0)}, recordName{m.users[1], formatKey(1, 0)}, recordName{m.users[2], formatKey(60, 0)}
	m.putRecord(newNote, 10)
	m.putRecord(newPhoto, 10, 9)
	m.damagedRecords[backedUp], m.damagedRecords[newNote] = true, true
	m.damagedBlobs[m.items[newPhoto].Record.Blobs[0].ID] = true
	m.damagedBlobs[m.items[recordName{m.users[0], formatKey(50, 0)}].Record.Blobs[0].ID] = true
	for index, isFull := range []bool{false, false, true} {
		backup := m.createBackup(Request{IsFull: isFull})
		if expected := 2 * min(index, 1); backup.result.PreviouslyLostCount != expected {
			t.Errorf("backup %d: PreviouslyLostCount = %d, expected %d", index, backup.result.PreviouslyLostCount, expected)
		}
		// The other version of the note is left out too, or it would appear to be current.
		for _, name := range []recordName{newNote, {newNote.user, formatKey(1, 1)}, newPhoto} {
			delete(backup.contents, name)
		}
		restored, result := m.restoreBackup(backup, wire.Range{}, 0)
		if backup.result.LostRecordCount != 2 || result.DamagedObjects != 2 || !maps.Equal(restored, backup.contents) {
			t.Fatalf("backup = %+v, restore = %+v with %d records, expected 2 lost and %d restored", backup.result, result, len(restored), len(backup.contents))
		}
	}
	m.putRecord(newNote, 10) // Its new revision is damaged too, so the number of lost records stays the same.
	if result := m.createBackup(Request{}).result; result.LostRecordCount != 2 || result.PreviouslyLostCount != 1 {
		t.Errorf("result = %+v after an overwrite, expected 2 lost records, of which 1 was lost before", result)
	}
	m.damagedRecords, m.damagedBlobs = nil, nil
	m.checkBackup(m.createBackup(Request{}))
}

func TestObjectOfManyRecordsIsStreamed(t *testing.T) {
	m := newModel(t, 6, 2)
	m.fillUsers(10)
	for version := range 60 {
		m.putRecord(recordName{m.users[0], formatKey(3, 100+version)}, 60_000, 1)
	}
	m.checkBackup(m.createBackup(Request{}))
}

type countingVisitor struct{ recordCount, chunkCount int }

func (v *countingVisitor) VisitRecord(wire.StorageID, storageapi.Record) error {
	v.recordCount++
	return nil
}

func (v *countingVisitor) VisitChunk(id storageapi.ChunkID, chunk []byte) error {
	if bytes.HasPrefix(chunk, wire.AppendUint32(id.Blob.ID[:], id.Index)) {
		v.chunkCount++
	}
	return nil
}

func TestOfflineVisitNeedsNoIndex(t *testing.T) {
	m, visitor := newModel(t, 7, 10), &countingVisitor{}
	m.fillUsers(2000)
	m.putRecord(recordName{m.users[0], formatKey(60, 0)}, 10, 20)
	m.createBackup(Request{})
	for name, content := range m.files.files {
		filePath := filepath.Join(t.TempDir(), filepath.Base(name))
		testutil.RequireNoError(t, os.WriteFile(filePath, content, 0o600))
		testutil.RequireNoError(t, VisitFile(filePath, visitor))
	}
	if expected := (countingVisitor{recordCount: 211, chunkCount: 40}); *visitor != expected {
		t.Fatalf("visited %+v, expected %+v", *visitor, expected)
	}
}

func TestDamageListStaysBounded(t *testing.T) {
	var list DamageList
	for index := range 2 * maxDamageCount {
		user := wire.StorageID{byte(index >> 8), byte(index)}
		list = list.Add(Damage{File: fmt.Sprint(index), Range: GetUserRange(user, user)})
		if !list.includes(fmt.Sprint(index), GetUserRange(user, user)) || len(list) > maxDamageCount+1 {
			t.Fatalf("the list has %d elements after %d files, or lacks the last", len(list), index+1)
		}
	}
}

func TestFirstBackupWithLocationsRewritesRecordsButNoBlob(t *testing.T) {
	m := newModel(t, 7, 3)
	m.fillUsers(10)
	m.createBackup(Request{})
	backup := m.createBackup(Request{StoresLocations: true})
	if slices.ContainsFunc(m.files.writtenNames, func(name string) bool { return strings.HasPrefix(name, blobDirectory) }) {
		t.Errorf("the backup wrote %v, expected no blob", m.files.writtenNames)
	}
	reader, locatedCount := NewReader(m.files), 0
	index := testutil.RequireValue(reader.ReadIndex(t.Context(), backup.entries[0]))
	for next, err := range reader.mergeRecords(t.Context(), index, wire.Range{}) {
		testutil.RequireNoError(t, err)
		if next.item.hasLocations {
			locatedCount++
		}
	}
	if locatedCount != len(m.users) {
		t.Errorf("%d records have locations, expected %d", locatedCount, len(m.users))
	}
	m.checkBackup(backup)
}
