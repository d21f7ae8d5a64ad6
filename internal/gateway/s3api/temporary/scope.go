// Package temporary implements the credentials that STS AssumeRole issues. A session
// token states its own scope and expiry, and its secret is derived from the token and
// the parent key's secret. So a gateway verifies it without any stored state, and it
// stops working when the parent key is revoked.
package temporary

import (
	"slices"
	"strings"
)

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

// Grant allows actions on the keys with a prefix, or on one key.
type Grant struct {
	Prefix string `json:"prefix,omitempty"`
	// IsSingleKey means that Prefix is a whole key.
	IsSingleKey bool   `json:"single_key,omitempty"`
	Actions     Action `json:"actions"`
}

func (g Grant) allows(action Action, name string) bool {
	if g.IsSingleKey {
		return g.Actions&action&objectActions != 0 && name == g.Prefix
	}
	return g.Actions&action != 0 && strings.HasPrefix(name, g.Prefix)
}

// Scope is what temporary credentials may do: whatever one of its grants allows.
type Scope struct {
	Bucket string `json:"bucket"`
	// The next three fields are the first Grant. Release 0.5.0 reads only those, so it never allows more than this release.
	Prefix      string  `json:"prefix,omitempty"`
	IsSingleKey bool    `json:"single_key,omitempty"`
	Actions     Action  `json:"actions"`
	OtherGrants []Grant `json:"other_grants,omitempty"`
}

func (s *Scope) getFirstGrant() Grant { return Grant{s.Prefix, s.IsSingleKey, s.Actions} }

// ListGrants returns all grants of the scope.
func (s *Scope) ListGrants() []Grant { return append([]Grant{s.getFirstGrant()}, s.OtherGrants...) }

// newScope joins the grants with the same keys, and drops those without an action. It returns false if none remains.
func newScope(bucket string, grants []Grant) (Scope, bool) {
	var joined []Grant
	for _, grant := range grants {
		index := slices.IndexFunc(joined, func(other Grant) bool { return other.Prefix == grant.Prefix && other.IsSingleKey == grant.IsSingleKey })
		if index >= 0 {
			joined[index].Actions |= grant.Actions
		} else if grant.Actions != 0 {
			joined = append(joined, grant)
		}
	}
	if len(joined) == 0 {
		return Scope{}, false
	}
	first := joined[0]
	return Scope{bucket, first.Prefix, first.IsSingleKey, first.Actions, append([]Grant(nil), joined[1:]...)}, true
}

// Allows reports whether the scope includes action on name, which is a key or the
// prefix of a listing. It allows no request whose action is zero.
func (s *Scope) Allows(action Action, bucket, name string, namesVersion bool) bool {
	if namesVersion && action&versionedActions != 0 {
		action <<= 1
	}
	if bucket != s.Bucket {
		return false
	}
	return action == LocateBucket || s.getFirstGrant().allows(action, name) ||
		slices.ContainsFunc(s.OtherGrants, func(grant Grant) bool { return grant.allows(action, name) })
}

// Intersect returns what both scopes allow, and false if that is nothing.
func Intersect(first, second Scope) (Scope, bool) {
	var common []Grant
	for _, left := range first.ListGrants() {
		for _, right := range second.ListGrants() {
			common = append(common, intersectGrants(left, right))
		}
	}
	scope, exists := newScope(first.Bucket, common)
	return scope, exists && first.Bucket == second.Bucket
}

func intersectGrants(outer, inner Grant) Grant {
	if len(outer.Prefix) > len(inner.Prefix) || outer.Prefix == inner.Prefix && outer.IsSingleKey {
		outer, inner = inner, outer
	}
	if isNested := outer.Prefix == inner.Prefix || !outer.IsSingleKey && strings.HasPrefix(inner.Prefix, outer.Prefix); !isNested {
		return Grant{}
	}
	inner.Actions &= outer.Actions
	return inner
}
