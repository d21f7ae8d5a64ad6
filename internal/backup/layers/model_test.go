package layers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// memoryRepository counts its traffic.
type memoryRepository struct {
	mutex                   sync.Mutex
	files                   map[string][]byte
	readBytes, writtenBytes int64
	writtenNames            []string
}

func (m *memoryRepository) Put(_ context.Context, name string, content []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[name], m.writtenBytes, m.writtenNames = bytes.Clone(content), m.writtenBytes+int64(len(content)), append(m.writtenNames, name)
	return nil
}

func (m *memoryRepository) Get(ctx context.Context, name string) ([]byte, error) {
	return m.GetRange(ctx, name, 0, -1)
}

func (m *memoryRepository) GetRange(_ context.Context, name string, offset int64, length int) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, exists := m.files[name]
	if length < 0 {
		length = len(content)
	}
	if !exists {
		return nil, wire.ErrNotFound
	} else if int(offset)+length > len(content) {
		return nil, wire.ErrCorrupt
	}
	m.readBytes += int64(length)
	return bytes.Clone(content[offset:][:length]), nil
}

func (m *memoryRepository) List(_ context.Context, prefix string) (files []repository.File, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, content := range m.files {
		if strings.HasPrefix(name, prefix) {
			files = append(files, repository.File{Name: name, SizeBytes: int64(len(content))})
		}
	}
	slices.SortFunc(files, func(a, b repository.File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func (m *memoryRepository) Delete(_ context.Context, name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.files, name)
	return nil
}

type recordName struct {
	user wire.StorageID
	key  string
}

// contents describes each record by its value and its chunks.
type contents map[recordName]string

// model is a cluster whose partitions share one log, and its repository.
type model struct {
	t          *testing.T
	random     *rand.Rand
	files      *memoryRepository
	users      []wire.StorageID
	items      map[recordName]export.Item
	partitions []wire.Range
	lineage    Lineage
	logIndex   uint64
	// Tombstones up to horizon are purged.
	horizon    uint64
	chunkBytes int
	// No replica has these records and blobs.
	damagedRecords map[recordName]bool
	damagedBlobs   map[storageapi.BlobID]bool
	// The replicas of unavailableBlobs do not answer.
	unavailableBlobs map[storageapi.BlobID]bool

	// afterTask, unless nil, runs between the tasks of a backup.
	afterTask func()
	// selectedUsers is the Reader.Users of restores.
	selectedUsers []wire.StorageID

	now     time.Time
	lastID  string
	backups []modelBackup
}

type modelBackup struct {
	id       string
	entries  []Entry
	contents contents
	result   Result
}

func newModel(t *testing.T, seed uint64, userCount int) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), files: &memoryRepository{files: map[string][]byte{}}, items: map[recordName]export.Item{},
		partitions: []wire.Range{{}}, chunkBytes: 100, now: time.Date(2027, 1, 1, 2, 0, 0, 0, time.UTC),
		damagedRecords: map[recordName]bool{}, damagedBlobs: map[storageapi.BlobID]bool{},
	}
	for range userCount {
		m.users = append(m.users, wire.StorageID(m.generateBytes(len(wire.StorageID{}))))
	}
	slices.SortFunc(m.users, wire.StorageID.Compare)
	return m
}

func (m *model) generateBytes(length int) []byte {
	var generated []byte
	for len(generated) < length {
		generated = wire.AppendUint64(generated, m.random.Uint64())
	}
	return generated[:length]
}

// formatKey returns the key of a version of an object. Version 0 is the current one, whose key is only the ID.
func formatKey(object, version int) string { return fmt.Sprintf("%016d%.0d", object, version) }

func (m *model) setItem(kind export.Kind, name recordName, record storageapi.Record) {
	if m.items[recordName{user: name.user}].Kind == export.KindFence {
		return
	}
	m.logIndex++
	record.Key, record.Revision = []byte(name.key), storageapi.NewRevision(m.logIndex, 0)
	m.items[name] = export.Item{Kind: kind, User: name.user, Record: record}
}

func (m *model) putRecord(name recordName, valueBytes int, chunkCounts ...uint32) {
	record := storageapi.Record{Value: m.generateBytes(valueBytes)}
	if valueBytes%2 == 0 {
		record.Attributes.ModifiedMillis = int64(valueBytes) * 1000
	}
	for _, chunkCount := range chunkCounts {
		record.Blobs = append(record.Blobs, storageapi.BlobRef{ID: storageapi.BlobID(m.generateBytes(len(storageapi.BlobID{}))), ChunkCount: chunkCount})
	}
	m.setItem(export.KindRecord, name, record)
}

func (m *model) deleteRecord(name recordName) {
	m.setItem(export.KindRecord, name, storageapi.Record{Deleted: true})
}

