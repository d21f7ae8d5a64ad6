package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// runRebasingRound is a round with rebases, as the archiver and a worker run it. It returns the restore point, and its completeness if that has every write.
func (m *pointModel) runRebasingRound() (point modelBackup, completeness Completeness, isCurrent bool) {
	m.roundCount++
	ctx, roundID, last := m.t.Context(), fmt.Sprintf("%06dP", m.roundCount), m.backups[len(m.backups)-1]
	bundler, bases := NewBundler(m.files, roundID), slices.Clone(last.entries)
	for index := range bases {
		bases[index].Chain = ChainHead{BaseID: last.id, CopiedFrom: "000000P"}
	}
	chains := bases
	if len(m.points) > 0 {
		chains = m.points[len(m.points)-1].entries
	}
	var rebases []func()
	m.dueRollups, completeness = nil, Completeness{CompleteBefore: roundID}
	for _, users := range m.partitions {
		for _, base := range ClipEntries(bases, users) {
			for _, previous := range ClipEntries(chains, base.Range) {
				view, writer := modelView{model: m.model, users: users}, m.getWriter(previous.Range)
				request := DeltaRequest{Base: ClipEntries([]Entry{base}, previous.Range)[0], Previous: previous, Lineage: m.lineage, LastCreateID: m.lastID, AllowsRebase: true}
				result, err := writer.WriteDelta(ctx, view, bundler, request)
				if errors.Is(err, ErrChainDamaged) {
					request.Previous.Chain.IsClosed, request.Previous.Chain.IsDamaged = true, true
				}
				if errors.Is(err, ErrNeedsBackup) {
					result, err = DeltaResult{Entry: request.Previous, IsRebaseDue: true}, nil
				}
				testutil.RequireNoError(m.t, err)
				if request.Previous = result.Entry; result.IsRebaseDue {
					rebases = append(rebases, func() {
						err := writer.WriteRebase(ctx, m.files, view, request, Round{ID: roundID, StartedAt: m.now, CheckFiles: func(context.Context) error { return nil }})
						if !errors.Is(err, wire.ErrUnavailable) {
							testutil.RequireNoError(m.t, err)
						}
					})
				} else if result.IsRollupDue {
					m.dueRollups = append(m.dueRollups, result.Entry)
				}
				point.entries, completeness = append(point.entries, result.Entry), completeness.Join(result.Entry.GetCompleteness(roundID))
			}
		}
	}
	testutil.RequireNoError(m.t, bundler.Flush(ctx))
	for _, rebase := range rebases {
		rebase()
	}
	point.contents = m.describeContents()
	m.points = append(m.points, point)
	return point, completeness, completeness.CompleteBefore == roundID
}

// requireCompletePoint runs the rounds that a rebase needs.
func (m *pointModel) requireCompletePoint() {
	m.t.Helper()
	m.runRebasingRound()
	m.runRebasingRound()
	point, completeness, isCurrent := m.runRebasingRound()
	if !isCurrent || completeness.PendingObjectCount+completeness.LostObjectCount > 0 {
		m.t.Fatalf("completeness = %+v in round %d, expected every write", completeness, m.roundCount)
	}
	m.checkBackup(point)
}

// checkRounds restores each of count restore points that claims every write.
func (m *pointModel) checkRounds(count int) {
	for range count {
		if point, completeness, isCurrent := m.runRebasingRound(); isCurrent && completeness.LostObjectCount == 0 {
			m.checkBackup(point)
		}
		if m.random.IntN(2) == 0 {
			m.writeRollups()
		}
	}
}

