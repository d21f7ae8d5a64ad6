package gateway

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// An object's newest version is in its current record, and every other version in
// a noncurrent record. A commit that moves a version between the two is
// conditional on the revisions of both.

var errInvalidVersionID = s3api.ErrInvalidArgument.WithMessage("The version ID is not valid.")

// getSortPrefix returns the least ID that starts with rank.
func getSortPrefix(rank uint64) (id envelope.ID) {
	binary.BigEndian.PutUint64(id[:], rank)
	return id
}

// generateID returns a random ID that sorts by rank.
func generateID(rank uint64) envelope.ID {
	id := getSortPrefix(rank)
	rand.Read(id[8:])
	return id
}

// getVersionOrder returns a value that sorts an object's versions newest first.
// It is the version ID itself, so a listing can resume after a deleted version.
func getVersionOrder(version *envelope.Summary) envelope.ID {
	if version.VersionID == (envelope.ID{}) {
		return getSortPrefix(^version.Sequence)
	}
	return version.VersionID
}

func formatID(id envelope.ID) string { return hex.EncodeToString(id[:]) }

func parseID(text string) (id envelope.ID, isValid bool) {
	decoded, _ := hex.DecodeString(text) // The comparison below rejects every malformed text.
	copy(id[:], decoded)
	return id, formatID(id) == text && id != envelope.ID{}
}

func (r *userRequest) formatVersionID(id envelope.ID) string {
	switch {
	case id != envelope.ID{}:
		return formatID(id)
	case r.getPolicy().isVersioned():
		return s3api.NullVersionID
	}
	return ""
}

func parseVersionID(text string) (envelope.ID, error) {
	if text == s3api.NullVersionID {
		return envelope.ID{}, nil
	}
	id, isValid := parseID(text)
	if !isValid {
		return id, errInvalidVersionID
	}
	return id, nil
}

// findVersion returns the version versionID of object, or its current version if
// versionID is empty.
func (r *userRequest) findVersion(object envelope.ObjectID, versionID string) (record, error) {
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if err != nil {
		return record{}, err
	}
	if versionID == "" {
		if !current.exists() {
			return record{}, s3api.ErrNoSuchKey
		}
		return current, nil
	}
	id, err := parseVersionID(versionID)
	if err != nil {
		return record{}, err
	}
	// The version may move between the two reads. It did not if the current
	// record is unchanged afterwards.
	for checkedRevision := storageapi.Revision(0); current.exists() && current.revision != checkedRevision; {
		if current.VersionID == id {
			return current, nil
		}
		noncurrent, err := r.loadRecord(getNoncurrentKey(object, id))
		if err != nil || noncurrent.exists() {
			return noncurrent, err
		}
		checkedRevision = current.revision
		if current, err = r.loadRecord(current.key); err != nil {
			return record{}, err
		}
	}
	return record{}, s3api.ErrNoSuchVersion
}

func getNoncurrentKey(object envelope.ObjectID, id envelope.ID) envelope.RecordKey {
	return envelope.RecordKey{Object: object, Kind: envelope.KindNoncurrent, ID: id}
}

// checkCurrentVersion checks condition and makes the transaction conditional on
// the version that it returns. It reads nothing, and returns no version, if
// neither condition nor the bucket's versioning needs it.
func (r *userRequest) checkCurrentVersion(object envelope.ObjectID, condition s3api.Condition) (record, error) {
	if condition.IsZero() && !r.transaction.policy.isVersioned() {
		return record{}, nil
	}
	current, err := r.loadRecord(envelope.RecordKey{Object: object})
	if err != nil {
		return record{}, err
	}
	r.transaction.requireRevision(current.key, current.revision)
	return current, condition.Check(current.ETag)
}

// planNewVersion adds to the transaction what makes version the current one. It
// assigns the version's ID, sequence and time.
func (r *userRequest) planNewVersion(version *record, condition s3api.Condition) error {
	previous, err := r.checkCurrentVersion(version.key.Object, condition)
	if err != nil {
		return err
	}
	now, policy := time.Now(), r.transaction.policy
	version.ModifiedMillis, version.VersionID = now.UnixMilli(), envelope.ID{}
	if !policy.isVersioned() {
		return r.putRecord(version)
	}
	version.Sequence = max(previous.Sequence+1, uint64(now.UnixMicro()))
	if policy.hasFlag(policyVersioningEnabled) {
		version.VersionID = generateID(^version.Sequence)
	} else {
		r.transaction.deleteRecord(getNoncurrentKey(version.key.Object, envelope.ID{}))
	}
	if previous.exists() && previous.VersionID != version.VersionID {
		if err := r.planDemotion(&previous, now); err != nil {
			return err
		}
	}
	return r.putRecord(version)
}

func (r *userRequest) planDemotion(version *record, now time.Time) error {
	rules, err := r.loadExpiryRules()
	if err != nil {
		return err
	}
	version.key, version.SupersededAt = getNoncurrentKey(version.key.Object, version.VersionID), now.Unix()
	version.expiresAt = rules.getVersionExpiry(&version.Summary)
	return r.putRecord(version)
}

// planVersionDeletion adds to the transaction the removal of one version, which it returns.
func (r *userRequest) planVersionDeletion(object envelope.ObjectID, versionID string, condition s3api.Condition) (record, error) {
	version, err := r.findVersion(object, versionID)
	if errors.Is(err, s3api.ErrNoSuchVersion) {
		version.VersionID, err = parseVersionID(versionID)
	}
	if err != nil {
		return record{}, err
	}
	if err := condition.Check(version.ETag); err != nil || !version.exists() {
		return version, err
	}
	r.transaction.requireRevision(version.key, version.revision)
	var successor record
	if version.key.Kind == envelope.KindCurrent {
		if successor, err = r.findNewestNoncurrent(object); err != nil {
			return record{}, err
		}
	}
	if !successor.exists() {
		r.transaction.deleteRecord(version.key)
		return version, nil
	}
	r.transaction.requireRevision(successor.key, successor.revision)
	r.transaction.deleteRecord(successor.key)
	successor.key, successor.SupersededAt, successor.expiresAt = version.key, 0, 0
	return version, r.putRecord(&successor)
}

// findNewestNoncurrent relies on the order of the record keys: the null version,
// then all others newest first.
func (r *userRequest) findNewestNoncurrent(object envelope.ObjectID) (newest record, err error) {
	const pageRecordCount = 4
	prefix := getNoncurrentKey(object, envelope.ID{}).AppendPrefix(nil)
	for stored, err := range r.scanRecords(storageapi.Scan{Prefix: prefix, Limit: pageRecordCount, IncludeValues: true}) {
		if err != nil {
			return record{}, err
		}
		if isExpired(stored) {
			continue
		}
		candidate, err := r.openRecord(stored)
		if err != nil {
			return record{}, err
		}
		if candidate.Sequence >= newest.Sequence {
			newest = candidate
		}
		if candidate.VersionID != (envelope.ID{}) {
			break
		}
	}
	return newest, nil
}
