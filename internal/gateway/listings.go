package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

var (
	errInvalidUploadMarker = s3api.ErrInvalidArgument.WithMessage("The upload-id-marker is not valid.")
	errNullMarkerDeleted   = s3api.ErrInvalidArgument.WithMessage(
		"The version-id-marker is null, and the key has no null version. Pass the NextVersionIdMarker of the previous page.")
)

// pagePool reuses the entries of listings, which would otherwise be most of a gateway's garbage.
type pagePool[Entry any] struct{ pool sync.Pool }

var (
	objectPages pagePool[s3api.ObjectInfo]
	uploadPages pagePool[s3api.UploadInfo]
)

func (p *pagePool[Entry]) takeEntries(count int) (_ []Entry, release func()) {
	entries, isPooled := p.pool.Get().(*[]Entry)
	if !isPooled {
		entries = new([]Entry)
	}
	*entries = slices.Grow((*entries)[:0], count)[:count]
	return *entries, func() {
		clear(*entries) // They would keep an erased user's names reachable.
		p.pool.Put(entries)
	}
}

func (b *backend) ListObjects(ctx context.Context, query s3api.ListQuery) (s3api.Listing[s3api.ObjectInfo], error) {
	return listView(ctx, b, listing.ViewObjects, query, &objectPages, func(r *userRequest, entry *listing.Entry) s3api.ObjectInfo {
		return r.describeSummary(&entry.Summary)
	})
}

func (b *backend) ListVersions(ctx context.Context, query s3api.ListQuery) (s3api.Listing[s3api.ObjectInfo], error) {
	return listView(ctx, b, listing.ViewVersions, query, &objectPages, (*userRequest).describeVersionEntry)
}

func (b *backend) ListUploads(ctx context.Context, query s3api.ListQuery) (s3api.Listing[s3api.UploadInfo], error) {
	return listView(ctx, b, listing.ViewUploads, query, &uploadPages, func(_ *userRequest, entry *listing.Entry) s3api.UploadInfo {
		return describeUploadSummary(entry.Order, &entry.Summary)
	})
}

func (r *userRequest) describeVersionEntry(entry *listing.Entry) s3api.ObjectInfo {
	info := r.describeSummary(&entry.Summary)
	info.IsLatest = entry.SupersededAt == 0
	if entry.VersionID == (envelope.ID{}) {
		info.ResumeID = formatID(entry.Order) // The null version may be gone or replaced by the next page.
	}
	return info
}

func listView[Entry any](
	ctx context.Context, b *backend, view listing.View, query s3api.ListQuery,
	pages *pagePool[Entry], describe func(*userRequest, *listing.Entry) Entry,
) (s3api.Listing[Entry], error) {
	ctx, cancel := context.WithTimeout(ctx, fullScanTimeout)
	defer cancel()
	return serveUser(ctx, b, query.Bucket, func(r *userRequest) (s3api.Listing[Entry], error) {
		afterOrder, err := r.resolveMarker(view, query)
		if err != nil {
			return s3api.Listing[Entry]{}, err
		}
		page, err := r.listPage(view, listing.Query{
			Prefix: query.Prefix, Delimiter: query.Delimiter, AfterName: query.AfterKey, AfterOrder: afterOrder, MaxCount: query.MaxCount,
		})
		defer page.Release()
		entries, release := pages.takeEntries(len(page.Entries))
		for index, entry := range page.Entries {
			entries[index] = describe(r, entry)
		}
		return s3api.Listing[Entry]{Entries: entries, CommonPrefixes: page.CommonPrefixes, Truncated: page.Truncated, Release: release}, err
	})
}

// listPage sets query.Now and query.GetTime.
func (r *userRequest) listPage(view listing.View, query listing.Query) (listing.Page, error) {
	var index *listing.Index
	err := r.keyHandle.UseKey(func(keymem.UserKey) error {
		index = r.listings.GetIndex(r.keyHandle.StorageID(), view)
		return nil
	})
	if err != nil {
		return listing.Page{}, err
	}
	source := &listingSource{request: r, view: view}
	query.GetTime = func() (int64, error) { return r.getListingTime(view) }
	if query.Now, err = query.GetTime(); err != nil {
		return listing.Page{}, err
	}
	if view != listing.ViewVersions {
		return r.listIndexPage(index, source, query)
	}
	return r.listVersionPage(index, source, query)
}

// listIndexPage is index.List, repeated if outdated defaults have expired an entry.
func (r *userRequest) listIndexPage(index *listing.Index, source *listingSource, query listing.Query) (listing.Page, error) {
	if err := r.storage.CheckDefaultRules(r.ctx); err != nil {
		return listing.Page{}, err
	}
	for {
		page, err := index.List(r.ctx, source.scanBatches, query)
		if err != nil {
			return page, err
		}
		passedAt := page.LastExpiredAt
		for _, entry := range page.Entries {
			passedAt = max(passedAt, findLastPassed(page.Now, entry.MarkerAt, entry.ValueExpiresAt))
		}
		if err := r.confirmDefaultsAt(page.RuleGenerations[1], passedAt); !errors.Is(err, errDefaultsChanged) {
			return page, err
		}
		page.Release()
	}
}

// listVersionPage is listIndexPage with implicit markers. A truncated page is never empty.
func (r *userRequest) listVersionPage(index *listing.Index, source *listingSource, query listing.Query) (listing.Page, error) {
	for {
		extended := query
		extended.MaxCount++
		page, err := r.listIndexPage(index, source, extended)
		if err != nil {
			return page, err
		}
		stored := page.Entries
		query.Now = page.Now
		if addImplicitMarkers(&page, query); !page.Truncated || len(page.Entries)+len(page.CommonPrefixes) > 0 {
			return page, nil
		}
		// The index's window ends with a record that stands only for the marker that ended the last page.
		query.AfterOrder = new(stored[len(stored)-1].Order)
		page.Release()
	}
}

// resolveMarker returns the order of the entry that query.AfterID names.
func (r *userRequest) resolveMarker(view listing.View, query s3api.ListQuery) (*envelope.ID, error) {
	if query.AfterID == "" {
		return nil, nil
	}
	if id, isValid := parseID(query.AfterID); isValid {
		return &id, nil
	}
	if view == listing.ViewUploads {
		return nil, errInvalidUploadMarker
	}
	object, err := r.deriveObjectID(query.AfterKey)
	if err != nil {
		return nil, err
	}
	nullVersion, err := r.findVersion(object, query.AfterID)
	if !errors.Is(err, s3api.ErrNoSuchVersion) {
		return new(getVersionOrder(&nullVersion.Summary)), err
	}
	// Its order went with it, and a guess would repeat or skip the key's other versions.
	if _, err = r.findVersion(object, ""); errors.Is(err, s3api.ErrNoSuchKey) {
		return &envelope.ID{}, nil
	}
	return nil, cmp.Or(err, error(errNullMarkerDeleted))
}
