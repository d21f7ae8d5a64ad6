package layers

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestChecksOfALongChainAreBoundedAndReadEverySegment(t *testing.T) {
	const checkCount = 3
	m := newPointModel(t, 1, 1)
	m.createBase()
	for index := range (checkCount*maxCheckedSegmentBytes)/recentSegmentBytes - checkCount {
		m.putRecord(recordName{m.users[0], formatKey(index, 0)}, recentSegmentBytes)
	}
	entry := testutil.RequireValue(m.writeDeltas())[0]
	segments := new(testutil.RequireValue(NewReader(m.files).readChain(t.Context(), entry))).listRoundSegments()
	for _, segment := range []Segment{segments[0], segments[len(segments)-1]} {
		m.files.files[segment.Name][segment.Offset+segment.SizeBytes/2]++
		writer, errs := &DeltaWriter{}, make([]error, checkCount)
		for index := range errs {
			m.files.readBytes = 0
			if errs[index] = writer.CheckChain(t.Context(), m.files, entry); m.files.readBytes > maxCheckedSegmentBytes+recentSegmentBytes {
				t.Errorf("a check has read %d bytes, expected about %d", m.files.readBytes, maxCheckedSegmentBytes)
			}
		}
		if !slices.ContainsFunc(errs, IsDamage) {
			t.Errorf("errors = %v, expected the damage of %s", errs, segment.Name)
		}
		m.files.files[segment.Name][segment.Offset+segment.SizeBytes/2]--
	}
}

// A task reads few partitions at a time, so the others may begin after its time limit.
func TestDeltaThatBeginsLateDefersNoFewPhotos(t *testing.T) {
	m := newPointModel(t, 1, 10)
	base := m.createBase().entries[0]
	for _, user := range m.users {
		m.putRecord(recordName{user, formatKey(1, 0)}, 10, 3)
	}
	request := DeltaRequest{Base: base, Previous: base, Lineage: m.lineage, LastCreateID: m.lastID, TimeLimit: time.Second, StartedAt: time.Now().Add(-time.Minute)}
	result := testutil.RequireValue(new(DeltaWriter).WriteDelta(t.Context(), modelView{model: m.model}, NewBundler(m.files, "000001P"), request))
	if count := result.Entry.Chain.DeferredObjects; count != 0 {
		t.Errorf("%d objects are deferred, expected none", count)
	}
}

func TestNewLeaderReadsOnlyTheLastDeltaUntilItNeedsAnEarlierBlob(t *testing.T) {
	m := newPointModel(t, 1, 1)
	m.createBase()
	addPhoto := func(index int) { m.putRecord(recordName{m.users[0], formatKey(index+1, 0)}, 10, 1) }
	video := recordName{m.users[0], formatKey(0, 0)}
	m.putRecord(video, 10, maxUncheckedChunkCount+1)
	const deltaCount = 3 * linkedDeltaCount
	for index := range deltaCount {
		addPhoto(index)
		m.addPoint()
	}
	clear(m.writers)
	addPhoto(deltaCount)
	m.files.readBytes = 0
	entries := testutil.RequireValue(m.writeDeltas())
	if maxBytes := 2 * int64(entries[0].Chain.Last.SizeBytes); m.files.readBytes > maxBytes {
		t.Errorf("the first round of a new leader has read %d bytes, expected at most %d", m.files.readBytes, maxBytes)
	}
	m.checkBackup(m.addPoint())
	fileCount := len(m.listFiles(blobDirectory))
	m.renameRecord(video, formatKey(0, 1))
	if m.checkBackup(m.addPoint()); len(m.listFiles(blobDirectory)) != fileCount {
		t.Errorf("%d blob files after a rename, expected %d", len(m.listFiles(blobDirectory)), fileCount)
	}
}

func TestCheckFindsADamagedDeltaThatANewLeaderHasNotRead(t *testing.T) {
	m := newPointModel(t, 1, 1)
	m.createBase()
	for range 3 {
		m.putRecord(m.drawName(), 10)
		m.addPoint()
	}
	delete(m.files.files, m.points[0].entries[0].Chain.Last.Name)
	clear(m.writers)
	entry := testutil.RequireValue(m.writeDeltas())[0]
	if err := m.getWriter(entry.Range).CheckChain(t.Context(), m.files, entry); !IsDamage(err) {
		t.Fatalf("error = %v, expected damage", err)
	}
	m.requireCompletePoint()
}

func TestNewLeaderChecksOnlyAShortChain(t *testing.T) {
	const deltaCount = 3
	m := newPointModel(t, 1, 1)
	m.createBase()
	for range deltaCount {
		m.putRecord(m.drawName(), 10)
		m.addPoint()
	}
	delete(m.files.files, m.points[0].entries[0].Chain.Last.Name)
	for maxCheckedDeltaCount, expectedCount := range map[int]int{deltaCount - 1: 0, deltaCount: 1} {
		writer := &DeltaWriter{}
		writer.PrefetchChain(t.Context(), m.files, m.points[deltaCount-1].entries[0], maxCheckedDeltaCount)
		if names := writer.FindLostBundles(t.Context(), m.files); len(names) != expectedCount {
			t.Errorf("maxCheckedDeltaCount %d: lost bundles = %v, expected %d", maxCheckedDeltaCount, names, expectedCount)
		}
	}
}
