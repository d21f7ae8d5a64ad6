package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// FindDamaged reads every record that scan selects, looks up their chunks,
// and returns those that are damaged beyond repair.
func (c *Client) FindDamaged(ctx context.Context, scan storageapi.Scan) (damaged []storageapi.Record, _ error) {
	const pageRecords = 256
	for scan.Limit, scan.IncludeValues = pageRecords, true; ; {
		var reply leaderReply
		err := RetryOverload(ctx, func() (err error) {
			reply, err = c.readUser(ctx, scan.User, storageapi.MethodFindDamaged, scan.Append(nil))
			return err
		})
		if err != nil {
			return nil, err
		}
		progress.Report(ctx)
		report, err := storageapi.DecodeDamageReport(reply.body)
		if damaged, scan.After = append(damaged, report.Records...), report.After; err != nil || len(scan.After) == 0 {
			return damaged, err
		}
	}
}
