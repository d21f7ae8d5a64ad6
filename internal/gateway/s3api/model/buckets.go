package model

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
)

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
	Quota      adminapi.Quota   `json:"quota,omitzero"`
}

// LifecycleSetting is the SettingChange.Setting of BucketConfig.Lifecycle.
const LifecycleSetting = "lifecycle"

// SettingChange is one attempt to change a field of a BucketConfig.
type SettingChange struct {
	// Setting is the field's name in JSON.
	Setting string
	// ReceivedAt and SignedAt are as in AdminRequest.
	ReceivedAt, SignedAt time.Time
	// SeenPosition, if set, is 0 or the position of an earlier refusal of a change of this setting.
	SeenPosition wire.SeenPosition
	// Update replaces the field and never modifies a slice. It is called again after a conflict.
	Update func(*BucketConfig)
}

// LifecycleRule is a rule of a bucket or of the defaults.
type LifecycleRule = expiry.Rule

// CORSRule allows cross-origin requests.
type CORSRule struct {
	ID             string   `json:"id,omitempty"              xml:"ID,omitempty"`
	AllowedOrigins []string `json:"allowed_origins"           xml:"AllowedOrigin"`
	AllowedMethods []string `json:"allowed_methods"           xml:"AllowedMethod"`
	AllowedHeaders []string `json:"allowed_headers,omitempty" xml:"AllowedHeader"`
	ExposeHeaders  []string `json:"expose_headers,omitempty"  xml:"ExposeHeader"`
	MaxAgeSeconds  *int     `json:"max_age_seconds,omitempty" xml:"MaxAgeSeconds"`
}

// BucketDefaults are the CORS rules, lifecycle rules and quota of every bucket that has none of its own.
type BucketDefaults struct {
	CORS      []CORSRule
	Lifecycle []LifecycleRule
	Quota     adminapi.Quota
}
