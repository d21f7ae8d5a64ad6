package expiry

import (
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// SecondsPerDay is the unit of a rule's days.
const SecondsPerDay = 24 * 60 * 60

// Rule expires the versions, delete markers and uploads whose keys start with Prefix, and that have
// all of Tags and a size between the two bounds. Its JSON form is stable, for storage.
type Rule struct {
	ID              string `json:"id,omitempty"`
	Enabled         bool   `json:"enabled"`
	Prefix          string `json:"prefix,omitempty"`
	Tags            []Tag  `json:"tags,omitempty"`
	SizeGreaterThan *int64 `json:"size_greater_than,omitempty"`
	SizeLessThan    *int64 `json:"size_less_than,omitempty"`
	// HasLegacyPrefix means that the rule was written with a Prefix element and no Filter.
	HasLegacyPrefix bool `json:"has_legacy_prefix,omitempty"`
	// ExpirationDays, unless zero, expires a current version at the first midnight UTC
	// after it has reached that age. ExpirationDate, unless zero, expires it then.
	ExpirationDays int       `json:"expiration_days,omitempty"`
	ExpirationDate time.Time `json:"expiration_date,omitzero"`
	// ExpiresDeleteMarkers, if true, removes a delete marker that has no older version.
	ExpiresDeleteMarkers *bool `json:"expires_delete_markers,omitempty"`
	// NoncurrentDays, unless zero, expires a version that long after it was
	// superseded.
	NoncurrentDays int `json:"noncurrent_days,omitempty"`
	// AbortUploadDays, unless zero, aborts an upload that long after it began.
	AbortUploadDays int `json:"abort_upload_days,omitempty"`
}

// Tag is an object tag that a Rule requires. It is the type in which S3 requests carry tags.
type Tag = sigv4.Field

// FiltersContent reports whether the rule selects by more than a prefix.
func (r *Rule) FiltersContent() bool {
	return len(r.Tags) > 0 || r.SizeGreaterThan != nil || r.SizeLessThan != nil
}

// ExpiresCurrent reports whether the rule has an Expiration, enabled or not.
func (r *Rule) ExpiresCurrent() bool {
	return r.ExpirationDays > 0 || !r.ExpirationDate.IsZero() || r.ExpiresDeleteMarkers != nil
}

func (r *Rule) expiresSoleMarkers() bool {
	return r.ExpiresDeleteMarkers != nil && *r.ExpiresDeleteMarkers
}

// matchesSummary checks all of an enabled rule's filter but its tags.
func (r *Rule) matchesSummary(version *envelope.Summary) bool {
	return r.Enabled && strings.HasPrefix(version.Name, r.Prefix) &&
		(!version.DeleteMarker || !r.FiltersContent()) &&
		(r.SizeGreaterThan == nil || version.Size > *r.SizeGreaterThan) &&
		(r.SizeLessThan == nil || version.Size < *r.SizeLessThan)
}

func (r *Rule) matchesRecord(version *envelope.Record) bool {
	isMissing := func(tag Tag) bool { return !slices.Contains(version.Tags, tag) }
	return r.matchesSummary(&version.Summary) && !slices.ContainsFunc(r.Tags, isMissing)
}

// getAgeExpiry counts ExpirationDays from the first midnight UTC after version was written.
func (r *Rule) getAgeExpiry(version *envelope.Summary) int64 {
	writtenAt := time.UnixMilli(version.ModifiedMillis).Unix()
	return addDays(writtenAt-writtenAt%SecondsPerDay+SecondsPerDay, r.ExpirationDays)
}

// addDays returns zero, which means never, if days is zero.
func addDays(start int64, days int) int64 {
	if days == 0 {
		return 0
	}
	return start + int64(days)*SecondsPerDay
}

// postponeTime returns expiresAt, which is zero for never, or notBefore if that is later.
func postponeTime(expiresAt, notBefore int64) int64 {
	if expiresAt == 0 {
		return 0
	}
	return max(expiresAt, notBefore)
}
