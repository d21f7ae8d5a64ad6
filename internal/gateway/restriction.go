package gateway

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// A user is restricted while a DeleteBucket or a suspension is scheduled. The key service
// owns that fact: it reports it with each key, and evicts cached keys through the revocation
// feed. So it holds whatever a restore writes to the user's partition.

type restrictionExemptionKey struct{}

// exemptFromRestrictions returns a context for admin requests and background work, which also
// serve restricted users.
func exemptFromRestrictions(ctx context.Context) context.Context {
	return context.WithValue(ctx, restrictionExemptionKey{}, true)
}

// getUserState performs no I/O unless the cached key is marked as restricted.
func (r *userRequest) getUserState() (keyapi.UserState, error) {
	if !r.keyHandle.IsRestricted() {
		return keyapi.UserExists, nil
	}
	state, err := r.keyService.LookupState(r.ctx, r.bucket)
	if err == nil && !state.IsRestricted() {
		r.keyHandle.ClearRestriction()
	}
	return state, err
}

// checkRestriction fails if the user is restricted, unless the request is exempt.
func (r *userRequest) checkRestriction() error {
	if !r.keyHandle.IsRestricted() || r.ctx.Value(restrictionExemptionKey{}) != nil {
		return nil
	}
	switch state, err := r.getUserState(); {
	case err != nil:
		return err
	case state == keyapi.UserSuspended:
		return s3api.ErrUserSuspended
	case state == keyapi.UserClosed:
		return s3api.ErrNoSuchBucket
	}
	return nil
}
