package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"
)

// recordedRoute says how a successful request becomes an event. The wildcards of its
// path always become details.
type recordedRoute struct {
	eventType string
	// copiesRequest makes every field of the body a detail. A body without one changed nothing.
	copiesRequest bool
	// responseFields name the fields of the response that become details.
	responseFields []string
	// describe, if set, replaces the other fields. It returns no type if nothing changed.
	describe func(request *model.AdminRequest, response any) (keyapi.Event, error)
	// findSubjects, if set, returns the users whom the event concerns.
	findSubjects func(*handlers, context.Context, *model.AdminRequest) (keyapi.SubjectList, error)
	// revokesAccessKey makes the request succeed only once no gateway accepts the key. That wait can
	// last for a lease, so it follows the event.
	revokesAccessKey bool
}

// recordedRoutes lists the changes that the key service does not log by itself. No
// detail may be a secret or a user ID.
var recordedRoutes = map[string]recordedRoute{
	"POST access-keys":                 {eventType: adminapi.EventAccessKeyCreated, responseFields: []string{"id", "description", "permissions", "daily_erasure_quota"}},
	"DELETE access-keys/{id}":          {eventType: adminapi.EventAccessKeyRevoked, revokesAccessKey: true},
	"POST tokens":                      {eventType: adminapi.EventTokenCreated, responseFields: []string{"id", "role", "description", "expires_at", "max_uses"}},
	"DELETE tokens/{id}":               {eventType: adminapi.EventTokenRevoked},
	"POST tokens/retire-legacy":        {eventType: adminapi.EventLegacyTokensRetired, revokesAccessKey: true},
	"POST authority/rotate":            {eventType: adminapi.EventAuthorityRotated, responseFields: []string{"target_generation"}},
	"POST nodes/drain":                 {eventType: adminapi.EventNodeDrained, copiesRequest: true},
	"POST disks/drain":                 {eventType: adminapi.EventNodeDrained, copiesRequest: true},
	"POST nodes/maintenance":           {eventType: adminapi.EventPolicyChanged, copiesRequest: true},
	"POST nodes/remove":                {eventType: adminapi.EventNodeRemoved, copiesRequest: true},
	"POST nodes/confirm":               {eventType: adminapi.EventNodeConfirmed, copiesRequest: true},
	"POST preferred-zone":              {eventType: adminapi.EventPolicyChanged, copiesRequest: true},
	"POST backup-repository":           {eventType: adminapi.EventPolicyChanged, copiesRequest: true},
	"POST damage-deletions":            {eventType: adminapi.EventDamageDeleted},
	"POST bucket-defaults":             {describe: describeDefaultsChange},
	"POST backup-jobs":                 {describe: describeJobSubmission, findSubjects: (*handlers).findRequestedSubjects},
	"POST backup-cancellations":        {describe: describeJobCancellation},
	"POST partitions/recover":          {describe: describePartitionRecovery},
	"POST partitions/adopt":            {describe: describeAdoption},
	"POST partitions/returned/discard": {describe: describeDiscardedReplicas},
	"POST policy":                      {eventType: adminapi.EventPolicyChanged, copiesRequest: true},
}

// addEventRecording makes handle log its changes. A request is acknowledged only once its event has committed.
func (h *handlers) addEventRecording(handle adminHandler, recorded recordedRoute) adminHandler {
	return func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
		status, response, err := handle(ctx, request)
		if err != nil {
			return status, response, exposeReason(err)
		}
		event, err := recorded.buildEvent(request, response)
		ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
		defer cancel()
		if err == nil && event.Type != "" && recorded.findSubjects != nil {
			event.Subjects, err = recorded.findSubjects(h, ctx, request)
		}
		if err == nil && event.Type != "" {
			event.Actor = getActor(request)
			err = h.KeyService.RecordEvent(ctx, event)
		}
		if err != nil {
			return 0, nil, convertErrorAfterChange(exposeReason(fmt.Errorf("log the event of the completed request: %w", err)))
		}
		if recorded.revokesAccessKey && h.GetClusterVersion() >= wire.ClusterVersion5 {
			err = convertErrorAfterChange(h.KeyService.ConfirmAccessKeys(ctx))
		}
		return status, response, err
	}
}

// exposeReason keeps the text of a wire.ErrOverloaded, which says that the key archive lacks
// the change. The client would otherwise get the generic text of SlowDown.
func exposeReason(err error) error {
	if errors.Is(err, wire.ErrOverloaded) {
		return fmt.Errorf("%s%w", strings.TrimSuffix(err.Error(), wire.ErrOverloaded.Error()), wire.ErrUnavailable)
	}
	return err
}

