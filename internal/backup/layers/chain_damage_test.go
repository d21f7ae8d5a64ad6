package layers

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// addChangedPoint adds a restore point that has some random changes, and then writes the rollups that are due.
func (m *pointModel) addChangedPoint() modelBackup {
	for range 1 + m.random.IntN(6) {
		switch name, step := m.drawName(), m.random.IntN(10); {
		case step < 5:
			m.putRecord(name, 1+m.random.IntN(300))
		case step < 7:
			m.putRecord(name, 10, uint32(1+m.random.IntN(3)))
		case step < 9:
			m.deleteRecord(name)
		default:
			m.renameRecord(name, m.drawName().key)
		}
	}
	// addPoint would fail on a chain that is damaged. Without a time limit no user is deferred.
	point := modelBackup{entries: testutil.RequireValue(m.writeDeltas()), contents: m.describeContents()}
	m.points = append(m.points, point)
	for _, entry := range m.dueRollups {
		// A rollup that finds damage fails, and makes the next delta start from the base.
		if err := m.getWriter(entry.Range).WriteRollup(m.t.Context(), m.files, modelView{model: m.model}, entry); !errors.Is(err, wire.ErrCorrupt) {
			testutil.RequireNoError(m.t, err)
		}
	}
	return point
}

// checkDamagedPoint requires that a restore of point fails, or imports no outdated record and reports each user who lacks one.
func (m *pointModel) checkDamagedPoint(point modelBackup) (isRefused, isIncomplete bool) {
	m.t.Helper()
	for _, entry := range point.entries {
		if _, err := NewReader(m.files).ReadRestorableIndex(m.t.Context(), entry); errors.Is(err, wire.ErrCorrupt) {
			return true, false
		}
	}
	restored, result := m.restoreBackup(point, wire.Range{}, 0)
	for name, content := range restored {
		if content != point.contents[name] {
			m.t.Fatalf("the restore has imported an outdated or deleted record %q of user %x", name.key, name.user)
		}
	}
	for name := range point.contents {
		isReported := slices.ContainsFunc(result.IncompleteRanges, func(users wire.Range) bool { return users.Contains(name.user) })
		if _, exists := restored[name]; !exists && !isReported {
			m.t.Fatalf("the restore lacks record %q of user %x, who is not in the incomplete ranges %v", name.key, name.user, result.IncompleteRanges)
		}
	}
	return false, len(result.IncompleteRanges) > 0
}

// Each seed damages one file of a delta or a rollup at a time, and keeps the last damage while rounds continue until the next backup.
func TestDamagedDeltaOrRollupRestoresNoWrongRecord(t *testing.T) {
	var refusedCount, incompleteCount, rollupCount int
	for seed := range uint64(3) {
		m := newPointModel(t, seed, 4)
		m.chunkBytes = 20
		m.putRecord(m.drawName(), 10)
		m.createBase()
		for range 16 {
			m.addChangedPoint()
		}
		lastPoint := m.points[len(m.points)-1]
		rollupCount += len(testutil.RequireValue(NewReader(m.files).readChain(t.Context(), lastPoint.entries[0])).rollups)
		intactFiles, names := maps.Clone(m.files.files), slices.Sorted(slices.Values(m.listFiles("P")))
		var name string
		for range 60 {
			m.files.files = maps.Clone(intactFiles)
			name = names[m.random.IntN(len(names))]
			content := bytes.Clone(intactFiles[name])
			switch offset := m.random.IntN(len(content)); m.random.IntN(5) {
			case 0:
				delete(m.files.files, name)
			case 1:
				m.files.files[name] = content[:offset]
			default:
				content[offset]++
				m.files.files[name] = content
			}
			for _, point := range []modelBackup{lastPoint, m.points[m.random.IntN(len(m.points))]} {
				if isRefused, isIncomplete := m.checkDamagedPoint(point); isRefused {
					refusedCount++
				} else if isIncomplete {
					incompleteCount++
				}
			}
		}
		for range 8 {
			m.checkDamagedPoint(m.addChangedPoint())
		}
		// A backup takes over a blob file without reading it, so only a verification finds that damage.
		if base := m.createBase(); !strings.HasPrefix(name, blobDirectory) {
			m.checkBackup(base)
			m.checkBackup(m.addChangedPoint())
		}
	}
	if refusedCount == 0 || incompleteCount == 0 || rollupCount == 0 {
		t.Errorf("%d refused restores, %d incomplete ones and %d rollups, expected some of each", refusedCount, incompleteCount, rollupCount)
	}
}
