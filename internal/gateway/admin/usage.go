package admin

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/objects"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// usagePageEntryCount makes the totals of a smaller user a snapshot of one moment.
const usagePageEntryCount = 1 << 17

// handleGetUsage sums the listing index, so writes maintain no counter. After the first
// request for a user, storage sends only the records that have changed.
func (h *handlers) handleGetUsage(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	usage := adminapi.Usage{User: request.PathValues["user"]}
	if err := adminapi.ValidateUserID(usage.User); err != nil {
		return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, userdata.FullScanTimeout)
	defer cancel()
	ctx, stopStallTimer := progress.WithStallTimeout(ctx, cluster.AdminTimeout)
	defer stopStallTimer()
	err := h.RunForUser(ctx, usage.User, func(r *userdata.Request) error {
		query := listing.Query{MaxCount: usagePageEntryCount}
		for {
			var page listing.Page
			if err := objects.ListPage(r, listing.ViewVersions, &query, &page); err != nil {
				return err
			}
			var entry listing.Entry
			for index := range page.GetEntryCount() {
				page.ReadEntry(index, &entry)
				addToUsage(&usage, &entry)
			}
			if !page.Truncated {
				return nil
			}
			query.AfterName, query.AfterOrder = entry.Name, new(entry.Order)
		}
	})
	return http.StatusOK, usage, err
}

func addToUsage(usage *adminapi.Usage, entry *listing.Entry) {
	switch {
	case entry.DeleteMarker:
		usage.DeleteMarkers++
	case entry.SupersededAt == 0:
		usage.Objects++
		usage.Bytes += entry.Size
	default:
		usage.NoncurrentVersions++
		usage.NoncurrentBytes += entry.Size
	}
}
