package credentials

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestCertificateOfReplacedKeyNodeEndsOnEveryNode(t *testing.T) {
	for _, keepsName := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsName=", keepsName), func(t *testing.T) {
			cluster, _ := startFromInit(t)
			replaced := cluster.GetNode("key-1")
			outgoing := enrollMember(t, cluster, replaced).endpoint
			waitUntilOutcome(t, outgoing, wire.RoleStorage, storageapi.MethodWrite, outcomeAdmitted)
			replaced.Kill()
			harness.RequireNoError(t, errors.Join(os.RemoveAll(replaced.DataDirectory), os.RemoveAll(replaced.SealDirectory)))
			incoming := replaced
			if !keepsName {
				incoming = addNode(cluster, wire.RoleKey, createToken(t, cluster, "key"))
				incoming.Command = append(incoming.Command, "--replaces", replaced.Name)
			}
			cluster.StartNodes(incoming)
			waitUntilOutcome(t, outgoing, wire.RoleStorage, storageapi.MethodWrite, outcomeRefused)

			restartNodes(cluster, cluster.ListNodes(wire.RoleStorage)...)
			outgoing = newEndpoint(t, cluster, outgoing.GetCredentials())
			for _, server := range outgoing.ListPeers(wire.RoleStorage) {
				if actual, err := callMethod(t, outgoing, server.ID, storageapi.MethodWrite, true); actual != outcomeRefused {
					t.Errorf("a write to the restarted node at %s is %s, expected %s; error: %v", server.Address, actual, outcomeRefused, err)
				}
			}
			waitUntilOutcome(t, outgoing, wire.RoleKey, keyapi.MethodRemoveNodes, outcomeRefused)
			requireNote(t, cluster, 0)
			cluster.EraseUsers(userID)
		})
	}
}

func TestOneUseOfATokenAdmitsOneGatewayProcess(t *testing.T) {
	cluster, _ := startFromInit(t)
	tokenFile := createToken(t, cluster, "gateway", "--uses", "1")
	first, second := addNode(cluster, wire.RoleGateway, tokenFile), addNode(cluster, wire.RoleGateway, tokenFile)
	cluster.StartNodes(first)
	second.SetFlag("--name", first.Name)
	second.RequireRefusedStart("is running at")
	requireNote(t, cluster, 1)

	// The key leader cannot reach a caller, so the later one takes over the use.
	token := readNewToken(t, cluster, wire.RoleGateway, "--uses", "1")
	earlier, later := enrollCaller(t, cluster, token, "unreachable"), enrollCaller(t, cluster, token, "unreachable")
	renewLease := func(gateway *caller) error {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		_, err := transport.CallJSON[keyapi.LeaseReply](
			ctx, transport.NewLeaderClient(gateway.endpoint), transport.LaneControl, keyapi.MethodRenewLease, keyapi.LeaseRequest{})
		return err
	}
	testutil.RequireError(t, renewLease(earlier), wire.ErrDenied)
	harness.RequireNoError(t, renewLease(later))
}

func TestRestrictionsAreAcknowledgedOnlyOnceArchived(t *testing.T) {
	cluster, adminKey := startFromInit(t)
	tokenFile, defaultsFile := createToken(t, cluster, "gateway", "--uses", "1"), filepath.Join(t.TempDir(), "defaults.json")
	harness.RequireNoError(t, os.WriteFile(defaultsFile, []byte("{}"), 0o600))
	commands := [][]string{
		{"access-key", "revoke", adminKey.ID}, {"token", "revoke", "--token-file", createToken(t, cluster, "storage")},
		{"policy", "--backup-retention", "400d"}, {"bucket-defaults", "set", defaultsFile}, {"authority", "rotate"},
	}
	cluster.WaitForKeyStatus("the archive exists", func(status keyapi.Status) bool { return status.Archive.Recoverable })
	unmounted := cluster.BackupRepository + ".unmounted"
	harness.RequireNoError(t, os.Rename(cluster.BackupRepository, unmounted))
	var running sync.WaitGroup
	for _, arguments := range commands {
		running.Go(func() {
			if result := cluster.TryCLI(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "the key archive does not hold it") {
				t.Errorf("shredstore %v without the archive = %+v, expected a failure that names the archive", arguments, result)
			}
		})
	}
	running.Wait()
	first := addNode(cluster, wire.RoleGateway, tokenFile)
	cluster.StartNodes(first)
	cluster.WaitForKeyStatus("a recovery needs the mirrors, which have the token's use", func(status keyapi.Status) bool { return status.Archive.NeedsMirrors })

	harness.RequireNoError(t, os.Rename(unmounted, cluster.BackupRepository))
	cluster.RunCLI(commands[0]...)
	recoverKeyService(t, cluster, cluster.ListNodes(wire.RoleKey))
	restartNodes(cluster, cluster.ListNodes(wire.RoleGateway)...)
	if isAdminKeyValid(t, cluster, adminKey) {
		t.Error("the revoked access key is valid after a recovery")
	}
	if policy, err := cluster.Client.UpdatePolicy(t.Context(), map[string]int64{}); policy.BackupRetentionSeconds != 400*24*60*60 {
		t.Errorf("policy after a recovery = %+v, %v, expected a retention of 400 days", policy, err)
	}
	addNode(cluster, wire.RoleGateway, tokenFile).RequireRefusedStart("has been used by 1 of 1 nodes")
}
