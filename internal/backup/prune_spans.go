package backup

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/backup/layers"
)

// keepSourcesOfLostSpans moves the backups from expired to kept that may have the only copy of an object in a lost span of
// the newest backup. For each span that is the newest one that is intact there, and the damaged ones after it.
func (r *jobRun) keepSourcesOfLostSpans(ctx context.Context, expired, kept []storedBackup) (_, _ []storedBackup, err error) {
	newest := findNewestManifest(kept)
	if len(expired) == 0 || newest == nil || newest.LostObjects == 0 || r.job.Request.KeepLast > 0 || kept[0].err != nil {
		return expired, kept, nil
	}
	spans, err := layers.NewReader(r.Files).ReadLostSpans(ctx, newest.Entries)
	if err == nil && !kept[0].IsFormat1() && kept[0].id > expired[len(expired)-1].id {
		spans, _, err = layers.NewReader(r.Files).FindUnresolvedSpans(ctx, kept[0].Entries, spans)
	}
	remaining := slices.Clone(expired)
	for index := len(expired) - 1; index >= 0 && len(spans) > 0 && err == nil; index-- {
		stored := expired[index]
		var isNeeded bool
		switch {
		case stored.err != nil:
		case stored.IsFormat1():
			spans, isNeeded = nil, true
		default:
			spans, isNeeded, err = layers.NewReader(r.Files).FindUnresolvedSpans(ctx, stored.Entries, spans)
		}
		if isNeeded {
			remaining, kept = slices.Delete(remaining, index, index+1), append(kept, stored)
		}
	}
	sortBackups(kept)
	return remaining, kept, err
}
