package expiry

import (
	"reflect"
	"slices"
	"time"
)

// MayPostponeExpiry reports whether a version or an upload that is due under previous may not be due under next, from now on.
// It errs toward true. noncurrentDays is as in Rules.
func MayPostponeExpiry(previous, next []Rule, noncurrentDays int, now time.Time) bool {
	extendsNoncurrentDays := func(rule Rule) bool { return noncurrentDays > 0 && rule.NoncurrentDays > noncurrentDays }
	isWeakened := func(rule Rule) bool {
		return rule.Enabled && !slices.ContainsFunc(next, func(other Rule) bool { return other.coversRule(&rule, now) })
	}
	return slices.ContainsFunc(next, extendsNoncurrentDays) || slices.ContainsFunc(previous, isWeakened)
}

// coversRule reports whether r has the filter of other, and expires each version no later.
func (r *Rule) coversRule(other *Rule, now time.Time) bool {
	hasSameFilter := r.Prefix == other.Prefix && slices.Equal(r.Tags, other.Tags) &&
		reflect.DeepEqual(r.SizeGreaterThan, other.SizeGreaterThan) && reflect.DeepEqual(r.SizeLessThan, other.SizeLessThan)
	hasDate := !r.ExpirationDate.IsZero()
	coversDate := other.ExpirationDate.IsZero() || hasDate && !r.ExpirationDate.After(other.ExpirationDate)
	// A date removes no delete marker, but the removal of a marker without versions loses no content.
	coversAge := coversDays(r.ExpirationDays, other.ExpirationDays) || hasDate && r.ExpirationDate.Before(now)
	coversMarkers := r.expiresSoleMarkers() || !other.expiresSoleMarkers()
	coversOthers := coversDays(r.NoncurrentDays, other.NoncurrentDays) && coversDays(r.AbortUploadDays, other.AbortUploadDays)
	return r.Enabled && hasSameFilter && coversDate && coversAge && coversMarkers && coversOthers
}

// coversDays compares two periods, of which zero means never.
func coversDays(days, otherDays int) bool { return otherDays == 0 || days != 0 && days <= otherDays }
