package driver

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// RaiseRuleGeneration answers keyclient.Client.RaiseRuleGeneration.
func (t *Term) RaiseRuleGeneration(ctx context.Context, minimum keyapi.UserWatermark) error {
	if t.State.View().Version < wire.ClusterVersion6 {
		return nil // The gateway has learned of that version first, so the upgrade is unfinished.
	}
	stored, err := t.State.GetWatermark(minimum.User)
	if err == nil && stored.RuleGeneration < minimum.RuleGeneration {
		_, err = t.Propose(ctx, &state.RaiseRuleGeneration{User: minimum.User, Generation: minimum.RuleGeneration})
	}
	if err != nil {
		return err
	}
	return t.WaitUntilArchived(ctx)
}
