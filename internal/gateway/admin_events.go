package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// recordedRoute says how a successful request becomes an event. The wildcards of its
// path always become details.
type recordedRoute struct {
	eventType string
	// copiesRequest makes every field of the body a detail. A body without one changed nothing.
	copiesRequest bool
	// responseFields name the fields of the response that become details.
	responseFields []string
}

// recordedRoutes lists the changes that the key service does not log by itself. No
// detail may be a secret or a user ID.
var recordedRoutes = map[string]recordedRoute{
	"POST access-keys":          {eventType: client.EventAccessKeyCreated, responseFields: []string{"id", "description", "permissions", "daily_erasure_quota"}},
	"DELETE access-keys/{id}":   {eventType: client.EventAccessKeyRevoked},
	"POST tokens":               {eventType: client.EventTokenCreated, responseFields: []string{"id", "role", "description", "expires_at", "max_uses"}},
	"DELETE tokens/{id}":        {eventType: client.EventTokenRevoked},
	"POST tokens/retire-legacy": {eventType: client.EventLegacyTokensRetired},
	"POST authority/rotate":     {eventType: client.EventAuthorityRotated, responseFields: []string{"target_generation"}},
	"POST nodes/drain":          {eventType: client.EventNodeDrained, copiesRequest: true},
	"POST nodes/remove":         {eventType: client.EventNodeRemoved, copiesRequest: true},
	"POST nodes/confirm":        {eventType: client.EventNodeConfirmed, copiesRequest: true},
	"POST preferred-zone":       {eventType: client.EventPolicyChanged, copiesRequest: true},
	"POST policy":               {eventType: client.EventPolicyChanged, copiesRequest: true},
}

// addEventRecording makes those of routes that are in recordedRoutes log their changes. A
// request is acknowledged only once its event has committed.
func (b *backend) addEventRecording(routes []s3api.AdminRoute) []s3api.AdminRoute {
	for index, route := range routes {
		recorded, isRecorded := recordedRoutes[route.Method+" "+route.Path]
		if !isRecorded {
			continue
		}
		routes[index].Handle = func(ctx context.Context, request *s3api.AdminRequest) (int, any, error) {
			status, response, err := route.Handle(ctx, request)
			if err != nil || !b.hasSchedules() {
				return status, response, err
			}
			details, err := recorded.collectDetails(request, response)
			if err == nil && (len(details) > 0 || !recorded.copiesRequest) {
				ctx, cancel := context.WithTimeout(ctx, adminTimeout)
				defer cancel()
				err = b.keyService.RecordEvent(ctx, keyapi.Event{Type: recorded.eventType, Actor: getActor(request), Details: details})
			}
			if err != nil {
				return 0, nil, fmt.Errorf("the change is in force, but its event was not logged: %w", err)
			}
			return status, response, nil
		}
	}
	return routes
}

func (r recordedRoute) collectDetails(request *s3api.AdminRequest, response any) (map[string]string, error) {
	var fields map[string]json.RawMessage
	if r.copiesRequest {
		if err := request.DecodeJSON(&fields); err != nil {
			return nil, err
		}
	} else if encoded, err := json.Marshal(response); err != nil || json.Unmarshal(encoded, &fields) != nil {
		return nil, fmt.Errorf("the response of type %T is no JSON object: %w", response, wire.ErrInvalid)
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

func (b *backend) handleListEvents(ctx context.Context, request *s3api.AdminRequest) (int, any, error) {
	wait, err := parseWait(request)
	if err == nil {
		err = b.getClusterVersion().Require(wire.ClusterVersion2, "the event log")
	}
	if err != nil {
		return 0, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, wait+adminTimeout)
	defer cancel()
	page, err := b.keyService.ListEvents(ctx, request.Query.Get("after"), wait)
	return http.StatusOK, page, err
}
