package system

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// defaultQuota refuses no write of the model, and gives each writing user a counter that must survive every later step.
var defaultQuota = jsonObject{"bytes": 1 << 40}

// checkUsage ignores the quota and the open uploads, which the model does not have.
func checkUsage(actual client.Usage, b *bucket) error {
	expected := client.Usage{User: actual.User, OpenUploads: actual.OpenUploads, PartBytes: actual.PartBytes, QuotaBytes: actual.QuotaBytes}
	for _, versions := range b.objects {
		for index, v := range versions {
			sizeBytes := int64(len(generateBody(v.content)))
			switch {
			case v.isMarker():
				expected.DeleteMarkers++
			case index == len(versions)-1:
				expected.Objects, expected.Bytes = expected.Objects+1, expected.Bytes+sizeBytes
			default:
				expected.NoncurrentVersions, expected.NoncurrentBytes = expected.NoncurrentVersions+1, expected.NoncurrentBytes+sizeBytes
			}
		}
	}
	if actual != expected {
		return fmt.Errorf("usage = %+v, expected %+v", actual, expected)
	}
	return nil
}

func (r *run) compareCounters(gateway harness.S3Client, userID string, b *bucket) error {
	if r.areRecordsLost {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Timeout)
	defer cancel()
	actual, err := r.newGoClient(gateway).GetUsage(ctx, userID)
	if err != nil {
		return fmt.Errorf("read the usage: %w", err)
	}
	return checkUsage(actual, b)
}
