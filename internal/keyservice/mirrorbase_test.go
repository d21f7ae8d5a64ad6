package keyservice

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// baselessFilesystem completes no base unless allowsBase is set. It delays the failure, so that segments are written meanwhile.
type baselessFilesystem struct {
	vfs.FS
	allowsBase atomic.Bool
}

func (f *baselessFilesystem) Rename(oldPath, newPath string) error {
	if strings.HasPrefix(f.PathBase(newPath), "manifest-") && !f.allowsBase.Load() {
		time.Sleep(time.Second)
		return wire.ErrUnavailable
	}
	return f.FS.Rename(oldPath, newPath)
}

// startWithHangableRepository starts three key nodes and three mirrors on filesystem.
func startWithHangableRepository(t *testing.T, filesystem vfs.FS) (*mirroredCluster, *dependencyFaults) {
	c, faults := &mirroredCluster{}, &dependencyFaults{}
	startCluster(t, 3, func(started *testCluster) {
		c.testCluster = started
		c.instrumentNode = func(n *node) { n.archive.Repository = faultyRepository{n.archive.Repository, faults, n.Name} }
		c.addMirrors(3)
		stopMirrors(c.mirrors...)
		for _, mirror := range c.mirrors {
			mirror.endpoint = c.network.AddEndpoint(mirror.name, wire.RoleStorage)
			keymirror.Serve(mirror.endpoint, filesystem, mirror.dataDirectory)
		}
	})
	c.waitForPins(c.nodes...)
	return c, faults
}

// recoverAfterUnarchivedCommand loses the key nodes at delay after a command that the repository does not get.
func (c *mirroredCluster) recoverAfterUnarchivedCommand(faults *dependencyFaults, delay time.Duration) {
	c.injectFault(&faults.hungRepositories)
	testutil.RequireNoError(c.t, c.client.CreateAccessKey(c.ctx, wire.GenerateAccessKey(wire.AllPermissions)))
	time.Sleep(delay)
	stopMirrors(c.mirrors...)
	c.injectFault(&faults.missingRepositories) // The blocked write is lost with the key nodes.
	faults.hungRepositories.Clear()
	c.loseKeyDirectories()
	faults.missingRepositories.Clear()
	testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
	c.startMirrors(c.mirrors...)
	c.startNodes(c.nodes...)
}

func TestMirrorsThatAwaitTheirBaseDoNotPreventARecovery(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow repository": 2 * time.Second, "failing repository": 2 * maxTailCheckAge} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c, faults := startWithHangableRepository(t, &baselessFilesystem{FS: vfs.Default})
				storageID := c.createUser("halina")
				time.Sleep(2 * time.Second)
				if len(listSegments(c.mirrors[0].getPath())) == 0 {
					t.Fatal("the mirror has no segment, expected those that the repository has")
				}
				c.recoverAfterUnarchivedCommand(faults, delay)
				c.requireLive("halina", storageID)
			})
		})
	}
}

func TestMirrorsThatWereEmptiedBetweenTwoWritesDoNotPreventARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		filesystem := &baselessFilesystem{FS: vfs.Default}
		filesystem.allowsBase.Store(true)
		c, faults := startWithHangableRepository(t, filesystem)
		c.waitForMirrors()
		storageID := c.createUser("halina")
		time.Sleep(tailCheckInterval / 2) // The next segment then precedes the first check of the files.
		filesystem.allowsBase.Store(false)
		for _, mirror := range c.mirrors {
			testutil.RequireNoError(t, os.RemoveAll(mirror.getPath()))
		}
		c.recoverAfterUnarchivedCommand(faults, 2*time.Second)
		c.requireLive("halina", storageID)
	})
}

// slowBaseFilesystem delays each part of a base, and records the parts' names.
type slowBaseFilesystem struct {
	vfs.FS
	partNames sync.Map
}

func (f *slowBaseFilesystem) Rename(oldPath, newPath string) error {
	if name := f.PathBase(newPath); strings.HasPrefix(name, "base-") {
		f.partNames.Store(name, true)
		time.Sleep(2 * time.Second)
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f *slowBaseFilesystem) countParts() (count int) {
	for range f.partNames.Range {
		count++
	}
	return count
}

func TestSilentMirrorKeepsItsUnfinishedBase(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, filesystem := startMirroredCluster(t, 3), &slowBaseFilesystem{FS: vfs.Default}
		time.Sleep(maxTailCheckAge)
		silent := c.mirrors[0]
		stopMirrors(silent)
		silent.endpoint = c.network.AddEndpoint(silent.name, wire.RoleStorage)
		keymirror.Serve(silent.endpoint, filesystem, t.TempDir())
		testutil.WaitUntil(t, testTimeout, "the base has started", func() bool { return filesystem.countParts() > 0 })
		c.network.Isolate(silent.endpoint.ID())
		c.createUser("halina") // Another base would have another name.
		time.Sleep(20 * time.Second)
		c.network.Heal()
		if c.waitForMirrors(); filesystem.countParts() != 1 {
			t.Errorf("the mirror got %d bases, expected 1", filesystem.countParts())
		}
	})
}
