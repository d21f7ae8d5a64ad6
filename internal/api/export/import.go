package export

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxConcurrentCommits = 128
	// maxConcurrentCommitBytes is the size above which a commit runs alone,
	// which bounds the memory of an import.
	maxConcurrentCommitBytes = 256 << 10
	// encodingOverheadBytes bounds what a mutation or a blob adds to a commit
	// besides Meta and Value.
	encodingOverheadBytes = 160 + storageapi.MaxStampsBytes/2

	// DefaultRenewalInterval is how often finished uploads are renewed while they await their commit.
	DefaultRenewalInterval = 3 * time.Minute
	maxConcurrentRenewals  = 8
)

// ImportOptions select what Import restores.
type ImportOptions struct {
	// IncludeUser selects the users to restore. Nil selects all.
	IncludeUser func(wire.StorageID) bool
	// Overwrite replaces existing objects instead of skipping them. An existing config stays.
	Overwrite bool
	// RemovesObjects, with Overwrite, deletes an object of which the source has only a deletion, or only expired versions.
	RemovesObjects bool
	// SkipsRetained means that the source is an earlier state of the partition, in any incarnation. A retained record that the
	// partition lacks was then deleted after the release of its hold, and must not return under a later one.
	SkipsRetained bool
	// IsReleased, unless nil, reports whether a release of the user's hold has followed the source's copy of that user.
	IsReleased func(wire.StorageID) bool
	// MayPredateBackup means that an earlier backup may have made that copy, so a version can have become due after the release.
	MayPredateBackup bool
	// BackupTime is when the source was copied, or earlier. What had expired by then stays expired.
	BackupTime time.Time
	// StartTime is when the restore began: the time of the call by default.
	StartTime time.Time
	// HasUnsweptUsers means that gateways may treat a superseded record as expired by default rules whose times are not stored yet.
	HasUnsweptUsers bool
	// DryRun counts without writing.
	DryRun bool
	// FillRevision, unless zero, writes only for the users whom that storageapi.RecoveryState awaits.
	FillRevision storageapi.Revision
	// Target, unless nil, is the partition of all users of the source. It needs wire.ClusterVersion4.
	Target Target
	// StartIndex, unless zero, is a result of Target.RecordDeletions. An object that a client has
	// changed after that entry is skipped.
	StartIndex uint64
	// LostSpans are those of Target, or none. An existing object in them gets the older versions that it lacks.
	// If that fails, ReportIncomplete is called, possibly repeatedly and concurrently.
	LostSpans        storageapi.SpanSet
	ReportIncomplete func(storageapi.ObjectAddress)
	// The next two are required with LostSpans. A version whose deletion FindDeletion proves is not added there. Any
	// other may have been deleted all the same, so ReportAddedVersion is called, concurrently, if its object exists.
	FindDeletion       FindDeletionFunc
	ReportAddedVersion func(wire.StorageID, storageapi.VersionID)
	// LocateBlobs, unless nil, finds the surviving chunks of the blobs for which the source has no location.
	LocateBlobs func() storageclient.BlobLocations
	// RenewalInterval is how often an object's finished uploads are renewed while
	// its later blobs are copied: 3 minutes by default.
	RenewalInterval time.Duration
}

// ImportSummary counts the objects that Import handled.
type ImportSummary struct {
	RestoredObjects uint64 `json:"restored_objects"`
	// ExistingObjects were skipped because they exist, or were changed during the restore.
	ExistingObjects uint64 `json:"existing_objects"`
	// ErasedObjects were skipped because their user is fenced.
	ErasedObjects uint64 `json:"erased_objects"`
	Fences        uint64 `json:"fences"`
	// RemovedObjects were deleted because of ImportOptions.RemovesObjects.
	RemovedObjects uint64 `json:"removed_objects,omitempty"`
	// UnorderedObjects were skipped because they may have been changed, or may have expired.
	UnorderedObjects uint64 `json:"unordered_objects,omitempty"`
}

// Add adds other to s.
func (s *ImportSummary) Add(other ImportSummary) {
	s.RestoredObjects += other.RestoredObjects
	s.ExistingObjects += other.ExistingObjects
	s.ErasedObjects += other.ErasedObjects
	s.RemovedObjects += other.RemovedObjects
	s.Fences += other.Fences
	s.UnorderedObjects += other.UnorderedObjects
}

// Import restores source, a full stream or the result of Merge, through Raft.
// The cluster may have any partition count. Fences are committed before any
// record, and a fence always wins. The versions of an object are restored atomically, unless
// they exceed storageapi.MaxCommitBytes and options has no Target. Import is safe to run
// again, and then completes such an object.
func Import(ctx context.Context, client *storageclient.Client, source Source, options ImportOptions) (ImportSummary, error) {
	options.RenewalInterval = cmp.Or(options.RenewalInterval, DefaultRenewalInterval)
	options.StartTime = cmp.Or(options.StartTime, time.Now())
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(maxConcurrentCommits)
	im := &importer{client: client, source: source, options: options, commits: commits}
	err := VisitItems(source, func(item *Item) error { return im.importItem(ctx, item) })
	if err == nil {
		err = errors.Join(im.commitFences(ctx), im.finishObject(ctx))
	}
	im.object.release()
	im.uploads.release()
	if commitErr := commits.Wait(); commitErr != nil {
		err = commitErr
	}
	return im.summary, err
}

