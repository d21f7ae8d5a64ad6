package stampmerge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// The model mixes incarnations, lagging replicas, deposed leaders, purges, interrupted merges, merge orders,
// restores of absent objects, forced discards and writes before versioning was enabled.
// Its oracle replays, in stamp order, every request that any of the merged states has applied.

const objectCount = 3

// request is a client's request. The first object is in a bucket without versioning.
type request struct {
	kind  requestKind
	stamp storageapi.Stamp
	// id is the version that is written, tagged or deleted, and target the write that is tagged.
	id     storageapi.VersionID
	target storageapi.Stamp
	// precedesVersioning marks the write of a null version that sorts below all others.
	precedesVersioning bool
	// isRestore marks the write with which a restore undoes the deletion that has the same stamp.
	isRestore bool
}

type requestKind int

const (
	requestPut requestKind = iota
	requestDelete
	requestTag
)

type modelObject struct {
	testObject
	// requests is read only by the oracle.
	requests map[request]bool
	// isUnordered means that a merge has left the object, which the oracle cannot predict afterwards.
	isUnordered bool
	// lostRequests holds what only a discarded replica had, if that changed the object. Its deletions may or may not apply.
	lostRequests []request
	// staysDeleted holds the writes that the object lacked when a replica that had removed them was discarded.
	staysDeleted []storageapi.Stamp
}

type modelState struct {
	objects [objectCount]modelObject
	// vector covers the state's own log, and inherited its first contents and its merges.
	vector            storageapi.Vector
	inherited         storageapi.Coverage
	purgedIncarnation uint64
	// unfinished holds the replicas whose merge was interrupted. An operator repeats those.
	unfinished []*modelState
}

// modelVariant breaks one part of the design, which the model must notice.
type modelVariant struct{ omitsCoverage, coversEarlierTerms, hidesPurges, stampsEachRestore, ignoresTombstones, forgetsDiscards bool }

type model struct {
	modelVariant
	random *rand.Rand
	// knownIDs holds the versions that any incarnation has written.
	knownIDs    [objectCount][]storageapi.VersionID
	uncommitted map[request]bool
	failure     error
}

func (s *modelState) clone() *modelState {
	cloned := *s
	for index, object := range s.objects {
		cloned.objects[index].testObject, cloned.objects[index].requests = maps.Clone(object.testObject), maps.Clone(object.requests)
	}
	cloned.vector = slices.Clone(s.vector)
	return &cloned
}

func newModelState() *modelState {
	s := &modelState{}
	for index := range s.objects {
		s.objects[index] = modelObject{testObject: testObject{}, requests: map[request]bool{}}
	}
	return s
}

func getObjectSpan(objectIndex int) storageapi.Span {
	return storageapi.NewPrefixSpan([16]byte{byte(objectIndex)}, nil)
}

func (m *model) getCoverage(s *modelState) storageapi.Coverage {
	vector := s.vector
	if m.coversEarlierTerms && len(vector) > 0 {
		last := vector[len(vector)-1]
		vector = nil
		for term := range last.Term {
			vector = append(vector, storageapi.NewEntryStamp(last.Incarnation, term, 100))
		}
		vector = append(vector, last)
	}
	if m.omitsCoverage {
		return nil
	}
	return s.inherited.Join(storageapi.Coverage{{Spans: allSpans, Vector: vector, PurgedIncarnation: s.purgedIncarnation}})
}

func (s *modelState) recordEntry(stamp storageapi.Stamp) {
	if last := len(s.vector) - 1; last >= 0 && s.vector[last].Term == stamp.Term {
		s.vector = s.vector[:last]
	}
	s.vector = append(s.vector, stamp)
}

