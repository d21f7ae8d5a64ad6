package keyservice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// mirrorNode is a storage node that serves only its mirror.
type mirrorNode struct {
	name, dataDirectory string
	endpoint            *transport.Endpoint
}

func (m *mirrorNode) getPath() string { return filepath.Join(m.dataDirectory, mirrorapi.DirectoryName) }

type mirroredCluster struct {
	*testCluster
	mirrors []*mirrorNode
}

// startMirroredCluster starts three key nodes, and storage nodes with a partition on each three consecutive ones.
func startMirroredCluster(t *testing.T, storageNodeCount int, options ...func(*testCluster)) *mirroredCluster {
	c := &mirroredCluster{}
	startCluster(t, 3, append(options, func(started *testCluster) {
		c.testCluster = started
		c.addMirrors(storageNodeCount)
	})...)
	c.waitForPins(c.nodes...)
	c.waitForMirrors()
	// The mirrors can be current before the repository has the command that names them.
	testutil.WaitUntil(t, testTimeout, "the repository names the mirrors", func() bool { return c.getStatus().Archive.LagSeconds == 0 })
	return c
}

func (c *mirroredCluster) addMirrors(storageNodeCount int) {
	c.storage.mutex.Lock()
	defer c.storage.mutex.Unlock()
	var replicas []wire.ReplicaID
	for index := range storageNodeCount {
		added := &mirrorNode{name: fmt.Sprintf("storage-%d", index+1), dataDirectory: c.t.TempDir()}
		c.startMirrors(added)
		c.mirrors, replicas = append(c.mirrors, added), append(replicas, wire.NewReplicaID(added.endpoint.ID(), 1))
	}
	for index := range storageNodeCount - 2 {
		id := wire.PartitionID(index)
		assignment := placement.Assignment{Partition: id, Target: replicas[index:][:3]}
		assignment.Range = wire.GetInitialRange(id, testPartitionCount)
		c.storage.partitions = append(c.storage.partitions, &placement.Partition{Assignment: assignment})
	}
}

func (c *mirroredCluster) startMirrors(nodes ...*mirrorNode) {
	for _, node := range nodes {
		node.endpoint = c.network.AddEndpoint(node.name, wire.RoleStorage)
		keymirror.Serve(node.endpoint, vfs.Default, node.dataDirectory)
	}
}

func stopMirrors(nodes ...*mirrorNode) {
	for _, node := range nodes {
		node.endpoint.Close()
	}
}

func (c *mirroredCluster) waitForMirrors() {
	testutil.WaitUntil(c.t, testTimeout, "the repository and three mirrors are current", func() bool {
		status := c.getStatus().Archive
		return status.Recoverable && status.CountCurrentMirrors() == 3 && !status.NeedsMirrors
	})
}

func (c *mirroredCluster) unmountRepository() (mount func()) {
	directory := c.settings.BackupRepository
	testutil.RequireNoError(c.t, os.Rename(directory, directory+".unmounted"))
	return func() { testutil.RequireNoError(c.t, os.Rename(directory+".unmounted", directory)) }
}

func (c *mirroredCluster) loseKeyDirectories() {
	c.stopNodes(c.nodes...)
	c.removeDataDirectories(c.nodes...)
}

// recoverAll returns the first error, and the last recovery.
func (c *mirroredCluster) recoverAll(config RecoveryConfig) (recovery Recovery, err error) {
	config.Endpoint = c.network.AddEndpoint("recovery", wire.RoleGateway)
	for index := 0; index < len(c.nodes) && err == nil; index++ {
		config.Settings, config.SealStore, config.DataDirectory = c.settings, c.openStore(c.nodes[index]), c.t.TempDir()
		if !config.IsDrill {
			config.DataDirectory = c.nodes[index].dataDirectory
		}
		recovery, err = Recover(c.ctx, config)
	}
	return recovery, err
}

