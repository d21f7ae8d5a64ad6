package state

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

const (
	maxTokenCount = 256

	tokenPrefix        = 0x70 // Key: the ID of any token that was ever created. Value: one byte.
	nodeIdentityPrefix = 0x71 // Key: a storage node's name. Value: its identity key.
)

// Credentials decide which nodes get certificates. They hold no secret. A command
// replaces a slice and never modifies it.
type Credentials struct {
	// Authorities is empty until InitializeCredentials.
	Authorities pki.AuthorityChain `json:"authorities,omitempty"`
	// TargetGeneration is the generation that the leader works toward, and
	// ExtendedAt is when it added the last one.
	TargetGeneration int       `json:"target_generation,omitempty"`
	ExtendedAt       time.Time `json:"extended_at,omitzero"`

	Tokens []pki.TokenRecord `json:"tokens,omitempty"`
	// LegacyAccessKeyID names the access key that a legacy key token holds.
	LegacyAccessKeyID string `json:"legacy_access_key_id,omitempty"`
	// RemovedNodes is sorted.
	RemovedNodes []wire.NodeID `json:"removed_nodes,omitempty"`
}

// CheckNotRemoved fails with wire.ErrDenied if node was removed from the cluster.
func (c *Credentials) CheckNotRemoved(node wire.NodeID) error {
	if _, isRemoved := slices.BinarySearch(c.RemovedNodes, node); isRemoved {
		return fmt.Errorf("node %s was removed from the cluster; join under another name: %w", node, wire.ErrDenied)
	}
	return nil
}

// HasLegacyTokens reports whether RetireLegacyTokens is still due.
func (c *Credentials) HasLegacyTokens() bool {
	return slices.ContainsFunc(c.Tokens, func(token pki.TokenRecord) bool { return token.IsLegacy })
}

// GetInitialKeyTokenID returns the ID of the key token from `init`, or an empty string if it is revoked or has expired at now.
func (c *Credentials) GetInitialKeyTokenID(now time.Time) string {
	if len(c.Tokens) == 0 {
		return ""
	}
	if first := c.Tokens[0]; first.Role == wire.RoleKey && strings.HasPrefix(first.Description, pki.InitialTokenDescription) && !first.IsExpired(now) {
		return first.GetID()
	}
	return ""
}

// HasToken reports whether the token called id is recorded, and not revoked.
func (c *Credentials) HasToken(id string) bool { return c.findToken(id) >= 0 }

func (c *Credentials) findToken(id string) int {
	return slices.IndexFunc(c.Tokens, func(token pki.TokenRecord) bool { return token.GetID() == id })
}

// InitializeCredentials records the tokens from `init` and the first generations
// of the authority.
type InitializeCredentials struct {
	Credentials
}

func (c *InitializeCredentials) apply(tx *transaction) (any, error) {
	if previous := tx.next.Credentials; previous.Authorities == nil {
		credentials := &tx.editControl().Credentials
		*credentials = c.Credentials
		credentials.RemovedNodes = previous.RemovedNodes
		for _, token := range c.Tokens {
			tx.setRecord(encodeKey(tokenPrefix, []byte(token.GetID())), []byte{1})
		}
	}
	return nil, nil
}

// ExtendAuthorities adds generations and raises the target. Either may be unset.
type ExtendAuthorities struct {
	Authorities      pki.AuthorityChain `json:"authorities,omitempty"`
	TargetGeneration int                `json:"target_generation,omitempty"`
	Time             time.Time          `json:"time"`
}

func (c *ExtendAuthorities) apply(tx *transaction) (any, error) {
	if c.TargetGeneration > pki.MaxGeneration {
		return nil, fmt.Errorf("authority generation at limit %d: %w", pki.MaxGeneration, wire.ErrQuota)
	}
	credentials := &tx.editControl().Credentials
	if len(c.Authorities) > len(credentials.Authorities) {
		credentials.Authorities, credentials.ExtendedAt = c.Authorities, c.Time
	}
	credentials.TargetGeneration = max(credentials.TargetGeneration, c.TargetGeneration, credentials.Authorities.GetGeneration())
	return nil, nil
}

// CreateToken records a token, unless it was recorded before. It also forgets the
// tokens that have expired.
type CreateToken struct {
	Token pki.TokenRecord `json:"token"`
	Time  time.Time       `json:"time"`
	// IsApproved marks a token from a majority of key nodes, which may exceed the limit.
	IsApproved bool `json:"is_approved,omitempty"`
}

func (c *CreateToken) apply(tx *transaction) (any, error) {
	key := encodeKey(tokenPrefix, []byte(c.Token.GetID()))
	if _, wasCreated, err := tx.store.Get(nil, key); err != nil || wasCreated {
		return nil, err
	}
	credentials := &tx.editControl().Credentials
	credentials.Tokens = slices.DeleteFunc(slices.Clone(credentials.Tokens), func(token pki.TokenRecord) bool { return token.IsExpired(c.Time) })
	if len(credentials.Tokens) >= maxTokenCount && !c.IsApproved {
		return nil, fmt.Errorf("join token count at limit %d; revoke some: %w", maxTokenCount, wire.ErrQuota)
	}
	credentials.Tokens = append(credentials.Tokens, c.Token)
	tx.setRecord(key, []byte{1})
	return nil, nil
}

func (c *CreateToken) replayOutcome(tx *transaction, _ RequestOutcome) (any, error) {
	return nil, tx.checkCredentialWasCreated(encodeKey(tokenPrefix, []byte(c.Token.GetID())))
}

// RevokeToken invalidates a token. Nodes that it has enrolled stay.
type RevokeToken struct {
	ID string `json:"id"`
}

