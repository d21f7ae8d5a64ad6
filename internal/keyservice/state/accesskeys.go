package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	maxAccessKeyCount = 1000
	millisPerDay      = 24 * 60 * 60 * 1000
)

// AccessKey is a valid access key.
type AccessKey struct {
	// Key has no Secret.
	Key           wire.AccessKey `json:"key"`
	WrappedSecret []byte         `json:"wrapped_secret"`
	// SecretDigest is a keyed hash of the secret, which identifies a retry.
	SecretDigest    []byte `json:"secret_digest"`
	CreatedAtMillis int64  `json:"created_at_millis"`
}

// accessKeyUsage exists for every access key that was ever created.
type accessKeyUsage struct {
	Day          int64
	ErasureCount uint64
}

func encodeUsageKey(accessKeyID string) []byte { return encodeKey(usagePrefix, []byte(accessKeyID)) }

// readUsage returns the usage on the day of nowMillis. A clock that goes back
// does not start a new day.
func (s *State) readUsage(accessKeyID string, nowMillis int64) (usage accessKeyUsage, found bool, err error) {
	usage, found, err = readFixed[accessKeyUsage](s.store, encodeUsageKey(accessKeyID))
	if day := nowMillis / millisPerDay; day > usage.Day {
		usage = accessKeyUsage{Day: day}
	}
	return usage, found, err
}

// CountErasuresToday returns the quota that an access key has used on the UTC
// day of nowMillis.
func (s *State) CountErasuresToday(accessKeyID string, nowMillis int64) (uint64, error) {
	usage, _, err := s.readUsage(accessKeyID, nowMillis)
	return usage.ErasureCount, err
}

func (c *Control) findAccessKey(accessKeyID string) int {
	return slices.IndexFunc(c.AccessKeys, func(stored AccessKey) bool { return stored.Key.ID == accessKeyID })
}

// CheckAccessKey fails with wire.ErrDenied unless accessKeyID names a valid access key.
func (c *Control) CheckAccessKey(accessKeyID string) error {
	if c.findAccessKey(accessKeyID) < 0 {
		return fmt.Errorf("access key %s is revoked: %w", accessKeyID, wire.ErrDenied)
	}
	return nil
}

func (tx *transaction) chargeErasures(accessKeyID string, count int, nowMillis int64) error {
	index := tx.next.findAccessKey(accessKeyID)
	if index < 0 || tx.next.AccessKeys[index].Key.Permissions&wire.PermissionErase == 0 {
		return fmt.Errorf("access key %s lacks the erase permission: %w", accessKeyID, wire.ErrDenied)
	}
	usage, _, err := tx.readUsage(accessKeyID, nowMillis)
	if err != nil {
		return err
	}
	quota := tx.next.AccessKeys[index].Key.DailyErasureQuota
	if quota != 0 && usage.ErasureCount+uint64(count) > quota {
		return fmt.Errorf("access key %s requests %d new erasures, but %d of its daily %d remain: %w",
			accessKeyID, count, quota-usage.ErasureCount, quota, wire.ErrQuota)
	}
	usage.ErasureCount += uint64(count)
	tx.setRecord(encodeUsageKey(accessKeyID), encodeFixed(&usage))
	return nil
}

// CreateAccessKey stores an access key under an ID that was never used.
type CreateAccessKey struct {
	AccessKey
}

func (c *CreateAccessKey) apply(tx *transaction) (any, error) {
	if index := tx.next.findAccessKey(c.Key.ID); index >= 0 && slices.Equal(tx.next.AccessKeys[index].SecretDigest, c.SecretDigest) {
		return nil, nil
	}
	usage, wasUsed, err := tx.readUsage(c.Key.ID, 0)
	switch {
	case err != nil:
		return nil, err
	case wasUsed:
		return nil, fmt.Errorf("access key ID %s was already used: %w", c.Key.ID, wire.ErrConflict)
	case tx.next.Version >= wire.ClusterVersion2 && strings.HasPrefix(c.Key.ID, keyapi.RecoveredKeyPrefix):
		// An admin must not be able to block its own replacement by reaching the limit.
	case len(tx.next.AccessKeys) >= maxAccessKeyCount:
		return nil, fmt.Errorf("access key count at limit %d: %w", maxAccessKeyCount, wire.ErrQuota)
	}
	tx.setRecord(encodeUsageKey(c.Key.ID), encodeFixed(&usage))
	control := tx.editControl()
	control.AccessKeys = append(control.AccessKeys, c.AccessKey)
	control.AccessKeyVersion++
	return nil, nil
}

func (c *CreateAccessKey) replayOutcome(tx *transaction, _ RequestOutcome) (any, error) {
	return nil, tx.checkCredentialWasCreated(encodeUsageKey(c.Key.ID))
}

// checkCredentialWasCreated refuses the repetition of a request for which a gateway generated another secret.
func (tx *transaction) checkCredentialWasCreated(recordKey []byte) error {
	_, found, err := tx.store.Get(nil, recordKey)
	if err == nil && !found {
		return fmt.Errorf("an earlier copy of the request created the credential, whose secret cannot be shown again: %w", wire.ErrConflict)
	}
	return err
}

// RevokeAccessKey invalidates an access key, unless it is the last one with the
// admin permission.
type RevokeAccessKey struct {
	ID string `json:"id"`
}

func (c *RevokeAccessKey) apply(tx *transaction) (any, error) {
	index := tx.next.findAccessKey(c.ID)
	if index < 0 {
		_, wasUsed, err := tx.readUsage(c.ID, 0)
		if err == nil && !wasUsed {
			err = fmt.Errorf("access key %s: %w", c.ID, wire.ErrNotFound)
		}
		return nil, err
	}
	isAdmin := func(stored AccessKey) bool { return stored.Key.Permissions&wire.PermissionAdmin != 0 }
	control := tx.editControl()
	revoked := control.AccessKeys[index]
	control.AccessKeys = slices.Delete(control.AccessKeys, index, index+1)
	if isAdmin(revoked) && !slices.ContainsFunc(control.AccessKeys, isAdmin) {
		return nil, fmt.Errorf("access key %s is the last with the admin permission: %w", c.ID, wire.ErrConflict)
	}
	control.AccessKeyVersion++
	return nil, nil
}
