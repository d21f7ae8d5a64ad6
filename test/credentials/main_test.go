// Package credentials tests join tokens, removals and the recovery of the admin
// permission on real processes.
package credentials

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const userID = "halina"

func TestMain(m *testing.M) { harness.Main(m) }

// startFromInit returns a cluster that has one note, and the key in admin.env.
func startFromInit(t *testing.T) (*harness.Cluster, wire.AccessKey) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2})
	adminKey := cluster.StartFromInit(cluster.Executable)
	writeNote(t, cluster)
	return cluster, adminKey
}

func writeNote(t *testing.T, cluster *harness.Cluster) {
	cluster.CreateUsers(userID)
	harness.RequireNoError(t, cluster.NewS3Client(0).Put(t.Context(), userID, "note", []byte("text")))
}

func requireNote(t *testing.T, cluster *harness.Cluster, gatewayIndex int) {
	t.Helper()
	s3 := cluster.NewS3Client(gatewayIndex)
	harness.WaitUntil(t, "the note is readable", func() error {
		body, err := s3.Get(t.Context(), userID, "note")
		if err == nil && string(body) != "text" {
			t.Fatalf("note = %q, expected text", body)
		}
		return err
	})
}

// createToken returns the path of a new token file.
func createToken(t *testing.T, cluster *harness.Cluster, role string, flags ...string) string {
	path := filepath.Join(t.TempDir(), role+".token")
	output := cluster.RunCLI(append([]string{"token", "create", "--role", role}, flags...)...)
	harness.RequireNoError(t, os.WriteFile(path, []byte(output), 0o600))
	return path
}

func addNode(cluster *harness.Cluster, role wire.Role, tokenFile string) *harness.Node {
	added := cluster.AddNode(role)
	added.SetFlag("--token-file", tokenFile)
	return added
}

func requireFailure(t *testing.T, cluster *harness.Cluster, reason string, arguments ...string) {
	t.Helper()
	if result := cluster.TryCLI(arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, reason) {
		t.Fatalf("shredstore %s = %+v, expected a failure with %q", strings.Join(arguments, " "), result, reason)
	}
}

func isAdminKeyValid(t *testing.T, cluster *harness.Cluster, key wire.AccessKey) bool {
	t.Helper()
	admin := testutil.RequireValue(client.New(client.Config{Endpoints: cluster.ListEndpoints(), AccessKeyID: key.ID, SecretAccessKey: key.Secret}))
	defer admin.Close()
	_, err := admin.ListAccessKeys(t.Context())
	if err != nil && !errors.Is(err, client.ErrDenied) {
		t.Fatalf("list access keys: %v", err)
	}
	return err == nil
}

func readToken(t *testing.T, cluster *harness.Cluster, role wire.Role) pki.Token {
	token, err := node.ReadTokenFile(node.GetTokenPath(cluster.GetTokenDirectory(), role))
	harness.RequireNoError(t, err)
	return token
}

// newBootstrapCredentials returns a certificate from the authority in the key token from `init`.
func newBootstrapCredentials(t *testing.T, keyToken pki.Token, name string, role wire.Role) *pki.Credentials {
	credentials := testutil.RequireValue(pki.NewCredentials(keyToken.AuthorityCertificate, name, role))
	harness.RequireNoError(t, testutil.RequireValue(keyToken.Authority()).Certify(credentials))
	return credentials
}

// isAccepted reports whether the key leader answers a call that any node of the cluster may make.
func isAccepted(t *testing.T, cluster *harness.Cluster, credentials *pki.Credentials) bool {
	t.Helper()
	leader := cluster.FindKeyLeader()
	endpoint := transport.NewEndpoint(transport.Config{Credentials: credentials, PingTimeout: harness.Timeout})
	defer endpoint.Close()
	id := wire.NewNodeID(leader.Name)
	endpoint.SetPeer(transport.PeerInfo{ID: id, Role: wire.RoleKey, Address: leader.GetFlag("--listen")})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := transport.CallJSON[keyapi.Status](ctx, endpoint.To(id), transport.LaneControl, keyapi.MethodGetStatus, struct{}{})
	t.Log("status call:", err)
	return err == nil
}

func restartNodes(cluster *harness.Cluster, nodes ...*harness.Node) {
	harness.KillNodes(nodes)
	cluster.StartNodes(nodes...)
}

func recoverKeyService(t *testing.T, cluster *harness.Cluster, keyNodes []*harness.Node) {
	harness.KillNodes(keyNodes)
	for _, keyNode := range keyNodes {
		harness.RequireNoError(t, os.RemoveAll(keyNode.DataDirectory))
		cluster.RunCLI("key-service", "recover", "--token-file", keyNode.GetFlag("--token-file"),
			"--data-dir", keyNode.DataDirectory, "--seal-store", "file", "--seal-dir", keyNode.SealDirectory)
	}
	cluster.StartNodes(keyNodes...)
}

func requireTokenRoles(t *testing.T, cluster *harness.Cluster, expected ...string) []client.JoinToken {
	t.Helper()
	tokens := testutil.RequireValue(cluster.Client.ListTokens(t.Context()))
	if !slices.EqualFunc(tokens, expected, func(token client.JoinToken, role string) bool { return token.Role == role && token.Token == "" }) {
		t.Fatalf("tokens = %+v, expected the roles %v and no secret", tokens, expected)
	}
	return tokens
}
