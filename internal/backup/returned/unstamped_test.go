package returned

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

func newLegacyCoverage(term, index uint64, isCommitted bool) storageapi.Coverage {
	return storageapi.NewLegacyCoverage(wire.Range{}, storageapi.NewEntryStamp(0, term, index), isCommitted, 0)
}

// newUpgradedCoverage is that of a log whose first stamped entry has term and follows index.
func newUpgradedCoverage(term, index uint64, isCommitted bool) storageapi.Coverage {
	coverage := newLegacyCoverage(term, index, isCommitted)
	coverage[0].Vector = append(coverage[0].Vector, storageapi.NewEntryStamp(0, term, index+100))
	return coverage
}

func TestStampsWithoutATermOrderOnlyLogsWithACommonPrefix(t *testing.T) {
	backup, survivor := newLegacyCoverage(3, 50, true), newLegacyCoverage(3, 50, false)
	for name, c := range map[string]struct {
		stored, returned   storageapi.Coverage
		isNewestOfMajority bool
		expected           order
	}{
		"replica after the backup":          {backup, newLegacyCoverage(4, 60, false), false, orderByStamps},
		"upgraded replica after the backup": {backup, newUpgradedCoverage(4, 60, false), false, orderByStamps},
		"replica before the backup":         {backup, newLegacyCoverage(2, 40, false), false, orderSuperseded},
		"replica before a damaged backup":   {backup.MarkInexact(storageapi.NewRangeSpans(wire.Range{})), newLegacyCoverage(2, 40, false), false, orderUnknown},
		"deposed leader with a longer log":  {backup, newLegacyCoverage(2, 60, false), true, orderUnknown},
		"survivor of the same term":         {survivor, newLegacyCoverage(3, 60, false), false, orderByStamps},
		"survivor of an earlier term":       {survivor, newLegacyCoverage(4, 60, false), true, orderUnknown},
		"upgraded survivor and replica":     {newUpgradedCoverage(3, 50, false), newUpgradedCoverage(3, 50, false), false, orderByStamps},
		"stamped entries seen as unstamped": {backup, newUpgradedCoverage(3, 40, false), false, orderUnknown},
		"backup of 0.4.0, one replica":      {newLegacyCoverage(0, 50, true), newLegacyCoverage(4, 60, false), false, orderByLowerBound},
		"backup of 0.4.0, a majority":       {newLegacyCoverage(0, 50, true), newLegacyCoverage(4, 60, false), true, orderByStamps},
	} {
		merge := Merge{IsNewestOfMajority: c.isNewestOfMajority}
		if actual := merge.compareCoverages(c.stored, c.returned); actual != c.expected {
			t.Errorf("%s: order = %d, expected %d", name, actual, c.expected)
		}
	}
}

// A restore may join the ranges of partitions that had split, whose logs say nothing about each other.
func TestPrefixesOfDisjointRangesAreNotCompared(t *testing.T) {
	var joined storageapi.Coverage
	for index, last := range []storageapi.Stamp{storageapi.NewEntryStamp(0, 3, 50), storageapi.NewEntryStamp(0, 4, 70)} {
		part := storageapi.NewLegacyCoverage(wire.GetInitialRange(wire.PartitionID(index), 2), last, true, 0)
		part[0].Vector = append(part[0].Vector, storageapi.NewEntryStamp(0, last.Term, 100))
		joined = append(joined, part...)
	}
	if actual := new(Merge).compareCoverages(joined, joined); actual != orderByStamps {
		t.Errorf("order = %d, expected %d", actual, orderByStamps)
	}
}

func TestWeakerOrderAddsAtMostAnAbsentObject(t *testing.T) {
	newRecords := func(index uint64, isDeleted bool) []storageapi.Record {
		record := storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Deleted: isDeleted, Meta: []byte{0x80, byte(index)}}
		record.Attributes.Stamps.Write = storageapi.NewEntryStamp(0, 0, index)
		return []storageapi.Record{record}
	}
	older, newer := newRecords(10, false), newRecords(55, false)
	for name, c := range map[string]struct {
		order       order
		stored      []storageapi.Record
		changeCount int
		expectedErr error
	}{
		"lower bound, absent":    {orderByLowerBound, nil, 1, nil},
		"lower bound, existing":  {orderByLowerBound, older, 0, export.ErrUnordered},
		"only absent, absent":    {orderOnlyAbsent, nil, 1, nil},
		"only absent, tombstone": {orderOnlyAbsent, newRecords(10, true), 0, export.ErrUnordered},
		"superseded":             {orderSuperseded, older, 0, nil},
		"unknown, absent":        {orderUnknown, nil, 0, export.ErrUnordered},
		"unknown, identical":     {orderUnknown, newer, 0, nil},
	} {
		result, err := new(Merge).mergeInOrder(c.order, &stampmerge.Input{
			Stored:   stampmerge.Copy{Records: c.stored, Coverage: newLegacyCoverage(0, 50, true)},
			Returned: stampmerge.Copy{Records: newer, Coverage: newLegacyCoverage(4, 60, false)},
		})
		if len(result.Changes) != c.changeCount || !errors.Is(err, c.expectedErr) {
			t.Errorf("%s: %d changes and error %v, expected %d and %v", name, len(result.Changes), err, c.changeCount, c.expectedErr)
		}
	}
}
