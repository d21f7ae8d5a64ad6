package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// FindDamaged reads every record of user, or every retained one, looks up their chunks,
// and returns those that are damaged beyond repair. It needs wire.ClusterVersion2.
func (c *Client) FindDamaged(ctx context.Context, user wire.StorageID, isRetained bool) (damaged []storageapi.Record, _ error) {
	if err := c.placement.GetClusterVersion().Require(wire.ClusterVersion2, "the search for damage"); err != nil {
		return nil, err
	}
	const pageRecords = 256
	for scan := (storageapi.Scan{User: user, Limit: pageRecords, IncludeValues: true, IsRetained: isRetained}); ; {
		var reply leaderReply
		err := RetryOverload(ctx, func() (err error) {
			reply, err = c.readUser(ctx, user, storageapi.MethodFindDamaged, scan.Append(nil))
			return err
		})
		if err != nil {
			return nil, err
		}
		report, err := storageapi.DecodeDamageReport(reply.body)
		if damaged, scan.After = append(damaged, report.Records...), report.After; err != nil || len(scan.After) == 0 {
			return damaged, err
		}
	}
}