func TestRestorePointHasEveryWriteThatItsCompletenessClaims(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		for seed := range uint64(8) {
			m := newPointModel(t, seed, 4)
			m.chunkBytes, m.unavailableBlobs = 20, map[storageapi.BlobID]bool{}
			m.putRecord(m.drawName(), 10)
			m.createBase()
			for range 300 {
				switch name, step := m.drawName(), m.random.IntN(100); {
				case step < 15:
					m.putRecord(name, 1+m.random.IntN(30))
				case step < 35:
					if m.putRecord(name, 10, uint32(1+m.random.IntN(10))); step < 21 {
						m.unavailableBlobs[m.items[name].Record.Blobs[0].ID] = true
					} else if step < 23 {
						m.damagedBlobs[m.items[name].Record.Blobs[0].ID] = true
					}
				case step < 40:
					m.deleteRecord(name)
				case step < 45:
					m.renameRecord(name, m.drawName().key)
				case step < 46:
					m.splitPartition(name.user)
				case step < 49:
					clear(m.writers)
				case step < 52:
					m.createBackup(Request{OutageTimeout: time.Nanosecond})
				case step < 54:
					m.horizon = m.logIndex
				case step < 55:
					m.lineage.HistoryID++
				case step < 59:
					m.checkRounds(maxOutageCount)
				case step < 66:
					clear(m.unavailableBlobs)
					clear(m.damagedBlobs)
					m.requireCompletePoint()
				default:
					m.checkRounds(1)
				}
			}
		}
	})
}

func TestRecordOfAnUnavailableChunkIsCopiedAfterTheOutage(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		m := newPointModel(t, 1, 1)
		photo := recordName{m.users[0], formatKey(1, 0)}
		m.createBase()
		m.putRecord(photo, 10, 1)
		m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[photo].Record.Blobs[0].ID: true}
		for range 2 * maxOutageCount {
			if head := m.addPoint().entries[0].Chain; head.DeferredObjects != 1 {
				t.Fatalf("head = %+v during the outage, expected one object that waits", head)
			}
			m.writeRollups()
		}
		if m.unavailableBlobs = nil; hasNewLeader {
			clear(m.writers)
		}
		for range 20 {
			point := m.addPoint()
			m.checkBackup(point)
			if index := testutil.RequireValue(NewReader(m.files).ReadIndex(t.Context(), point.entries[0])); len(index.IncompleteUsers) > 0 {
				t.Fatalf("incomplete users = %v after the outage, expected none", index.IncompleteUsers)
			}
			m.putRecord(recordName{m.users[0], formatKey(2, 0)}, 10)
			m.writeRollups()
		}
	}
}

func TestSplitLeavesNoDeferredObjectInTheOtherHalf(t *testing.T) {
	m := newPointModel(t, 1, 2)
	photo := recordName{m.users[0], formatKey(1, 0)}
	m.createBase()
	m.putRecord(photo, 10, 1)
	m.unavailableBlobs = map[storageapi.BlobID]bool{m.items[photo].Record.Blobs[0].ID: true}
	m.addPoint()
	m.splitPartition(m.users[1])
	if head := m.addPoint().entries[1].Chain; head.DeferredObjects > 0 || head.DeferredFrom != "" {
		t.Errorf("head of the half without the deferred user = %+v, expected nothing deferred", head)
	}
}

func TestUnchangedBackupReplacesEarlierDeltas(t *testing.T) {
	m := newPointModel(t, 1, 1)
	m.putRecord(m.drawName(), 10)
	m.createBase()
	m.logIndex++
	delete(m.files.files, m.addPoint().entries[0].Chain.Last.Name)
	m.createBackup(Request{})
	m.putRecord(m.drawName(), 10)
	m.checkBackup(m.addPoint())
}

func TestBlobsOfADiscardedRoundAreCheckedBeforeTheirReuse(t *testing.T) {
	m := newPointModel(t, 1, 1)
	m.createBase()
	m.addPoint()
	m.putRecord(m.drawName(), 10, 1)
	testutil.RequireValue(m.writeDeltas())
	delete(m.files.files, m.listFiles(blobDirectory)[0])
	m.addPoint()
	m.checkBackup(m.addPoint())
	m.requireCompletePoint()
}

// slowRepository delays each read.
type slowRepository struct{ repository.Repository }

const repositoryLatency = 200 * time.Millisecond

func (r slowRepository) Get(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(repositoryLatency)
	return r.Repository.Get(ctx, name)
}

func (r slowRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	time.Sleep(repositoryLatency)
	return r.Repository.GetRange(ctx, name, offset, length)
}

