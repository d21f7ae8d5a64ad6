package system

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	deletedBucketDelay = 8 * time.Hour
	// restoreGracePeriod is the time after a restore in which no restored version expires.
	restoreGracePeriod = 7 * day
)

// erasureRequest is the request of one access key for one user.
type erasureRequest struct {
	dueAt                  time.Time
	suspends, closesBucket bool
}

type user struct {
	id string
	// existed is false for an ID that only erasure requests have named.
	existed, isErased, isHeld, wasCancelled bool
	// releaseCount counts the ends of the user's holds.
	releaseCount int
	// lastGeneration is the highest bucket.generation so far, and ruleGeneration the one after the last request that set the rule.
	lastGeneration, ruleGeneration int
	// cancelledKeyIDs have had a request cancelled.
	cancelledKeyIDs []string
	// requests holds the waiting erasure requests by access key ID.
	requests map[string]erasureRequest

	*bucket
	// candidates holds what interrupted restores may have left while the records are lost.
	candidates []*bucket
	// writtenOverBackupID is the backup of the unfinished restore after which the user has written.
	writtenOverBackupID string
	// unreclaimed holds the expired and the released versions, which storage frees at a time of its own.
	// Until then a new hold may keep one, and a restore may report that its blob is lost.
	unreclaimed []version
	history
	// unmounted is nil unless the user has a bucket on data directories that can return.
	unmounted *unmountedBucket
}

func isUnreadable(v version) bool { return v.blob != blobIntact }

func (u *user) isLive() bool { return u.existed && !u.isErased }

// getErrorCode returns the code with which S3 refuses the user's requests, or "".
func (u *user) getErrorCode() string {
	isSuspended, isClosed := false, false
	for _, request := range u.requests {
		isSuspended, isClosed = isSuspended || request.suspends, isClosed || request.closesBucket
	}
	switch {
	case u.isErased:
		return "UserErased"
	case isSuspended:
		return "UserSuspended"
	case isClosed || !u.existed:
		return "NoSuchBucket"
	}
	return ""
}

func (u *user) isServed() bool { return u.getErrorCode() == "" }

// getErasureState returns "complete" for a pending erasure too.
func (u *user) getErasureState() string {
	switch {
	case u.isErased:
		return "complete"
	case len(u.requests) > 0 && u.isHeld:
		return "held"
	case len(u.requests) > 0:
		return "scheduled"
	case u.wasCancelled:
		return "cancelled"
	}
	return "not_requested"
}

type backup struct {
	id                string
	isPartial         bool
	incarnationNumber int
	// historyNumber is that of the model when the backup was made.
	historyNumber int
	// gaps says, by user ID, whether the backup lacks a record or a write. isAmbiguous means that it depends
	// on unreclaimed versions whether it has the previous copy of some user.
	gaps        map[string]outcome
	isAmbiguous bool
	buckets     map[string]*bucket
	// blobs holds the write number of each version whose blob a restore can repair.
	blobs map[int]bool
	// unreclaimedBlobs holds those that it has only if storage had not freed them yet.
	unreclaimedBlobs []int
	// omissions holds, by user ID, the outcome of a restore that reads the user.
	omissions map[string]outcome
}

// outcome says whether a command fails. That of a whole command is the greatest of its parts'.
type outcome int

const (
	mustSucceed outcome = iota
	mayFail
	mustFail
)

func (b backup) getBucket(u *user) *bucket { return cmp.Or(b.buckets[u.id], newBucket()) }

