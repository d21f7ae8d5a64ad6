package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// commandRequest names the operator's request that a command belongs to.
type commandRequest struct {
	ID string `json:"id"`
	// ContentID is that of the wire.RequestIdentity, if it has one.
	ContentID string           `json:"content_id,omitempty"`
	Time      wire.RequestTime `json:"time"`
	// Settings names what the request sets. It is refused if a later request has set one of them.
	Settings []string `json:"settings,omitempty"`
	// Outcome has a Refusal only in a command that changes nothing else.
	Outcome requestOutcome `json:"outcome"`
	// ClusterTimeMillis expires the outcomes of other requests. It is zero if the leader lacks the cluster's time.
	ClusterTimeMillis int64 `json:"cluster_time_millis,omitempty"`
	// FirstPosition is the log position of index 0, which each rebuild raises. It and Seen need wire.ClusterVersion5.
	FirstPosition uint64            `json:"first_position,omitempty"`
	Seen          wire.SeenPosition `json:"seen,omitzero"`
	// KeepsFutureSignature applies wire.RequestTime.AddFutureSignature to the Settings. It needs wire.ClusterVersion6.
	KeepsFutureSignature bool `json:"keeps_future_signature,omitempty"`
}

// requestOutcome is what the state keeps of a request that was applied or refused.
type requestOutcome struct {
	ExpiresAtMillis int64        `json:"expires_at_millis"`
	Refusal         wire.Refusal `json:"refusal,omitempty"`
	// Latest is of the requests whose content ID, or one of whose settings, is the outcome's index.
	Latest wire.RequestTime `json:"latest,omitzero"`
	// Position is that of the last command that set the setting, or 0 before wire.ClusterVersion5.
	Position uint64 `json:"position,omitempty"`
}

// positionsPerKeyIncarnation exceeds every log index.
const positionsPerKeyIncarnation = 1_000_000_000_000

// getPosition returns the log position of the request's command, or 0 before wire.ClusterVersion5.
func (r *commandRequest) getPosition(logIndex uint64) uint64 {
	if r.FirstPosition == 0 {
		return 0
	}
	return r.FirstPosition + logIndex
}

func (r *commandRequest) getTimeMillis() int64 {
	return cmp.Or(r.ClusterTimeMillis, r.Time.ReceivedAtMillis)
}

// listSettings returns the value of commandRequest.Settings for c.
func (c *command) listSettings() []string {
	switch {
	case c.SwapBucketDefaults != nil:
		return []string{"bucket_defaults"}
	case c.SetPreferredZone != nil:
		return []string{"preferred_zone"}
	case c.SetStorageClass != nil:
		return []string{"backup_storage_class"}
	case c.SetRepository != "":
		return []string{"backup_repository"}
	case c.FormerRepository != nil:
		return []string{"former repository " + c.FormerRepository.Location}
	case c.SetMaintenance != nil:
		return c.SetMaintenance.listSettings()
	case c.Volumes != nil && c.Volumes.Drain != nil:
		return []string{"disk " + c.Volumes.Drain.Disk.String()}
	case c.Drain != nil:
		return []string{"node " + c.Drain.Name}
	case c.Remove != "":
		return []string{"node " + c.Remove}
	}
	return slices.Sorted(maps.Keys(c.PolicyChanges))
}

// requestOutcomes is indexed by request ID, content ID and setting. Snapshots share it, so it is replaced and never modified.
type requestOutcomes map[string]requestOutcome

func (o requestOutcomes) withOutcome(request *commandRequest, logIndex uint64, outcome requestOutcome, appliedSettings []string) requestOutcomes {
	next := make(requestOutcomes, len(o)+1)
	maps.Copy(next, o)
	maps.DeleteFunc(next, func(_ string, stored requestOutcome) bool { return stored.ExpiresAtMillis < request.ClusterTimeMillis })
	outcome.ExpiresAtMillis = max(outcome.ExpiresAtMillis, request.Outcome.ExpiresAtMillis)
	next[request.ID] = outcome
	if content := o[request.ContentID]; request.ContentID != "" {
		content.Latest.SignedAtMillis = max(content.Latest.SignedAtMillis, request.Time.SignedAtMillis)
		next[request.ContentID] = requestOutcome{ExpiresAtMillis: max(content.ExpiresAtMillis, outcome.ExpiresAtMillis), Latest: content.Latest}
	}
	for _, name := range appliedSettings {
		latest := o[name].Latest.AddRequest(request.Time, request.getTimeMillis())
		if request.KeepsFutureSignature {
			latest = latest.AddFutureSignature(request.Time, request.getTimeMillis())
		}
		next[name] = requestOutcome{ExpiresAtMillis: outcome.ExpiresAtMillis, Latest: latest, Position: request.getPosition(logIndex)}
	}
	return next
}

