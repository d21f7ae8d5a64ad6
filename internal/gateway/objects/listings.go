package objects

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	listingExpiryWorkerCount = 64
	// A listing expires entries in rounds, of which maxSmallRoundCount may expire fewer than minLargeRoundCount.
	// An object can take one round for its versions, one for its marker, and one after a conflict.
	maxSmallRoundCount = 4
	minLargeRoundCount = 256
)

var (
	errInvalidUploadMarker = model.ErrInvalidArgument.WithMessage("The upload-id-marker is not valid.")
	errNullMarkerDeleted   = model.ErrInvalidArgument.WithMessage(
		"The version-id-marker is null, and the key has no null version. Pass the NextVersionIdMarker of the previous page.")
)

// ListObjects implements model.ObjectBackend.
func (s *Service) ListObjects(ctx context.Context, query model.ListQuery) (model.Listing[model.ObjectInfo], error) {
	return listView(ctx, s, listing.ViewObjects, &query, func(_ userdata.CachedBucketFlags, entry *listing.Entry, info *model.ObjectInfo) {
		describeSummary(&entry.Summary, info)
	})
}

// ListVersions implements model.ObjectBackend.
func (s *Service) ListVersions(ctx context.Context, query model.ListQuery) (model.Listing[model.ObjectInfo], error) {
	return listView(ctx, s, listing.ViewVersions, &query, describeVersionEntry)
}

// ListUploads implements model.UploadBackend.
func (s *Service) ListUploads(ctx context.Context, query model.ListQuery) (model.Listing[model.UploadInfo], error) {
	return listView(ctx, s, listing.ViewUploads, &query, func(_ userdata.CachedBucketFlags, entry *listing.Entry, info *model.UploadInfo) {
		*info = describeUploadSummary(entry.Order, &entry.Summary)
	})
}

func describeVersionEntry(bucketFlags userdata.CachedBucketFlags, entry *listing.Entry, info *model.ObjectInfo) {
	describeSummary(&entry.Summary, info)
	info.VersionID, info.IsLatest, info.ResumeID = formatVersionID(bucketFlags, entry.VersionID), entry.SupersededAt == 0, ""
	if entry.VersionID == (envelope.ID{}) {
		info.ResumeID = FormatID(entry.Order) // The null version may be gone or replaced by the next page.
	}
}

func listView[Entry any](
	ctx context.Context, s *Service, view listing.View, query *model.ListQuery, describe func(userdata.CachedBucketFlags, *listing.Entry, *Entry),
) (model.Listing[Entry], error) {
	listed := new(listedPage)
	if err := s.listPage(ctx, view, query, listed); err != nil {
		return model.Listing[Entry]{}, err
	}
	return model.Listing[Entry]{
		EntryCount: listed.GetEntryCount(), GetKey: listed.GetName, CommonPrefixes: listed.CommonPrefixes, Truncated: listed.Truncated,
		ReadEntry: func(index int, entry *Entry) {
			listed.ReadEntry(index, &listed.entry)
			describe(listed.bucketFlags, &listed.entry, entry)
		},
	}, nil
}

// listedPage is what the encoding of a response needs after the user's request has been closed.
type listedPage struct {
	listing.Page
	bucketFlags userdata.CachedBucketFlags
	// entry is the one that was decoded last.
	entry listing.Entry
}

func (s *Service) listPage(ctx context.Context, view listing.View, query *model.ListQuery, listed *listedPage) error {
	ctx, cancel := context.WithTimeout(ctx, userdata.FullScanTimeout)
	defer cancel()
	return s.RunWithStages(ctx, query.Bucket, query.Stages, func(r *userdata.Request) error {
		afterOrder, err := resolveMarker(r, view, query)
		if err != nil {
			return err
		}
		err = ListPage(r, view, &listing.Query{
			Prefix: query.Prefix, Delimiter: query.Delimiter, AfterName: query.AfterKey, AfterOrder: afterOrder, MaxCount: query.MaxCount,
		}, &listed.Page)
		listed.bucketFlags = r.GetBucketFlags()
		return err
	})
}