func TestUserCreatedDuringARepositoryOutageSurvivesARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		mount := c.unmountRepository()
		stopMirrors(c.mirrors[2])
		storageID := c.createUser("halina")
		c.loseKeyDirectories()
		mount()
		stopMirrors(c.mirrors[0])
		_, err := c.recoverAll(RecoveryConfig{})
		requireErrorClass(t, err, ErrMirrorsMissing)

		// The third mirror lacks the user, but completes the majority.
		if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: []string{c.mirrors[2].getPath()}})); recovery.Mirror == "" {
			t.Errorf("recovery = %+v, expected one from a mirror", recovery)
		}
		c.startMirrors(c.mirrors[0], c.mirrors[2])
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
		// The repository needs no confirmation, and suffices again.
		c.waitForMirrors()
		c.eraseUser("marek")
		c.loseKeyDirectories()
		stopMirrors(c.mirrors...)
		testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
		c.startMirrors(c.mirrors...)
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
	})
}

func TestRecoveryWithoutMirrorsNeedsPermissionOnlyDuringAnOutage(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		mount := c.unmountRepository()
		c.createUser("halina")
		mount()
		c.waitForMirrors()
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		if recovery := testutil.RequireValue(Recover(c.ctx, RecoveryConfig{
			Settings: c.settings, SealStore: testutil.RequireValue(seal.Open(c.nodes[0].device.Clone())), DataDirectory: t.TempDir(),
		})); recovery.UserCount != 1 {
			t.Errorf("recovery after the outage = %+v, expected 1 user", recovery)
		}

		mount = c.unmountRepository()
		c.createUser("marek")
		c.loseKeyDirectories()
		mount()
		stopMirrors(c.mirrors...)
		if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{AllowsMissingMirrors: true})); recovery.UserCount != 1 {
			t.Errorf("recovery without the mirrors = %+v, expected 1 user", recovery)
		}
	})
}

func TestMirrorsAloneRecoverTheKeyService(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		mount := c.unmountRepository()
		storageID, address := c.createUser("halina"), c.getStatus().Archive.Mirrors[0].Address
		c.loseKeyDirectories()
		mount()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(c.settings.BackupRepository, "keys")))
		_, err := c.recoverAll(RecoveryConfig{})
		requireErrorClass(t, err, wire.ErrNotFound)
		testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: []string{address}}))
		c.startNodes(c.nodes...)
		testutil.RequireNoError(t, ConfirmArchive(c.ctx, c.settings))
		c.requireLive("halina", storageID)
	})
}

func TestCreationsNeedNoMirrorWhileTheRepositoryWorks(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		stopMirrors(c.mirrors...)
		c.createUser("halina")
		c.eraseUser("halina")
	})
}

func TestKeyThatNoLocationHasIsNotServed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		liveID := c.createUser("marek")
		c.unmountRepository()
		stopMirrors(c.mirrors[:2]...)
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		acknowledged := make(chan error, 1)
		go func() {
			_, err := c.client.CreateUsers(ctx, []string{"halina"})
			acknowledged <- err
		}()
		testutil.WaitUntil(t, testTimeout, "the creation is applied", func() bool { return c.getStatus().UserCount == 2 })
		// The second lookup follows the timeout of the creation.
		for range 2 {
			_, err := c.client.LookupKey(c.ctx, "halina")
			requireErrorClass(t, err, wire.ErrUnavailable)
		}
		c.requireLive("marek", liveID)
		cancel()
		if err := <-acknowledged; err == nil {
			t.Error("the creation was acknowledged with one mirror and without the repository")
		}
		c.startMirrors(c.mirrors[0])
		testutil.WaitUntil(t, testTimeout, "the key is served", func() bool {
			_, err := c.lookupStorageID("halina")
			return err == nil
		})
	})
}

