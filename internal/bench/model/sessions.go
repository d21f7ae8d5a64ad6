package model

import (
	"hash/maphash"
	"time"
)

// Sessions maps each of a fixed number of slots to the user who occupies it at a
// given time. It keeps no state but its seed.
type Sessions struct {
	seed         maphash.Seed
	meanDuration time.Duration
	population   *Population
}

// NewSessions returns slots whose sessions last from half to one and a half times
// meanDuration.
func NewSessions(population *Population, meanDuration time.Duration) *Sessions {
	return &Sessions{seed: maphash.MakeSeed(), meanDuration: meanDuration, population: population}
}

// GetRank returns the rank, in the population, of the user in slot at now.
func (s *Sessions) GetRank(slot int, now time.Time) int {
	slotHash, mean := maphash.Comparable(s.seed, slot), uint64(s.meanDuration)
	session := (uint64(now.UnixNano()) + slotHash>>2) / (mean/2 + slotHash%mean)
	// Erasures vacate the last ranks. Probing, unlike a shrinking modulus, leaves
	// the other slots their users.
	for attempt := uint64(0); ; attempt++ {
		rank := maphash.Comparable(s.seed, [3]uint64{uint64(slot), session, attempt}) % uint64(len(s.population.userByRank))
		if int64(rank) < s.population.rankCount.Load() {
			return int(rank)
		}
	}
}
