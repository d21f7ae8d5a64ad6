package keyservice

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// baselessFilesystem completes no base. It delays the failure, so that segments are written meanwhile.
type baselessFilesystem struct{ vfs.FS }

func (f baselessFilesystem) Rename(oldPath, newPath string) error {
	if strings.HasPrefix(f.PathBase(newPath), "manifest-") {
		time.Sleep(time.Second)
		return wire.ErrUnavailable
	}
	return f.FS.Rename(oldPath, newPath)
}

func TestMirrorsThatAwaitTheirBaseDoNotPreventARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, faults := &mirroredCluster{}, &dependencyFaults{}
		startCluster(t, 3, func(started *testCluster) {
			c.testCluster = started
			c.instrumentNode = func(n *node) { n.archive.Repository = faultyRepository{n.archive.Repository, faults, n.Name} }
			c.addMirrors(3)
			stopMirrors(c.mirrors...)
			for _, mirror := range c.mirrors {
				mirror.endpoint = c.network.AddEndpoint(mirror.name, wire.RoleStorage)
				keymirror.Serve(mirror.endpoint, baselessFilesystem{vfs.Default}, mirror.dataDirectory)
			}
		})
		c.waitForPins(c.nodes...)
		storageID := c.createUser("halina")
		time.Sleep(2 * time.Second)
		if len(listSegments(c.mirrors[0].getPath())) == 0 {
			t.Fatal("the mirror has no segment, expected those that the repository has")
		}
		c.injectFault(&faults.hungRepositories)
		testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, wire.GenerateAccessKey(wire.AllPermissions)))
		time.Sleep(2 * time.Second)
		stopMirrors(c.mirrors...)
		c.injectFault(&faults.missingRepositories) // The blocked write is lost with the key nodes.
		faults.hungRepositories.Clear()
		c.loseKeyDirectories()
		faults.missingRepositories.Clear()
		testutil.RequireValue(c.recoverAll(RecoveryConfig{Mirrors: c.listMirrorPaths()}))
		c.startMirrors(c.mirrors...)
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
	})
}