// model is what the documentation says that the cluster contains.
type model struct {
	now         time.Time
	elapsedDays int
	users       []*user
	defaults    settings
	backups     []backup

	minimumDelay, reducedDelay time.Duration
	reductionAt                time.Time
	maxMovesPerNode            int

	incarnation, unmountedIncarnation incarnation
	// historyNumber grows with each recovery of the key service.
	historyNumber int
	// defaultRuleGraceEnd follows the last re-creation of the partitions by restoreGracePeriod.
	defaultRuleGraceEnd time.Time
	// areRecordsLost holds from the loss of every partition until a restore has finished.
	areRecordsLost bool
	// interruptedBackupIDs holds the backup of each restore that was interrupted meanwhile.
	interruptedBackupIDs []string
	// hasUnmountedRecords and hasReturnedRecords say where user.unmounted is.
	hasUnmountedRecords, hasReturnedRecords bool
	areReturnedRecordsRecovered             bool
	hasUnmountedBlobs                       bool
	// unlocatedBlobs holds the write number of each blob that was unreadable when the controller was rebuilt.
	// The controller knows no disk of its volume, so a backup treats it as unavailable and not as lost.
	unlocatedBlobs map[int]bool

	// accessKeys and tokens say whether each credential that a step created is still valid.
	accessKeys map[accessKey]bool
	tokens     map[string]bool
	// eventCounts holds the least number of events of each type.
	eventCounts map[string]int
}

func (m *model) listUsers(isSelected func(*user) bool) []*user {
	return slices.DeleteFunc(slices.Clone(m.users), func(u *user) bool { return !isSelected(u) })
}

func (m *model) getEffectiveSettings(b *bucket) settings {
	effective := settings{b.versioning, cmp.Or(b.corsOrigin, m.defaults.corsOrigin), cmp.Or(b.rule, m.defaults.rule)}
	if b.areRulesLost {
		effective.rule = rule{}
	}
	return effective
}

// advanceTime starts the erasures that are due at now, and expires versions.
func (m *model) advanceTime(now time.Time) {
	previous := m.now
	m.now = now
	if !m.reductionAt.IsZero() && !m.reductionAt.After(now) {
		m.minimumDelay, m.reductionAt = m.reducedDelay, time.Time{}
	}
	for _, u := range m.users {
		for _, request := range u.requests {
			if !u.isHeld && !request.dueAt.After(now) {
				*u = user{id: u.id, existed: u.existed, isErased: true, bucket: newBucket()}
			}
		}
		unexpired := u.clone()
		graceEnd := u.graceEnd
		if u.rule == (rule{}) {
			graceEnd = getLaterTime(graceEnd, m.defaultRuleGraceEnd)
		}
		u.expireVersions(m.getEffectiveSettings(u.bucket).rule, graceEnd, previous, now)
		for key := range unexpired.objects {
			if !u.hasSameObject(unexpired, key) {
				u.rewrittenKeys[key] = true
			}
			// After a loss, an expiry retains the record with chunks that it replaces, even if the version stays as a noncurrent one.
			expired := unexpired.getCurrentVersion(key)
			if m.incarnation.number > 0 && expired != nil && expired.hasBlob() && u.getCurrentVersion(key) == nil {
				u.unreclaimed = append(u.unreclaimed, *expired)
			}
		}
		u.mayHaveDueVersions = u.mayHaveDueVersions || !u.isServed() && len(u.heldVersions) > len(unexpired.heldVersions)
		if !u.isHeld {
			u.unreclaimed, u.heldVersions = append(u.unreclaimed, u.heldVersions...), nil
		}
	}
}

func (m *model) requestErasure(u *user, accessKeyID string, delay time.Duration, request erasureRequest) {
	if u.isErased {
		return
	}
	request.dueAt = m.now.Add(max(delay, m.minimumDelay))
	if earlier, exists := u.requests[accessKeyID]; exists {
		request.suspends, request.closesBucket = request.suspends || earlier.suspends, request.closesBucket || earlier.closesBucket
		if earlier.dueAt.Before(request.dueAt) {
			request.dueAt = earlier.dueAt
		}
	} else {
		m.eventCounts["erasure_requested"]++
	}
	u.wasCancelled = u.wasCancelled && u.requests[accessKeyID] == request
	u.requests[accessKeyID] = request
}

func (m *model) setMinimumDelay(delay time.Duration) {
	switch {
	case delay >= m.minimumDelay:
		m.minimumDelay, m.reductionAt = delay, time.Time{}
	case m.reductionAt.IsZero() || delay != m.reducedDelay:
		m.reducedDelay, m.reductionAt = delay, m.now.Add(m.minimumDelay)
	}
}