func (o requestOutcomes) isOutOfOrder(request *commandRequest) bool {
	return slices.ContainsFunc(request.Settings, func(name string) bool { return request.Time.CheckOrder(o[name].Latest, request.getTimeMillis()) != nil })
}

// checkPosition refuses a request if one of its settings was set after the position that it has seen.
// A rebuild has lost those records, so it counts as a change of every setting.
func (m *machine) checkPosition(request *commandRequest, logIndex uint64) error {
	var changePosition uint64
	for _, name := range request.Settings {
		changePosition = max(changePosition, m.requests[name].Position)
		if m.topology.IsRebuilt {
			changePosition = max(changePosition, request.FirstPosition)
		}
	}
	return request.Seen.CheckChange(changePosition, request.getPosition(logIndex))
}

// applyOnce is applyChange, unless a copy of c.Request came first.
func (m *machine) applyOnce(logIndex uint64, c *command) (result any) {
	var appliedSettings []string
	outcome, isRepeated := m.requests[c.Request.ID]
	positionErr := m.checkPosition(c.Request, logIndex)
	switch {
	case isRepeated:
		result = outcome.Refusal.Err()
	case c.Request.Time.SignedAtMillis < m.requests[c.Request.ContentID].Latest.SignedAtMillis:
		return wire.ErrSuperseded
	case m.requests.isOutOfOrder(c.Request):
		return wire.ErrOutOfOrder
	case positionErr != nil:
		outcome.Refusal, result = wire.EncodeRefusal(positionErr), positionErr
	case c.SwapBucketDefaults != nil && c.SwapBucketDefaults.ExpectedRevision != m.policy.BucketDefaults.Revision:
		return nil // The gateway repeats the request with the current revision.
	case len(c.Request.Outcome.Refusal) > 0:
		outcome, result = c.Request.Outcome, c.Request.Outcome.Refusal.Err()
	default:
		result = m.applyChange(logIndex, c)
		err, _ := result.(error)
		if outcome.Refusal = wire.EncodeRefusal(err); !wire.IsFinalOutcome(err) {
			return err
		} else if err == nil {
			appliedSettings = c.Request.Settings
		}
	}
	m.requests = m.requests.withOutcome(c.Request, logIndex, outcome, appliedSettings)
	return result
}

// describeRequest returns nil unless ctx carries a wire.RequestIdentity.
func (l *leader) describeRequest(ctx context.Context, settings ...string) *commandRequest {
	identity, found := wire.GetRequestIdentity(ctx)
	if !found {
		return nil
	}
	request := &commandRequest{ID: identity.ID.String(), Time: identity.RequestTime, Settings: settings}
	if l.getClusterVersion() >= wire.ClusterVersion5 {
		request.FirstPosition, request.Seen = max(l.config.KeyIncarnation, 1)*positionsPerKeyIncarnation, identity.SeenPosition
	}
	request.KeepsFutureSignature = l.getClusterVersion() >= wire.ClusterVersion6
	if identity.HasContentID() {
		request.ContentID = identity.ContentID.String()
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
	nowMillis := cmp.Or(l.clusterClock.GetTime(), l.clock.Now()).UnixMilli()
	if err := cmp.Or(identity.CheckAge(nowMillis), identity.CheckOrder(l.machine.getRebuildTime(), nowMillis)); err != nil {
		return err
	}
	return l.keys.CheckAccessKey(ctx, identity.AccessKeyID)
}

// getRebuildTime returns the zero time unless the state was rebuilt. The outcomes of earlier requests are then lost.
func (m *machine) getRebuildTime() (rebuildTime wire.RequestTime) {
	m.read(func() {
		if createdAt := m.jobs.CreatedAt; m.topology.IsRebuilt {
			rebuildTime = wire.RequestTime{ReceivedAtMillis: createdAt.UnixMilli(), SignedAtMillis: createdAt.Truncate(time.Second).UnixMilli()}
		}
	})
	return rebuildTime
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
	if err == nil && requestErr != nil { // The stored outcome is success.
		return wire.NewAppliedEarlierError(requestErr)
	}
	return cmp.Or(err, requestErr)
}

// commitRefusal answers placement.MethodCommitRefusal.
func (l *leader) commitRefusal(ctx context.Context, _ transport.Peer, refusal wire.Refusal) (isApplied bool, _ error) {
	if _, err := l.group.ReadIndexAndWait(ctx); err != nil {
		return false, err
	}
	commitErr := l.commitRequestOutcome(ctx, refusal.Err())
	if found, storedErr := l.findOutcome(ctx); found {
		return storedErr == nil, nil
	}
	return false, cmp.Or(commitErr, wire.ErrUnavailable)
}
