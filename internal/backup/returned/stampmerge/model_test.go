package stampmerge

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// The model mixes incarnations, lagging replicas, deposed leaders, purges, interrupted merges and merge orders.
// Its oracle replays, in stamp order, every request that any of the merged states has applied.

const objectCount = 3

// request is a client's request. The first object is in a bucket without versioning.
type request struct {
	kind  requestKind
	stamp storageapi.Stamp
	// id is the version that is written, tagged or deleted, and target the write that is tagged.
	id     storageapi.VersionID
	target storageapi.Stamp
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
type modelVariant struct{ omitsCoverage, coversEarlierTerms, hidesPurges bool }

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

// sendRequest applies a random request at stamp.
func (m *model) sendRequest(s *modelState, stamp storageapi.Stamp) request {
	if last := len(s.vector) - 1; last >= 0 && s.vector[last].Term == stamp.Term {
		s.vector = s.vector[:last]
	}
	s.vector = append(s.vector, stamp)
	objectIndex, r := m.random.IntN(objectCount), request{stamp: stamp}
	object, isVersioned := s.objects[objectIndex], objectIndex > 0
	versions := object.listVersions()
	switch choice := m.random.Float64(); {
	case choice < 0.5:
		if isVersioned && choice < 0.3 {
			r.id = newVersionID(stamp)
		}
		object.putVersion(r.id, stamp, isVersioned)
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

// mergeReplica commits the coverage of replica unless isInterrupted, and then merges only some objects.
func (m *model) mergeReplica(s, replica *modelState, isInterrupted bool) {
	var left []storageapi.Span
	for index := range s.objects {
		stored, returned, address := &s.objects[index], &replica.objects[index], getObjectSpan(index).First
		if isInterrupted && m.random.IntN(2) == 0 {
			continue
		}
		input := Input{
			Stored:   Copy{Records: stored.listRecords(), Coverage: m.getCoverage(s).SelectAddress(address)},
			Returned: Copy{Records: returned.listRecords(), Coverage: m.getCoverage(replica).SelectAddress(address)},
		}
		maps.Copy(stored.requests, returned.requests)
		err := stored.mergeAndRepeat(&input)
		if stored.isUnordered = stored.isUnordered || returned.isUnordered; errors.Is(err, export.ErrUnordered) {
			hasPurged := max(input.Stored.Coverage.GetPurgedIncarnation(), input.Returned.Coverage.GetPurgedIncarnation()) > 0
			hasTags := slices.ContainsFunc(slices.Collect(maps.Keys(stored.requests)), func(r request) bool { return r.kind == requestTag })
			if !hasPurged && !hasTags && !stored.isUnordered {
				m.failure = fmt.Errorf("object %d is unordered without a tag or a purge", index)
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
		s.inherited = s.inherited.Join(m.getCoverage(replica).Subtract(storageapi.JoinSpans(left...)))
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
	for _, r := range slices.SortedFunc(maps.Keys(object.requests), func(left, right request) int { return left.stamp.Compare(right.stamp) }) {
		if m.uncommitted[r] {
			uncertainIDs = append(uncertainIDs, r.id)
		}
		switch {
		case r.kind == requestPut:
			expected[r.id] = storageapi.Stamps{Write: r.stamp}
		case r.kind == requestDelete:
			delete(expected, r.id)
		case expected[r.id].Write == r.target:
			expected[r.id] = storageapi.Stamps{Write: r.target, Tags: r.stamp}
		}
	}
	for index, version := range object.listVersions() {
		if actual[version.Label.ID] = version.Attributes.Stamps; version.IsCurrent() != (index == 0) {
			return fmt.Errorf("version %d from the newest has key %x", index, version.Key)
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
			if state.objects[index].isUnordered {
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
	for _, variant := range []modelVariant{{omitsCoverage: true}, {coversEarlierTerms: true}, {hidesPurges: true}} {
		failures, _ := runModel(variant, seedCount)
		if t.Logf("%+v: %d of %d seeds fail", variant, len(failures), seedCount); len(failures) == 0 {
			t.Errorf("%+v: no seed fails", variant)
		}
	}
}
