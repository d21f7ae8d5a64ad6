package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

// In a versioned bucket an expiration adds a delete marker, which storage nodes cannot
// write because they have no key. So the current record holds the time, and from then on
// it stands for two versions: an implicit marker, and its own content as a noncurrent
// version. The first write to either of them stores them as two records.

var errMarkerStored = fmt.Errorf("an implicit delete marker was stored first: %w", wire.ErrConflict)

func (r *record) isCurrentMarker() bool { return r.key.Kind == envelope.KindCurrent && r.DeleteMarker }

// hasMarker reports whether the record is a current delete marker or becomes one.
func (r *record) hasMarker() bool { return r.isCurrentMarker() || r.expiry.MarkerAt != 0 }

func (r *record) hasImplicitMarker() bool {
	return r.expiry.MarkerAt != 0 && (r.expiry.HasNoValue || r.expiry.MarkerAt <= r.resolvedAt)
}

// splitSummary returns the two versions of a current record that has an implicit marker.
func splitSummary(current *envelope.Summary, markerAt, valueExpiresAt int64) (marker, version envelope.Summary) {
	expiredAt := time.Unix(markerAt, 0)
	marker = envelope.Summary{
		Name: current.Name, DeleteMarker: true, ModifiedMillis: expiredAt.UnixMilli(),
		Sequence: max(current.Sequence+1, uint64(expiredAt.UnixMicro())),
	}
	// With versioning suspended the marker takes the place of the null version.
	if valueExpiresAt != markerAt {
		marker.VersionID = getSortPrefix(^marker.Sequence)
	}
	version = *current
	version.SupersededAt = markerAt
	return marker, version
}

// listVersions returns the versions that a current record stands for, newest first. The
// second does not exist unless the first is an implicit marker.
func (r *record) listVersions() (newest, older record) {
	if !r.hasImplicitMarker() {
		return *r, record{}
	}
	newest, older = record{key: r.key, revision: r.revision, isImplicit: true}, *r
	newest.expiry.NotBefore = r.expiry.NotBefore
	newest.Summary, older.Summary = splitSummary(&r.Summary, r.expiry.MarkerAt, r.expiry.ValueAt)
	older.key, older.isImplicit = getNoncurrentKey(r.key.Object, r.VersionID), true
	older.expiry.At, older.expiry.MarkerAt, older.expiry.ValueAt = r.expiry.ValueAt, 0, 0
	older.isExpired = r.expiry.HasNoValue || storageapi.HasPassed(older.expiry.At, r.resolvedAt)
	return newest, older
}

// storeImplicitMarker commits the marker of object by itself, and returns the error that
// makes the request's transaction start again.
func (r *userRequest) storeImplicitMarker(object envelope.ObjectID) error {
	outer := r.transaction
	defer func() { r.transaction = outer }()
	r.transaction = transaction{}
	err := r.attemptCommit(func(t *transaction) error {
		current, err := r.loadRecord(envelope.RecordKey{Object: object})
		marker, version := current.listVersions()
		if err != nil || !marker.isImplicit {
			return err
		}
		t.commit.IsInternal = true
		t.requireRevision(current.key, current.revision)
		if !version.exists() {
			return r.putScheduledRecord(&marker, nil)
		}
		return cmp.Or(r.putRecord(&version), r.putScheduledRecord(&marker, &version))
	})
	return cmp.Or(err, errMarkerStored)
}

// addImplicitMarkers expands a page of versions, and cuts it to query.MaxCount. The page must
// have room for one more, because its first entry may stand only for the marker that ended the last page.
func addImplicitMarkers(page *listing.Page, query listing.Query) {
	isExpired := func(entry *listing.Entry) bool { return storageapi.HasPassed(entry.MarkerAt, query.Now) }
	entries := make([]*listing.Entry, 0, len(page.Entries))
	for _, entry := range page.Entries {
		if !isExpired(entry) {
			entries = append(entries, entry)
			continue
		}
		marker, version := new(listing.Entry), &listing.Entry{Order: entry.Order}
		marker.Summary, version.Summary = splitSummary(&entry.Summary, entry.MarkerAt, entry.ValueExpiresAt)
		marker.Order = getVersionOrder(&marker.Summary)
		if entry.Name != query.AfterName || query.AfterOrder == nil || slices.Compare(query.AfterOrder[:], marker.Order[:]) < 0 {
			entries = append(entries, marker)
		}
		if !storageapi.HasPassed(entry.ValueExpiresAt, query.Now) {
			entries = append(entries, version)
		}
	}
	for prefixes := &page.CommonPrefixes; len(entries)+len(*prefixes) > query.MaxCount; page.Truncated = true {
		if last := len(*prefixes) - 1; last >= 0 && (len(entries) == 0 || (*prefixes)[last] > entries[len(entries)-1].Name) {
			*prefixes = (*prefixes)[:last]
		} else {
			entries = entries[:len(entries)-1]
		}
	}
	page.Entries = entries
}
