package gateway

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A gateway's copy of the default rules may be outdated. That is harmless for a time in the future,
// which a later generation supersedes. So a gateway confirms its copy only before it treats a time as passed.
// It treats no stored time as still to come once a storage node has reported a newer generation.

var errDefaultsChanged = fmt.Errorf("the default lifecycle rules have changed: %w", wire.ErrConflict)

// confirmDefaults returns errDefaultsChanged unless generation was in effect at some moment after
// the local time since. Generation zero needs no confirmation.
func (r *userRequest) confirmDefaults(generation int64, since time.Time) error {
	if generation == 0 {
		return nil
	}
	if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, since); err != nil {
		return err
	}
	if r.getParsedDefaults().history.GetGeneration() != generation {
		return errDefaultsChanged
	}
	return nil
}

// confirmDefaultsAt is confirmDefaults for the Unix time passedAt, which is zero if no time has passed.
func (r *userRequest) confirmDefaultsAt(generation, passedAt int64) error {
	if passedAt == 0 {
		return nil
	}
	age := r.getTime().Sub(time.Unix(passedAt, 0))
	return r.confirmDefaults(generation, time.Now().Add(-max(age, 0)))
}

// findLastPassed returns the latest of times that has passed at now, or zero.
func findLastPassed(now int64, times ...int64) (last int64) {
	for _, candidate := range times {
		if candidate <= now {
			last = max(last, candidate)
		}
	}
	return last
}

// startDefaultsGeneration records in state that the lifecycle rules of previous end now.
func (b *backend) startDefaultsGeneration(state *adminapi.BucketDefaultsState, previous *parsedDefaults) error {
	if err := b.config.Placement.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrUnavailable)
	}
	now := b.getTime()
	history := previous.history.AddGeneration(now)
	if len(previous.history) > 0 || b.storage.StoresRuleGenerations() {
		state.RuleHistory = history.String()
	}
	state.Sweep = adminapi.LifecycleSweep{RestartAt: now.Add(defaultsPropagationTime).Unix()}
	if b.getClusterVersion() < wire.ClusterVersion4 {
		return nil
	}
	encoded, err := json.Marshal(previous.replaced.addPrevious(history, expirySettings{Lifecycle: previous.Lifecycle}))
	state.ReplacedRules = string(encoded)
	return err
}
