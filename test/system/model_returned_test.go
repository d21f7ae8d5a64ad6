package system

import (
	"slices"
	"time"
)

// settingsKey stands for the settings among the keys of a bucket.
const settingsKey = ""

// history is what has happened to a bucket in the current incarnation of its partition.
type history struct {
	// restored is the bucket with which the incarnation began.
	restored *bucket
	// changedKeys holds the keys whose current version a request or `backup restore --overwrite` has replaced.
	changedKeys map[string]bool
	// rewrittenKeys holds those that an expiry, `damage delete` or another restore has changed.
	rewrittenKeys map[string]bool
	// overwrittenKeys holds those that `backup restore --overwrite` has replaced.
	overwrittenKeys map[string]bool
	// deletedVersions holds the versions that requests have deleted.
	deletedVersions map[string][]version
}

func newHistory(restored *bucket) history {
	return history{restored.clone(), map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string][]version{}}
}

// incarnation describes the partitions between two losses.
type incarnation struct {
	number int
	// source is zero in the first one, and after `partition recover`.
	source backup
}

// unmountedBucket is a bucket on data directories that were replaced.
type unmountedBucket struct {
	*bucket
	history
	effectiveRule rule
	// isRecovered holds the keys that `partition returned recover` has handled.
	isRecovered map[string]bool
}

func (b *bucket) hasSameObject(other *bucket, key string) bool {
	return hasSameVersions(b.objects[key], other.objects[key])
}

func hasSameVersions(left, right []version) bool {
	return slices.EqualFunc(left, right, func(a, b version) bool { return a.writeNumber == b.writeNumber && a.isTagged == b.isTagged })
}

func (u *user) startIncarnation(restored *bucket) {
	u.bucket, u.history = restored, newHistory(restored)
}

// recordChange notes a request that has replaced the settings, or the current version of key.
func (u *user) recordChange(key string) {
	u.changedKeys[key] = true
	u.changeCounts[key]++
}

// loseRecords empties every bucket. If canReturn is set, the data directories were only unmounted.
func (m *model) loseRecords(canReturn bool) {
	m.areRecordsLost, m.hasUnmountedRecords, m.hasReturnedRecords = true, canReturn, false
	m.unmountedIncarnation, m.incarnation = m.incarnation, incarnation{number: m.incarnation.number + 1}
	for _, u := range m.listUsers((*user).isLive) {
		u.unmounted = &unmountedBucket{u.bucket, u.history, m.getEffectiveSettings(u.bucket).rule, map[string]bool{}}
		u.startIncarnation(newBucket())
	}
}

func hasUnmountedBucket(u *user) bool { return u.unmounted != nil }

// isRecoveryPredictable is false if the result of `partition returned recover` depends on what the model lacks: the time
// of the delete marker with which one side's rule expires an object of the other, or the rule generations of conflicting settings.
// It is also false if a returned version has lost its blob, or if the two sides have different origins, which only positions in logs can order.
func (m *model) isRecoveryPredictable() bool {
	source, unmounted := m.incarnation.source, m.unmountedIncarnation
	if source.id == "" || (source.incarnationNumber != unmounted.number && source.id != unmounted.source.id) {
		return false
	}
	return !slices.ContainsFunc(m.listUsers(hasUnmountedBucket), func(u *user) bool {
		currentRule := m.getEffectiveSettings(u.bucket).rule
		hasOtherRule := currentRule != u.unmounted.effectiveRule && (currentRule != rule{} || len(u.changedKeys)+len(u.rewrittenKeys) > 0)
		hasSettingsConflict := u.changedKeys[settingsKey] && u.hasReturnedChange(settingsKey)
		return u.areRulesLost && hasSettingsConflict || hasOtherRule && (hasSettingsConflict || u.versioning+u.unmounted.versioning != "") ||
			len(u.unmounted.listUnreadableBlobs()) > 0 ||
			slices.ContainsFunc(objectKeys, func(key string) bool {
				return u.needsVersionMerge(key) && (currentRule != rule{} || u.hasAmbiguousVersions(key))
			})
	})
}

// hasReturnedChange reports whether the returned bucket has a change of key that has not been restored or recovered.
func (u *user) hasReturnedChange(key string) bool {
	returned := u.unmounted
	return !returned.isRecovered[key] &&
		(returned.changeCounts[key] != u.restored.changeCounts[key] || !returned.rewrittenKeys[key] && !returned.hasSameObject(u.restored, key))
}

// needsVersionMerge reports whether both sides have changed key, and either has versioning.
func (u *user) needsVersionMerge(key string) bool {
	return u.hasReturnedChange(key) && u.changedKeys[key] && !u.overwrittenKeys[key] && u.versioning+u.unmounted.versioning != ""
}

