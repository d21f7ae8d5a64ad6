package driver

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// UpdatePolicy answers keyclient.Client.UpdateErasurePolicy.
func (t *Term) UpdatePolicy(ctx context.Context, change keyapi.PolicyChange) (policy adminapi.ErasurePolicy, err error) {
	if change.ErasurePolicyRequest != (adminapi.ErasurePolicyRequest{}) {
		err = t.changePolicy(ctx, change)
	}
	view := t.State.View()
	delay, lease := view.Schedules.Policy, view.LeasePolicy
	policy = adminapi.ErasurePolicy{
		MinimumDelaySeconds: delay.MinimumDelayMillis / 1000, ReductionAt: convertTime(delay.ReductionAtMillis),
		GatewayLeaseSeconds: int64(lease.GetDuration().Seconds()),
	}
	if delay.ReductionAtMillis != 0 {
		policy.ReducedDelaySeconds = new(delay.ReducedDelayMillis / 1000)
	}
	if lease.GetBound() > lease.GetDuration() {
		policy.FormerGatewayLeaseSeconds = int64(lease.GetBound().Seconds())
	}
	return policy, err
}

func (t *Term) changePolicy(ctx context.Context, change keyapi.PolicyChange) (err error) {
	command := &state.UpdateErasurePolicy{Actor: change.Actor, Now: schedule.AgreedTime{PassedMillis: t.getTimestampMillis()}}
	if seconds := change.MinimumDelaySeconds; seconds != nil {
		if *seconds < 0 || *seconds > int64(schedule.MaxMinimumDelay.Seconds()) {
			return fmt.Errorf("minimum erasure delay of %d s is not between 0 and %.0f days: %w", *seconds, schedule.MaxMinimumDelay.Hours()/24, wire.ErrInvalid)
		}
		command.MinimumDelayMillis = new(*seconds * 1000)
	}
	if seconds := change.GatewayLeaseSeconds; seconds != nil {
		command.GatewayLease, err = t.prepareLeaseDuration(ctx, *seconds)
	}
	if err == nil && command.MinimumDelayMillis != nil {
		command.Now, err = t.agreeOnDelayStart()
	}
	if err == nil {
		_, err = t.ProposeOnce(ctx, command)
	}
	if err != nil {
		return err
	}
	if command.GatewayLease != 0 {
		t.PropagateAccessKeys(ctx) // The same reply has the new duration.
	}
	return t.WaitUntilArchived(ctx)
}
