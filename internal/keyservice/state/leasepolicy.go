package state

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// LeasePolicy holds the duration of gateway leases. It is zero until that is first changed, which
// needs wire.ClusterVersion5. No lease outlasts GetBound, for these reasons:
//
//  1. An increase raises the bound in the command that permits the longer grants.
//  2. A decrease keeps the bound until one leader has waited for that long.
//  3. A loss of history sets the bound to the peak, which a majority of the seal stores
//     has recorded before any increase.
type LeasePolicy struct {
	Duration time.Duration `json:"duration,omitempty"`
	Bound    time.Duration `json:"bound,omitempty"`
	// PeakMinutes is at least every duration above the default that the cluster has ever had.
	PeakMinutes uint8 `json:"peak_minutes,omitempty"`
	// Sequence is that of the last command after which a lease may outlast Duration.
	Sequence uint64 `json:"sequence,omitempty"`
}

// GetDuration returns the duration of new grants.
func (p LeasePolicy) GetDuration() time.Duration {
	return cmp.Or(p.Duration, keyapi.DefaultLeaseDuration)
}

// GetBound returns the duration of the longest lease that may still run.
func (p LeasePolicy) GetBound() time.Duration { return max(p.Bound, p.GetDuration()) }

// GetPeakMinutes returns the LeasePolicy.PeakMinutes that leases of duration need.
func GetPeakMinutes(duration time.Duration) uint8 {
	if duration <= keyapi.DefaultLeaseDuration {
		return 0
	}
	return uint8((duration + time.Minute - 1) / time.Minute)
}

// setLeaseDuration reports whether duration differs from the current one.
func (tx *transaction) setLeaseDuration(duration time.Duration) (isChanged bool, _ error) {
	current := tx.next.LeasePolicy
	if GetPeakMinutes(duration) > current.PeakMinutes {
		return false, fmt.Errorf("gateway lease of %s exceeds the recorded peak of %d minutes: %w", duration, current.PeakMinutes, wire.ErrStale)
	}
	if duration == current.GetDuration() {
		return false, nil
	}
	control := tx.editControl()
	control.LeasePolicy.Bound = current.GetBound()
	control.LeasePolicy.Duration, control.LeasePolicy.Sequence = duration, tx.next.Mark.Sequence
	// Gateways then renew at once, and their confirmation of the version shows that they have the duration.
	control.AccessKeyVersion++
	return true, nil
}

// addLostLeases accounts for the registrations and the increases of the duration in a lost part of the history.
func (tx *transaction) addLostLeases() {
	control := tx.editControl()
	control.Leases = append(control.Leases, Lease{ID: LeaseID(tx.next.Mark.Sequence)}) // It has no holder.
	if policy := &control.LeasePolicy; policy.PeakMinutes > 0 {
		policy.Bound, policy.Sequence = time.Duration(policy.PeakMinutes)*time.Minute, tx.next.Mark.Sequence
	}
}

// RaiseLeasePeak makes every member record a higher LeasePolicy.PeakMinutes in its seal store.
type RaiseLeasePeak struct {
	Minutes uint8 `json:"minutes"`
	// IsFromSealStore means that a store has that peak already. If the state lacks it, leases of that length may run.
	IsFromSealStore bool `json:"is_from_seal_store,omitempty"`
}

func (c *RaiseLeasePeak) apply(tx *transaction) (any, error) {
	if c.Minutes <= tx.next.LeasePolicy.PeakMinutes {
		return nil, nil
	}
	tx.editControl().LeasePolicy.PeakMinutes = c.Minutes
	if c.IsFromSealStore {
		tx.addLostLeases()
	}
	return nil, nil
}

// LowerLeaseBound records that every lease from before the LeasePolicy.Sequence of the command has ended.
type LowerLeaseBound struct {
	Sequence uint64 `json:"sequence"`
}

func (c *LowerLeaseBound) apply(tx *transaction) (any, error) {
	if current := tx.next.LeasePolicy.Sequence; c.Sequence != current {
		return nil, fmt.Errorf("the gateway lease last changed at command %d, not %d: %w", current, c.Sequence, wire.ErrStale)
	}
	tx.editControl().LeasePolicy.Bound = 0
	return nil, nil
}
