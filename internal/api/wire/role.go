package wire

import "fmt"

// Role is a node's function. Roles combine into a mask that authorizes an RPC.
type Role uint8

// The roles that a certificate can carry.
const (
	RoleKey Role = 1 << iota
	RoleStorage
	RoleGateway
	// RoleUnenrolled is a caller that has no certificate yet.
	RoleUnenrolled
	// RoleCandidate is a key node that is not a member. It may only ask to become one.
	RoleCandidate

	// AllRoles is the mask of every enrolled node.
	AllRoles = RoleKey | RoleStorage | RoleGateway
	// AnyCaller is the mask of an RPC that needs no certificate.
	AnyCaller = AllRoles | RoleUnenrolled | RoleCandidate
)

var roleNames = map[Role]string{
	RoleKey: "key", RoleStorage: "storage", RoleGateway: "gateway", RoleUnenrolled: "unenrolled", RoleCandidate: "candidate",
}

// ParseRole returns the enrolled role called name.
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if roleName == name && role&AllRoles != 0 {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role %q is not key, storage or gateway: %w", name, ErrInvalid)
}

func (r Role) String() string {
	if name, exists := roleNames[r]; exists {
		return name
	}
	return fmt.Sprintf("Role(%d)", uint8(r))
}
