package client

import (
	"context"
	"net/http"
)

func getJSON[Response any](ctx context.Context, c *Client, path string) (Response, error) {
	var response Response
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: path}, &response)
	return response, err
}

func postJSON[Response any](ctx context.Context, c *Client, path string, body any) (Response, error) {
	var response Response
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: path, Body: body}, &response)
	return response, err
}

// GetStatus returns the state of the nodes, partitions, key service and backups.
func (c *Client) GetStatus(ctx context.Context) (ClusterStatus, error) {
	return getJSON[ClusterStatus](ctx, c, "status")
}

// GetNode describes the node called name.
func (c *Client) GetNode(ctx context.Context, name string) (NodeStatus, error) {
	return getJSON[NodeStatus](ctx, c, "nodes/"+name)
}

// DrainNode starts to move every replica off a storage node. It is idempotent;
// poll GetNode until the state is NodeDrained.
func (c *Client) DrainNode(ctx context.Context, request DrainRequest) (NodeStatus, error) {
	return postJSON[NodeStatus](ctx, c, "nodes/drain", request)
}

// RemoveNode permanently locks a node out of the cluster. It is idempotent.
func (c *Client) RemoveNode(ctx context.Context, request RemoveRequest) (NodeStatus, error) {
	status, err := postJSON[NodeStatus](ctx, c, "nodes/remove", request)
	if isMemberUnsupported(err, "running") {
		request.AcceptsRunning = false
		return postJSON[NodeStatus](ctx, c, "nodes/remove", request)
	}
	return status, err
}

// CheckSafeToStop reports whether every quorum and the root key would survive
// if all the named nodes stopped now, together with those of earlier approvals.
// An approval to a key with the admin permission lasts until its node restarts.
func (c *Client) CheckSafeToStop(ctx context.Context, nodeNames ...string) (SafeToStopResponse, error) {
	return postJSON[SafeToStopResponse](ctx, c, "nodes/safe-to-stop", SafeToStopRequest{Nodes: nodeNames})
}

// PreviewSafeToStop is CheckSafeToStop for monitoring. It neither leases an approval nor counts earlier ones.
func (c *Client) PreviewSafeToStop(ctx context.Context, nodeNames ...string) (SafeToStopResponse, error) {
	response, err := postJSON[SafeToStopResponse](ctx, c, "nodes/safe-to-stop", SafeToStopRequest{Nodes: nodeNames, IsCheckOnly: true})
	if isMemberUnsupported(err, "check_only") {
		return c.CheckSafeToStop(ctx, nodeNames...)
	}
	return response, err
}

// UpdatePolicy sets the fields of the Policy that changes names by their JSON
// names, and returns the result. Without changes it only reads.
func (c *Client) UpdatePolicy(ctx context.Context, changes map[string]int64) (Policy, error) {
	return postJSON[Policy](ctx, c, "policy", changes)
}
