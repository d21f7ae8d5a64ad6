package export

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
)

// RestoreGracePeriod is how long no lifecycle rule expires a restored version, or any version under a restored
// config. It leaves time to correct the rule that made the restore necessary.
const RestoreGracePeriod = 7 * 24 * time.Hour

// userRuleHistory is the history of one bucket's lifecycle rules.
type userRuleHistory struct {
	user    wire.StorageID
	history storageapi.RuleHistory
}

// rememberRuleHistory keeps the history in a config of the source for the records that follow.
func (im *importer) rememberRuleHistory(config *Item) error {
	history, _, err := storageapi.SplitConfig(config.Record.Value)
	im.ruleHistory = &userRuleHistory{config.User, history}
	return err
}

// fetchRuleHistories takes the bucket's history from known if that is of user, and otherwise
// from the cluster.
func (im *importer) fetchRuleHistories(ctx context.Context, user wire.StorageID, known *userRuleHistory) (histories storageapi.RuleHistories, err error) {
	if histories.Defaults, err = im.client.FetchDefaultRuleHistory(ctx, im.options.StartTime); err != nil {
		return histories, err
	}
	if known != nil && known.user == user {
		histories.Bucket = known.history
		return histories, nil
	}
	if im.options.FillRevision != 0 {
		histories.Bucket, err = im.getSourceRuleHistory()
		return histories, err
	}
	err = storageclient.RetryOverload(ctx, func() error {
		config, err := im.client.GetConfig(ctx, user)
		if err == nil {
			histories.Bucket, _, err = storageapi.SplitConfig(config.Value)
		} else if errors.Is(err, wire.ErrLostInBackup) {
			histories.Bucket, err = im.getSourceRuleHistory()
		}
		return err
	})
	return histories, err
}

// getSourceRuleHistory applies if the cluster has lost the config, and gets that of the source.
func (im *importer) getSourceRuleHistory() (history storageapi.RuleHistory, err error) {
	if object, isObject := im.source.(ObjectSource); isObject {
		history, _, err = storageapi.SplitConfig(object.GetUserConfig())
	}
	return history, err
}

func (im *importer) getClusterTime(ctx context.Context) (clustertime.Interval, error) {
	// The last reading can be a minute old. The update that carries the history also reports the time.
	if _, err := im.client.FetchDefaultRuleHistory(ctx, im.options.StartTime); err != nil {
		return clustertime.Interval{}, err
	}
	return im.client.GetClusterInterval()
}

// getGraceEnd returns the Unix time at which a RestoreGracePeriod ends that begins at the cluster time now.
func (im *importer) getGraceEnd(now clustertime.Interval) int64 {
	// The cluster time follows a step of all clocks only after seconds, so the local clock may be the later one.
	return max(now.Latest.Unix(), im.client.GetClock().Now().Unix()) + int64(RestoreGracePeriod/time.Second)
}

// addGracePeriod sets ConfigValue.GraceEnd in the value of a restored config that has a generation of rules.
// A client may have replaced those rules after the backup, and they also apply to the writes that follow the restore.
func (im *importer) addGracePeriod(ctx context.Context, value []byte) ([]byte, error) {
	config := ParseConfigValue(value)
	if config.GetGeneration() == 0 || !im.client.StoresStamps() {
		return value, nil
	}
	now, err := im.getClusterTime(ctx)
	if err != nil {
		return nil, err
	}
	config.GraceEnd = max(config.GraceEnd, im.getGraceEnd(now))
	return config.Encode(), nil
}

// restoreExpiry keeps the times of record that had passed under their rules when the backup was taken,
// and leaves the others to the current rules. It reports whether the record was due for deletion then.
func (im *importer) restoreExpiry(ctx context.Context, user wire.StorageID, record *storageapi.Record) (wasExpired bool, _ error) {
	expiry := &record.Expiry
	expiry.ChangedAtMillis = 0 // NotBefore takes its place.
	now, err := im.getClusterTime(ctx)
	if err != nil || storageapi.IsRetainedKey(record.Key) {
		return false, err
	}
	// Zero would not override the generations.
	supersededAt := max(im.options.BackupTime.Unix(), 1)
	if storageapi.HasPassed(expiry.At, supersededAt) || storageapi.HasPassed(expiry.MarkerAt, supersededAt) {
		histories, err := im.fetchRuleHistories(ctx, user, im.ruleHistory)
		if err != nil {
			return false, err
		}
		im.ruleHistory = &userRuleHistory{user, histories.Bucket}
		supersededAt = max(min(supersededAt, histories.GetSupersededAt(expiry, now.Earliest.Unix())), 1)
	}
	switch {
	case storageapi.HasPassed(expiry.At, supersededAt) && !expiry.IsMarker:
		return true, nil
	case expiry.Source == storageapi.SourceFixed:
	case expiry.IsHint && storageapi.IsUploadKey(record.Key):
		expiry.At = max(expiry.At, im.getGraceEnd(now)) // The current rules can only postpone an upload.
	default:
		if expiry.IsMarker {
			expiry.At, expiry.IsMarker = 0, false // It depends on the older versions, so a gateway decides.
		}
		expiry.ClearTimesAfter(supersededAt)
		expiry.BucketGeneration, expiry.DefaultsGeneration = 0, 0
		expiry.SupersededAt, expiry.NotBefore = supersededAt, im.getGraceEnd(now)
	}
	return false, nil
}

