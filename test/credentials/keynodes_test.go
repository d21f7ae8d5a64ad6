package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// newMemberCredentials returns credentials that prove the signing key in a key node's seal store.
func newMemberCredentials(t *testing.T, cluster *harness.Cluster, keyNode *harness.Node) *pki.Credentials {
	store := testutil.RequireValue(seal.OpenFileReadOnly(keyNode.SealDirectory))
	defer store.Close()
	identity, _ := store.Identity()
	credentials := testutil.RequireValue(readToken(t, cluster, wire.RoleKey).NewCredentials(keyNode.Name))
	testutil.RequireValue(credentials.ProveSigningKey(store, identity.SigningKey))
	return credentials
}

func listApprovalArguments(keyNode *harness.Node, extra ...string) []string {
	return append([]string{
		"access-key", "recover", "--name", keyNode.Name, "--token-file", keyNode.GetFlag("--token-file"),
		"--seal-store", "file", "--seal-dir", keyNode.SealDirectory,
	}, extra...)
}

func TestDiskOfRemovedKeyNodeGrantsNothing(t *testing.T) {
	cluster, _ := startFromInit(t)
	removed, stale := cluster.GetNode("key-1"), cluster.GetNode("key-2")
	if !isAccepted(t, cluster, newMemberCredentials(t, cluster, removed)) {
		t.Fatal("the signing key of a member is not accepted")
	}
	removed.Kill()
	incoming := addNode(cluster, wire.RoleKey, createToken(t, cluster, "key"))
	incoming.Command = append(incoming.Command, "--replaces", removed.Name)
	cluster.StartNodes(incoming)
	cluster.RunCLI("node", "remove", removed.Name)
	cluster.RunCLI("token", "revoke", "--token-file", removed.GetFlag("--token-file"))
	members := cluster.ListNodes(wire.RoleKey)[1:]
	restartNodes(cluster, members...)

	if isAccepted(t, cluster, newMemberCredentials(t, cluster, removed)) {
		t.Error("the signing key of the removed node is accepted")
	}
	if isAccepted(t, cluster, newBootstrapCredentials(t, readToken(t, cluster, wire.RoleKey), stale.Name, wire.RoleKey)) {
		t.Error("a member's name in a certificate from the removed node's token is accepted")
	}
	renamed := cluster.AddNode(wire.RoleKey)
	renamed.Command = append(renamed.Command, "--replaces", stale.Name)
	renamed.RequireRefusedStart("was revoked")
	requireNote(t, cluster, 0)
}

// The only majority is a member that missed a replacement and the node that it never saw.
// They have no root, no certificate and no valid token.
func TestStaleMemberRecognizesNewMemberBySignerChain(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1, PartitionCount: 2})
	writeNote(t, cluster)
	originals := cluster.ListNodes(wire.RoleKey)
	stale, outgoing := originals[0], originals[1]
	stale.Stop()
	incoming := addNode(cluster, wire.RoleKey, createToken(t, cluster, "key"))
	incoming.Command = append(incoming.Command, "--replaces", outgoing.Name)
	cluster.StartNodes(incoming)
	for _, keyNode := range []*harness.Node{stale, incoming} {
		cluster.RunCLI("token", "revoke", "--token-file", keyNode.GetFlag("--token-file"))
	}
	harness.KillNodes(cluster.ListNodes(wire.RoleKey | wire.RoleGateway))
	cluster.StartNodes(stale, incoming, originals[2], cluster.GetNode("gateway-1"))
	requireNote(t, cluster, 0)
}

func TestMajorityOfKeyNodesIssuesAdminKey(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1, PartitionCount: 2})
	keyNodes := cluster.ListNodes(wire.RoleKey)
	cluster.RunCLI("token", "revoke", "--token-file", keyNodes[0].GetFlag("--token-file"))
	gateway, tokenFile := cluster.GetNode("gateway-1"), t.TempDir()+"/gateway.token"
	if result := cluster.TryCLI("token", "revoke", "--token-file", gateway.GetFlag("--token-file")); !strings.Contains(result.Stderr, "No gateway can start") {
		t.Errorf("revocation of the last gateway token = %+v, expected a warning", result)
	}
	var first struct {
		AccessKeyID string `json:"access_key_id"`
		Secret      string
	}
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI(listApprovalArguments(keyNodes[0], "--json", "--gateway-token-out", tokenFile)...)), &first))
	key := wire.AccessKey{ID: first.AccessKeyID, Secret: first.Secret}
	requireFailure(t, cluster, "awaits no approval", listApprovalArguments(keyNodes[1], "--approve", key.ID+"X")...)
	for _, keyNode := range []*harness.Node{keyNodes[0], keyNodes[1], keyNodes[1]} {
		if cluster.RunCLI(listApprovalArguments(keyNode, "--approve", key.ID)...); isAdminKeyValid(t, cluster, key) {
			t.Fatalf("the key is valid after the approval of %s, with fewer than 3 key nodes", keyNode.Name)
		}
	}
	gateway.SetFlag("--token-file", tokenFile)
	gateway.RequireRefusedStart("shredstore token create")
	empty := &harness.Node{NodeSpec: keyNodes[2].NodeSpec}
	empty.SealDirectory = t.TempDir()
	harness.RequireNoError(t, testutil.RequireValue(seal.OpenFile(empty.SealDirectory)).Close())
	requireFailure(t, cluster, "empty", listApprovalArguments(empty, "--approve", key.ID)...)
	if output := cluster.RunCLI(listApprovalArguments(keyNodes[4], "--approve", key.ID)...); output != "" {
		t.Errorf("a later approval printed %q, expected no secret", output)
	}
	cluster.StartNodes(gateway)
	lostKeyID := cluster.AccessKey.ID
	cluster.SetAccessKey(key.ID, key.Secret)
	cluster.RunCLI("access-key", "revoke", lostKeyID)
	output, tokenID := cluster.RunCLI("events"), testutil.RequireValue(node.ReadTokenFile(tokenFile)).NewRecord("").GetID()
	for _, pattern := range []string{"access_key_created.*key-1,key-2,key-5", "node_enrolled.*gateway-1.*" + tokenID, "token_revoked"} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("events lack %q:\n%s", pattern, output)
		}
	}
}