func (m *model) fenceUser(user wire.StorageID) {
	maps.DeleteFunc(m.items, func(name recordName, _ export.Item) bool { return name.user == user })
	m.setItem(export.KindFence, recordName{user: user}, storageapi.Record{})
}

func (m *model) splitPartition(key wire.StorageID) {
	index := slices.IndexFunc(m.partitions, func(users wire.Range) bool { return users.Contains(key) })
	if parent := m.partitions[index]; parent.Start != key {
		m.partitions = slices.Replace(m.partitions, index, index+1, wire.Range{Start: parent.Start, End: key}, wire.Range{Start: key, End: parent.End})
	}
}

func (m *model) generateChunk(id storageapi.BlobID, index uint32) []byte {
	return bytes.Repeat(wire.AppendUint32(id[:], index), m.chunkBytes/20)
}

func (m *model) describeContents() contents {
	described := contents{}
	for name, stored := range m.items {
		if stored.Kind != export.KindFence && !stored.Record.Deleted {
			description := stored.Record.Attributes.Append(bytes.Clone(stored.Record.Value))
			for _, blob := range stored.Record.Blobs {
				for index := range blob.ChunkCount {
					description = append(description, m.generateChunk(blob.ID, index)...)
				}
			}
			described[name] = string(description)
		}
	}
	return described
}

// modelView implements export.View.
type modelView struct {
	*model
	users      wire.Range
	sinceIndex uint64
}

func (v modelView) SelectChanges(sinceIndex uint64) export.View {
	v.sinceIndex = sinceIndex
	return v
}

func (v modelView) GetRange() wire.Range                   { return v.users }
func (v modelView) GetDateHistory() storageapi.DateHistory { return storageapi.DateHistory{} }

func (v modelView) GetLostSpans() storageapi.SpanSet { return nil }

func (v modelView) GetCoverage(wire.Range) storageapi.Coverage { return nil }

func (v modelView) GetTerm() uint64  { return 1 }
func (v modelView) GetIndex() uint64 { return v.logIndex }

func (v modelView) KnowsChangesSince(index uint64) bool {
	return index >= v.horizon && index <= v.logIndex
}

func (v modelView) listNames(users wire.Range) (names []recordName) {
	for name, stored := range v.items {
		if index := storageapi.GetEntryIndex(stored.Record.Revision); users.Contains(name.user) && index > v.sinceIndex && (!stored.Record.Deleted || index > v.horizon) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b recordName) int { return 2*a.user.Compare(b.user) + strings.Compare(a.key, b.key) })
	return names
}

func (v modelView) VisitSizes(users wire.Range, visit func(wire.StorageID, storageapi.Revision, int)) error {
	for _, name := range v.listNames(users) {
		visit(name.user, v.items[name].Record.Revision, len(v.items[name].Record.Value))
	}
	return nil
}