// retainExpiredRecord stores a record that had expired, but was not yet freed, as a retained one.
// A hold would have kept it. Storage deletes it again if the user is not held.
func (im *importer) retainExpiredRecord(ctx context.Context, user wire.StorageID, record *storageapi.Record) error {
	if im.options.DryRun || im.options.SkipsRetained || record.Expiry.HasNoValue || im.isReleased(user) && !im.options.MayPredateBackup {
		return nil
	}
	retained := newImportedObject(user, nil)
	defer retained.release()
	if err := im.importBlobs(ctx, retained, record.Blobs); err != nil {
		return err
	}
	retained.commit.Mutations = []storageapi.Mutation{{
		Operation: storageapi.OperationPutRetained, Key: record.Key, Meta: record.Meta, Value: record.Value, Blobs: record.Blobs, Expiry: record.Expiry,
		Attributes: record.Attributes,
	}}
	return im.commit(ctx, &retained.commit)
}

// deleteExpiredObject reports whether all records that the cluster has of object are due, and then
// deletes them, so that the object no longer counts as existing. It fails with ErrUnordered if release 0.5.0
// may have hidden them by rules whose times have not been stored yet, which only a gateway can evaluate.
func (im *importer) deleteExpiredObject(ctx context.Context, object *importedObject) (isExpired bool, _ error) {
	clusterTime, err := im.getClusterTime(ctx)
	if err != nil {
		return false, err
	}
	now := min(clusterTime.Earliest.Unix(), im.client.GetClock().Now().Unix())
	stored := im.newStoredRecords(object)
	var records []storageapi.Record
	for hasMore := true; hasMore; hasMore = stored.page.More {
		err := stored.fetchPage(ctx)
		if err != nil || slices.ContainsFunc(stored.page.Records, func(record storageapi.Record) bool { return !im.mayHaveExpired(&record.Expiry, now) }) {
			return false, err
		}
		records = append(records, stored.page.Records...)
	}
	histories, err := im.fetchRuleHistories(ctx, object.commit.User, nil)
	if err != nil {
		return false, err
	}
	if isExpired, err := im.areRecordsExpired(records, histories, now); !isExpired {
		return false, err
	}
	if im.options.DryRun {
		return true, nil
	}
	// An object's older versions go first, so that an interruption leaves none without a current one.
	for index := range slices.Backward(records) {
		err := im.deleteDueRecord(ctx, object.commit.User, &records[index], stored.page.ConfigRevision)
		if _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange || errors.Is(err, storageapi.ErrDefaultsDiffer) {
			return false, nil
		}
		// Storage may have deleted the record meanwhile. The object's own commit notices a write.
		if err != nil && !errors.Is(err, storageapi.ErrConditionFailed) {
			return false, err
		}
	}
	return true, nil
}

// deleteDueRecord commits the expiry of stored, unless its rules have changed since the config had configRevision.
func (im *importer) deleteDueRecord(ctx context.Context, user wire.StorageID, stored *storageapi.Record, configRevision storageapi.Revision) error {
	deletion := storageapi.NewExpiryCommit(user, stored, storageapi.OperationDelete, configRevision)
	if deletion.ChecksDefaults {
		if err := im.client.SetDefaultsGeneration(ctx, user, deletion.DefaultsGeneration); err != nil {
			return err
		}
	}
	return im.commit(ctx, &deletion)
}

// mayHaveExpired reports whether any rules can have expired a record with the stored expiry by now.
func (im *importer) mayHaveExpired(expiry *storageapi.Expiry, now int64) bool {
	return storageapi.HasPassed(expiry.At, now) || im.options.HasUnsweptUsers && !expiry.IsHint && *expiry != storageapi.Expiry{} && expiry.NotBefore <= now
}

// areRecordsExpired fails with ErrUnordered if each of records that has not expired for good awaits its evaluation by newer rules.
func (im *importer) areRecordsExpired(records []storageapi.Record, histories storageapi.RuleHistories, now int64) (isExpired bool, err error) {
	for index := range records {
		expiry := &records[index].Expiry
		switch supersededAt := histories.GetSupersededAt(expiry, now); {
		case storageapi.HasPassed(expiry.At, min(now, supersededAt)):
		case supersededAt == storageapi.NotSuperseded, !im.options.HasUnsweptUsers, expiry.IsHint:
			return false, nil
		default:
			err = ErrUnordered
		}
	}
	return err == nil, err
}

// commitOverExpired commits object, also if the cluster still has expired records of it.
func (im *importer) commitOverExpired(ctx context.Context, object *importedObject) error {
	refusal := im.commitUnlessChanged(ctx, object)
	if !errors.Is(refusal, storageapi.ErrConditionFailed) || object.isChecked {
		return refusal
	}
	if isExpired, err := im.deleteExpiredObject(ctx, object); !isExpired {
		return cmp.Or(err, refusal)
	}
	return im.commitUnlessChanged(ctx, object)
}
