package requests

import (
	"cmp"
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// AbortClosure answers keyclient.Client.AbortClosure.
func (l *Leader) AbortClosure(ctx context.Context, abandoned keyapi.AbandonedClosure) error {
	err := cmp.Or(keyapi.ValidateUserIDs(abandoned.User), l.State.View().Version.Require(wire.ClusterVersion4, "aborting a bucket's deletion"))
	if err == nil {
		subject := l.Unlocked.DeriveSubjects([]string{abandoned.User})[0]
		_, err = l.Host.Propose(ctx, &state.AbortClosure{Subject: subject, Closure: abandoned.Closure})
	}
	return err
}
