package stampmerge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// The backup of each scenario has the first incarnation up to entry 10, and the returned replica up to entry 20.
var (
	inBackup, beforeLoss, justBeforeLoss = storageapi.NewEntryStamp(0, 1, 5), storageapi.NewEntryStamp(0, 1, 15), storageapi.NewEntryStamp(0, 1, 18)
	afterRestore, longAfterRestore       = storageapi.NewEntryStamp(2, 1, 100), storageapi.NewEntryStamp(2, 1, 101)
	null                                 = storageapi.VersionID{}
	stampNames                           = map[storageapi.Stamp]string{
		inBackup: "backup", beforeLoss: "lost", justBeforeLoss: "last", afterRestore: "new", longAfterRestore: "newest",
	}
)

func newCoverage(vector ...storageapi.Stamp) storageapi.Coverage {
	return storageapi.Coverage{{Spans: allSpans, Vector: vector}}
}

// scenario is two copies that both begin with one version from the backup.
type scenario struct {
	stored, returned testObject
	input            Input
}

func newScenario(id storageapi.VersionID, isVersioned bool) *scenario {
	s := &scenario{stored: testObject{}, returned: testObject{}}
	s.stored.putVersion(id, inBackup, isVersioned)
	s.returned.putVersion(id, inBackup, isVersioned)
	s.input.Stored.Coverage = newCoverage(storageapi.NewEntryStamp(0, 1, 10), storageapi.NewEntryStamp(2, 1, 200))
	s.input.Returned.Coverage = newCoverage(storageapi.NewEntryStamp(0, 1, 20))
	return s
}

// describeMerge returns "unordered", or the names of the merged writes, newest first, and then of the upload's records.
func (s *scenario) describeMerge() string {
	s.input.Stored.Records, s.input.Returned.Records = s.stored.listRecords(), s.returned.listRecords()
	if err := s.stored.mergeAndRepeat(&s.input); errors.Is(err, export.ErrUnordered) {
		return "unordered"
	} else if err != nil {
		return err.Error()
	}
	var names []string
	for index, version := range s.stored.listVersions() {
		stamps := version.Attributes.Stamps
		name := stampNames[stamps.Write]
		if stamps.IsDerived {
			name = "marker"
		} else if !stamps.Tags.IsZero() {
			name += "+" + stampNames[stamps.Tags]
		}
		if version.IsCurrent() != (index == 0) {
			name += "(misplaced)"
		}
		names = append(names, name)
	}
	for _, record := range s.stored.listRecords() {
		if storageapi.IsUploadKey(record.Key) && !record.Deleted {
			names = append(names, fmt.Sprintf("%c", record.Key[storageapi.ObjectIDBytes]))
		}
	}
	return strings.Join(names, " ")
}

func (o testObject) changeStamps(key []byte, change func(*storageapi.Stamps)) {
	record := o[string(key)]
	change(&record.Attributes.Stamps)
	o[string(key)] = record
}

// expireObject is the expiry of an object without versioning.
func (o testObject) expireObject() {
	stamps := o[string(objectID)].Attributes.Stamps
	stamps.IsDerived = true
	o.putTombstone(objectID, stamps)
}

// putExpiryMarker is the expiry of a current version.
func (o testObject) putExpiryMarker(stamp storageapi.Stamp) {
	expired := o[string(objectID)].Attributes.Stamps
	o.putVersion(newVersionID(stamp), stamp, true)
	o.changeStamps(objectID, func(stamps *storageapi.Stamps) {
		*stamps = storageapi.Stamps{Write: expired.GetLastChange(), Restore: stamp, IsDerived: true}
	})
}

func (o testObject) removeLabel() {
	record := o[string(objectID)]
	record.Meta = append([]byte{1}, export.ParseVersion(record).EncryptedSummary...)
	o[string(objectID)] = record
}