// sendRequest applies a random request at stamp.
func (m *model) sendRequest(s *modelState, stamp storageapi.Stamp) request {
	s.recordEntry(stamp)
	objectIndex, r := m.random.IntN(objectCount), request{stamp: stamp}
	object, isVersioned := s.objects[objectIndex], objectIndex > 0
	versions := object.listVersions()
	switch choice := m.random.Float64(); {
	case choice < 0.5:
		if isVersioned && choice < 0.3 {
			r.id = newVersionID(stamp)
		}
		r.precedesVersioning = isVersioned && choice > 0.42 && !slices.ContainsFunc(versions, func(v export.Version) bool { return !v.Label.ID.IsNull() })
		object.putVersion(r.id, stamp, isVersioned && !r.precedesVersioning)
		m.knownIDs[objectIndex] = append(m.knownIDs[objectIndex], r.id)
	case choice < 0.85 || len(versions) == 0:
		r.kind, r.id = requestDelete, pickElement(m.random, append(m.knownIDs[objectIndex], storageapi.VersionID{}))
		if isVersioned {
			object.deleteVersion(r.id, stamp)
		} else {
			object.deleteObject(stamp)
		}
	default:
		tagged := pickElement(m.random, versions)
		r.kind, r.id, r.target = requestTag, tagged.Label.ID, tagged.Attributes.Stamps.Write
		object.tagVersion(r.id, stamp)
	}
	object.requests[r] = true
	return r
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// restoreAbsentObjects adds from backup the objects that s lacks. It skips an object if the last request that s has
// seen for one of its versions is anything but a deletion in this incarnation, or if s has purged tombstones.
func (m *model) restoreAbsentObjects(s, backup *modelState, stamp storageapi.Stamp) {
	s.recordEntry(stamp)
	for index := range s.objects {
		object, source := &s.objects[index], &backup.objects[index]
		lastRequests, isSkipped := map[storageapi.VersionID]request{}, object.isUnordered || source.isUnordered
		for _, r := range object.listRequests() {
			lastRequests[r.id] = r
		}
		for _, version := range source.listVersions() {
			last, isKnown := lastRequests[version.Label.ID]
			isDeleted := last.kind == requestDelete && last.stamp.Incarnation == stamp.Incarnation && s.purgedIncarnation == 0
			isSkipped = isSkipped || isKnown && (!isDeleted || version.Attributes.Stamps.Write.Incarnation == stamp.Incarnation)
		}
		if isSkipped || len(object.listVersions()) > 0 {
			continue
		}
		tombstones := object.listRecords()
		for _, version := range source.listVersions() {
			stamps := &version.Attributes.Stamps
			if deletion, isDeleted := lastRequests[version.Label.ID]; isDeleted {
				object.requests[request{stamp: deletion.stamp, id: deletion.id, isRestore: true}] = true
			}
			object.copyRequests(source, *stamps)
			if !m.ignoresTombstones {
				*stamps = export.GetRestoredStamps(version.Record, tombstones)
			}
			stamps.MarkRestored(stamp, m.getCoverage(s).SelectAddress(getObjectSpan(index).First))
			if m.stampsEachRestore {
				stamps.Restore = stamp
			}
			object.putRecord(version.Key, version.Record)
		}
	}
}

// copyRequests adds the requests of source that have written and tagged the version with stamps.
func (o *modelObject) copyRequests(source *modelObject, stamps storageapi.Stamps) {
	for r := range source.requests {
		if r.stamp == stamps.Write || r.stamp == stamps.Tags {
			o.requests[r] = true
		}
	}
}

// listRequests returns the requests in the order of their replay.
func (o *modelObject) listRequests() []request {
	// A restored write has a lower kind than the deletion that it follows.
	return slices.SortedFunc(maps.Keys(o.requests), func(left, right request) int {
		return cmp.Or(left.stamp.Compare(right.stamp), cmp.Compare(right.kind, left.kind))
	})
}

func (o *modelObject) hasRequest(isMatch func(request) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(o.requests)), isMatch)
}

func (o *modelObject) hasWrite(write storageapi.Stamp) bool {
	return slices.ContainsFunc(o.listVersions(), func(v export.Version) bool { return v.Attributes.Stamps.Write == write })
}

func (m *model) newInput(s, replica *modelState, objectIndex int) Input {
	address := getObjectSpan(objectIndex).First
	return Input{
		Stored:   Copy{Records: s.objects[objectIndex].listRecords(), Coverage: m.getCoverage(s).SelectAddress(address)},
		Returned: Copy{Records: replica.objects[objectIndex].listRecords(), Coverage: m.getCoverage(replica).SelectAddress(address)},
	}
}

// discardReplica is a forced discard. It is the last one of a run.
func (m *model) discardReplica(s, replica *modelState) {
	var unmerged []storageapi.Span
	for index := range s.objects {
		stored, returned, input := &s.objects[index], &replica.objects[index], m.newInput(s, replica, index)
		for r := range returned.requests {
			_, hasID := stored.findVersion(r.id) // A restore can have given the same version another stamp.
			isStored := stored.hasWrite(r.stamp) || hasID && !r.id.IsNull()
			if r.kind == requestPut && !returned.isUnordered && !returned.hasWrite(r.stamp) && !isStored && input.Returned.Coverage.Covers(r.stamp) {
				stored.staysDeleted = append(slices.Clip(stored.staysDeleted), r.stamp)
			}
		}
		stored.isUnordered = stored.isUnordered || returned.isUnordered
		var result Result
		var err error
		if len(input.Stored.Records)+len(input.Returned.Records) > 0 {
			result, err = MergeObject(&input)
		}
		if err != nil || len(result.Changes) > 0 {
			stored.lostRequests, unmerged = slices.Collect(maps.Keys(returned.requests)), append(unmerged, getObjectSpan(index))
		} else {
			maps.Copy(stored.requests, returned.requests)
		}
		for _, tombstone := range result.Tombstones {
			stored.putRecord(tombstone.Key, tombstone)
		}
	}
	s.unfinished = slices.Concat(s.unfinished, replica.unfinished)
	s.inherited = s.inherited.Join(SelectMergedCoverage(m.getCoverage(replica), storageapi.JoinSpans(unmerged...), !m.forgetsDiscards))
}