// changeBlobStates gives every blob in the state from the state to.
func (m *model) changeBlobStates(from, to blobState) {
	for _, v := range m.listAllBlobs() {
		if v.blob == from {
			v.blob = to
			delete(m.unlocatedBlobs, v.getBlobNumber())
		}
	}
}

// beginHistory follows a recovery of the key service. Only the stored times keep the grace period of the default rule.
func (m *model) beginHistory() {
	for _, u := range m.listUsers(func(u *user) bool { return u.rule == rule{} && !u.areRulesLost && m.defaults.rule != rule{} }) {
		for _, v := range u.listVersions() {
			v.earliestExpiry = getLaterTime(v.earliestExpiry, m.defaultRuleGraceEnd)
		}
	}
	m.historyNumber, m.defaultRuleGraceEnd = m.historyNumber+1, time.Time{}
}

func (m *model) rebuildController() {
	m.unlocatedBlobs = map[int]bool{}
	for _, v := range m.listAllBlobs() {
		if isUnreadable(*v) {
			m.unlocatedBlobs[v.getBlobNumber()] = true
		}
	}
}

func (m *model) isBlobUnlocated(v version) bool {
	return isUnreadable(v) && m.unlocatedBlobs[v.getBlobNumber()]
}

// listAllBlobs includes the unreclaimed versions and those on unmounted data directories.
func (m *model) listAllBlobs() (versions []*version) {
	for _, u := range m.users {
		buckets := []*bucket{u.bucket, {heldVersions: u.unreclaimed}}
		if u.unmounted != nil {
			buckets = append(buckets, u.unmounted.bucket)
		}
		for _, b := range buckets {
			versions = append(versions, b.listBlobs()...)
		}
	}
	return versions
}

func (m *model) hasUnreadableBlobs() bool {
	return slices.ContainsFunc(m.users, func(u *user) bool { return len(u.listUnreadableBlobs()) > 0 })
}

// buildBackup returns the content of a new backup. It has an unreadable version only if
// the previous backup has its blob, and an object only with its current version. Of an object
// with an unavailable blob it has the previous copy. expected is the outcome of `backup create`.
func (m *model) buildBackup(isUnavailable func(version) bool) (_ backup, expected outcome) {
	var previous backup
	if len(m.backups) > 0 {
		previous = m.backups[len(m.backups)-1]
	}
	created := backup{incarnationNumber: m.incarnation.number, buckets: map[string]*bucket{}, blobs: map[int]bool{}, omissions: map[string]outcome{}}
	created.historyNumber, created.gaps = m.historyNumber, map[string]outcome{}
	isOmitted := func(v version) bool {
		return (isUnreadable(v) || isUnavailable(v)) && !previous.blobs[v.getBlobNumber()]
	}
	isDeferred := func(v version) bool { return isOmitted(v) && isUnavailable(v) }
	for _, u := range m.listUsers((*user).isLive) {
		deferral, previousGaps := u.getOmissionOutcome(isDeferred), previous.gaps[u.id]
		if previous.id == "" {
			previousGaps = mustFail
		}
		expected, created.gaps[u.id] = max(expected, deferral), u.getOmissionOutcome(isOmitted)
		if deferral == mustFail && previousGaps == mustSucceed {
			created.buckets[u.id] = previous.getBucket(u).clone()
			for _, v := range created.buckets[u.id].listBlobs() {
				created.blobs[v.getBlobNumber()] = true
			}
			continue
		}
		created.isAmbiguous = created.isAmbiguous || deferral != mustSucceed && previousGaps != mustFail
		saved := u.clone()
		for key, versions := range u.objects {
			if isOmitted(versions[len(versions)-1]) {
				saved.objects[key] = nil
			}
			saved.removeVersions(key, false, isOmitted)
		}
		saved.heldVersions = slices.DeleteFunc(saved.heldVersions, isOmitted)
		for _, v := range saved.listBlobs() {
			v.blob, created.blobs[v.getBlobNumber()] = blobIntact, true
		}
		for _, v := range u.listBlobs() {
			created.blobs[v.getBlobNumber()] = created.blobs[v.getBlobNumber()] || !isOmitted(*v)
		}
		for _, v := range u.unreclaimed {
			created.unreclaimedBlobs = append(created.unreclaimedBlobs, v.getBlobNumber())
		}
		created.buckets[u.id], created.omissions[u.id] = saved, created.gaps[u.id]
	}
	return created, expected
}

