package backup

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// InspectFormerRepository counts the backups at a location that no prune visits, and those that are
// older than the retention of policy at now. It reads no file. A directory without the marker holds none.
func InspectFormerRepository(ctx context.Context, location string, settings wire.ClusterSettings, policy adminapi.Policy, now time.Time) adminapi.FormerRepository {
	former := adminapi.FormerRepository{Location: location}
	var ids []string
	store, err := OpenStore(location, settings, nil)
	if err == nil {
		ids, err = store.listIDs(ctx)
	}
	if err != nil && !errors.Is(err, repository.ErrNotMounted) {
		former.Error = err.Error()
	}
	for _, id := range ids {
		if former.BackupCount++; now.Sub(parseID(id)).Seconds() > float64(policy.BackupRetentionSeconds) {
			former.ExpiredBackupCount++
		}
	}
	return former
}
