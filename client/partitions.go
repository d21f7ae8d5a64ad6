package client

import "context"

// ListPartitions describes every partition.
func (c *Client) ListPartitions(ctx context.Context) (PartitionsResponse, error) {
	return getJSON[PartitionsResponse](ctx, c, "partitions")
}

// SplitPartition starts to divide a partition into two halves of about equal size. The
// split is complete once ListPartitions shows a higher generation.
func (c *Client) SplitPartition(ctx context.Context, request SplitRequest) (PartitionStatus, error) {
	return postJSON[PartitionStatus](ctx, c, "partitions/split", request)
}

// RecoverPartitions returns the current plan, and starts it if request confirms it.
// Each partition then has the state PartitionRecovering until it serves again.
func (c *Client) RecoverPartitions(ctx context.Context, request RecoveryRequest) (RecoveryPlan, error) {
	return postJSON[RecoveryPlan](ctx, c, "partitions/recover", request)
}

// AdoptReplicas returns the stopped replicas that ClusterStatus.NeedsAdoption refers to, and starts them if request confirms their nodes.
func (c *Client) AdoptReplicas(ctx context.Context, request AdoptionRequest) (AdoptionPlan, error) {
	return postJSON[AdoptionPlan](ctx, c, "partitions/adopt", request)
}

// ListReturnedReplicas describes the returned replicas. BackupRequest.FromReturned recovers their objects.
func (c *Client) ListReturnedReplicas(ctx context.Context) (ReturnedReplicasResponse, error) {
	return getJSON[ReturnedReplicasResponse](ctx, c, "partitions/returned")
}

// DiscardReturnedReplicas deletes those of request.IDs that exist, and returns the remaining replicas.
func (c *Client) DiscardReturnedReplicas(ctx context.Context, request DiscardReturnedRequest) (ReturnedReplicasResponse, error) {
	return postJSON[ReturnedReplicasResponse](ctx, c, "partitions/returned/discard", request)
}