// hasAmbiguousVersions reports whether the result of merging the versions of key depends on revisions and tombstones.
func (u *user) hasAmbiguousVersions(key string) bool {
	return u.rewrittenKeys[key] || u.unmounted.rewrittenKeys[key] || u.changedKeys[settingsKey] || u.versioning != versioningEnabled ||
		slices.ContainsFunc(slices.Concat(u.objects[key], u.unmounted.objects[key]), func(v version) bool { return v.id == nullVersionID || v.hasChangedTags })
}

// planRecovery returns the versions that `partition returned recover` gives key, if it replaces them.
func (u *user) planRecovery(key string) (versions []version, isReplaced bool, _ outcome) {
	switch {
	case !u.hasReturnedChange(key):
		return nil, false, mustSucceed
	case u.changedKeys[key] && key == settingsKey:
		return nil, false, mustFail
	case u.changedKeys[key] && !u.needsVersionMerge(key):
		return nil, false, u.getReplacementOutcome(key)
	}
	versions = slices.DeleteFunc(slices.Clone(u.unmounted.objects[key]), func(v version) bool {
		return slices.ContainsFunc(u.deletedVersions[key], func(deleted version) bool {
			return deleted.writeNumber == v.writeNumber || deleted.id == nullVersionID && v.id == nullVersionID
		})
	})
	for _, v := range u.objects[key] {
		if u.changedKeys[key] && !containsWrite(u.restored.objects[key], v) {
			versions = append(versions, v)
		}
	}
	return versions, true, mustSucceed
}

// getReplacementOutcome returns the outcome for a key that both sides have changed, and whose versions are not merged.
// A change of tags replaces no returned write or deletion.
func (u *user) getReplacementOutcome(key string) outcome {
	switch {
	case u.overwrittenKeys[key] || !slices.ContainsFunc(u.objects[key], func(v version) bool { return v.hasChangedTags }):
		return mustSucceed
	case u.rewrittenKeys[key] || u.unmounted.rewrittenKeys[key]:
		return mayFail
	default:
		return mustFail
	}
}

func containsWrite(versions []version, v version) bool {
	return slices.ContainsFunc(versions, func(other version) bool { return other.writeNumber == v.writeNumber })
}

// storeRecoveredVersions replaces the versions of key at now. A version may become current or noncurrent by that.
func (u *user) storeRecoveredVersions(key string, versions []version, now time.Time) {
	u.removeVersions(key, u.isHeld, func(v version) bool { return !u.changedKeys[key] || !containsWrite(versions, v) })
	if len(versions) == 0 {
		return
	}
	u.objects[key] = versions
	returned := u.unmounted.objects[key]
	for index := range versions {
		v, isCurrent := &versions[index], index == len(versions)-1
		switch wasCurrent := containsWrite(returned[max(len(returned)-1, 0):], *v); {
		case wasCurrent && !isCurrent:
			v.noncurrentAt = now
		case isCurrent && !wasCurrent && containsWrite(returned, *v):
			v.earliestExpiry = getLaterTime(v.earliestExpiry, now.Add(day))
		}
	}
}

// recoverReturnedRecords repeats what only the returned replicas have, and undoes no later change.
func (m *model) recoverReturnedRecords() (expected outcome) {
	for _, u := range m.listUsers(hasUnmountedBucket) {
		returned := u.unmounted
		for _, key := range append([]string{settingsKey}, objectKeys...) {
			// A hold has also kept each version that became noncurrent.
			u.unreclaimed = append(u.unreclaimed, returned.objects[key]...)
			versions, isReplaced, keyOutcome := u.planRecovery(key)
			if expected = max(expected, keyOutcome); !isReplaced {
				continue
			}
			returned.isRecovered[key] = true
			u.changeCounts[key]++
			if key == settingsKey {
				u.copySettings(returned.bucket)
				u.suspendOutdatedRules(u.ruleGeneration)
			} else if !hasSameVersions(versions, u.objects[key]) {
				u.storeRecoveredVersions(key, versions, m.now)
			}
		}
		if returned.holdNumber != u.releaseCount {
			u.releaseVersions(returned.clone())
		} else {
			u.heldVersions = append(u.heldVersions, returned.heldVersions...)
		}
	}
	return expected
}

// getDiscardOutcome returns the outcome of `partition returned discard` without --force.
func (m *model) getDiscardOutcome() (expected outcome) {
	if !m.areReturnedRecordsRecovered && !m.isRecoveryPredictable() {
		return mayFail
	}
	for _, u := range m.listUsers(hasUnmountedBucket) {
		if u.isHeld { // The hold may keep records that storage had not freed yet.
			expected = max(expected, mayFail)
		}
		for _, key := range append([]string{settingsKey}, objectKeys...) {
			versions, isReplaced, keyOutcome := u.planRecovery(key)
			if isReplaced && (key == settingsKey || !hasSameVersions(versions, u.objects[key]) && !u.rewrittenKeys[key]) {
				keyOutcome = mustFail
			} else if isReplaced {
				keyOutcome = mayFail
			}
			expected = max(expected, keyOutcome)
		}
	}
	return expected
}