type importer struct {
	client  *storageclient.Client
	source  Source
	options ImportOptions
	commits *errgroup.Group
	fences  []wire.StorageID
	// object holds the versions of the current object, and uploads its multipart uploads.
	object, uploads *importedObject
	// ruleHistory is the last one that was needed.
	ruleHistory *userRuleHistory

	mutex   sync.Mutex
	summary ImportSummary
}

func (im *importer) addSummary(counted ImportSummary) {
	im.mutex.Lock()
	defer im.mutex.Unlock()
	im.summary.Add(counted)
}

func (im *importer) isReleased(user wire.StorageID) bool {
	return im.options.IsReleased != nil && im.options.IsReleased(user)
}

func (im *importer) importItem(ctx context.Context, item *Item) error {
	if item.Kind == KindRecord && storageapi.IsRetainedKey(item.Record.Key) && (im.options.SkipsRetained || im.isReleased(item.User)) {
		return ctx.Err()
	}
	if item.Record.Deleted && im.options.RemovesObjects {
		_, err := im.selectObject(ctx, item)
		return err
	}
	if item.Record.Deleted && im.options.FillRevision == 0 || (im.options.IncludeUser != nil && !im.options.IncludeUser(item.User)) {
		return ctx.Err()
	} else if item.Record.Deleted {
		im.commits.Go(func() error { return im.commitTombstone(ctx, item) })
		return ctx.Err()
	}
	switch item.Kind {
	case KindFence:
		if im.fences = append(im.fences, item.User); len(im.fences) < storageapi.MaxScanRecords {
			return nil
		}
		return im.commitFences(ctx)
	case KindConfig:
		im.commits.Go(func() error { return im.commitConfig(ctx, item) })
		return im.rememberRuleHistory(item)
	default:
		if err := im.commitFences(ctx); err != nil {
			return err
		}
		object, err := im.selectObject(ctx, item)
		if err != nil {
			return err
		}
		return object.recordRefusal(im.addRecord(ctx, object, &item.Record))
	}
}

func (im *importer) commitFences(ctx context.Context) error {
	users := im.fences
	im.fences = nil
	im.addSummary(ImportSummary{Fences: uint64(len(users))})
	if len(users) == 0 || im.options.DryRun {
		return nil
	}
	for _, err := range im.client.Fence(ctx, users) {
		if err != nil {
			return err
		}
	}
	return nil
}

// commitConfig restores a config only if the user has no settings, because they were lost.
func (im *importer) commitConfig(ctx context.Context, item *Item) error {
	if im.options.DryRun {
		return nil
	}
	value, err := im.addGracePeriod(ctx, item.Record.Value)
	if err != nil {
		return err
	}
	commit := &storageapi.Commit{User: item.User, NewConfig: value}
	if stamps := item.Record.Attributes.Stamps; !stamps.IsZero() && im.client.StoresStamps() {
		commit.Mutations, commit.IsInternal = []storageapi.Mutation{storageapi.NewConfigStamp(stamps)}, true
	}
	err = im.commit(ctx, commit)
	if changed, exists := errors.AsType[*storageapi.ConfigChangedError](err); exists {
		if current, restored := ParseConfigValue(changed.Current.Value), ParseConfigValue(value); current.LostGeneration != 0 && !current.HasSettings() && restored.HasSettings() {
			restored.SuspendOutdatedRules(current.LostGeneration)
			restored.NeedsPass = restored.LostGeneration == 0 // The versions that were written meanwhile have no hints.
			commit.ConfigRevision, commit.NewConfig = changed.Current.Revision, restored.Encode()
			err = im.commit(ctx, commit)
		}
	}
	if _, exists := errors.AsType[*storageapi.ConfigChangedError](err); exists || errors.Is(err, wire.ErrErased) {
		return nil
	}
	return err
}

// commitTombstone copies a deletion that may concern a write in a missing replica.
func (im *importer) commitTombstone(ctx context.Context, item *Item) error {
	if item.Record.Attributes.Stamps.IsZero() || !im.client.StoresStamps() {
		return nil
	}
	err := im.commit(ctx, &storageapi.Commit{
		User: item.User, IgnoreConfig: true, Conditions: []storageapi.Condition{{Key: item.Record.Key}},
		Mutations: []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: item.Record.Key, Attributes: item.Record.Attributes}},
	})
	if errors.Is(err, storageapi.ErrConditionFailed) || errors.Is(err, wire.ErrErased) {
		return nil
	}
	return err
}

func (im *importer) commit(ctx context.Context, commit *storageapi.Commit) error {
	if im.options.FillRevision != 0 {
		commit = new(*commit)
		commit.Conditions = append(slices.Clip(commit.Conditions), storageapi.NewFillCondition(im.options.FillRevision))
	}
	return storageclient.RetryOverload(ctx, func() error {
		_, err := im.client.Commit(ctx, commit)
		return err
	})
}
