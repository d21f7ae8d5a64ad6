package controller

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// swapBucketDefaults stores what a gateway has validated, and does not interpret its rules.
func (l *leader) swapBucketDefaults(ctx context.Context, swap placement.BucketDefaultsSwap) (state adminapi.BucketDefaultsState, err error) {
	l.machine.read(func() { state = l.machine.policy.BucketDefaults })
	if swap.Next.Revision != "" && swap.ExpectedRevision == state.Revision {
		if l.getClusterVersion() < wire.ClusterVersion5 {
			swap.Next.RuleHistory = l.postponeNewGeneration(swap.Next.RuleHistory, state.RuleHistory)
		}
		_, err = l.propose(ctx, command{SwapBucketDefaults: &swap})
	}
	isApplied, _ := l.findOutcome(ctx) // No swap is refused.
	l.machine.read(func() { state = l.machine.policy.BucketDefaults })
	if isApplied {
		state.Revision = swap.Next.Revision
	}
	return state, err
}

// postponeNewGeneration lets a generation that next adds start now, because the previous rules have applied until now.
func (l *leader) postponeNewGeneration(next, previous string) string {
	history, err := storageapi.ParseRuleHistory(next)
	previousHistory, previousErr := storageapi.ParseRuleHistory(previous)
	if err != nil || previousErr != nil {
		return next
	}
	now := slices.MinFunc([]time.Time{l.clusterClock.GetTime(), l.clock.Now()}, time.Time.Compare)
	return history.PostponeNewGeneration(previousHistory, now).String()
}

func applyBucketDefaultsSwap(state *adminapi.BucketDefaultsState, swap *placement.BucketDefaultsSwap) {
	if state.Revision == swap.ExpectedRevision {
		*state = swap.Next
	}
}

// findChangedBucketDefaults returns nil unless a gateway's copy is out of date.
func (l *leader) findChangedBucketDefaults(role wire.Role, knownRevision string) (changed *adminapi.BucketDefaultsState) {
	l.machine.read(func() {
		if state := l.machine.policy.BucketDefaults; role == wire.RoleGateway && state.Revision != knownRevision {
			changed = &state
		}
	})
	return changed
}
