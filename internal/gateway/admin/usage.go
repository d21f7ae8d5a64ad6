package admin

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/objects"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// minCountedRecords is the size from which a usage request gives a user a counter. Summing fewer records takes under a millisecond.
const minCountedRecords = 1000

func (h *handlers) handleGetUsage(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	usage := adminapi.Usage{User: request.PathValues["user"]}
	if err := adminapi.ValidateUserID(usage.User); err != nil {
		return 0, nil, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, userdata.FullScanTimeout)
	defer cancel()
	err := h.RunForUser(ctx, usage.User, func(r *userdata.Request) error {
		if r.GetClusterVersion() < wire.ClusterVersion5 {
			return objects.VisitEntries(r, listing.ViewVersions, func(entry *listing.Entry) { addToUsage(&usage, entry) })
		}
		return readCounters(r, &usage)
	})
	return http.StatusOK, usage, err
}

// readCounters fills in usage. A partition counts a version until its expiry is committed, so the due ones are expired first.
func readCounters(r *userdata.Request, usage *adminapi.Usage) error {
	counted, err := r.LoadUsage()
	if err != nil {
		return err
	}
	mayHaveDue, err := r.MayHaveDueRecords()
	if mayHaveDue {
		if err = objects.ExpireDueEntries(r); err == nil {
			counted, err = r.LoadUsage()
		}
	}
	if err != nil {
		return err
	}
	if !counted.HasCounter && counted.GetChargedCount()+counted.DeleteMarkerCount >= minCountedRecords {
		// After a failure, the next request sums the records again.
		_ = r.CompleteUsageCounter()
	}
	quota, err := r.LoadQuota()
	*usage = adminapi.Usage{
		User: usage.User, Objects: counted.ObjectCount, Bytes: counted.ObjectBytes,
		NoncurrentVersions: counted.NoncurrentCount, NoncurrentBytes: counted.NoncurrentBytes, DeleteMarkers: counted.DeleteMarkerCount,
		OpenUploads: counted.UploadCount, PartBytes: counted.PartBytes, QuotaBytes: quota.Bytes, QuotaObjects: quota.ObjectCount,
	}
	return err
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
