package keyservice

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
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
	key        keyapi.AdminKeyRequest
	approvedAt time.Time
}

// addApproval returns the approved key with its secret, and its approvers among members.
func (t *approvalTable) addApproval(signingKey receipt.PublicKey, key keyapi.AdminKeyRequest, members []state.Member,
) (keyapi.AdminKeyRequest, []string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var approvers []string
	for _, member := range members {
		earlier := t.approvals[member.Signer.PublicKey]
		isApproved := earlier.key.AccessKeyID == key.AccessKeyID && time.Since(earlier.approvedAt) < approvalLifetime
		if isApproved {
			key = earlier.key
		}
		if isApproved || member.Signer.PublicKey == signingKey {
			approvers = append(approvers, member.Signer.Name)
		}
	}
	if key.AccessKeyID != wire.DeriveAccessKeyID(keyapi.RecoveredKeyPrefix, key.Secret) || key.Secret == "" {
		return key, nil, fmt.Errorf("access key %q awaits no approval; it is mistyped or %s old, or the key leader has changed, so start again: %w",
			key.AccessKeyID, approvalLifetime, wire.ErrNotFound)
	}
	if t.approvals == nil {
		t.approvals = map[receipt.PublicKey]approval{}
	}
	t.approvals[signingKey] = approval{key: key, approvedAt: time.Now()}
	return key, approvers, nil
}

// approveAdminKey counts the seal store that the caller proved in its handshake, and
// stores the key once a majority has approved it. Only the first approval needs the secret.
func (c leaderCall) approveAdminKey(request keyapi.AdminKeyRequest) (result keyapi.AdminKeyApproval, err error) {
	if _, err := c.getCredentials(); err != nil {
		return result, err
	}
	view := c.state.View()
	members := slices.DeleteFunc(slices.Clone(view.Members), func(member state.Member) bool { return view.IsIncoming(&member) || member.IsUnconfirmed })
	if !slices.ContainsFunc(members, func(member state.Member) bool { return member.Signer.PublicKey == c.peer.SigningKey }) {
		return result, fmt.Errorf("the seal store of node %s is not a confirmed member's: %w", c.peer.ID, wire.ErrDenied)
	}
	result = keyapi.AdminKeyApproval{AccessKeyID: request.AccessKeyID, RequiredCount: view.Majority()}
	if request, result.Approvers, err = c.adminKeyApprovals.addApproval(c.peer.SigningKey, request, members); err != nil {
		return result, err
	}
	if result.IsActive = len(result.Approvers) >= result.RequiredCount; result.IsActive {
		err = c.storeApprovedKey(request, result.Approvers)
	}
	return result, err
}

func (c leaderCall) storeApprovedKey(request keyapi.AdminKeyRequest, approvers []string) error {
	const description = "approved by key nodes"
	err := c.storeAccessKey(c.ctx, wire.AccessKey{
		ID: request.AccessKeyID, Secret: request.Secret, Description: description,
		Permissions: wire.PermissionAdmin | wire.PermissionAudit, DailyErasureQuota: wire.DefaultDailyErasureQuota,
	})
	if err != nil {
		return err
	}
	details := map[string]string{"id": request.AccessKeyID, "description": description, "approvers": strings.Join(approvers, ",")}
	if request.GatewayToken != nil {
		now := c.scheduler.GetWallTime().UTC()
		token := pki.TokenRecord{
			PublicKey: request.GatewayToken, Role: wire.RoleGateway, Description: description, ExpiresAt: now.Add(approvalLifetime), MaxUses: 1,
		}
		if _, err := c.propose(c.ctx, &state.CreateToken{Token: token, Time: now, IsApproved: true}); err != nil {
			return err
		}
		details["gateway_token"] = token.GetID()
	}
	return c.logic.RecordEvent(c.ctx, keyapi.Event{Type: adminapi.EventAccessKeyCreated, Details: details})
}
