package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// payloadBuilder turns an admin request into the payload of a controller RPC.
type payloadBuilder = func(ctx context.Context, request *model.AdminRequest) (any, error)

// listClusterRoutes returns the routes that are forwarded to the controller.
func (h *handlers) listClusterRoutes() []model.AdminRoute {
	forward := func(httpMethod, path string, permission wire.Permission, method wire.Method, buildPayload payloadBuilder) model.AdminRoute {
		return newAdminRoute(httpMethod, path, permission, func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
			payload, err := buildPayload(ctx, request)
			if err != nil {
				return 0, nil, h.commitControllerRefusal(ctx, err)
			}
			caller := h.SelectControllerCaller(isChange(payload))
			reply, err := transport.CallJSON[json.RawMessage](ctx, caller, transport.LaneBulk, method, payload)
			return http.StatusOK, reply, err
		})
	}
	const admin, adminOrAudit = wire.PermissionAdmin, wire.PermissionAdmin | wire.PermissionAudit
	ignoreBody := func(context.Context, *model.AdminRequest) (any, error) { return struct{}{}, nil }
	getPathID := func(_ context.Context, request *model.AdminRequest) (any, error) {
		return request.PathValues["id"], nil
	}
	return []model.AdminRoute{
		forward(http.MethodGet, "status", adminOrAudit, placement.MethodGetStatus, ignoreBody),
		forward(http.MethodGet, "nodes/{id}", adminOrAudit, placement.MethodGetNode, getPathID),
		forward(http.MethodPost, "nodes/drain", admin, placement.MethodDrainNode, decodeBody[adminapi.DrainRequest]),
		forward(http.MethodPost, "disks/drain", admin, placement.MethodDrainDisk, decodeBody[adminapi.DiskDrainRequest]),
		forward(http.MethodPost, "nodes/maintenance", admin, placement.MethodSetMaintenance, decodeBody[adminapi.MaintenanceRequest]),
		forward(http.MethodPost, "nodes/remove", admin, placement.MethodRemoveNode, h.buildRemoval),
		forward(http.MethodPost, "nodes/safe-to-stop", adminOrAudit, placement.MethodCheckSafeToStop, buildStopQuery),
		forward(http.MethodGet, "partitions", adminOrAudit, placement.MethodListPartitions, ignoreBody),
		forward(http.MethodGet, "partitions/returned", adminOrAudit, placement.MethodListReturned, ignoreBody),
		forward(http.MethodPost, "partitions/returned/discard", admin, placement.MethodDiscardReturned, decodeBody[adminapi.DiscardReturnedRequest]),
		forward(http.MethodPost, "partitions/split", admin, placement.MethodSplitPartition, decodeBody[adminapi.SplitRequest]),
		forward(http.MethodPost, "partitions/recover", admin, placement.MethodRecoverPartitions, decodeBody[adminapi.RecoveryRequest]),
		forward(http.MethodPost, "partitions/adopt", admin, placement.MethodAdoptReplicas, decodeBody[adminapi.AdoptionRequest]),
		forward(http.MethodPost, "policy", admin, placement.MethodUpdatePolicy, decodeBody[map[string]int64]),
		forward(http.MethodGet, "backups", adminOrAudit, placement.MethodListBackups, ignoreBody),
		forward(http.MethodGet, "backups/{id}", adminOrAudit, placement.MethodSelectBackup, getPathID),
		forward(http.MethodGet, "restore-points", adminOrAudit, placement.MethodListRestorePoints, ignoreBody),
		exposeJobRefusal(forward(http.MethodPost, "backup-jobs", admin, placement.MethodSubmitBackupJob, h.buildSubmission)),
		forward(http.MethodGet, "backup-jobs/{id}", admin, placement.MethodGetBackupJob, getPathID),
		forward(http.MethodPost, "backup-cancellations", admin, placement.MethodCancelBackupJob, decodeBody[adminapi.BackupCancellation]),
		forward(http.MethodPost, "preferred-zone", admin, placement.MethodSetPreferredZone, decodeBody[adminapi.PreferredZoneRequest]),
		forward(http.MethodPost, "backup-repository", admin, placement.MethodSetBackupRepository, decodeBody[adminapi.BackupRepositoryRequest]),
	}
}

// buildRemoval refuses the removal of this gateway with wire.ErrUnavailable, so that the client repeats it at another
// one. A gateway that had removed itself could neither log the event nor answer.
func (h *handlers) buildRemoval(ctx context.Context, request *model.AdminRequest) (any, error) {
	var body adminapi.RemoveRequest
	if err := request.DecodeJSON(&body); err != nil || wire.NewNodeID(body.Node) != h.Endpoint.ID() {
		return body, err
	}
	query := adminapi.SafeToStopRequest{Nodes: []string{body.Node}, IsCheckOnly: true}
	answer, err := transport.CallJSON[adminapi.SafeToStopResponse](ctx, h.Controller, transport.LaneBulk, placement.MethodCheckSafeToStop, query)
	if err == nil && !answer.IsSafe {
		return nil, fmt.Errorf("without node %q, %s; start another first: %w", body.Node, strings.Join(answer.Reasons, "; "), wire.ErrConflict)
	}
	return nil, fmt.Errorf("gateway %q cannot remove itself, and changed nothing; send the request to another gateway: %w", body.Node, wire.ErrUnavailable)
}

// buildStopQuery makes the request of a key without the admin permission a mere check. Otherwise an auditor could
// lease every approval to stop a node, and so block all restarts.
func buildStopQuery(_ context.Context, request *model.AdminRequest) (any, error) {
	body := new(adminapi.SafeToStopRequest)
	err := request.DecodeJSON(body)
	body.IsCheckOnly = body.IsCheckOnly || request.AccessKey.Permissions&wire.PermissionAdmin == 0
	return body, err
}

// isChange reports whether the controller RPC with this payload can change the cluster. Some POST routes only ask for
// a plan.
func isChange(payload any) bool {
	switch body := payload.(type) {
	case *adminapi.SafeToStopRequest:
		return false
	case *adminapi.RecoveryRequest:
		return len(body.Survivors) > 0
	case *adminapi.AdoptionRequest:
		return len(body.Nodes) > 0
	case *map[string]int64:
		return len(*body) > 0
	}
	return true
}

func decodeBody[Body any](_ context.Context, request *model.AdminRequest) (any, error) {
	body := new(Body)
	return body, request.DecodeJSON(body)
}

// exposeJobRefusal makes route answer a wire.ErrOverloaded with its reason, in place of the generic text of SlowDown.
func exposeJobRefusal(route model.AdminRoute) model.AdminRoute {
	handle := route.Handle
	route.Handle = func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
		status, response, err := handle(ctx, request)
		if errors.Is(err, wire.ErrOverloaded) {
			reason := strings.TrimSuffix(err.Error(), ": "+wire.ErrOverloaded.Error())
			err = model.NewError(http.StatusServiceUnavailable, adminapi.JobNotAcceptedCode, reason)
		}
		return status, response, err
	}
	return route
}