// mergeReplica commits the coverage of replica unless isInterrupted, and then merges only some objects.
func (m *model) mergeReplica(s, replica *modelState, isInterrupted bool) {
	var left []storageapi.Span
	for index := range s.objects {
		stored, returned, input := &s.objects[index], &replica.objects[index], m.newInput(s, replica, index)
		if isInterrupted && m.random.IntN(2) == 0 {
			continue
		}
		maps.Copy(stored.requests, returned.requests)
		err := stored.mergeAndRepeat(&input)
		if stored.isUnordered = stored.isUnordered || returned.isUnordered; errors.Is(err, export.ErrUnordered) {
			hasPurged := max(input.Stored.Coverage.GetPurgedIncarnation(), input.Returned.Coverage.GetPurgedIncarnation()) > 0
			hasConflict := stored.hasRequest(func(r request) bool { return r.kind == requestTag || r.precedesVersioning || r.isRestore })
			if !hasPurged && !hasConflict && !stored.isUnordered && len(stored.lostRequests) == 0 {
				m.failure = fmt.Errorf("object %d is unordered without a tag, a purge, a discard, an undone deletion or a write before versioning", index)
			}
			stored.isUnordered, left = true, append(left, getObjectSpan(index))
		} else if err != nil {
			m.failure = err
		}
	}
	s.unfinished = slices.Concat(s.unfinished, replica.unfinished)
	if isInterrupted {
		s.unfinished = append(s.unfinished, replica)
	} else {
		s.inherited = s.inherited.Join(SelectMergedCoverage(m.getCoverage(replica), storageapi.JoinSpans(left...), false))
	}
}

func (m *model) purgeTombstones(s *modelState, incarnation uint64) {
	for _, object := range s.objects {
		maps.DeleteFunc(object.testObject, func(_ string, record storageapi.Record) bool { return record.Deleted })
	}
	if !m.hidesPurges {
		s.purgedIncarnation = incarnation
	}
}

// runIncarnations returns the last state, after the merge of some returned replicas.
func (m *model) runIncarnations() *modelState {
	state, backups := newModelState(), []*modelState{newModelState()}
	var returned []*modelState
	incarnationCount := uint64(2 + m.random.IntN(3))
	for incarnation := range incarnationCount {
		term, isLast, earlierCount := uint64(1), incarnation == incarnationCount-1, len(returned)
		for index := range uint64(2 + m.random.IntN(13)) {
			if incarnation > 0 && index < 4 && m.random.IntN(4) == 0 {
				m.restoreAbsentObjects(state, pickElement(m.random, backups), storageapi.NewEntryStamp(incarnation, term, index+1))
				continue
			}
			before := state.clone()
			m.sendRequest(state, storageapi.NewEntryStamp(incarnation, term, index+1))
			switch event := m.random.Float64(); {
			case event < 0.2 && !isLast: // A deposed leader, which may lack an entry that commits later (Raft, figure 8).
				deposed := pickElement(m.random, []*modelState{before, state}).clone()
				m.uncommitted[m.sendRequest(deposed, storageapi.NewEntryStamp(incarnation, term+1, index+2))] = true
				returned, term = append(returned, deposed), term+2
			case event < 0.4 && !isLast:
				returned = append(returned, state.clone())
			case event < 0.55:
				backups = append(backups, state.clone())
			case event < 0.7 && (incarnation == 0 || event < 0.57 || m.hidesPurges):
				m.purgeTombstones(state, incarnation)
			case event < 0.85 && earlierCount > 0:
				m.mergeReplica(state, pickElement(m.random, returned[:earlierCount]), event > 0.8)
			}
		}
		if !isLast {
			returned = append(returned, state)
			// The next incarnation is a restore, or a recovery from a survivor.
			source := pickElement(m.random, slices.Concat(backups, returned[max(len(returned)-2, 0):]))
			state = source.clone()
			state.vector, state.inherited, state.purgedIncarnation = nil, m.getCoverage(source), 0
		}
	}
	if last := len(returned) - 1; last > 0 && m.random.IntN(3) == 0 {
		m.discardReplica(state, returned[last])
		returned = returned[:last]
	}
	m.random.Shuffle(len(returned), func(left, right int) { returned[left], returned[right] = returned[right], returned[left] })
	for _, replica := range returned[:1+m.random.IntN(len(returned))] {
		m.mergeReplica(state, replica, false)
	}
	for _, replica := range state.unfinished {
		m.mergeReplica(state, replica, false)
	}
	return state
}

