package userdata

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// A user is restricted while a DeleteBucket or a suspension is scheduled, or a hold has not
// reached the partition. The key service owns that fact: it reports it with each key, and evicts
// cached keys through the revocation feed. So it holds whatever a restore writes to the partition.

// A request waits this long for a pending hold, which an available partition has within milliseconds.
const pendingHoldTimeout, pendingHoldPollInterval = time.Second, 100 * time.Millisecond

var errHoldPending = fmt.Errorf("the user's partition is %w", wire.ErrUnavailable)

type restrictionExemptionKey struct{}

// ExemptFromRestrictions returns a context for admin requests and background work, which also
// serve restricted users.
func ExemptFromRestrictions(ctx context.Context) context.Context {
	return context.WithValue(ctx, restrictionExemptionKey{}, true)
}

// IsExemptFromRestrictions reports whether ctx derives from a result of ExemptFromRestrictions.
func IsExemptFromRestrictions(ctx context.Context) bool {
	return ctx.Value(restrictionExemptionKey{}) != nil
}

// GetUserState performs no I/O unless the cached key is marked as restricted.
func (r *Request) GetUserState() (keyapi.UserState, error) {
	if !r.KeyHandle.IsRestricted() {
		return keyapi.UserExists, nil
	}
	state, err := r.KeyService.LookupState(r.Context, r.Bucket)
	if err == nil && !state.IsRestricted() {
		r.KeyHandle.ClearRestriction()
	}
	return state, err
}

// checkRestriction fails if the user is restricted, unless the request is exempt. No request
// is exempt from a pending hold, since its commit could reach the partition before the hold does.
func (r *Request) checkRestriction() error {
	if !r.KeyHandle.IsRestricted() {
		return nil
	}
	state, err := r.GetUserState()
	for deadline := time.Now().Add(pendingHoldTimeout); err == nil && state == keyapi.UserHoldPending; state, err = r.GetUserState() {
		if time.Now().After(deadline) || wait.Sleep(r.Context, pendingHoldPollInterval) != nil {
			return errHoldPending
		}
	}
	switch {
	case err != nil || IsExemptFromRestrictions(r.Context):
		return err
	case state == keyapi.UserSuspended:
		return model.ErrUserSuspended
	case state == keyapi.UserClosed:
		return model.ErrNoSuchBucket
	}
	return nil
}
