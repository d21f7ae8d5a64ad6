package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A client takes a refusal for the outcome of all its attempts. The key service and the controller store their own
// refusals with the changes that they apply. This file stores those of the gateway, which depend on what it has read.

// convertRefusal returns what to store for err, or nil if err is no refusal or if every attempt gets it anyway.
// The result has no text of err, which may name a user.
func convertRefusal(err error) error {
	if err == nil {
		return nil
	}
	response := model.ClassifyError(err)
	_, isFromBodyAlone := errors.AsType[*model.Error](err)
	class := wire.ErrConflict
	switch {
	case response.Status >= http.StatusInternalServerError, response.Code == adminapi.OutdatedPositionCode:
		return nil
	case response.Status == http.StatusBadRequest && isFromBodyAlone:
		return nil
	case response.Status == http.StatusNotFound:
		class = wire.ErrNotFound
	}
	return fmt.Errorf("another attempt of this request was refused with %s: %w", response.Code, class)
}

// confirmRefusal returns refusal if it has become the outcome of the request, and otherwise an error that is sent as 503.
func confirmRefusal(refusal error, isApplied bool, commitErr error) error {
	if commitErr != nil {
		return fmt.Errorf("this attempt was refused (%s), but the outcome of others is %w: %s", refusal.Error(), wire.ErrUnavailable, commitErr.Error())
	} else if isApplied {
		return wire.NewAppliedEarlierError(refusal)
	}
	return refusal
}

// commitControllerRefusal takes the error of a gateway that does not forward a request to the controller, and returns the one to send.
func (h *handlers) commitControllerRefusal(ctx context.Context, refusal error) error {
	stored := convertRefusal(refusal)
	if _, hasIdentity := wire.GetRequestIdentity(ctx); stored == nil || !hasIdentity {
		return refusal
	}
	isApplied, err := transport.CallJSON[bool](ctx, h.SelectControllerCaller(true), transport.LaneControl, placement.MethodCommitRefusal, wire.EncodeRefusal(stored))
	return confirmRefusal(refusal, isApplied, err)
}

// storeOutcomes makes the key service store the outcomes of handle, which changes a partition. It sets request.IsRepeated.
func (h *handlers) storeOutcomes(handle adminHandler) adminHandler {
	return func(ctx context.Context, request *model.AdminRequest) (status int, response any, err error) {
		if request.IdempotencyKey == "" { // No other attempt has the same ID.
			return handle(ctx, request)
		}
		if request.IsRepeated, err = h.KeyService.FindOutcome(ctx); err != nil {
			return 0, nil, err
		}
		status, response, err = handle(ctx, request)
		stored := convertRefusal(err)
		if err == nil {
			return status, response, convertErrorAfterChange(h.KeyService.CommitOutcome(ctx, nil))
		} else if stored == nil || errors.Is(err, wire.ErrErased) && !request.IsRepeated { // Every later attempt finds the user erased too.
			return 0, nil, err
		}
		commitErr := h.KeyService.CommitOutcome(ctx, stored)
		isApplied := false
		if wire.IsFinalOutcome(commitErr) {
			isApplied, commitErr = h.KeyService.FindOutcome(ctx)
		}
		if commitErr != nil && wire.IsFinalOutcome(commitErr) {
			return 0, nil, err
		}
		return 0, nil, confirmRefusal(err, isApplied, commitErr)
	}
}

// convertErrorAfterChange makes any error a 503, because a refusal tells the client that nothing changed.
func convertErrorAfterChange(err error) error {
	if err == nil || model.ClassifyError(err).Status >= http.StatusInternalServerError {
		return err
	}
	return fmt.Errorf("the change is in force, but its confirmation is %w: %s", wire.ErrUnavailable, err.Error())
}
