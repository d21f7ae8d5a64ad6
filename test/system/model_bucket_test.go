package system

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	nullVersionID       = "null"
	versioningEnabled   = "Enabled"
	versioningSuspended = "Suspended"
)

// blobState says whether the chunks of a version can be read.
type blobState int

const (
	blobIntact blobState = iota
	// blobMissing means that the chunks are on files that will return.
	blobMissing
	blobLost
)

// version is an object version or a delete marker.
type version struct {
	// isReleased marks a version in user.unreclaimed that a release has deleted, so that no later hold may have it.
	isReleased    bool
	key, id, etag string
	// content is the argument of generateBody, and is empty for a delete marker.
	content string
	// writeNumber identifies the request that wrote the version.
	// blobNumber, unless zero, is the writeNumber of the version from which a rename has taken the blob.
	writeNumber, blobNumber  int
	isTagged, isExpiryMarker bool
	// hasChangedTags means that a request has replaced the tags since the write.
	hasChangedTags bool
	blob           blobState

	writtenAt, noncurrentAt, earliestExpiry time.Time
	// lastModified is the time that the cluster gave to the write, or zero if no listing has shown it.
	lastModified time.Time
}

func (v version) getBlobNumber() int { return cmp.Or(v.blobNumber, v.writeNumber) }

func (v version) isMarker() bool { return v.content == "" }
func (v version) hasBlob() bool  { return !v.isMarker() && !strings.HasPrefix(v.content, "note") }

// rule is a lifecycle rule. The zero value stands for no rule.
type rule struct {
	id, prefix            string
	needsTag, hasPastDate bool
	days, noncurrentDays  int32
}

func (r rule) selectsVersion(v version) bool {
	return strings.HasPrefix(v.key, r.prefix) && (v.isTagged || !r.needsTag)
}

// getExpiry returns the zero time if the rule does not expire v.
func (r rule) getExpiry(v version, isCurrent bool) time.Time {
	var expiry time.Time
	switch {
	case !r.selectsVersion(v):
		return expiry
	case isCurrent && r.hasPastDate && !v.isMarker():
		expiry = v.writtenAt
	case isCurrent && r.days > 0:
		expiry = roundUpToMidnight(v.writtenAt.AddDate(0, 0, int(r.days)))
	case !isCurrent && r.noncurrentDays > 0:
		expiry = v.noncurrentAt.AddDate(0, 0, int(r.noncurrentDays))
	default:
		return expiry
	}
	return getLaterTime(expiry, v.earliestExpiry)
}

