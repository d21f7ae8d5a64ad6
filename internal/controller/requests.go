package controller

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// commandRequest names the operator's request that a command belongs to.
type commandRequest struct {
	ID string `json:"id"`
	// ContentID is that of the wire.RequestIdentity, if Outcome has a SignedAtMillis.
	ContentID string `json:"content_id,omitempty"`
	// Outcome has a Refusal only in a command that changes nothing else.
	Outcome requestOutcome `json:"outcome"`
	// ClusterTimeMillis expires the outcomes of other requests. It is zero if the leader lacks the cluster's time.
	ClusterTimeMillis int64 `json:"cluster_time_millis,omitempty"`
}

// requestOutcome is what the state keeps of a request that was applied or refused.
type requestOutcome struct {
	ExpiresAtMillis int64        `json:"expires_at_millis"`
	Refusal         wire.Refusal `json:"refusal,omitempty"`
	SignedAtMillis  int64        `json:"signed_at_millis,omitempty"`
}

// requestOutcomes is indexed by request ID and by content ID. Snapshots share it, so it is replaced and never modified.
type requestOutcomes map[string]requestOutcome

func (o requestOutcomes) withOutcome(request *commandRequest, outcome requestOutcome) requestOutcomes {
	next := make(requestOutcomes, len(o)+1)
	maps.Copy(next, o)
	maps.DeleteFunc(next, func(_ string, stored requestOutcome) bool { return stored.ExpiresAtMillis < request.ClusterTimeMillis })
	outcome.ExpiresAtMillis = max(outcome.ExpiresAtMillis, request.Outcome.ExpiresAtMillis)
	next[request.ID] = outcome
	if content := o[request.ContentID]; request.ContentID != "" {
		next[request.ContentID] = requestOutcome{
			ExpiresAtMillis: max(content.ExpiresAtMillis, outcome.ExpiresAtMillis), SignedAtMillis: max(content.SignedAtMillis, request.Outcome.SignedAtMillis),
		}
	}
	return next
}

// applyOnce is applyChange, unless a copy of c.Request came first.
func (m *machine) applyOnce(logIndex uint64, c *command) (result any) {
	outcome, isRepeated := m.requests[c.Request.ID]
	switch {
	case isRepeated:
		result = outcome.Refusal.Err()
	case c.Request.Outcome.SignedAtMillis < m.requests[c.Request.ContentID].SignedAtMillis:
		return wire.ErrSuperseded
	case c.SwapBucketDefaults != nil && c.SwapBucketDefaults.ExpectedRevision != m.policy.BucketDefaults.Revision:
		return nil // The gateway repeats the request with the current revision.
	case len(c.Request.Outcome.Refusal) > 0:
		outcome, result = c.Request.Outcome, c.Request.Outcome.Refusal.Err()
	default:
		result = m.applyChange(logIndex, c)
		err, _ := result.(error)
		if outcome.Refusal = wire.EncodeRefusal(err); !wire.IsFinalOutcome(err) {
			return err
		}
	}
	m.requests = m.requests.withOutcome(c.Request, outcome)
	return result
}

// describeRequest returns nil unless ctx carries a wire.RequestIdentity.
func (l *leader) describeRequest(ctx context.Context) *commandRequest {
	identity, found := wire.GetRequestIdentity(ctx)
	if !found {
		return nil
	}
	request := &commandRequest{ID: identity.ID.String()}
	if identity.SignedAtMillis != 0 {
		request.ContentID, request.Outcome.SignedAtMillis = identity.ContentID.String(), identity.SignedAtMillis
	}
	if now := l.clusterClock.GetTime(); !now.IsZero() {
		request.ClusterTimeMillis = now.UnixMilli()
	}
	request.Outcome.ExpiresAtMillis = max(request.ClusterTimeMillis, identity.ReceivedAtMillis) + wire.RequestRetention.Milliseconds()
	return request
}

// findOutcome reports whether the state has an outcome of the request of ctx, and returns its refusal.
func (l *leader) findOutcome(ctx context.Context) (found bool, _ error) {
	var outcome requestOutcome
	if identity, hasIdentity := wire.GetRequestIdentity(ctx); hasIdentity {
		l.machine.read(func() { outcome, found = l.machine.requests[identity.ID.String()] })
	}
	return found, outcome.Refusal.Err()
}

// admitRequest refuses the request of ctx if a copy of it was refused, if it is too old, or if its access key is revoked.
func (l *leader) admitRequest(ctx context.Context) error {
	identity, hasIdentity := wire.GetRequestIdentity(ctx)
	if isRepeated, err := l.findOutcome(ctx); isRepeated || !hasIdentity {
		return err
	}
	if err := l.keys.CheckAccessKey(ctx, identity.AccessKeyID); err != nil {
		return err
	}
	return identity.CheckAge(cmp.Or(l.clusterClock.GetTime(), time.Now()).UnixMilli())
}

// commitRequestOutcome takes the error with which the request of ctx ended, and returns the one to send.
// It stores a final outcome that needed no command, since a late copy might need one.
func (l *leader) commitRequestOutcome(ctx context.Context, requestErr error) error {
	request := l.describeRequest(ctx)
	if request == nil || !wire.IsFinalOutcome(requestErr) {
		return requestErr
	}
	found, err := l.findOutcome(ctx)
	if !found {
		request.Outcome.Refusal = wire.EncodeRefusal(requestErr)
		_, err = l.propose(ctx, command{Request: request})
	}
	return cmp.Or(err, requestErr)
}
