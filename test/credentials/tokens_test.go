package credentials

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestTokensFromInitHoldNoAccessKeyOrLastingAuthority(t *testing.T) {
	cluster, adminKey := startFromInit(t)
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		content := string(testutil.RequireValue(json.Marshal(readToken(t, cluster, role))))
		if strings.Contains(content, adminKey.Secret) || strings.Contains(content, adminKey.ID) {
			t.Errorf("the %s token holds the ID or the secret in admin.env", role)
		}
	}
	keyToken := readToken(t, cluster, wire.RoleKey)
	if isAdminKeyValid(t, cluster, keyToken.InitialAccessKey) {
		t.Error("the part of the first access key in the key token is a valid key")
	}
	if isAccepted(t, cluster, newBootstrapCredentials(t, keyToken, "gateway-9", wire.RoleGateway)) {
		t.Error("a certificate from the key token's authority is accepted")
	}
	tokens := requireTokenRoles(t, cluster, "key", "storage", "gateway")
	if lifetime := time.Until(tokens[0].ExpiresAt); lifetime < 6*24*time.Hour || lifetime > 7*24*time.Hour || !tokens[2].ExpiresAt.IsZero() {
		t.Errorf("tokens = %+v, expected that only the key token expires, in 7 days", tokens)
	}
	requireFailure(t, cluster, "no token of release 0.2.0", "token", "retire-legacy", "--dir", t.TempDir())
	requireTokenRoles(t, cluster, "key", "storage", "gateway")
	cluster.RunCLI("access-key", "revoke", adminKey.ID)
	if isAdminKeyValid(t, cluster, adminKey) {
		t.Error("the first access key is valid after its revocation")
	}
}

func TestTokenLimits(t *testing.T) {
	cluster, _ := startFromInit(t)
	expiring := createToken(t, cluster, "gateway", "--ttl", "1s")
	single := createToken(t, cluster, "gateway", "--uses", "1", "--description", "one")
	first := addNode(cluster, wire.RoleGateway, single)
	cluster.StartNodes(first)
	restartNodes(cluster, first) // The same name is not another use.
	requireNote(t, cluster, 1)
	second := addNode(cluster, wire.RoleGateway, single)
	second.RequireRefusedStart("has been used by 1 of 1 nodes")
	harness.WaitUntil(t, "the token has expired", func() error {
		if output := cluster.RunCLI("token", "list"); strings.Count(output, "gateway") != 2 || !strings.Contains(output, "1 of 1") {
			return fmt.Errorf("token list:\n%s", output)
		}
		return nil
	})
	second.SetFlag("--token-file", expiring)
	second.RequireRefusedStart("expired")

	requireFailure(t, cluster, "must expire", "token", "create", "--role", "key", "--ttl", "0")
	requireFailure(t, cluster, "must expire", "token", "create", "--role", "key", "--ttl", "8d")
	requireFailure(t, cluster, "use count", "token", "create", "--role", "storage", "--uses", "1001")
	requireFailure(t, cluster, "--role", "token", "create", "--role", "candidate")
	requireFailure(t, cluster, "not found", "token", "revoke", "0123456789abcdef")
	requireTokenRoles(t, cluster, "key", "storage", "gateway", "gateway")
}

func TestRemovalAndRevocationSurviveRestartAndRecovery(t *testing.T) {
	cluster, _ := startFromInit(t)
	tokenFile := createToken(t, cluster, "gateway")
	removed, renamed := addNode(cluster, wire.RoleGateway, tokenFile), addNode(cluster, wire.RoleGateway, tokenFile)
	cluster.StartNodes(removed)
	requireNote(t, cluster, 1)
	removed.Pause() // It keeps its certificate.
	cluster.RunCLI("node", "remove", removed.Name)
	for range 2 {
		cluster.RunCLI("token", "revoke", "--token-file", tokenFile)
	}
	keyNodes := cluster.ListNodes(wire.RoleKey)
	restartNodes(cluster, keyNodes...)
	removed.Resume()
	harness.WaitUntil(t, "the removed gateway has lost its lease", func() error {
		if removed.IsReady(t.Context()) {
			return fmt.Errorf("%s is ready", removed.Name)
		}
		return nil
	})
	recoverKeyService(t, cluster, keyNodes)
	requireNote(t, cluster, 0)
	if _, err := cluster.NewS3Client(1).Get(t.Context(), userID, "note"); err == nil || removed.IsReady(t.Context()) {
		t.Error("the removed gateway serves after a recovery")
	}
	renamed.RequireRefusedStart("was revoked")
	removed.SetFlag("--token-file", cluster.GetNode("gateway-1").GetFlag("--token-file"))
	removed.RequireRefusedStart("removed from the cluster")
}

func TestNodesWithDisksNeedNoValidToken(t *testing.T) {
	cluster, _ := startFromInit(t)
	for _, token := range requireTokenRoles(t, cluster, "key", "storage", "gateway")[:2] {
		cluster.RunCLI("token", "revoke", token.ID)
	}
	keyNodes, wiped := cluster.ListNodes(wire.RoleKey), cluster.GetNode("storage-3")
	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	harness.RequireNoError(t, os.RemoveAll(keyNodes[0].DataDirectory))
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	requireNote(t, cluster, 0)

	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	recoverKeyService(t, cluster, keyNodes[:2])
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	requireNote(t, cluster, 0)

	wiped.Kill()
	harness.RequireNoError(t, os.RemoveAll(wiped.DataDirectory))
	wiped.RequireRefusedStart("shredstore token create")
	wiped.SetFlag("--token-file", createToken(t, cluster, "storage", "--uses", "1"))
	cluster.StartNodes(wiped)
	harness.WaitUntil(t, "the cluster is repaired", cluster.CheckRepaired)
}
