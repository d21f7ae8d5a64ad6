// Package temporary implements the credentials that STS AssumeRole issues. A session
// token states its own scope and expiry, and its secret is derived from the token and
// the parent key's secret. So a gateway verifies it without any stored state, and it
// stops working when the parent key is revoked.
package temporary

import "strings"

// Action is a mask of the IAM actions that a scope can allow.
type Action uint32

// The actions. Their values are part of the token format.
const (
	GetObject Action = 1 << iota
	GetObjectVersion
	GetObjectTagging
	GetObjectVersionTagging
	PutObjectTagging
	PutObjectVersionTagging
	DeleteObject
	DeleteObjectVersion
	DeleteObjectTagging
	DeleteObjectVersionTagging
	PutObject
	AbortMultipartUpload
	ListMultipartUploadParts
	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	// LocateBucket covers HeadBucket and GetBucketLocation. Every scope allows it.
	LocateBucket

	allActions    = LocateBucket - 1
	listActions   = ListBucket | ListBucketVersions | ListBucketMultipartUploads
	objectActions = allActions &^ listActions
	// versionedActions are each followed by their form for a named version.
	versionedActions = GetObject | GetObjectTagging | PutObjectTagging | DeleteObject | DeleteObjectTagging
)

// actionNames holds the lower-case name of the action 1<<index.
var actionNames = []string{
	"s3:getobject", "s3:getobjectversion", "s3:getobjecttagging", "s3:getobjectversiontagging",
	"s3:putobjecttagging", "s3:putobjectversiontagging", "s3:deleteobject", "s3:deleteobjectversion",
	"s3:deleteobjecttagging", "s3:deleteobjectversiontagging", "s3:putobject", "s3:abortmultipartupload",
	"s3:listmultipartuploadparts", "s3:listbucket", "s3:listbucketversions", "s3:listbucketmultipartuploads",
}

// IsListing reports whether the action applies to a prefix and not to a key.
func (a Action) IsListing() bool { return a&listActions != 0 }

// Scope is what temporary credentials may do.
type Scope struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix,omitempty"`
	// IsSingleKey means that Prefix is a whole key.
	IsSingleKey bool   `json:"single_key,omitempty"`
	Actions     Action `json:"actions"`
}

// Allows reports whether the scope includes action on name, which is a key or the
// prefix of a listing. It allows no request whose action is zero.
func (s *Scope) Allows(action Action, bucket, name string, namesVersion bool) bool {
	if namesVersion && action&versionedActions != 0 {
		action <<= 1
	}
	switch {
	case bucket != s.Bucket:
		return false
	case action == LocateBucket:
		return true
	case s.IsSingleKey:
		return s.Actions&action&objectActions != 0 && name == s.Prefix
	}
	return s.Actions&action != 0 && strings.HasPrefix(name, s.Prefix)
}
