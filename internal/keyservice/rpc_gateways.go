package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const maxSessionBytes = 64

func (c leaderCall) getLeaseHolder(request keyapi.LeaseRequest) state.LeaseHolder {
	return state.LeaseHolder{Node: c.peer.ID, Session: string(request.Session), StartedAt: request.StartedAt}
}

func (c leaderCall) renewLease(request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	if len(request.Session) > maxSessionBytes {
		return keyapi.LeaseReply{}, fmt.Errorf("session of %d bytes exceeds %d: %w", len(request.Session), maxSessionBytes, wire.ErrInvalid)
	}
	if err := c.checkCallerHasTokenUse(); err != nil {
		return keyapi.LeaseReply{}, err
	}
	return c.logic.RenewLease(c.ctx, c.getLeaseHolder(request), request)
}

func (c leaderCall) releaseLease(request keyapi.LeaseRequest) (_ struct{}, err error) {
	if id, found := c.state.View().FindLease(c.getLeaseHolder(request)); found {
		_, err = c.propose(c.ctx, &state.DropLeases{IDs: []state.LeaseID{id}})
	}
	return struct{}{}, err
}

func (t *term) storeAccessKey(ctx context.Context, key wire.AccessKey) error {
	command, err := accesskeys.BuildCreation(t.unlocked.SubjectKey(), key, t.scheduler.GetWallTime())
	if err != nil {
		return err
	}
	return t.changeAccessKeys(ctx, command)
}

// changeAccessKeys commits command and waits briefly until every gateway has it.
func (t *term) changeAccessKeys(ctx context.Context, command state.Command) error {
	if _, err := t.propose(ctx, command); err != nil {
		return err
	}
	t.logic.PropagateAccessKeys(ctx)
	return nil
}

func (c leaderCall) createAccessKey(key wire.AccessKey) (struct{}, error) {
	err := c.storeAccessKey(c.ctx, key)
	if err == nil {
		c.archiver.waitForWorkingCopies(c.ctx, c.state.View().Mark.Sequence)
	}
	return struct{}{}, err
}

func (c leaderCall) revokeAccessKey(accessKeyID string) (struct{}, error) {
	return struct{}{}, c.verifyNotFound(c.changeAccessKeys(c.ctx, &state.RevokeAccessKey{ID: accessKeyID}))
}

func (c leaderCall) confirmAccessKeys(struct{}) (struct{}, error) {
	return struct{}{}, c.logic.ConfirmAccessKeys(c.ctx)
}

// verifyNotFound returns err, unless it is wire.ErrNotFound from a state that may have been rolled back.
func (t *term) verifyNotFound(err error) error {
	if errors.Is(err, wire.ErrNotFound) {
		return cmp.Or(t.logic.CheckHistory(), err)
	}
	return err
}

func (c leaderCall) checkAccessKey(accessKeyID string) (struct{}, error) {
	return struct{}{}, c.state.View().CheckAccessKey(accessKeyID)
}

func (c leaderCall) listAccessKeys(struct{}) ([]keyapi.AccessKeyInfo, error) {
	return mapUntilError(c.state.View().AccessKeys, func(stored state.AccessKey) (keyapi.AccessKeyInfo, error) {
		count, err := c.state.CountErasuresToday(stored.Key.ID, c.scheduler.GetWallTime().UnixMilli())
		return keyapi.AccessKeyInfo{Key: stored.Key, CreatedAt: time.UnixMilli(stored.CreatedAtMillis).UTC(), ErasuresToday: count}, err
	})
}
