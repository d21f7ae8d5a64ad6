package keyservice

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// approvalLifetime is how long the holders of the key nodes have to approve an admin key.
const approvalLifetime = 24 * time.Hour

// approvalTable holds each member's latest approval. It lasts for one term.
type approvalTable struct {
	mutex     sync.Mutex
	approvals map[receipt.PublicKey]approval
}

type approval struct {
	key        wire.AccessKey
	approvedAt time.Time
}

// addApproval returns the approved key with its secret, and its approvers among members.
func (t *approvalTable) addApproval(signingKey receipt.PublicKey, key wire.AccessKey, members []state.Member) (wire.AccessKey, []string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var approvers []string
	for _, member := range members {
		earlier := t.approvals[member.Signer.PublicKey]
		isApproved := earlier.key.ID == key.ID && time.Since(earlier.approvedAt) < approvalLifetime
		if isApproved {
			key = earlier.key
		}
		if isApproved || member.Signer.PublicKey == signingKey {
			approvers = append(approvers, member.Signer.Name)
		}
	}
	if key.ID != wire.DeriveAccessKeyID(keyapi.RecoveredKeyPrefix, key.Secret) || key.Secret == "" {
		return key, nil, fmt.Errorf("access key %q awaits no approval; it is mistyped or %s old, or the key leader has changed, so start again: %w",
			key.ID, approvalLifetime, wire.ErrNotFound)
	}
	if t.approvals == nil {
		t.approvals = map[receipt.PublicKey]approval{}
	}
	t.approvals[signingKey] = approval{key: key, approvedAt: time.Now()}
	return key, approvers, nil
}

// approveAdminKey counts the seal store that the caller proved in its handshake, and
// stores the key once a majority has approved it. Only the first approval needs the secret.
func (c leaderCall) approveAdminKey(request wire.AccessKey) (result keyapi.AdminKeyApproval, err error) {
	view := c.state.View()
	members := slices.DeleteFunc(slices.Clone(view.Members), func(member state.Member) bool { return view.IsIncoming(&member) || member.IsUnconfirmed })
	if !slices.ContainsFunc(members, func(member state.Member) bool { return member.Signer.PublicKey == c.peer.SigningKey }) {
		return result, fmt.Errorf("the seal store of node %s is not a confirmed member's: %w", c.peer.ID, wire.ErrDenied)
	}
	key := wire.AccessKey{
		ID: request.ID, Secret: request.Secret, Description: "approved by key nodes",
		Permissions: wire.PermissionAdmin | wire.PermissionAudit, DailyErasureQuota: wire.DefaultDailyErasureQuota,
	}
	result = keyapi.AdminKeyApproval{AccessKeyID: key.ID, RequiredCount: view.Majority()}
	if key, result.Approvers, err = c.adminKeyApprovals.addApproval(c.peer.SigningKey, key, members); err != nil {
		return result, err
	}
	if result.IsActive = len(result.Approvers) >= result.RequiredCount; result.IsActive {
		c.Logger.Warn("a majority of key nodes approved a new admin key", "access_key_id", key.ID, "approvers", result.Approvers)
		err = c.storeAccessKey(c.ctx, key)
	}
	return result, err
}