// checkObject compares object with the replay of its requests. It ignores the versions that an uncommitted request has touched.
func (m *model) checkObject(object *modelObject) error {
	expected, actual := map[storageapi.VersionID]storageapi.Stamps{}, map[storageapi.VersionID]storageapi.Stamps{}
	var uncertainIDs []storageapi.VersionID
	for _, r := range object.listRequests() {
		if m.uncommitted[r] {
			uncertainIDs = append(uncertainIDs, r.id)
		}
		switch {
		case r.kind == requestPut:
			expected[r.id] = storageapi.Stamps{Write: r.stamp}
		case r.kind == requestDelete:
			delete(expected, r.id)
		case expected[r.id].Write == r.target, !r.id.IsNull() && !expected[r.id].Write.IsZero(): // A restore keeps the ID.
			expected[r.id] = storageapi.Stamps{Write: expected[r.id].Write, Tags: r.stamp}
		}
	}
	versions := object.listVersions()
	for index, version := range versions {
		stamps := storageapi.Stamps{Write: version.Attributes.Stamps.Write, Tags: version.Attributes.Stamps.Tags}
		if actual[version.Label.ID] = stamps; version.IsCurrent() != (index == 0) {
			return fmt.Errorf("version %d from the newest has key %x", index, version.Key)
		} else if index > 0 && !object.requests[request{stamp: stamps.Write, id: version.Label.ID, isRestore: true}] && stamps.Write.IsAfter(versions[index-1].Attributes.Stamps.Write) {
			return fmt.Errorf("version %d from the newest was written after the one above it", index)
		}
	}
	for _, lost := range object.lostRequests {
		if _, exists := actual[lost.id]; !exists && lost.kind != requestTag && lost.stamp.IsAfter(expected[lost.id].Write) {
			delete(expected, lost.id)
		}
	}
	for _, id := range uncertainIDs {
		delete(expected, id)
		delete(actual, id)
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("versions = %v, expected %v", actual, expected)
	}
	return nil
}

// runModel returns the failures by seed, and the number of objects that a merge has left.
func runModel(variant modelVariant, seedCount uint64) (failures map[uint64]error, unorderedCount int) {
	failures = map[uint64]error{}
	for seed := range seedCount {
		m := model{modelVariant: variant, random: rand.New(rand.NewPCG(seed, 0)), uncommitted: map[request]bool{}}
		state := m.runIncarnations()
		for index := range state.objects {
			if object := &state.objects[index]; slices.ContainsFunc(object.staysDeleted, object.hasWrite) {
				m.failure = fmt.Errorf("object %d has a version that a discarded replica had removed", index)
			} else if object.isUnordered {
				unorderedCount++
			} else {
				m.failure = errors.Join(m.failure, m.checkObject(&state.objects[index]))
			}
		}
		if m.failure != nil {
			failures[seed] = m.failure
		}
	}
	return failures, unorderedCount
}

func TestMergeInAnyOrderEqualsTheReplay(t *testing.T) {
	t.Parallel()
	const seedCount = 3000
	failures, unorderedCount := runModel(modelVariant{}, seedCount)
	for _, seed := range slices.Sorted(maps.Keys(failures))[:min(len(failures), 3)] {
		t.Errorf("seed %d, one of %d that fail: %v", seed, len(failures), failures[seed])
	}
	t.Logf("%d of %d objects were left unordered", unorderedCount, seedCount*objectCount)
	if unorderedCount > seedCount*objectCount/4 {
		t.Errorf("%d of %d objects were left unordered, expected at most a quarter", unorderedCount, seedCount*objectCount)
	}
}

func TestModelDetectsEachSimplerDesign(t *testing.T) {
	t.Parallel()
	const seedCount = 500
	for _, variant := range []modelVariant{{omitsCoverage: true}, {coversEarlierTerms: true}, {hidesPurges: true}, {stampsEachRestore: true}, {ignoresTombstones: true}, {forgetsDiscards: true}} {
		failures, _ := runModel(variant, seedCount)
		if t.Logf("%+v: %d of %d seeds fail", variant, len(failures), seedCount); len(failures) == 0 {
			t.Errorf("%+v: no seed fails", variant)
		}
	}
}
