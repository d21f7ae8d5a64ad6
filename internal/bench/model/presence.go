package model

import "slices"

// Presence is what every linearization says about whether an object exists.
type Presence uint8

// The presences of an object.
const (
	MustBeAbsent Presence = iota
	MustBePresent
	MayBeEither
)

// Clock counts the changes of presence among one user's objects.
type Clock uint32

// objectState is the part of an object's history that is kept for good.
type objectState struct {
	latest Version
	// presence has held without interruption from presenceSince.
	presenceSince Clock
	presence      Presence
	// isLatestPut is false if latest is Absent or a deletion.
	isLatestPut bool
	// A put or deletion without an answer may apply at any time.
	hasIndeterminatePut, hasIndeterminateDeletion bool
}

func (s *objectState) getPresence(since Clock) Presence {
	if s.presenceSince > since {
		return MayBeEither
	}
	return s.presence
}

// updatePresence recomputes the presence of object from its candidates.
func (u *userState) updatePresence(object Object, candidates []candidate) {
	state, presence := &u.objects[object.Class][object.Index], MayBeEither
	switch {
	case !state.hasIndeterminateDeletion && !slices.ContainsFunc(candidates, func(c candidate) bool { return !c.isPut }):
		presence = MustBePresent
	case !state.hasIndeterminatePut && !slices.ContainsFunc(candidates, func(c candidate) bool { return c.isPut }):
		presence = MustBeAbsent
	}
	if presence != state.presence {
		u.clock++
		state.presence, state.presenceSince = presence, u.clock
	}
}

// BeginListing returns the argument of AppendPresences for a listing that begins now.
func (o *Objects) BeginListing(user uint32) Clock {
	defer o.lockStripe(user).mu.Unlock()
	return o.users[user].clock
}

// AppendPresences appends, for the objects from first up to endIndex that have
// begun to be written, what a listing that began at since must show.
func (o *Objects) AppendPresences(presences []Presence, first Object, endIndex uint32, since Clock) []Presence {
	defer o.lockStripe(first.User).mu.Unlock()
	states := o.users[first.User].objects[first.Class]
	for index := first.Index; index < min(endIndex, uint32(len(states))); index++ {
		presences = append(presences, states[index].getPresence(since))
	}
	return presences
}
