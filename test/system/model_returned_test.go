package system

import "slices"

// history is what has happened to a bucket in the current incarnation of its partition.
type history struct {
	// restored is the bucket with which the incarnation began.
	restored *bucket
	// changedKeys holds the keys that a request or a restore has written. The empty key stands for the settings.
	changedKeys, expiredKeys map[string]bool
}

func newHistory(restored *bucket) history {
	return history{restored.clone(), map[string]bool{}, map[string]bool{}}
}

// unmountedBucket is a bucket on data directories that were replaced.
type unmountedBucket struct {
	*bucket
	history
	effectiveRule rule
}

func (b *bucket) hasSameObject(other *bucket, key string) bool {
	return slices.EqualFunc(b.objects[key], other.objects[key], func(a, b version) bool {
		return a.writeNumber == b.writeNumber && a.isTagged == b.isTagged
	})
}

func (u *user) startIncarnation(restored *bucket) {
	u.bucket, u.history = restored, newHistory(restored)
}

// loseRecords empties every bucket. If canReturn is set, the data directories were only unmounted.
func (m *model) loseRecords(canReturn bool) {
	m.areRecordsLost, m.hasUnmountedRecords, m.hasReturnedRecords = true, canReturn, false
	for _, u := range m.listUsers((*user).isLive) {
		u.unmounted = &unmountedBucket{u.bucket, u.history, m.getEffectiveSettings(u.bucket).rule}
		u.startIncarnation(newBucket())
	}
}

func hasUnmountedBucket(u *user) bool { return u.unmounted != nil }

// isRecoveryPredictable is false if the result of `partition returned recover` depends on when background work
// ran. An expiry counts as a deletion only once storage has freed the version, and a rule from one side reaches
// the objects from the other only with the next sweep. It is also false if a returned version has lost its blob.
func (m *model) isRecoveryPredictable() bool {
	for _, u := range m.listUsers(hasUnmountedBucket) {
		returned := u.unmounted
		currentRule := m.getEffectiveSettings(u.bucket).rule
		if currentRule != returned.effectiveRule && (currentRule != rule{} || len(u.changedKeys) > 0) {
			return false
		}
		if len(returned.listUnreadableBlobs()) > 0 || slices.ContainsFunc(objectKeys, func(key string) bool {
			return (u.expiredKeys[key] || returned.expiredKeys[key]) && !returned.hasSameObject(u.restored, key)
		}) {
			return false
		}
	}
	return true
}

// recoverReturnedRecords repeats what only the returned replicas have, and undoes no later change.
func (m *model) recoverReturnedRecords() {
	for _, u := range m.listUsers(hasUnmountedBucket) {
		returned := u.unmounted.clone()
		for _, key := range objectKeys {
			// A hold has also kept each version that became noncurrent.
			u.unreclaimed = append(u.unreclaimed, returned.objects[key]...)
			switch {
			case returned.hasSameObject(u.restored, key), u.changedKeys[key]:
			case len(returned.objects[key]) > 0 || u.unmounted.changedKeys[key]:
				u.replaceObject(key, returned.objects[key])
				u.changedKeys[key] = true
			}
		}
		if !u.changedKeys[""] && returned.hasSettings {
			u.settings, u.hasSettings = returned.settings, true
		}
		u.heldVersions = append(u.heldVersions, returned.heldVersions...)
	}
}
