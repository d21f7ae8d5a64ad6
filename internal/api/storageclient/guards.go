package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// CommitRecoveryStep commits storageapi.CommandFinishRecovery or storageapi.CommandAbandonReplicas. It fails with
// storageapi.ErrConditionFailed if partition has another incarnation by then. It needs the key role.
func (c *Client) CommitRecoveryStep(ctx context.Context, kind storageapi.CommandKind, partition placement.Assignment) error {
	_, err := c.runCommand(ctx, &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: partition.Range.Start}, Argument: partition.GetIncarnationOrder()})
	return err
}
