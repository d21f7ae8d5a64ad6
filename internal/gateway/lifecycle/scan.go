package lifecycle

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// EvaluateScannedRecord is DecryptScannedRecord followed by evaluateRecord. It reads the tags of the record only if a
// rule needs them, and reports each such read as progress on ctx. If the record has changed by then, it
// returns storageapi.ErrConditionFailed, and opened is valid. A record with a damaged value gets no schedule.
func EvaluateScannedRecord(
	ctx context.Context, r *userdata.Request, rules *userdata.ExpiryRules, stored *storageapi.Record, opened *userdata.Record,
) (expiry.Schedule, error) {
	if err := r.DecryptScannedRecord(stored, opened); err != nil {
		return expiry.Schedule{}, err
	}
	if schedule, needsTags := evaluateSummary(r, rules, opened); !needsTags {
		return schedule, nil
	}
	return evaluateWithTags(ctx, r, rules, stored, opened)
}

func evaluateWithTags(
	ctx context.Context, r *userdata.Request, rules *userdata.ExpiryRules, stored *storageapi.Record, opened *userdata.Record,
) (expiry.Schedule, error) {
	current, err := r.Storage.Get(ctx, r.KeyHandle.StorageID(), stored.Key)
	defer clear(current.Record.Meta)
	defer clear(current.Record.Value)
	progress.Report(ctx)
	switch {
	case errors.Is(err, wire.ErrCorrupt):
		return expiry.Schedule{}, nil
	case err != nil:
		return expiry.Schedule{}, err
	case current.Record.Revision != stored.Revision:
		return expiry.Schedule{}, storageapi.ErrConditionFailed
	}
	tagged := *opened
	tagged.Tags, err = r.DecryptTags(stored.Key, current.Record.Meta, current.Record.Value)
	return evaluateRecord(r, rules, &tagged), err
}
