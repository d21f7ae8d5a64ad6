package driver

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// AbortClosure answers keyclient.Client.AbortClosure.
func (t *Term) AbortClosure(ctx context.Context, abandoned keyapi.AbandonedClosure) error {
	err := keyapi.ValidateUserIDs(abandoned.User)
	if err == nil {
		subject := t.Unlocked.DeriveSubjects([]string{abandoned.User})[0]
		_, err = t.Propose(ctx, &state.AbortClosure{Subject: subject, Closure: abandoned.Closure})
	}
	return err
}
