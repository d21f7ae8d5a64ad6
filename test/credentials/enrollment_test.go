package credentials

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func requireRefusedEnrollment(t *testing.T, description string, c *caller, expected error) {
	t.Helper()
	if err := c.requestCertificate(t); !errors.Is(err, expected) {
		t.Errorf("enrollment of %s node %s with %s: error = %v, expected %v", c.self.Role, c.self.Name, description, err, expected)
	}
}

func TestEveryTokenAgainstEveryRole(t *testing.T) {
	cluster, _ := startFromInit(t)
	// grantedRoles maps the role of a token to that of the certificate.
	grantedRoles := map[wire.Role]wire.Role{wire.RoleKey: wire.RoleCandidate, wire.RoleStorage: wire.RoleStorage, wire.RoleGateway: wire.RoleGateway}
	tokens := map[string]pki.Token{}
	for role := range grantedRoles {
		tokens["an expired "+role.String()+" token"] = readNewToken(t, cluster, role, "--ttl", "1s")
	}
	expiredAt := time.Now().Add(time.Second)
	for role, granted := range grantedRoles {
		name := role.String()
		usedUp, revoked, valid := readNewToken(t, cluster, role, "--uses", "1"), readNewToken(t, cluster, role), readNewToken(t, cluster, role, "--uses", "9")
		unknown := valid
		unknown.Secret = pki.GenerateToken(role).Secret
		revokeToken(cluster, revoked)
		tokens["a used-up "+name+" token"], tokens["a revoked "+name+" token"], tokens["an unknown "+name+" token"] = usedUp, revoked, unknown
		enrolled := enrollCaller(t, cluster, usedUp, "new-"+name)
		if actual := enrolled.endpoint.GetCredentials().GetCertificateStatus().Role; actual != granted {
			t.Errorf("a %s token grants role %s, expected %s", name, actual, granted)
		}
		for other := range grantedRoles {
			if other != role {
				requireRefusedEnrollment(t, "a "+name+" token", newCaller(t, cluster, valid, "other", other), wire.ErrDenied)
				requireRefusedEnrollment(t, "the name of another role's node", newCaller(t, cluster, valid, other.String()+"-1", role), wire.ErrConflict)
			}
		}
		// A certificate and an identity key renew their own name and role only.
		enrolled.token = revoked
		for other := range grantedRoles {
			for _, requestedName := range []string{"other", other.String() + "-1"} {
				renamed := *enrolled
				renamed.self.Name, renamed.self.Role = requestedName, other
				requireRefusedEnrollment(t, "the certificate of "+enrolled.self.Name, &renamed, wire.ErrDenied)
			}
		}
		if role == wire.RoleKey {
			requireRefusedEnrollment(t, "a candidate's certificate", enrolled, wire.ErrDenied)
		} else {
			harness.RequireNoError(t, enrolled.requestCertificate(t))
		}
		cluster.RunCLI("node", "remove", enrolled.self.Name)
		returning := newCaller(t, cluster, valid, enrolled.self.Name, role)
		returning.identityKey = enrolled.identityKey
		requireRefusedEnrollment(t, "a removed name", returning, wire.ErrDenied)
	}
	time.Sleep(time.Until(expiredAt))
	for description, token := range tokens {
		for role := range grantedRoles {
			requireRefusedEnrollment(t, description, newCaller(t, cluster, token, "other", role), wire.ErrDenied)
		}
	}
}

// requestReplacement asks the key leader to replace the member outgoing by c, with an empty seal store.
func requestReplacement(t *testing.T, c *caller, method wire.Method, outgoing string) error {
	store := testutil.RequireValue(seal.OpenFile(t.TempDir()))
	defer store.Close()
	self := wire.NamedAddress{Name: c.self.Name, Address: c.self.Address}
	candidate := testutil.RequireValue(membership.NewCandidate(c.token.Settings.ClusterID, self, store, "join-1"))
	candidate.Replaces = outgoing
	identity, _ := store.Identity()
	testutil.RequireValue(c.endpoint.GetCredentials().ProveSigningKey(store, identity.SigningKey))
	c.endpoint.Reconnect(wire.RoleKey)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	_, err := transport.CallJSON[membership.JoinDecision](ctx, transport.NewLeaderClient(c.endpoint), transport.LaneControl, method, candidate)
	return err
}

// A candidate's certificate is valid for 30 days, which is longer than any key token.
func TestCandidateCannotJoinAfterItsTokenEnds(t *testing.T) {
	cluster, _ := startFromInit(t)
	revoked := enrollCaller(t, cluster, readNewToken(t, cluster, wire.RoleKey), "revoked")
	if err := requestReplacement(t, revoked, methodJoin, "nobody"); !errors.Is(err, wire.ErrNotFound) {
		t.Fatalf("replacement of an unknown member with a valid token: error = %v, expected %v", err, wire.ErrNotFound)
	}
	revokeToken(cluster, revoked.token)

	var expired *caller
	lifetime := time.Second
	harness.WaitUntil(t, "a candidate has enrolled before its token expired", func() error {
		lifetime *= 2
		expired = newCaller(t, cluster, readNewToken(t, cluster, wire.RoleKey, "--ttl", lifetime.String()), "expired", wire.RoleKey)
		return expired.requestCertificate(t)
	})
	harness.WaitUntil(t, "the token has expired", func() error {
		if output := cluster.RunCLI("token", "list"); strings.Contains(output, expired.token.NewRecord("").GetID()) {
			return fmt.Errorf("token list:\n%s", output)
		}
		return nil
	})
	for _, c := range []*caller{revoked, expired} {
		if err := requestReplacement(t, c, methodJoin, "key-3"); !errors.Is(err, wire.ErrDenied) {
			t.Errorf("joining after the token was %s: error = %v, expected %v", c.self.Name, err, wire.ErrDenied)
		}
	}
}

// `node remove` cannot lock out a name that the new member has.
func TestCertificateOfMemberEndsWithReplacementUnderSameName(t *testing.T) {
	cluster, _ := startFromInit(t)
	replaced := cluster.GetNode("key-1")
	outgoing := enrollMember(t, cluster, replaced)
	waitUntilOutcome(t, outgoing.endpoint, wire.RoleKey, methodGetShare, outcomeAdmitted)
	replaced.Kill()
	harness.RequireNoError(t, errors.Join(os.RemoveAll(replaced.DataDirectory), os.RemoveAll(replaced.SealDirectory)))
	cluster.StartNodes(replaced)
	waitUntilOutcome(t, outgoing.endpoint, wire.RoleKey, methodGetShare, outcomeRefused)
	if err := requestReplacement(t, outgoing, methodJoin, ""); !errors.Is(err, wire.ErrDenied) {
		t.Errorf("replacement with the old certificate and a new seal store: error = %v, expected %v", err, wire.ErrDenied)
	}
	waitUntilOutcome(t, outgoing.endpoint, wire.RoleKey, methodOfferSnapshot, outcomeRefused)
	requireRefusedEnrollment(t, "the old certificate", outgoing, wire.ErrDenied)
	requireNote(t, cluster, 0)
}