func TestTokensOfVersion1AreRetired(t *testing.T) {
	t.Parallel()
	cluster := harness.Version1Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2})
	writeNote(t, cluster)
	removedEarlier := cluster.AddNode(wire.RoleGateway)
	removedEarlier.UseRelease(harness.Version1Release)
	cluster.StartNodes(removedEarlier)
	removedEarlier.Stop()
	cluster.RunCLI("node", "remove", removedEarlier.Name)
	harness.ApplyToNodes(cluster.ListNodes(wire.AllRoles), (*harness.Node).UseCurrentRelease)
	nodes := slices.DeleteFunc(cluster.ListNodes(wire.AllRoles), func(other *harness.Node) bool { return other == removedEarlier })
	harness.KillNodes(nodes)
	cluster.StartNodes(nodes...)
	tokens, keyToken := requireTokenRoles(t, cluster, "key", "storage", "gateway"), readToken(t, cluster, wire.RoleKey)
	if !isAdminKeyValid(t, cluster, keyToken.InitialAccessKey) || !isAccepted(t, cluster, newBootstrapCredentials(t, keyToken, "gateway-9", wire.RoleGateway)) {
		t.Fatal("the upgrade alone has ended the old access key or authority")
	}
	if output := cluster.RunCLI("status"); !strings.Contains(output, "retire-legacy") {
		t.Errorf("status does not name the retirement:\n%s", output)
	}
	requireFailure(t, cluster, "retire-legacy", "token", "revoke", tokens[0].ID)

	directory, application := t.TempDir(), cluster.AccessKey
	cluster.SetAccessKey(keyToken.InitialAccessKey.ID, keyToken.InitialAccessKey.Secret)
	cluster.RunCLI("token", "retire-legacy", "--dir", directory)
	cluster.SetAccessKey(application.ID, application.Secret)
	requireNote(t, cluster, 0)
	if isAdminKeyValid(t, cluster, keyToken.InitialAccessKey) || isAccepted(t, cluster, newBootstrapCredentials(t, keyToken, "gateway-9", wire.RoleGateway)) {
		t.Error("the access key or the authority in the old key token is still accepted")
	}
	if !isAdminKeyValid(t, cluster, testutil.RequireValue(node.ReadAccessKeyFile(directory+"/admin.env"))) {
		t.Error("the new admin.env is not valid")
	}
	gateway := cluster.GetNode("gateway-1")
	gateway.RequireRefusedStart("was revoked")
	cluster.AddNode(wire.RoleStorage).RequireRefusedStart("was revoked")
	for _, replaced := range []*harness.Node{gateway, removedEarlier} {
		replaced.SetFlag("--token-file", directory+"/gateway.token")
	}
	removedEarlier.RequireRefusedStart("removed from the cluster")
	// The other nodes still have their old token files, and one has lost its data directory.
	harness.KillNodes(nodes)
	harness.RequireNoError(t, os.RemoveAll(cluster.GetNode("key-1").DataDirectory))
	cluster.StartNodes(nodes...)
	requireNote(t, cluster, 0)
}

// The holder of the key token from `init` can issue from generation 0.
func TestKeyNodeWithEmptyDataDirectoryRefusesGenerationZero(t *testing.T) {
	cluster, _ := startFromInit(t)
	wiped := cluster.GetNode("key-1")
	harness.WaitUntil(t, "the seal store has pinned the members", func() error {
		store, err := seal.OpenFileReadOnly(wiped.SealDirectory)
		if err != nil {
			return err
		}
		defer store.Close()
		if store.GetSignersPin() == (seal.SignersPin{}) {
			return errors.New("the pin is zero")
		}
		return nil
	})
	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	harness.RequireNoError(t, os.RemoveAll(wiped.DataDirectory))
	wiped.Start()
	endpoint := transport.NewEndpoint(transport.Config{Credentials: newBootstrapCredentials(t, readToken(t, cluster, wire.RoleKey), "key-2", wire.RoleKey)})
	defer endpoint.Close()
	endpoint.SetPeer(transport.PeerInfo{ID: wire.NewNodeID(wiped.Name), Role: wire.RoleKey, Address: wiped.GetFlag("--listen")})
	harness.WaitUntil(t, "the node refuses a certificate from generation 0", func() error {
		_, err := endpoint.Call(t.Context(), wire.NewNodeID(wiped.Name), transport.LaneControl, keyapi.MethodGetStatus, []byte("{}"))
		if err == nil || !strings.Contains(err.Error(), "needs a current certificate") {
			return fmt.Errorf("error = %w", err)
		}
		return nil
	})
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	requireNote(t, cluster, 0)
}
