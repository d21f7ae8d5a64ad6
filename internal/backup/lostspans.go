package backup

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// maxSpansPerCommand keeps a command far below storageapi.MaxCommitBytes.
const maxSpansPerCommand = 16384

// findUnusedSpans returns the parts of the job's incomplete ranges that belong to no live user whom manifest
// may hold. They must not stay lost, or a user who is created after the backup would get 503.
func (r *jobRun) findUnusedSpans(ctx context.Context, manifest *Manifest) (storageapi.SpanSet, error) {
	ranges, err := parseRanges(r.state.Result.IncompleteRanges)
	if err != nil || len(ranges) == 0 {
		return nil, err
	}
	incomplete := storageapi.NewRangeSpans(ranges...)
	// Below wire.ClusterVersion5 a node may lack the exception of removeUnusedSpans.
	excludesNewUsers := r.state.Result.DivergedUsers == 0 || r.Cluster.GetClusterVersion() >= wire.ClusterVersion5
	var used []storageapi.Span
	for cursor := ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, stallTimeout)
		page, err := r.Keys.ListUsers(pageContext, cursor, keyapi.MaxBatchUserCount)
		if cancel(); err != nil {
			return nil, err
		}
		for _, user := range page.Users {
			isNew := excludesNewUsers && manifest.predatesUser(user, page.UpgradeChunkCount)
			if span := storageapi.NewPrefixSpan(user.StorageID, nil); !isNew && incomplete.Overlaps(span) {
				used = append(used, span)
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			return incomplete.Subtract(storageapi.JoinSpans(used...)), nil
		}
	}
}

// removeUnusedSpans is removeLostSpans for a result of findUnusedSpans. It keeps the spans of the users who
// have written since another backup than that of fill restored them, because that backup may be a later one.
func removeUnusedSpans(ctx context.Context, target export.Target, fill *storageapi.RecoveryState, unused storageapi.SpanSet) error {
	if len(unused) > 0 && fill.HasLeftovers {
		leftovers, err := target.GetPreRecoveryState()
		if err != nil {
			return err
		}
		var diverged []storageapi.Span
		for user, backupID := range leftovers.Writers {
			if backupID != fill.BackupID {
				diverged = append(diverged, storageapi.NewPrefixSpan(user, nil))
			}
		}
		unused = unused.Subtract(storageapi.JoinSpans(diverged...))
	}
	return removeLostSpans(ctx, target, unused)
}

// removeLostSpans removes resolved from the storageapi.RecoveryState.LostSpans of target.
func removeLostSpans(ctx context.Context, target export.Target, resolved storageapi.SpanSet) error {
	fill, err := target.GetFill(ctx)
	if err != nil {
		return err
	}
	resolved = slices.DeleteFunc(slices.Clone(resolved), func(span storageapi.Span) bool { return !fill.LostSpans.Overlaps(span) })
	for batch := range slices.Chunk(resolved, maxSpansPerCommand) {
		if err := target.ChangeFill(ctx, storageapi.CommandRemoveLostSpans, batch[0].First.User, storageapi.RecoveryState{LostSpans: batch}); err != nil {
			return err
		}
	}
	return nil
}

// listSpanUsers returns a bounded number of ranges that cover the users of spans.
func listSpanUsers(spans storageapi.SpanSet) (ranges []wire.Range) {
	for _, span := range spans {
		ranges = append(ranges, layers.GetUserRange(span.First.User, span.Last.User))
	}
	ranges, _ = parseRanges(appendRanges(nil, ranges))
	return ranges
}
