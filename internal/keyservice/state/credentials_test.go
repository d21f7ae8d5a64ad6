package state_test

import (
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func newTokenCreation(role wire.Role) *state.CreateToken {
	return &state.CreateToken{Token: pki.GenerateToken(role).NewRecord(""), Time: startTime}
}

func TestTokenIsBoundToItsRoleAndStaysRevoked(t *testing.T) {
	f, creation := newFixture(t), newTokenCreation(wire.RoleStorage)
	f.requireAccepted(creation)
	enrollment := state.EnrollNode{TokenID: creation.Token.GetID(), Name: "node", Role: wire.RoleGateway, Time: startTime}
	f.requireRejected(&enrollment, wire.ErrDenied)
	enrollment.Role = wire.RoleStorage
	f.requireAccepted(&enrollment)
	f.requireAccepted(&state.RevokeToken{ID: enrollment.TokenID})
	f.requireAccepted(creation) // A late retry.
	f.reopenState()
	f.requireRejected(&enrollment, wire.ErrDenied)
}

func TestLimitsDoNotBlockWhatKeyNodesApprove(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&state.RaiseVersion{Version: wire.ClusterVersion2})
	newKeyCreation := func(id string) *state.CreateAccessKey {
		return &state.CreateAccessKey{AccessKey: state.AccessKey{Key: wire.AccessKey{ID: id}}}
	}
	for index := 0; f.applyCommand(newKeyCreation(fmt.Sprint("SK", index))).Rejection == nil; {
		index++
	}
	f.requireRejected(newKeyCreation("SKLAST"), wire.ErrQuota)
	f.requireAccepted(newKeyCreation(keyapi.RecoveredKeyPrefix + "LAST"))
	creation := newTokenCreation(wire.RoleGateway)
	for f.applyCommand(creation).Rejection == nil {
		creation = newTokenCreation(wire.RoleGateway)
	}
	f.requireRejected(creation, wire.ErrQuota)
	creation.IsApproved = true
	f.requireAccepted(creation)
}