func (r recordedRoute) buildEvent(request *model.AdminRequest, response any) (keyapi.Event, error) {
	if r.describe != nil {
		return r.describe(request, response)
	}
	details, err := r.collectDetails(request, response)
	if len(details) == 0 && r.copiesRequest {
		return keyapi.Event{}, err
	}
	return keyapi.Event{Type: r.eventType, Details: details}, err
}

// describeDefaultsChange logs a digest, because the document can exceed the size of an event.
func describeDefaultsChange(request *model.AdminRequest, _ any) (keyapi.Event, error) {
	details := map[string]string{"sha256": fmt.Sprintf("%x", sha256.Sum256(request.Body))}
	return keyapi.Event{Type: adminapi.EventBucketDefaultsChanged, Details: details}, nil
}

func decodeResponse[Response any](response any) (decoded Response, _ error) {
	if encoded, err := json.Marshal(response); err != nil || json.Unmarshal(encoded, &decoded) != nil {
		return decoded, fmt.Errorf("the response of type %T is no %T: %w", response, decoded, wire.ErrInvalid)
	}
	return decoded, nil
}

func describeJobSubmission(_ *model.AdminRequest, response any) (keyapi.Event, error) {
	job, err := decodeResponse[adminapi.BackupJob](response)
	return backup.NewSubmissionEvent(job), err
}

// describeJobCancellation skips the requests that a client repeats while the job runs.
func describeJobCancellation(_ *model.AdminRequest, response any) (keyapi.Event, error) {
	job, err := decodeResponse[adminapi.BackupJob](response)
	if !job.IsCanceled() {
		return keyapi.Event{}, err
	}
	return keyapi.Event{Type: adminapi.EventBackupJobCancelled, Details: map[string]string{"job": job.ID}}, err
}

// describePartitionRecovery skips a request without survivors, which only asks for the plan.
func describePartitionRecovery(request *model.AdminRequest, _ any) (keyapi.Event, error) {
	const maxListedCount = 1000
	var body adminapi.RecoveryRequest
	if err := request.DecodeJSON(&body); err != nil || len(body.Survivors) == 0 {
		return keyapi.Event{}, err
	}
	partitions := sliceutil.Map(body.Survivors, func(survivor adminapi.Survivor) string { return fmt.Sprint(survivor.ID) })
	return keyapi.Event{Type: adminapi.EventPartitionsRecovered, Details: map[string]string{
		"partition_count": fmt.Sprint(len(partitions)), "partitions": strings.Join(partitions[:min(len(partitions), maxListedCount)], ","),
	}}, nil
}

// describeAdoption skips a request without nodes, which only asks for the plan.
func describeAdoption(request *model.AdminRequest, response any) (keyapi.Event, error) {
	var body adminapi.AdoptionRequest
	if err := request.DecodeJSON(&body); err != nil || len(body.Nodes) == 0 {
		return keyapi.Event{}, err
	}
	plan, err := decodeResponse[adminapi.AdoptionPlan](response)
	return keyapi.Event{Type: adminapi.EventReplicasAdopted, Details: map[string]string{
		"node_count": fmt.Sprint(len(plan.Nodes)), "replica_count": fmt.Sprint(plan.ReplicaCount),
	}}, err
}

func describeDiscardedReplicas(request *model.AdminRequest, _ any) (keyapi.Event, error) {
	var body adminapi.DiscardReturnedRequest
	if err := request.DecodeJSON(&body); err != nil || (len(body.IDs) == 0 && !body.Missing) {
		return keyapi.Event{}, err
	}
	return keyapi.Event{Type: adminapi.EventReplicasDiscarded, Details: map[string]string{
		"replica_count": fmt.Sprint(len(body.IDs)), "force": fmt.Sprint(body.Force), "missing": fmt.Sprint(body.Missing),
	}}, nil
}

func (r recordedRoute) collectDetails(request *model.AdminRequest, response any) (map[string]string, error) {
	var fields map[string]json.RawMessage
	var err error
	if r.copiesRequest {
		err = request.DecodeJSON(&fields)
	} else {
		fields, err = decodeResponse[map[string]json.RawMessage](response)
	}
	if err != nil {
		return nil, err
	}
	details := maps.Clone(request.PathValues)
	for name, value := range fields {
		if r.copiesRequest || slices.Contains(r.responseFields, name) {
			text := string(value)
			_ = json.Unmarshal(value, &text) // Any value but a string stays in JSON.
			details[name] = text
		}
	}
	return details, nil
}

func (h *handlers) handleListEvents(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	page, err := runLongPoll(ctx, request, func(ctx context.Context, wait time.Duration) (adminapi.EventsResponse, error) {
		return h.KeyService.ListEvents(ctx, request.Query.Get("after"), wait)
	})
	return http.StatusOK, page, err
}
