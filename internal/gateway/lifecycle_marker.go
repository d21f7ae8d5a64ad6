package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

// In a versioned bucket an expiration adds a delete marker, which storage nodes cannot
// write because they have no key. So the current record holds the time, and from then on
// it stands for two versions: an implicit marker, and its own content as a noncurrent
// version. The first write to either of them stores them as two records.

var errMarkerStored = fmt.Errorf("an implicit delete marker was stored first: %w", wire.ErrConflict)

func hasImplicitMarker(current *envelope.Summary, now int64) bool {
	return current.Expiration != nil && current.Expiration.KeepsVersion && current.Expiration.At <= now
}

// splitSummary returns the two versions of a current record that has an implicit marker.
func splitSummary(current *envelope.Summary) (marker, version envelope.Summary) {
	expiredAt := time.Unix(current.Expiration.At, 0)
	marker = envelope.Summary{
		Name: current.Name, DeleteMarker: true, ModifiedMillis: expiredAt.UnixMilli(),
		Sequence: max(current.Sequence+1, uint64(expiredAt.UnixMicro())),
	}
	marker.VersionID = getSortPrefix(^marker.Sequence)
	version = *current
	version.SupersededAt, version.Expiration = expiredAt.Unix(), nil
	return marker, version
}

// listVersions returns the versions that a current record stands for, newest first. The
// second does not exist unless the first is an implicit marker.
func (r *record) listVersions() (newest, older record) {
	if r.Expiration == nil || !hasImplicitMarker(&r.Summary, time.Now().Unix()) {
		return *r, record{}
	}
	newest, older = record{key: r.key, revision: r.revision, expiresAt: r.expiresAt, isImplicit: true}, *r
	newest.Summary, older.Summary = splitSummary(&r.Summary)
	older.key, older.isImplicit = getNoncurrentKey(r.key.Object, r.VersionID), true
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
		t.requireRevision(current.key, current.revision)
		return cmp.Or(r.putRecord(&version), r.scheduleRecord(&marker, &version), r.putRecord(&marker))
	})
	return cmp.Or(err, errMarkerStored)
}

// addImplicitMarkers expands a page of versions, and cuts it to query.MaxCount again.
func addImplicitMarkers(page *listing.Page, query listing.Query) {
	isExpired := func(entry *listing.Entry) bool { return hasImplicitMarker(&entry.Summary, query.Now) }
	if !slices.ContainsFunc(page.Entries, isExpired) {
		return
	}
	var entries []*listing.Entry
	for _, entry := range page.Entries {
		if !isExpired(entry) {
			entries = append(entries, entry)
			continue
		}
		marker, version := new(listing.Entry), &listing.Entry{Order: entry.Order}
		marker.Summary, version.Summary = splitSummary(&entry.Summary)
		marker.Order = marker.VersionID
		if entry.Name != query.AfterName || query.AfterOrder == nil || slices.Compare(query.AfterOrder[:], marker.Order[:]) < 0 {
			entries = append(entries, marker)
		}
		entries = append(entries, version)
	}
	for prefixes := &page.CommonPrefixes; len(entries)+len(*prefixes) > query.MaxCount; page.Truncated = true {
		if last := len(*prefixes) - 1; last >= 0 && (*prefixes)[last] > entries[len(entries)-1].Name {
			*prefixes = (*prefixes)[:last]
		} else {
			entries = entries[:len(entries)-1]
		}
	}
	page.Entries = entries
}