// putUploadRecord puts the upload if kind is 'u', and its part if it is 'p'.
func (o testObject) putUploadRecord(kind byte, stamp storageapi.Stamp) []byte {
	key := slices.Concat(objectID, []byte{kind}, objectID)
	o.putRecord(key, storageapi.Record{Meta: fmt.Append([]byte{1}, stamp), Attributes: storageapi.WriteAttributes{Stamps: storageapi.Stamps{Write: stamp}}})
	return key
}

type scenarioCase struct {
	change   func(s *scenario)
	expected string
}

func runScenarios(t *testing.T, id storageapi.VersionID, cases map[string]scenarioCase) {
	for name, c := range cases {
		s := newScenario(id, !id.IsNull())
		c.change(s)
		if actual := s.describeMerge(); actual != c.expected {
			t.Errorf("%s: merged versions = %q, expected %q", name, actual, c.expected)
		}
	}
}

func markRestored(stamps *storageapi.Stamps) { stamps.Restore = afterRestore }

func TestMergeWithoutVersioning(t *testing.T) {
	runScenarios(t, null, map[string]scenarioCase{
		"purged deletion":        {func(s *scenario) { clear(s.returned) }, ""},
		"deletion in the backup": {func(s *scenario) { clear(s.stored) }, ""},
		"tags on both sides":     {func(s *scenario) { s.returned.tagVersion(null, beforeLoss); s.stored.tagVersion(null, afterRestore) }, "backup+new"},
		"tags after an overwrite": {func(s *scenario) {
			s.returned.putVersion(null, beforeLoss, false)
			s.stored.tagVersion(null, afterRestore)
		}, "unordered"},
		"tags after a deletion": {func(s *scenario) { clear(s.returned); s.stored.tagVersion(null, afterRestore) }, "unordered"},

		"expiry in the partition":        {func(s *scenario) { s.stored.expireObject() }, ""},
		"expiry in the replica":          {func(s *scenario) { s.returned.expireObject() }, "backup"},
		"expiry that missed the tags":    {func(s *scenario) { s.returned.tagVersion(null, beforeLoss); s.stored.expireObject() }, "backup+lost"},
		"expiry that missed a write":     {func(s *scenario) { s.returned.putVersion(null, beforeLoss, false); s.stored.expireObject() }, "lost"},
		"expiry after the replica's tag": {func(s *scenario) { s.returned.tagVersion(null, beforeLoss); s.returned.expireObject() }, ""},
		"expiry of a later write": {func(s *scenario) {
			s.returned.putVersion(null, beforeLoss, false)
			s.stored.putVersion(null, afterRestore, false)
			s.stored.expireObject()
		}, ""},

		"restore that missed a deletion": {func(s *scenario) { s.returned.deleteObject(beforeLoss); s.stored.changeStamps(objectID, markRestored) }, ""},
		"restore after a deletion": {func(s *scenario) {
			s.returned.deleteObject(storageapi.NewEntryStamp(0, 1, 8))
			s.stored.changeStamps(objectID, markRestored)
		}, "backup"},
		"restore after a purged deletion": {func(s *scenario) { clear(s.returned); s.stored.changeStamps(objectID, markRestored) }, "backup"},
		"write after a deletion that a restore missed": {func(s *scenario) {
			s.returned.deleteObject(beforeLoss)
			s.stored.changeStamps(objectID, markRestored)
			s.describeMerge()
			s.returned.putVersion(null, justBeforeLoss, false)
		}, "last"},
		"restore of an older write": {func(s *scenario) {
			s.returned.putVersion(null, beforeLoss, false)
			s.stored.changeStamps(objectID, markRestored)
		}, "lost"},
		"deletion without a marker above a returned version": {func(s *scenario) {
			s.returned.putVersion(newVersionID(beforeLoss), beforeLoss, true)
			s.stored.deleteObject(afterRestore)
		}, "unordered"},
		"write that sorts before a returned version": {func(s *scenario) {
			s.returned.putVersion(newVersionID(beforeLoss), beforeLoss, true)
			s.stored.putVersion(null, afterRestore, false)
		}, "unordered"},

		"noncurrent write that sorts before a returned version": {func(s *scenario) {
			s.returned.putVersion(newVersionID(beforeLoss), beforeLoss, true)
			s.stored.putVersion(null, afterRestore, false)
			s.stored.putVersion(newVersionID(longAfterRestore), longAfterRestore, true)
		}, "unordered"},

		"write that a purged tombstone may have deleted": {func(s *scenario) {
			clear(s.stored)
			s.returned.putVersion(null, beforeLoss, false)
			s.input.Stored.Coverage[0].PurgedIncarnation = 2
		}, "unordered"},
		"replica that has all of a damaged backup": {func(s *scenario) {
			clear(s.stored)
			s.input.Stored.Coverage = newCoverage(storageapi.NewEntryStamp(0, 1, 10)).MarkInexact(allSpans)
		}, "backup"},
		"replica that is older than a damaged backup": {func(s *scenario) {
			clear(s.stored)
			s.input.Stored.Coverage = newCoverage(storageapi.NewEntryStamp(0, 1, 30)).MarkInexact(allSpans)
		}, "unordered"},
	})
}