// getOmissionOutcome returns the outcome of a command that fails if isOmitted holds for a stored blob of u.
func (u *user) getOmissionOutcome(isOmitted func(version) bool) outcome {
	switch {
	case slices.ContainsFunc(u.listBlobs(), func(v *version) bool { return isOmitted(*v) }):
		return mustFail
	case slices.ContainsFunc(u.unreclaimed, isOmitted):
		return mayFail
	}
	return mustSucceed
}

// restoreOptions are the flags of `backup restore`.
type restoreOptions struct {
	overwrites, isLostOnly bool
	prefix                 string
	// changedKeys are those that requests change while the restore runs.
	changedKeys []string
}

// readBackup returns a copy of saved as a restore writes it now.
func (m *model) readBackup(u *user, saved *bucket) *bucket {
	restored := saved.clone()
	for _, v := range restored.listVersions() {
		v.earliestExpiry = m.now.Add(restoreGracePeriod)
	}
	if restored.hasRuleHistory {
		restored.graceEnd = m.now.Add(restoreGracePeriod)
	}
	restored.suspendOutdatedRules(u.ruleGeneration)
	if saved.holdNumber != u.releaseCount || !u.isHeld {
		u.releaseVersions(restored)
	}
	restored.holdNumber = u.releaseCount
	return restored
}

// releaseVersions empties the heldVersions of b.
func (u *user) releaseVersions(b *bucket) {
	for _, v := range b.heldVersions {
		v.isReleased = !b.mayHaveDueVersions
		u.unreclaimed = append(u.unreclaimed, v)
	}
	b.heldVersions, b.mayHaveDueVersions = nil, false
}

// restoreBucket applies the table in docs/operations/backups.md to u, whose partition is intact.
func (m *model) restoreBucket(u *user, source backup, options restoreOptions) {
	saved := source.getBucket(u)
	b, restored := u.bucket, m.readBackup(u, saved)
	for key, versions := range restored.objects {
		isKept := len(b.objects[key]) > 0 && !options.overwrites || slices.Contains(options.changedKeys, key)
		if !options.isLostOnly && !isKept && strings.HasPrefix(key, options.prefix) {
			u.replaceObject(key, versions)
			u.changedKeys[key], u.rewrittenKeys[key] = u.changedKeys[key] || options.overwrites || len(u.deletedVersions[key]) > 0, true
			u.overwrittenKeys[key] = u.overwrittenKeys[key] || options.overwrites
			u.changeCounts[key]++
		}
	}
	if !b.hasSettings && saved.hasSettings && !options.isLostOnly && options.prefix == "" {
		b.copySettings(restored)
		u.recordChange(settingsKey)
	}
	if options.prefix != "" {
		u.unreclaimed = append(u.unreclaimed, restored.heldVersions...)
	} else if isOfPartition := source.historyNumber == m.historyNumber && source.incarnationNumber == m.incarnation.number; !options.isLostOnly && !isOfPartition {
		u.heldVersions = append(u.heldVersions, restored.heldVersions...)
	}
	for _, v := range b.listUnreadableBlobs() {
		if source.blobs[v.getBlobNumber()] {
			v.blob = blobIntact
		}
	}
}

// replaceObject replaces all versions of key.
func (u *user) replaceObject(key string, versions []version) {
	u.removeVersions(key, u.isHeld, func(version) bool { return true })
	if len(versions) > 0 {
		u.objects[key] = versions
	}
}

// getReadOutcome returns the outcome of a command that needs the blobs of versions.
func (u *user) getReadOutcome(versions []version) outcome {
	switch {
	case slices.ContainsFunc(versions, isUnreadable):
		return mustFail
	case slices.ContainsFunc(u.unreclaimed, isUnreadable):
		return mayFail
	}
	return mustSucceed
}