func (v modelView) VisitItems(_ context.Context, users wire.Range, isSelected func(wire.StorageID, storageapi.Revision) bool, visit func(*export.Item, bool) error) error {
	for _, name := range v.listNames(users) {
		if stored := v.items[name]; isSelected(name.user, stored.Record.Revision) {
			if v.damagedRecords[name] {
				stored.Record.Value = nil
			}
			if err := visit(&stored, v.damagedRecords[name]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v modelView) VisitBlobRecords(users wire.Range, visit func(*export.Item) error) error {
	for _, name := range v.listNames(users) {
		if stored := v.items[name]; len(stored.Record.Blobs) > 0 {
			stored.Record.Attributes.Stamps.Write.Revision = stored.Record.Revision
			if err := visit(&stored); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v modelView) AppendChunk(_ context.Context, buffer []byte, _ wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	if v.unavailableBlobs[blob.ID] {
		return nil, export.ErrChunkUnavailable
	}
	if v.damagedBlobs[blob.ID] {
		return nil, wire.ErrCorrupt
	}
	return append(buffer, v.generateChunk(blob.ID, index)...), nil
}

// createBackup backs up every partition a day after the last backup, with the fields of
// template. The controller may not know of a split, so each request reaches to the end.
func (m *model) createBackup(template Request) modelBackup {
	m.t.Helper()
	m.now, m.files.writtenNames, m.files.writtenBytes = m.now.Add(24*time.Hour), nil, 0
	template.JobID, template.PreviousCreateID, template.StartedAt, template.Lineage = m.now.Format("20060102T15"), m.lastID, m.now, m.lineage
	backup := modelBackup{id: template.JobID, contents: m.describeContents()}
	for _, users := range m.partitions {
		request := template
		for request.Range.Start = users.Start; request.Preceding == nil || request.Preceding.Range.End != users.End; {
			if len(m.backups) > 0 {
				request.Parents = ClipEntries(m.backups[len(m.backups)-1].entries, request.Range.Intersect(users))
			}
			result, err := Write(m.t.Context(), m.files, modelView{model: m, users: users}, request)
			testutil.RequireNoError(m.t, err)
			backup.result.LostRecordCount += result.LostRecordCount
			backup.result.PreviouslyLostCount += result.PreviouslyLostCount
			request.Range.Start, request.Preceding = result.Entry.Range.End, &result.Entry
			if m.afterTask != nil {
				m.afterTask()
			}
		}
		backup.entries = append(backup.entries, *request.Preceding)
	}
	m.lastID, m.backups = template.JobID, append(m.backups, backup)
	return backup
}

// restoreBackup returns the records of users that a restore imports.
func (m *model) restoreBackup(backup modelBackup, users wire.Range, timeLimit time.Duration) (restored contents, total RestoreResult) {
	m.t.Helper()
	var mutex sync.Mutex
	restored, m.files.readBytes = contents{}, 0
	importItems := func(_ context.Context, source export.Source) (export.ImportSummary, error) {
		imported := contents{}
		err := export.VisitItems(source, func(next *export.Item) error {
			if stamps := &next.Record.Attributes.Stamps; stamps.Write.Revision != next.Record.Revision {
				return fmt.Errorf("a record without stamps at revision %d got %+v", next.Record.Revision, stamps)
			}
			next.Record.Attributes.Stamps = storageapi.Stamps{}
			description := next.Record.Attributes.Append(bytes.Clone(next.Record.Value))
			for {
				chunk, err := source.ReadChunk()
				if description = append(description, chunk...); errors.Is(err, io.EOF) {
					imported[recordName{next.User, string(next.Record.Key)}] = string(description)
					return nil
				} else if err != nil {
					return err
				}
			}
		})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			maps.Copy(restored, imported)
		}
		return export.ImportSummary{}, err
	}
	for _, entry := range ClipEntries(backup.entries, users) {
		for isDone := false; !isDone; {
			reader := NewReader(m.files)
			reader.Users = m.selectedUsers
			result, err := reader.Restore(m.t.Context(), entry, timeLimit, importItems)
			testutil.RequireNoError(m.t, err)
			total.DamagedObjects, total.IncompleteRanges = total.DamagedObjects+result.DamagedObjects, append(total.IncompleteRanges, result.IncompleteRanges...)
			isDone, entry.Range.Start = result.Range.End == entry.Range.End, result.Range.End
		}
	}
	return restored, total
}

func (m *model) checkBackup(backup modelBackup) {
	m.t.Helper()
	if restored, result := m.restoreBackup(backup, wire.Range{}, time.Duration(m.random.IntN(2))); !maps.Equal(restored, backup.contents) || len(result.IncompleteRanges) > 0 {
		m.t.Fatalf("restored %d records with result %+v, expected %d others", len(restored), result, len(backup.contents))
	}
}

// inspectBackups joins the results of inspect for every prefix of backups, which are ordered oldest first.
func (m *model) inspectBackups(backups []modelBackup, inspect func(Inspection, context.Context, repository.Repository) (InspectionResult, error)) (total InspectionResult) {
	m.t.Helper()
	for value := range 16 {
		inspection := Inspection{Prefix: Prefix{Value: value, DigitCount: 1}}
		for _, backup := range slices.Backward(backups) {
			isOutside := func(entry Entry) bool { return !entry.Extent.Overlaps(inspection.Prefix.GetRange()) }
			inspection.Backups = append(inspection.Backups, slices.DeleteFunc(slices.Clone(backup.entries), isOutside))
		}
		result, err := inspect(inspection, m.t.Context(), m.files)
		testutil.RequireNoError(m.t, err)
		total.Damage, total.OlderDamage = total.Damage.Add(result.Damage...), total.OlderDamage.Add(result.OlderDamage...)
	}
	return total
}

func (m *model) pruneBackups(keptCount int) {
	m.backups = m.backups[max(0, len(m.backups)-keptCount):]
	m.inspectBackups(m.backups, func(inspection Inspection, ctx context.Context, files repository.Repository) (InspectionResult, error) {
		return pruneFiles(ctx, inspection, files, func(string) (bool, error) { return true, nil })
	})
}

func (m *model) listFiles(substring string) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(m.files.files)) {
		if strings.Contains(name, substring) {
			names = append(names, name)
		}
	}
	return names
}

// pruneFiles deletes the files of inspection that FindUnneeded names.
func pruneFiles(ctx context.Context, inspection Inspection, files repository.Repository, isEligible JobFilter) (InspectionResult, error) {
	result, err := inspection.FindUnneeded(ctx, files, isEligible)
	for _, file := range result.Unneeded {
		err = errors.Join(err, files.Delete(ctx, file.Name))
	}
	return result, err
}
