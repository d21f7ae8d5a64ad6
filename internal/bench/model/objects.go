// Package model is the load generator's record of what it has sent: which users
// exist, what each object version contains, and which versions a linearizable
// store may return. It performs no I/O. All types are safe for concurrent use.
package model

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Class selects the name prefix and size of an object.
type Class uint8

// The classes of objects.
const (
	Note Class = iota
	Photo

	classCount
)

// Object identifies the Index-th object of one class of a user.
type Object struct {
	User  uint32
	Index uint32
	Class Class
}

func (o Object) pack() uint64 { return uint64(o.User)<<32 | uint64(o.Index)<<1 | uint64(o.Class) }

// Version numbers the puts and deletions of one object from 1, in the order they began.
type Version uint32

const (
	// Absent is the version of an object before its first write.
	Absent Version = 0
	// Inherited stands for whatever an earlier run left in an object of AddStoredNotes.
	Inherited Version = 1

	inFlight    Version = math.MaxUint32
	stripeCount         = 256
)

// candidate is a write that no completed operation is known to have superseded.
type candidate struct {
	version Version
	// latestAtEnd is the newest version begun when this write was acknowledged,
	// or inFlight. Every higher version follows this write in real time.
	latestAtEnd Version
	// isPut is false for Absent and for a deletion.
	isPut bool
}

type userState struct {
	objects [classCount][]objectState
	clock   Clock
}

type stripe struct {
	mu sync.Mutex
	// candidates omits an object whose only candidate is its latest version.
	candidates map[uint64][]candidate
	// indeterminate holds writes without an answer, which may apply at any time.
	indeterminate map[objectVersion]struct{}
	_             [40]byte // Separates the cache lines of adjacent stripes.
}

type objectVersion struct {
	object  Object
	version Version
}

// Objects tracks the versions of all objects. A Begin call must precede the
// request and an End call must follow the response; delays between them and the
// network weaken the check but never produce a false violation.
type Objects struct {
	// users[user] is guarded by the user's stripe.
	users   []userState
	stripes [stripeCount]stripe
}

// NewObjects returns the model of userCount users without objects.
func NewObjects(userCount int) *Objects {
	objects := &Objects{users: make([]userState, userCount)}
	for index := range objects.stripes {
		s := &objects.stripes[index]
		s.candidates, s.indeterminate = map[uint64][]candidate{}, map[objectVersion]struct{}{}
	}
	return objects
}

func (o *Objects) lockStripe(user uint32) *stripe {
	s := &o.stripes[user%stripeCount]
	s.mu.Lock()
	return s
}

// BeginWrite registers a write to a random existing object of the user, or to a
// new one if preferNew is set or there is none. A new object gets version 1.
func (o *Objects) BeginWrite(user uint32, class Class, preferNew bool) (Object, Version) {
	s := o.lockStripe(user)
	defer s.mu.Unlock()
	states := &o.users[user].objects[class]
	object := Object{User: user, Class: class, Index: uint32(len(*states))}
	if preferNew || len(*states) == 0 {
		*states = append(*states, objectState{})
	} else {
		object.Index = rand.Uint32N(object.Index)
	}
	return object, o.addCandidate(s, object, true)
}

// BeginPut registers a write to object.
func (o *Objects) BeginPut(object Object) Version {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	states := &o.users[object.User].objects[object.Class]
	for len(*states) <= int(object.Index) {
		*states = append(*states, objectState{})
	}
	return o.addCandidate(s, object, true)
}

// AddStoredNotes gives a user without notes noteCount of them, at version Inherited.
func (o *Objects) AddStoredNotes(user uint32, noteCount int) {
	defer o.lockStripe(user).mu.Unlock()
	o.users[user].objects[Note] = slices.Repeat([]objectState{{latest: Inherited, presence: MustBePresent, isLatestPut: true}}, noteCount)
}

// BeginDeletion registers a deletion. It returns Absent, which needs no EndWrite, if
// no write of object has begun.
func (o *Objects) BeginDeletion(object Object) Version {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	if o.getState(object).latest == Absent {
		return Absent
	}
	return o.addCandidate(s, object, false)
}

// getState returns a zero state for an object that no write has begun.
func (o *Objects) getState(object Object) *objectState {
	if states := o.users[object.User].objects[object.Class]; int(object.Index) < len(states) {
		return &states[object.Index]
	}
	return &objectState{}
}

