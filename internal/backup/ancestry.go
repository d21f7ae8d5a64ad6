package backup

import (
	"context"
	"encoding/json"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned"
)

// fillReport is the content of storageapi.Fill.Report.
type fillReport struct {
	TaskResult
	// Ancestries lack their Changes, for which the partition has tombstones.
	Ancestries []export.Ancestry `json:"ancestries,omitempty"`
}

// importAncestries must precede the restore of any user. It sets f.ancestries unless an earlier filler has served users.
func (f *filler) importAncestries(ctx context.Context) error {
	if len(f.fill.Done) > 0 {
		return nil
	}
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(maxConcurrentResetCount)
	for _, index := range f.indexes {
		for _, ancestry := range index.Ancestries {
			if !ancestry.Range.Overlaps(index.Range) {
				continue
			}
			f.ancestries = append(f.ancestries, export.Ancestry{Range: ancestry.Range.Intersect(index.Range), Fill: ancestry.Fill, OmitsWrites: ancestry.OmitsWrites})
			for _, changes := range ancestry.Changes {
				if index.Range.Contains(changes.User) {
					commits.Go(func() error { return f.commitChangeMarkers(ctx, changes) })
				}
			}
		}
	}
	return commits.Wait()
}

func (f *filler) commitChangeMarkers(ctx context.Context, changes export.UserChanges) error {
	commit := storageapi.Commit{User: changes.User, Conditions: []storageapi.Condition{storageapi.NewFillCondition(f.task.fillRevision)}}
	for _, id := range changes.IDs {
		commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationDelete, Key: export.NewChangeMarkerKey(f.task.BackupID, id)})
	}
	return storageclient.RetryOverload(ctx, func() error {
		switch _, err := f.worker.config.Storage.Commit(ctx, &commit); {
		case errors.Is(err, wire.ErrErased):
			return nil
		case errors.Is(err, wire.ErrDenied):
			return wire.ErrNotLeader
		default:
			return err
		}
	})
}

func newBase(fill storageapi.Fill) returned.Base {
	base := returned.Base{Fill: fill, InexactRanges: listInexactRanges(&fill)}
	var report TaskResult
	if len(base.InexactRanges) == 0 && json.Unmarshal(fill.Report, &report) == nil {
		if base.SequenceLimit = report.SequenceLimit; report.RestoredObjects == 0 {
			base.SequenceLimit = max(report.SequenceLimit, 1)
		}
	}
	return base
}

// decodeAncestors returns the first contents of the partitions that the backup of fill has copied.
func decodeAncestors(fill *storageapi.Fill) map[wire.Range]returned.Ancestor {
	var report fillReport
	_ = json.Unmarshal(fill.Report, &report) // Without ancestors the merge reports what it cannot order.
	ancestors := map[wire.Range]returned.Ancestor{}
	for _, ancestry := range report.Ancestries {
		ancestors[ancestry.Range] = returned.Ancestor{Base: newBase(storageapi.DecodeFill(wire.NewDecoder(ancestry.Fill))), OmitsWrites: ancestry.OmitsWrites}
	}
	return ancestors
}