func TestDeltaReadsTheBaseOfManyUsersConcurrently(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		m := newPointModel(t, 1, 600)
		for _, user := range m.users {
			m.putRecord(recordName{user, formatKey(1, 0)}, 10, maxUncheckedChunkCount+1)
		}
		base := m.createBase().entries[0]
		for _, user := range m.users {
			m.renameRecord(recordName{user, formatKey(1, 0)}, formatKey(2, 0))
		}
		startedAt, blobCount := time.Now(), len(m.listFiles(blobDirectory))
		request := DeltaRequest{Base: base, Previous: base, LastCreateID: m.lastID}
		testutil.RequireValue(new(DeltaWriter).WriteDelta(t.Context(), modelView{model: m.model}, NewBundler(slowRepository{m.files}, "000001P"), request))
		if elapsed, addedCount := time.Since(startedAt), len(m.listFiles(blobDirectory))-blobCount; elapsed > 10*repositoryLatency || addedCount > 0 {
			t.Errorf("the delta took %s and copied %d blobs, expected at most 10 requests in series and no copy", elapsed, addedCount)
		}
	})
}

func TestTrimDeletesOnlyTheBlobsOfReplacedRecords(t *testing.T) {
	m := newPointModel(t, 1, 1)
	photo := recordName{m.users[0], formatKey(1, 0)}
	m.createBase()
	m.putRecord(photo, 10, 1)
	first := m.items[photo]
	for range 4 {
		m.runRebasingRound()
		m.putRecord(photo, 10, 1)
	}
	point, _, _ := m.runRebasingRound()
	point.entries[0].Chain.IsClosed = true
	m.inspectBackups([]modelBackup{point, m.backups[0]}, func(inspection Inspection, ctx context.Context, files repository.Repository) (InspectionResult, error) {
		inspection.FirstBlobRoundID = "999999P"
		return pruneFiles(ctx, inspection, files, func(string) (bool, error) { return false, nil })
	})
	if names := m.listFiles(blobDirectory); len(names) != 1 {
		t.Errorf("blob files = %v, expected only that of the last photo", names)
	}
	m.checkBackup(point)
	m.setItem(first.Kind, photo, first.Record) // A restore brings a deleted blob back under its ID.
	m.requireCompletePoint()
}

func TestBackupTakesADamagedRecordFromAnotherLineageOrARestorePoint(t *testing.T) {
	for _, isInBackup := range []bool{true, false} {
		m := newPointModel(t, 1, 1)
		note := recordName{m.users[0], formatKey(1, 0)}
		m.createBase()
		record := storageapi.Record{Value: []byte("note")}
		record.Attributes.Stamps.Write = storageapi.Stamp{Term: 1, Revision: storageapi.NewRevision(m.logIndex+1, 0)}
		if m.setItem(export.KindRecord, note, record); isInBackup {
			m.createBase()
		} else {
			m.addPoint()
		}
		m.damagedRecords[note] = true
		m.lineage.HistoryID++
		if lostCount := m.createBase().result.LostRecordCount; lostCount != 0 {
			t.Errorf("with the copy in a backup = %t, the next backup lacks %d records, expected none", isInBackup, lostCount)
		}
	}
}

func TestCheckRepairsTheBlobsThatARebaseOrARenameNames(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		m := newPointModel(t, 1, 1)
		photo := recordName{m.users[0], formatKey(1, 0)}
		m.createBase()
		m.putRecord(photo, 10, maxUncheckedChunkCount+1)
		if m.requireCompletePoint(); isRenamed {
			m.createBase()
			m.renameRecord(photo, formatKey(2, 0))
		} else {
			m.lineage.HistoryID++
		}
		m.requireCompletePoint()
		delete(m.files.files, m.listFiles(blobDirectory)[0])
		entry := m.points[len(m.points)-1].entries[0]
		if err := m.getWriter(entry.Range).CheckChain(t.Context(), m.files, entry); !IsDamage(err) {
			t.Fatalf("renamed = %t: error = %v, expected damage", isRenamed, err)
		}
		m.requireCompletePoint()
	}
}