func (c *RevokeToken) apply(tx *transaction) (any, error) {
	index := tx.next.Credentials.findToken(c.ID)
	if index < 0 {
		_, wasCreated, err := tx.store.Get(nil, encodeKey(tokenPrefix, []byte(c.ID)))
		if err == nil && !wasCreated {
			err = fmt.Errorf("join token %q: %w", c.ID, wire.ErrNotFound)
		}
		return nil, err
	}
	credentials := &tx.editControl().Credentials
	if token := credentials.Tokens[index]; token.IsLegacy && token.Role == wire.RoleKey {
		return nil, fmt.Errorf("join token %s also holds an authority, an access key and the other old tokens; "+
			"run 'shredstore token retire-legacy': %w", c.ID, wire.ErrConflict)
	}
	credentials.Tokens = slices.Delete(slices.Clone(credentials.Tokens), index, index+1)
	return nil, nil
}

// RetireLegacyTokens revokes everything that a legacy key token holds or yields.
// The leader then adds generations until generation 0 is no longer accepted.
type RetireLegacyTokens struct{}

func (*RetireLegacyTokens) apply(tx *transaction) (any, error) {
	credentials := &tx.editControl().Credentials
	credentials.Tokens = slices.DeleteFunc(slices.Clone(credentials.Tokens), func(token pki.TokenRecord) bool { return token.IsLegacy })
	credentials.TargetGeneration = max(credentials.TargetGeneration, pki.AcceptedGenerationCount)
	if tx.next.findAccessKey(credentials.LegacyAccessKeyID) < 0 {
		return nil, nil
	}
	return (&RevokeAccessKey{ID: credentials.LegacyAccessKeyID}).apply(tx)
}

// EnrollNode uses a token for a node, unless TokenID is empty, and records the node's identity key.
type EnrollNode struct {
	TokenID     string            `json:"token_id"`
	Name        string            `json:"name"`
	Role        wire.Role         `json:"role"`
	IdentityKey ed25519.PublicKey `json:"identity_key,omitempty"`
	Time        time.Time         `json:"time"`
	// Process has an effect from wire.ClusterVersion3 on.
	Process NodeProcess `json:"process,omitzero"`
}

// HasEffect is false for a renewal.
func (c *EnrollNode) HasEffect() bool { return c.TokenID != "" || c.IdentityKey != nil }

// Check returns why the command would be rejected, or nil.
func (c *EnrollNode) Check(credentials *Credentials) error {
	if err := credentials.CheckNotRemoved(wire.NewNodeID(c.Name)); err != nil || c.TokenID == "" {
		return err
	}
	index := credentials.findToken(c.TokenID)
	if index < 0 {
		return fmt.Errorf("join token %s was revoked or has expired; create one with 'shredstore token create': %w", c.TokenID, wire.ErrDenied)
	}
	token := credentials.Tokens[index]
	isNewUse := token.MaxUses > 0 && !slices.Contains(token.Nodes, c.Name)
	switch {
	case token.Role != c.Role:
		return fmt.Errorf("join token %s is for role %s, not %s: %w", c.TokenID, token.Role, c.Role, wire.ErrDenied)
	case token.IsExpired(c.Time):
		return fmt.Errorf("join token %s expired at %s; create one with 'shredstore token create': %w",
			c.TokenID, token.ExpiresAt.Format(time.RFC3339), wire.ErrDenied)
	case isNewUse && len(token.Nodes) >= token.MaxUses:
		return fmt.Errorf("join token %s has been used by %d of %d nodes; create one with 'shredstore token create': %w",
			c.TokenID, len(token.Nodes), token.MaxUses, wire.ErrDenied)
	}
	return nil
}

func (c *EnrollNode) apply(tx *transaction) (any, error) {
	if err := c.Check(&tx.next.Credentials); err != nil {
		return nil, err
	}
	if err := tx.recordTokenUse(c); err != nil {
		return nil, err
	}
	tokens := tx.next.Credentials.Tokens
	if index := tx.next.Credentials.findToken(c.TokenID); index >= 0 && tokens[index].MaxUses > 0 && !slices.Contains(tokens[index].Nodes, c.Name) {
		tokens = slices.Clone(tokens)
		tokens[index].Nodes = append(slices.Clip(tokens[index].Nodes), c.Name)
		tx.editControl().Credentials.Tokens = tokens
	}
	if c.IdentityKey != nil {
		tx.setRecord(encodeKey(nodeIdentityPrefix, []byte(c.Name)), c.IdentityKey)
	}
	tx.appendEvents(&events.Batch{
		Type: adminapi.EventNodeEnrolled, AtMillis: c.Time.UnixMilli(), Details: map[string]string{"node": c.Name, "role": c.Role.String(), "token": c.TokenID},
	})
	return nil, nil
}

// GetIdentityKey returns the key that the storage node called name last enrolled, or nil.
func (s *State) GetIdentityKey(name string) (ed25519.PublicKey, error) {
	key, _, err := s.store.Get(nil, encodeKey(nodeIdentityPrefix, []byte(name)))
	return key, err
}

// RemoveNodes locks nodes out for good. It skips members, which must be replaced first.
type RemoveNodes struct {
	Nodes []wire.NodeID `json:"nodes"`
}

func (c *RemoveNodes) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	removed := slices.Concat(control.Credentials.RemovedNodes, c.Nodes)
	for _, member := range control.ListParticipants() {
		removed = slices.DeleteFunc(removed, func(node wire.NodeID) bool { return node == member.Node })
	}
	slices.Sort(removed)
	control.Credentials.RemovedNodes = slices.Compact(removed)
	return nil, nil
}
