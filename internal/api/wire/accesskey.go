package wire

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// Permission is a mask of the operations that an access key may perform. No
// permission implies another.
type Permission uint8

// The permissions of an access key.
const (
	PermissionRead Permission = 1 << iota
	PermissionWrite
	PermissionErase
	PermissionAudit
	PermissionAdmin
	PermissionHold
	// PermissionCrypto needs ClusterVersion5.
	PermissionCrypto

	AllPermissions = PermissionCrypto<<1 - 1
)

var permissionNames = []string{"read", "write", "erase", "audit", "admin", "hold", "crypto"}

// ParsePermissions returns the mask of the named permissions.
func ParsePermissions(names []string) (Permission, error) {
	var mask Permission
	for _, name := range names {
		index := slices.Index(permissionNames, name)
		if index < 0 {
			return 0, fmt.Errorf("permission %q is not one of %s: %w", name, AllPermissions, ErrInvalid)
		}
		mask |= 1 << index
	}
	return mask, nil
}

// Names returns the name of each permission in the mask.
func (p Permission) Names() []string {
	var names []string
	for index, name := range permissionNames {
		if p&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (p Permission) String() string { return strings.Join(p.Names(), ",") }

// DefaultDailyErasureQuota is the quota of a new access key.
const DefaultDailyErasureQuota = 100_000

// AccessKey is a SigV4 credential.
type AccessKey struct {
	ID          string     `json:"id"`
	Secret      string     `json:"secret,omitempty"`
	Description string     `json:"description,omitempty"`
	Permissions Permission `json:"permissions"`
	// DailyErasureQuota bounds new erasures per day. Zero means no quota.
	DailyErasureQuota uint64 `json:"daily_erasure_quota"`
}

// GenerateAccessKey returns a random credential with the default quota.
func GenerateAccessKey(permissions Permission) AccessKey {
	const idLength, secretLength = 20, 40
	return AccessKey{
		ID:                ("SK" + rand.Text())[:idLength],
		Secret:            (rand.Text() + rand.Text())[:secretLength],
		Permissions:       permissions,
		DailyErasureQuota: DefaultDailyErasureQuota,
	}
}

// Format prints the key without its secret.
func (k AccessKey) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "AccessKey(%s)", k.ID)
}
