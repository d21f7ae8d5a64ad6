package simulation

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// hasCertificate relies on a node's refusal of ordinary handshakes until it has enrolled.
func (m *machine) hasCertificate() bool {
	ctx := m.cluster.t.Context()
	socket := testutil.RequireValue(m.cluster.clientSockets.Dial(ctx, m.config.ListenAddress))
	defer socket.Close()
	return tls.Client(socket, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(ctx) == nil
}

// recoverFromOutdatedRepository runs change after copying the repository, and recovers from that copy while the storage nodes are stopped.
func (c *cluster) recoverFromOutdatedRepository(change func()) {
	c.rollBackRepositoryAfter(change)
	for _, m := range c.listMachines(wire.RoleKey) {
		c.recoverKeyNode(m)
	}
	forEach(c.listMachines(wire.RoleKey), (*machine).start)
}

// rollBackRepositoryAfter also wipes the key nodes' data directories, and stops the storage nodes.
func (c *cluster) rollBackRepositoryAfter(change func()) {
	c.load.StopLoad()
	c.waitForRepair()
	time.Sleep(30 * time.Second) // A seal round after the copy would make that unopenable.
	repository, keyNodes := filepath.Join(c.directory, repositoryDirectory), c.listMachines(wire.RoleKey)
	synctest.Wait()
	harness.CopyDirectory(c.t, repository, repository+".old")
	change()
	forEach(keyNodes, (*machine).wipeDataDirectory)
	forEach(c.listMachines(wire.RoleStorage), (*machine).losePower)
	testutil.RequireNoError(c.t, os.Rename(repository, repository+".current"))
	testutil.RequireNoError(c.t, os.Rename(repository+".old", repository))
}

func (c *cluster) waitForLogLine(expected string) {
	c.waitUntil("a node logs "+expected, func() error {
		if logged := testutil.RequireValue(os.ReadFile(filepath.Join(c.directory, "nodes.log"))); !strings.Contains(string(logged), expected) {
			return fmt.Errorf("no node has logged %q", expected)
		}
		return nil
	})
}

// recoverFromMirrors repeats the recovery while the storage nodes run.
func (c *cluster) recoverFromMirrors() {
	keyNodes := c.listMachines(wire.RoleKey)
	forEach(keyNodes, (*machine).wipeDataDirectory)
	for _, m := range keyNodes {
		c.recoverKeyNode(m)
	}
	forEach(keyNodes, (*machine).start)
	c.confirmArchive()
}

// confirmArchive accepts the repository as the original, and waits for the repair.
func (c *cluster) confirmArchive() {
	token := testutil.RequireValue(node.ReadTokenFile(node.GetTokenPath(c.directory, wire.RoleKey)))
	ctx, cancel := context.WithTimeout(c.t.Context(), harness.Timeout)
	defer cancel()
	testutil.RequireNoError(c.t, keyservice.ConfirmArchive(ctx, token.Settings))
	c.waitForRepair()
}

func TestRecoveryFromBeforeTheRevocationOfAStorageTokenIsRefused(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		c.rollBackRepositoryAfter(func() {
			tokens := testutil.RequireValue(c.admin.ListTokens(c.t.Context()))
			index := slices.IndexFunc(tokens, func(token client.JoinToken) bool { return token.Role == "storage" })
			testutil.RequireNoError(c.t, c.admin.RevokeToken(c.t.Context(), tokens[index].ID))
			time.Sleep(time.Second) // The last seal store records the revocation too.
		})
		for _, m := range c.listMachines(wire.RoleKey) {
			if err := c.tryKeyRecovery(m); err == nil || !strings.Contains(err.Error(), "no copy that was read has mirror generation") {
				c.t.Fatalf("error = %v, expected the refusal of the outdated copy", err)
			}
		}
		repository := filepath.Join(c.directory, repositoryDirectory)
		testutil.RequireNoError(c.t, errors.Join(os.RemoveAll(repository), os.Rename(repository+".current", repository)))
		forEach(c.listMachines(wire.RoleKey), c.recoverKeyNode)
		forEach(c.listMachines(wire.RoleKey|wire.RoleStorage), (*machine).start)
		c.waitForRepair()
	})
}

// The seal stores would refuse a copy from before the revocation of a token, so this copy lacks a user instead.
func TestStorageTokenEnrollsNoNodeBeforeTheMirrorsAreCompared(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.requireProgress()
		c.recoverFromOutdatedRepository(func() { testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "latest")) })
		// One node has a new name. The others have empty disks and the mirrors' names, but not their addresses.
		storageNodes, knownCount := c.listMachines(wire.RoleStorage), len(c.machines)
		added := []*machine{c.addMachine(wire.RoleStorage)}
		for _, stopped := range storageNodes {
			added = append(added, c.addMachine(wire.RoleStorage))
			added[len(added)-1].config.Name = stopped.config.Name
		}
		forEach(added, (*machine).start)
		time.Sleep(time.Minute)
		for _, m := range added {
			if m.hasCertificate() {
				c.t.Fatalf("%s has enrolled before the comparison", m)
			}
		}
		forEach(added, (*machine).losePower)
		c.machines = c.machines[:knownCount]
		forEach(storageNodes, (*machine).start)
		c.waitForLogLine("the last recovery read an outdated archive")
		c.recoverFromMirrors()
	})
}

func TestEmptyDisksAnswerTheMirrorComparisonBeforeTheyEnroll(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.requireProgress()
		c.recoverFromOutdatedRepository(func() {})
		// With one mirror left, the comparison needs the answer of a node that only a token admits.
		storageNodes := c.listMachines(wire.RoleStorage)
		storageNodes[0].wipeDataDirectory()
		forEach(storageNodes[:2], (*machine).start)
		c.waitUntil("the node with the empty disk has enrolled", func() error {
			if time.Sleep(time.Second); !storageNodes[0].hasCertificate() {
				return fmt.Errorf("%s has no certificate", storageNodes[0])
			}
			return nil
		})
		storageNodes[2].start()
		c.waitForRepair()
	})
}