func (o *Objects) addCandidate(s *stripe, object Object, isPut bool) Version {
	key, state := object.pack(), o.getState(object)
	candidates, exists := s.candidates[key]
	if !exists {
		candidates = append(make([]candidate, 0, 2), candidate{state.latest, state.latest, state.isLatestPut})
	}
	state.latest, state.isLatestPut = state.latest+1, isPut
	candidates = append(candidates, candidate{state.latest, inFlight, isPut})
	s.candidates[key] = candidates
	o.users[object.User].updatePresence(object, candidates)
	return state.latest
}

// EndWrite records that a put or deletion was acknowledged, or that its outcome is unknown.
func (o *Objects) EndWrite(object Object, version Version, isAcknowledged bool) {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	key, state := object.pack(), o.getState(object)
	candidates := s.candidates[key]
	index := slices.IndexFunc(candidates, func(c candidate) bool { return c.version == version })
	if isAcknowledged {
		candidates[index].latestAtEnd = state.latest
		candidates = deleteSuperseded(candidates, version)
	} else {
		state.hasIndeterminatePut = state.hasIndeterminatePut || candidates[index].isPut
		state.hasIndeterminateDeletion = state.hasIndeterminateDeletion || !candidates[index].isPut
		candidates = slices.Delete(candidates, index, index+1)
		s.indeterminate[objectVersion{object, version}] = struct{}{}
	}
	o.users[object.User].updatePresence(object, candidates)
	if isAcknowledged && len(candidates) == 1 && version == state.latest {
		delete(s.candidates, key)
	} else {
		s.candidates[key] = candidates
	}
}

// deleteSuperseded removes the writes that ended before appliedVersion began.
func deleteSuperseded(candidates []candidate, appliedVersion Version) []candidate {
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.latestAtEnd < appliedVersion })
}

// CountObjects returns how many objects of the class the user has begun to write.
func (o *Objects) CountObjects(user uint32, class Class) uint32 {
	s := o.lockStripe(user)
	defer s.mu.Unlock()
	return uint32(len(o.users[user].objects[class]))
}

// ReadSnapshot holds the versions that were current when a read began.
type ReadSnapshot struct {
	// Versions and any version above Latest may be returned.
	Versions []Version
	Latest   Version
	clock    Clock
}

// BeginRead overwrites snapshot, reusing its memory.
func (o *Objects) BeginRead(object Object, snapshot *ReadSnapshot) {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	snapshot.Latest, snapshot.Versions = o.getState(object).latest, snapshot.Versions[:0]
	snapshot.clock = o.users[object.User].clock
	candidates, exists := s.candidates[object.pack()]
	if !exists {
		snapshot.Versions = append(snapshot.Versions, snapshot.Latest)
	}
	for _, c := range candidates {
		snapshot.Versions = append(snapshot.Versions, c.version)
	}
}

// EndRead reports whether a read that began at snapshot may return version. If
// so, later reads may no longer return a write that ended before version began.
func (o *Objects) EndRead(object Object, snapshot ReadSnapshot, version Version) bool {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	key, state := object.pack(), o.getState(object)
	if version == Absent {
		return state.getPresence(snapshot.clock) != MustBePresent
	}
	if !slices.Contains(snapshot.Versions, version) && (version <= snapshot.Latest || version > state.latest) {
		if _, isIndeterminate := s.indeterminate[objectVersion{object, version}]; !isIndeterminate {
			return false
		}
	}
	if candidates, exists := s.candidates[key]; exists {
		s.candidates[key] = deleteSuperseded(candidates, version)
		o.users[object.User].updatePresence(object, s.candidates[key])
	}
	return true
}

// GetLatestVersion returns the newest version that has begun.
func (o *Objects) GetLatestVersion(object Object) Version {
	s := o.lockStripe(object.User)
	defer s.mu.Unlock()
	return o.getState(object).latest
}

// SampleObjects returns at most limit objects at an even stride, and their
// count. No write may begin while it or the sequence runs.
func (o *Objects) SampleObjects(limit int) (iter.Seq[Object], int) {
	total := 0
	for _, state := range o.users {
		total += len(state.objects[Note]) + len(state.objects[Photo])
	}
	limit = min(limit, total)
	return func(yield func(Object) bool) {
		credit := total - 1
		for user, state := range o.users {
			for class, states := range state.objects {
				for index := range uint32(len(states)) {
					if credit += limit; credit < total {
						continue
					}
					credit -= total
					if !yield(Object{User: uint32(user), Class: Class(class), Index: index}) {
						return
					}
				}
			}
		}
	}, limit
}