func TestDeletionOfADeposedLeaderYieldsOnlyToAMajority(t *testing.T) {
	change := func(s *scenario) {
		uncommitted := storageapi.NewEntryStamp(0, 1, 21)
		s.stored.deleteObject(uncommitted)
		s.input.Stored.Coverage = newCoverage(uncommitted)
	}
	runScenarios(t, null, map[string]scenarioCase{
		"one replica":   {change, ""},
		"the same term": {func(s *scenario) { change(s); s.input.CommittedTerm.Term = 1 }, ""},
		"a later term":  {func(s *scenario) { change(s); s.input.CommittedTerm.Term = 2 }, "backup"},
	})
}

func TestMergeWithVersioning(t *testing.T) {
	oldID, lostID, newID := newVersionID(inBackup), newVersionID(beforeLoss), newVersionID(afterRestore)
	runScenarios(t, oldID, map[string]scenarioCase{
		"writes on both sides": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.stored.putVersion(newID, afterRestore, true)
		}, "new lost backup"},
		"purged deletion below a write": {func(s *scenario) { clear(s.returned); s.stored.putVersion(newID, afterRestore, true) }, "new"},
		"marker in the partition":       {func(s *scenario) { s.stored.putExpiryMarker(afterRestore) }, "marker backup"},
		"marker in the replica":         {func(s *scenario) { s.returned.putExpiryMarker(beforeLoss) }, "backup"},
		"marker that missed a write": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.stored.putExpiryMarker(afterRestore)
		}, "lost backup"},
		"marker that missed the tags": {func(s *scenario) { s.returned.tagVersion(oldID, beforeLoss); s.stored.putExpiryMarker(afterRestore) }, "backup+lost"},
		"marker above a returned version": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.returned.putExpiryMarker(justBeforeLoss)
		}, "marker lost backup"},
		"noncurrent marker above a returned version": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.stored.putExpiryMarker(afterRestore)
			s.stored.putVersion(newVersionID(longAfterRestore), longAfterRestore, true)
		}, "newest marker lost backup"},
		"restore with overwrite": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.stored.changeStamps(objectID, func(stamps *storageapi.Stamps) { stamps.Write = afterRestore })
			s.stored.putTombstone(storageapi.NewNoncurrentKey(objectID, export.OverwriteMarkerID), storageapi.Stamps{Write: afterRestore})
		}, "new"},

		"upload that the replica completed": {func(s *scenario) {
			s.stored.putUploadRecord('u', inBackup)
			s.stored.putUploadRecord('p', afterRestore)
			s.returned.putVersion(lostID, beforeLoss, true)
		}, "lost backup"},
		"upload that only the replica has": {func(s *scenario) {
			s.returned.putUploadRecord('u', beforeLoss)
			s.returned.putUploadRecord('p', justBeforeLoss)
		}, "backup p u"},
		"part of an aborted upload": {func(s *scenario) {
			s.stored.putTombstone(s.returned.putUploadRecord('u', inBackup), storageapi.Stamps{Write: afterRestore})
			s.returned.putUploadRecord('p', beforeLoss)
		}, "backup"},

		"version without a label below a later write": {func(s *scenario) { s.returned.removeLabel(); s.stored.putVersion(newID, afterRestore, true) }, "new backup"},
		"version without a label below a returned write": {func(s *scenario) {
			s.stored.removeLabel()
			s.returned.putVersion(lostID, beforeLoss, true)
		}, "lost backup"},
		"returned write without a label, and a later deletion": {func(s *scenario) {
			s.returned.putVersion(lostID, beforeLoss, true)
			s.returned.removeLabel()
			s.stored.deleteVersion(lostID, afterRestore)
		}, "unordered"},
		"later change without a term": {func(s *scenario) {
			s.returned.deleteVersion(oldID, beforeLoss)
			s.stored.changeStamps(objectID, func(stamps *storageapi.Stamps) { stamps.Write = storageapi.NewEntryStamp(2, 0, 100) })
		}, "unordered"},
		"version that an earlier release moved, and the replica lacks": {func(s *scenario) {
			clear(s.returned)
			s.stored.putVersion(newID, afterRestore, true)
			s.stored.changeStamps(storageapi.NewNoncurrentKey(objectID, oldID), func(stamps *storageapi.Stamps) { stamps.Write = storageapi.NewEntryStamp(2, 0, 100) })
			s.input.MayLackDeletions = true
		}, "unordered"},
	})
}

