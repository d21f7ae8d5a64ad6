package s3api

import "time"

// VersioningStatus is the versioning state of a bucket.
type VersioningStatus string

// The versioning states. A bucket never returns to VersioningOff.
const (
	VersioningOff       VersioningStatus = ""
	VersioningEnabled   VersioningStatus = "Enabled"
	VersioningSuspended VersioningStatus = "Suspended"
)

// BucketConfig is the configuration of a bucket. Its JSON form is stable, for
// storage. The backend acts on Versioning and Lifecycle, and only stores the
// other fields.
type BucketConfig struct {
	Versioning VersioningStatus `json:"versioning,omitempty"`
	Lifecycle  []LifecycleRule  `json:"lifecycle,omitempty"`
	CORS       []CORSRule       `json:"cors,omitempty"`
	Tags       []Field          `json:"tags,omitempty"`
}

// SettingChange is one attempt to change a field of a BucketConfig.
type SettingChange struct {
	// Setting is the field's name in JSON.
	Setting string
	// ReceivedAt and SignedAt are as in AdminRequest.
	ReceivedAt, SignedAt time.Time
	// Update replaces the field and never modifies a slice. It is called again after a conflict.
	Update func(*BucketConfig)
}

// LifecycleRule expires the versions, delete markers and uploads whose keys start
// with Prefix, and that have all of Tags and a size between the two bounds.
type LifecycleRule struct {
	ID              string  `json:"id,omitempty"`
	Enabled         bool    `json:"enabled"`
	Prefix          string  `json:"prefix,omitempty"`
	Tags            []Field `json:"tags,omitempty"`
	SizeGreaterThan *int64  `json:"size_greater_than,omitempty"`
	SizeLessThan    *int64  `json:"size_less_than,omitempty"`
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

// FiltersContent reports whether the rule selects by more than a prefix.
func (r *LifecycleRule) FiltersContent() bool {
	return len(r.Tags) > 0 || r.SizeGreaterThan != nil || r.SizeLessThan != nil
}

// ExpiresCurrent reports whether the rule has an Expiration, enabled or not.
func (r *LifecycleRule) ExpiresCurrent() bool {
	return r.ExpirationDays > 0 || !r.ExpirationDate.IsZero() || r.ExpiresDeleteMarkers != nil
}

// CORSRule allows cross-origin requests.
type CORSRule struct {
	ID             string   `json:"id,omitempty"              xml:"ID,omitempty"`
	AllowedOrigins []string `json:"allowed_origins"           xml:"AllowedOrigin"`
	AllowedMethods []string `json:"allowed_methods"           xml:"AllowedMethod"`
	AllowedHeaders []string `json:"allowed_headers,omitempty" xml:"AllowedHeader"`
	ExposeHeaders  []string `json:"expose_headers,omitempty"  xml:"ExposeHeader"`
	MaxAgeSeconds  *int     `json:"max_age_seconds,omitempty" xml:"MaxAgeSeconds"`
}