// ListPage overwrites page with one page of view, and sets query.Now itself. If the page would hold due entries, it expires them
// and lists again.
func ListPage(r *userdata.Request, view listing.View, query *listing.Query, page *listing.Page) error {
	var index *listing.Index
	err := r.KeyHandle.UseKey(func(keymem.UserKey) error {
		index = r.ListingCache.GetIndex(r.KeyHandle.StorageID(), view)
		return nil
	})
	if err != nil {
		return err
	}
	defer index.Release()
	source := &listingSource{request: r, view: view}
	query.Now = r.GetWriteTime().Unix()
	for smallRoundCount := 0; ; {
		if *page, err = index.List(r.Context, source, *query); err != nil || len(page.DueKeys) == 0 {
			return err
		}
		now, err := r.GetExpiryTime(query.Now)
		if err != nil {
			return err
		} else if now < query.Now {
			query.Now = now
			continue
		}
		expiredCount, err := expireListedRecords(r, page.DueKeys)
		if err != nil {
			return err
		}
		if expiredCount < minLargeRoundCount {
			smallRoundCount++
		}
		// What is still due is damaged, or was written during the listing. It exists, so the page may show it.
		if smallRoundCount == maxSmallRoundCount {
			query.Now = 0
		}
	}
}

// expireListedRecords expires the due ones of the records at keys concurrently, so that their commits share batches.
func expireListedRecords(r *userdata.Request, keys []string) (expiredCount int64, _ error) {
	var count atomic.Int64
	workers, ctx := errgroup.WithContext(r.Context)
	workers.SetLimit(listingExpiryWorkerCount)
	for _, encodedKey := range keys {
		key, err := envelope.ParseRecordKey([]byte(encodedKey))
		if err != nil || ctx.Err() != nil {
			return 0, cmp.Or(workers.Wait(), err, ctx.Err())
		}
		workers.Go(func() error {
			return storageclient.RetryOverloadUnlessFull(ctx, func() error {
				isExpired, err := userdata.Serve(ctx, r.Store, r.Bucket, func(worker *userdata.Request) (bool, error) { return expireListedRecord(worker, key) })
				progress.Report(ctx)
				if isExpired {
					count.Add(1)
				}
				return err
			})
		})
	}
	err := workers.Wait()
	return count.Load(), err
}

// expireListedRecord reports whether the record at key has expired, also by another request.
func expireListedRecord(r *userdata.Request, key envelope.RecordKey) (isExpired bool, _ error) {
	var stored userdata.Record
	err := r.ReadRecord(key, &stored)
	isExpired = err == nil && !stored.Exists()
	if err == nil && stored.Exists() {
		isExpired, err = lifecycle.EvaluateAndExpire(r, &stored)
	}
	if errors.Is(err, wire.ErrConflict) || errors.Is(err, wire.ErrCorrupt) {
		return errors.Is(err, wire.ErrConflict), nil
	}
	return isExpired, err
}

// resolveMarker returns the order of the entry that query.AfterID names.
func resolveMarker(r *userdata.Request, view listing.View, query *model.ListQuery) (*envelope.ID, error) {
	if query.AfterID == "" {
		return nil, nil
	}
	if id, isValid := parseID(query.AfterID); isValid {
		return &id, nil
	}
	if view == listing.ViewUploads {
		return nil, errInvalidUploadMarker
	} else if !strings.HasPrefix(query.AfterKey, query.Prefix) {
		return nil, nil // The page has no version of that key, which temporary credentials may not read.
	}
	object, err := r.DeriveObjectID(query.AfterKey)
	if err != nil {
		return nil, err
	}
	var version userdata.Record
	err = FindVersion(r, object, query.AfterID, &version)
	if !errors.Is(err, model.ErrNoSuchVersion) {
		return new(getVersionOrder(&version.Summary)), err
	}
	// Its order went with it, and a guess would repeat or skip the key's other versions.
	if err = FindVersion(r, object, "", &version); errors.Is(err, model.ErrNoSuchKey) {
		return &envelope.ID{}, nil
	}
	return nil, cmp.Or(err, error(errNullMarkerDeleted))
}