func TestConfigIsReplacedOnlyByASuccessor(t *testing.T) {
	newCopy := func(coverage storageapi.Coverage, write storageapi.Stamp) *Copy {
		config := &Copy{Coverage: coverage}
		if !write.IsZero() {
			config.Records = []storageapi.Record{{Attributes: storageapi.WriteAttributes{Stamps: storageapi.Stamps{Write: write}}}}
		}
		return config
	}
	input := newScenario(null, false).input
	for _, c := range []struct {
		stored, returned storageapi.Stamp
		isNewer          bool
		expectedErr      error
	}{
		{storageapi.Stamp{}, beforeLoss, true, nil},
		{inBackup, beforeLoss, true, nil},
		{beforeLoss, beforeLoss, false, nil},
		{afterRestore, inBackup, false, nil},
		{afterRestore, beforeLoss, false, export.ErrUnordered},
	} {
		isNewer, err := IsConfigNewer(newCopy(input.Stored.Coverage, c.stored), newCopy(input.Returned.Coverage, c.returned))
		if isNewer != c.isNewer || !errors.Is(err, c.expectedErr) {
			t.Errorf("%+v: isNewer = %v, error = %v", c, isNewer, err)
		}
	}
}

// The partition still has the version from its backup, and a lost incarnation has removed it and then restored it.
func TestLaggingReplicaDropsNoVersionThatAMergedOneHadRestored(t *testing.T) {
	write, removal, restore := storageapi.NewEntryStamp(0, 1, 1), storageapi.NewEntryStamp(1, 1, 1), storageapi.NewEntryStamp(1, 1, 2)
	newCopy := func(object testObject, vector ...storageapi.Stamp) Copy {
		return Copy{Records: object.listRecords(), Coverage: storageapi.Coverage{{Spans: allSpans, Vector: vector}}}
	}
	stored, newest, lagging := testObject{}, testObject{}, testObject{}
	stored.putVersion(newVersionID(write), write, true)
	restored := stored[string(objectID)]
	restored.Attributes.Stamps.Restore = restore
	newest.putRecord(objectID, restored)
	if err := stored.mergeAndRepeat(&Input{Stored: newCopy(stored, write), Returned: newCopy(newest, write, restore)}); err != nil {
		t.Fatal(err)
	}
	err := stored.mergeAndRepeat(&Input{Stored: newCopy(stored, write, restore), Returned: newCopy(lagging, write, removal)})
	if err != nil || len(stored.listVersions()) != 1 {
		t.Errorf("versions = %v with error %v, expected the restored one", stored.listVersions(), err)
	}
}