func TestFailedMirrorsAreReplacedDuringAnOutageAndEmptiedAfterIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 5)
		mount := c.unmountRepository()
		firstID := c.createUser("marek")
		stopMirrors(c.mirrors[:2]...)
		testutil.WaitUntil(t, testTimeout, "a creation is acknowledged", func() bool {
			_, err := c.client.CreateUsers(c.ctx, []string{"halina"})
			return err == nil
		})
		secondID := c.createUser("halina")
		c.loseKeyDirectories()
		mount()
		// The repository names only the first three nodes.
		stopMirrors(c.mirrors[2])
		testutil.RequireValue(c.recoverAll(RecoveryConfig{ListStorageAddresses: func([]byte) (addresses []string) {
			for _, node := range c.mirrors[3:] {
				peer, _ := node.endpoint.GetPeer(node.endpoint.ID())
				addresses = append(addresses, peer.Address)
			}
			return addresses
		}}))
		c.startNodes(c.nodes...)
		c.requireLive("marek", firstID)
		c.requireLive("halina", secondID)

		c.startMirrors(c.mirrors[:2]...)
		testutil.WaitUntil(t, testTimeout, "the former mirrors are empty", func() bool {
			return !slices.ContainsFunc(c.mirrors[:2], func(node *mirrorNode) bool {
				_, err := os.Stat(filepath.Join(node.getPath(), mirrorapi.DescriptorName))
				return !errors.Is(err, os.ErrNotExist)
			})
		})
	})
}

func TestRollbackOfKeyNodesDuringAnOutageIsFoundInTheMirrors(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		c.stopNodes(c.nodes...)
		snapshots := t.TempDir()
		for _, node := range c.nodes {
			copyDirectory(t, node.dataDirectory, filepath.Join(snapshots, node.name))
		}
		c.startNodes(c.nodes...)
		c.waitForMirrors()
		mount := c.unmountRepository()
		storageID := c.createUser("halina")
		c.loseKeyDirectories()
		for _, node := range c.nodes {
			copyDirectory(t, filepath.Join(snapshots, node.name), node.dataDirectory)
		}
		c.startNodes(c.nodes...)
		testutil.WaitUntil(t, testTimeout, "the leader stops serving", func() bool {
			status := c.getStatus()
			return !status.RootOpen && strings.Contains(status.Archive.LastError, "mirrors may have users")
		})
		c.loseKeyDirectories()
		mount()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
	})
}

func TestMirrorsRevealAnOldCopyOfTheRepository(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		oldRepository := t.TempDir()
		copyDirectory(t, c.settings.BackupRepository, oldRepository)
		c.createUser("halina")
		testutil.WaitUntil(t, testTimeout, "a drill refuses the copy", func() bool {
			config := RecoveryConfig{Settings: c.settings, DataDirectory: t.TempDir(), IsDrill: true}
			config.Settings.BackupRepository, config.SealStore = oldRepository, testutil.RequireValue(seal.Open(c.nodes[0].device.Clone()))
			config.Endpoint = c.network.AddEndpoint("recovery", wire.RoleGateway)
			_, err := Recover(c.ctx, config)
			return errors.Is(err, archive.ErrRolledBack)
		})
		c.loseKeyDirectories()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true}))
		c.settings.BackupRepository = oldRepository
		if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{})); recovery.UserCount != 1 {
			t.Errorf("recovery = %+v, expected the user that only the mirrors have", recovery)
		}
	})
}

func TestMirrorsFollowAReplacedMember(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startMirroredCluster(t, 3)
		retired, successor := c.nodes[0], c.addNode()
		// Every member signs some segment, or the base, of the mirrors.
		for _, node := range c.nodes[:3] {
			c.stopNodes(c.findLeader())
			c.createUser("user-of-" + node.name)
			c.startNodes(slices.DeleteFunc(slices.Clone(c.nodes[:3]), func(other *testNode) bool { return other.stop != nil })...)
			c.waitUntilHealthy(c.nodes[:3]...)
		}
		stopMirrors(c.mirrors...)
		c.stopNodes(retired)
		successor.replaces = retired.name
		c.startNodes(successor)
		c.nodes = c.nodes[1:]
		c.waitForPins(c.nodes...)
		c.startMirrors(c.mirrors...)
		mount := c.unmountRepository()
		c.createUser("halina")
		c.loseKeyDirectories()
		mount()
		// The mirrors have restarted on addresses that the repository may lack.
		config := RecoveryConfig{Mirrors: []string{c.mirrors[0].getPath(), c.mirrors[1].getPath(), c.mirrors[2].getPath()}}
		if recovery := testutil.RequireValue(c.recoverAll(config)); recovery.UserCount != 4 {
			t.Errorf("recovery = %+v, expected 4 users", recovery)
		}
	})
}