func getLaterTime(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func roundUpToMidnight(t time.Time) time.Time { return t.Add(day - 1).Truncate(day) }

// settings are the settings of a bucket, or the defaults of the cluster.
type settings struct {
	versioning, corsOrigin string
	rule                   rule
}

// bucket is what the partitions store for one user.
type bucket struct {
	settings
	// hasSettings means that a setting was written, even if it has been removed since.
	hasSettings bool
	// hasRuleHistory means that the rule or the versioning state has changed. A restore of such settings sets graceEnd,
	// before which no version expires.
	hasRuleHistory bool
	graceEnd       time.Time
	// generation numbers the changes of the rule or the versioning state, which generationSettings has.
	generation         int
	generationSettings settings
	// areRulesLost means that the user's last rule was lost, so that not even the default applies.
	areRulesLost bool
	// objects holds the versions of each key, oldest first.
	objects map[string][]version
	// heldVersions were replaced, deleted or expired during the user's hold.
	heldVersions []version
	// holdNumber is the user.releaseCount of the hold that has kept heldVersions.
	holdNumber int
	// mayHaveDueVersions means that heldVersions can include versions whose expiry no request has committed.
	mayHaveDueVersions bool
	// changeCounts counts the requests and restores that have changed each key.
	changeCounts map[string]int
}

func newBucket() *bucket {
	return &bucket{objects: map[string][]version{}, changeCounts: map[string]int{}}
}

func (b *bucket) clone() *bucket {
	clone := new(*b)
	clone.objects, clone.heldVersions, clone.changeCounts = map[string][]version{}, slices.Clone(b.heldVersions), maps.Clone(b.changeCounts)
	for key, versions := range b.objects {
		clone.objects[key] = slices.Clone(versions)
	}
	return clone
}

// copySettings applies a restore or a merge of the settings of source.
func (b *bucket) copySettings(source *bucket) {
	b.settings, b.hasSettings = source.settings, true
	b.hasRuleHistory, b.graceEnd = source.hasRuleHistory, getLaterTime(b.graceEnd, source.graceEnd)
	b.generation, b.generationSettings, b.areRulesLost = source.generation, source.generationSettings, source.areRulesLost
}

// suspendOutdatedRules follows a restore or a merge of settings. ruleGeneration is that of the user.
func (b *bucket) suspendOutdatedRules(ruleGeneration int) {
	if b.generation < ruleGeneration {
		b.rule, b.generation, b.generationSettings = rule{}, ruleGeneration, settings{versioning: b.versioning}
		b.areRulesLost, b.hasRuleHistory = true, true
	}
}

func (b *bucket) listKeys() []string { return slices.Sorted(maps.Keys(b.objects)) }

// listVersions returns the versions and delete markers that S3 clients see.
func (b *bucket) listVersions() (versions []*version) {
	for _, key := range b.listKeys() {
		for index := range b.objects[key] {
			versions = append(versions, &b.objects[key][index])
		}
	}
	return versions
}

// listBlobs returns the versions that have chunks, held ones included.
func (b *bucket) listBlobs() []*version {
	versions := b.listVersions()
	for index := range b.heldVersions {
		versions = append(versions, &b.heldVersions[index])
	}
	return slices.DeleteFunc(versions, func(v *version) bool { return !v.hasBlob() })
}

func (b *bucket) listUnreadableBlobs() []*version {
	return slices.DeleteFunc(b.listBlobs(), func(v *version) bool { return v.blob == blobIntact })
}

// getCurrentVersion returns nil if a GET of key finds nothing.
func (b *bucket) getCurrentVersion(key string) *version {
	versions := b.objects[key]
	if len(versions) == 0 || versions[len(versions)-1].isMarker() {
		return nil
	}
	return &versions[len(versions)-1]
}

func (b *bucket) removeVersions(key string, isHeld bool, isSelected func(version) bool) {
	b.objects[key] = slices.DeleteFunc(b.objects[key], func(v version) bool {
		if isSelected(v) && isHeld && !v.isMarker() {
			b.heldVersions = append(b.heldVersions, v)
		}
		return isSelected(v)
	})
	if len(b.objects[key]) == 0 {
		delete(b.objects, key)
	}
}

// addVersion writes v. For a delete marker that is a DELETE without a version ID.
func (b *bucket) addVersion(v version, isHeld bool) {
	if versions := b.objects[v.key]; len(versions) > 0 {
		versions[len(versions)-1].noncurrentAt, versions[len(versions)-1].isExpiryMarker = v.writtenAt, false
	}
	current := b.getCurrentVersion(v.key)
	expiresVersionWithID := v.isExpiryMarker && b.versioning != "" && current.id != nullVersionID
	if b.versioning != versioningEnabled && !expiresVersionWithID {
		v.id = nullVersionID
		b.removeVersions(v.key, isHeld, func(old version) bool { return old.id == nullVersionID })
	}
	if b.versioning != "" || !v.isMarker() {
		b.objects[v.key] = append(b.objects[v.key], v)
	}
}

// expireVersions applies the rules of docs/guide/lifecycle.md. Every version of b still existed at previous.
// The expired ones become heldVersions.
func (b *bucket) expireVersions(r rule, graceEnd, previous, now time.Time) {
	const isHeld = true
	hasExpired := func(v version, isCurrent bool) bool {
		expiry := r.getExpiry(v, isCurrent)
		return !expiry.IsZero() && !expiry.After(now) && !graceEnd.After(now)
	}
	for _, key := range b.listKeys() {
		if current := b.getCurrentVersion(key); current != nil && hasExpired(*current, true) {
			expiredAt := getLaterTime(r.getExpiry(*current, true), getLaterTime(previous, graceEnd))
			b.addVersion(version{key: key, isExpiryMarker: true, writtenAt: expiredAt, writeNumber: -current.writeNumber}, isHeld)
		}
		if len(b.objects[key]) == 0 {
			continue
		}
		newest := b.objects[key][len(b.objects[key])-1]
		b.removeVersions(key, isHeld, func(v version) bool { return v != newest && hasExpired(v, false) })
		if len(b.objects[key]) == 1 && newest.isMarker() && (newest.isExpiryMarker || hasExpired(newest, true)) {
			delete(b.objects, key)
		}
	}
}
