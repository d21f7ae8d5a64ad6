package model

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// UserState is the progress of a user's erasure, as the generator knows it.
type UserState uint32

// The states of a user, in order.
const (
	Live UserState = iota
	// ErasureRequested is set before the request is sent.
	ErasureRequested
	// ReceiptIssued is set after the receipt has arrived.
	ReceiptIssued
)

// Population assigns users to popularity ranks. An erased user receives requests
// until its receipt arrives; then the least popular user takes over its rank, so
// an erasure wave does not change the shape of the load.
type Population struct {
	states     []atomic.Uint32
	userByRank []atomic.Uint32
	rankCount  atomic.Int64

	mu                sync.Mutex
	liveCount         int
	rankByErasingUser map[uint32]int
}

// NewPopulation ranks, in order, the users for which isErased is false.
func NewPopulation(isErased []bool) *Population {
	p := &Population{
		states:            make([]atomic.Uint32, len(isErased)),
		userByRank:        make([]atomic.Uint32, len(isErased)),
		rankByErasingUser: map[uint32]int{},
	}
	for user := range isErased {
		if isErased[user] {
			p.states[user].Store(uint32(ReceiptIssued))
			continue
		}
		p.userByRank[p.liveCount].Store(uint32(user))
		p.liveCount++
	}
	p.rankCount.Store(int64(p.liveCount))
	return p
}

// GetState returns the state of user.
func (p *Population) GetState(user uint32) UserState { return UserState(p.states[user].Load()) }

// CountLiveUsers returns the number of users without an erasure request.
func (p *Population) CountLiveUsers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.liveCount
}

// SampleUser returns the user at the first result of sampleRank that is occupied.
func (p *Population) SampleUser(sampleRank func() int) uint32 {
	for {
		if rank := sampleRank(); int64(rank) < p.rankCount.Load() {
			return p.userByRank[rank].Load()
		}
	}
}

// BeginErasure sets a live user to ErasureRequested: the one at preferredRank
// if possible, else a uniformly random one. It never selects rank 0, and returns
// false if only that user is left.
func (p *Population) BeginErasure(preferredRank int) (uint32, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rankCount := int(p.rankCount.Load())
	for rank := preferredRank; p.liveCount > 1; rank = rand.IntN(rankCount) {
		if rank == 0 || rank >= rankCount {
			continue
		}
		if user := p.userByRank[rank].Load(); p.states[user].CompareAndSwap(uint32(Live), uint32(ErasureRequested)) {
			p.liveCount--
			p.rankByErasingUser[user] = rank
			return user, true
		}
	}
	return 0, false
}

// EndErasure sets user to ReceiptIssued and reassigns its rank.
func (p *Population) EndErasure(user uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.states[user].Store(uint32(ReceiptIssued))
	rank := p.rankByErasingUser[user]
	delete(p.rankByErasingUser, user)
	for int64(rank) < p.rankCount.Load() {
		if last := p.userByRank[p.rankCount.Add(-1)].Load(); p.GetState(last) == Live {
			p.userByRank[rank].Store(last)
			return
		}
	}
}
