package driver

import (
	"cmp"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// ProposeOnce is Propose for the command of the request whose wire.RequestIdentity ctx
// carries. If a copy of that request came first, command changes nothing.
func (t *Term) ProposeOnce(ctx context.Context, command state.Command) (any, error) {
	identity, found := wire.GetRequestIdentity(ctx)
	if !found {
		return t.Propose(ctx, command)
	}
	return t.proposeWithTime(ctx, &state.ApplyOnce{Request: identity, Command: command})
}

// getOutcomeTime returns the value of state.ApplyOnce.Now.
func (t *Term) getOutcomeTime() schedule.AgreedTime {
	now, err := t.agreeOnTime()
	if err != nil {
		// PassedMillis stays zero, so that this node's clock alone expires no outcome.
		now.UpcomingMillis = t.replica.GetWallTime().UnixMilli()
	}
	return now
}

func checkRequestAge(request wire.RequestIdentity, now schedule.AgreedTime) error {
	return request.CheckAge(cmp.Or(now.PassedMillis, now.UpcomingMillis))
}

func (t *Term) proposeWithTime(ctx context.Context, command *state.ApplyOnce) (any, error) {
	command.Now = t.getOutcomeTime()
	// An event follows its change, which may have taken longer than wire.MaxRequestAge.
	_, isEvent := command.Command.(*state.RecordEvent)
	if err := checkRequestAge(command.Request, command.Now); err != nil && !isEvent {
		return nil, err
	}
	return t.Propose(ctx, command)
}

// FindOutcome reports whether a copy of the request of ctx came first, and returns its refusal.
func (t *Term) FindOutcome(ctx context.Context) (found bool, _ error) {
	identity, found := wire.GetRequestIdentity(ctx)
	if !found {
		return false, nil
	}
	outcome, found, err := t.State.GetRequestOutcome(identity.ID)
	return found, cmp.Or(err, outcome.Refusal.Err())
}

// FindRecentOutcome answers keyclient.Client.FindOutcome. It refuses a copy whose outcome may have expired.
func (t *Term) FindRecentOutcome(ctx context.Context, identity wire.RequestIdentity) (found bool, _ error) {
	found, err := t.FindOutcome(wire.WithRequestIdentity(ctx, identity))
	return found, cmp.Or(err, identity.CheckAge(t.getTimestampMillis()))
}

// CommitOutcome takes the error with which the request of ctx ended, and returns the one to send.
// It stores a final outcome that needed no command, since a late copy might need one.
func (t *Term) CommitOutcome(ctx context.Context, requestErr error) error {
	identity, found := wire.GetRequestIdentity(ctx)
	// Every copy of an invalid request is invalid, and the message may quote a user ID.
	if !found || !wire.IsFinalOutcome(requestErr) || errors.Is(requestErr, wire.ErrInvalid) {
		return requestErr
	}
	found, err := t.FindOutcome(ctx)
	if !found && err == nil {
		_, err = t.proposeWithTime(ctx, &state.ApplyOnce{Request: identity, Refusal: wire.EncodeRefusal(requestErr)})
	}
	return cmp.Or(err, requestErr)
}
