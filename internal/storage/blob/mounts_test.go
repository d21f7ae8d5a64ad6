package blob

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// registrationRecorder is a controller that stores and refuses each registration.
type registrationRecorder struct {
	request   blobapi.DiskRegistration
	callCount int
}

func (r *registrationRecorder) Call(_ context.Context, _ transport.Lane, _ wire.Method, payload []byte) ([]byte, error) {
	r.callCount++
	if err := json.Unmarshal(payload, &r.request); err != nil {
		return nil, err
	}
	return nil, wire.ErrConflict
}

// The controller can tell an empty mount point from its disk only if each mount above the directory has another name.
func TestDiskInsideTheDataDirectoryRegistersItsMountPoint(t *testing.T) {
	var controller registrationRecorder
	endpoint := transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage)
	store := NewStore(Config{Endpoint: endpoint, Controller: &controller, RecordsDirectory: "/srv/disk/node", Filesystem: vfs.NewMem()})
	for _, mountPoint := range []string{"/srv", "/srv/disk", "/srv/disk/node", "/srv/disk/node/blobs", "/mnt/link-target"} {
		d := &disk{store: store, ctx: t.Context(), directory: "/srv/disk/node/blobs", resolvedPath: "/resolved", mountPoint: mountPoint}
		_, err := d.requestRegistration(identity{id: testDiskID}, 1)
		if request := controller.request; request.Directory != "blobs" || request.MountPoint != mountPoint || request.ResolvedPath != d.resolvedPath {
			t.Errorf("request = %+v, error = %v, expected directory blobs, mount point %s and resolved path %s", request, err, mountPoint, d.resolvedPath)
		}
	}
}

// A second request without the mount point would bypass the controller's mount check.
func TestUsedDiskAcceptsTheRefusalOfItsMountPoint(t *testing.T) {
	var controller registrationRecorder
	endpoint := transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage)
	store := NewStore(Config{Endpoint: endpoint, Controller: &controller, Filesystem: vfs.NewMem()})
	d := &disk{store: store, ctx: t.Context(), directory: "/srv/disk/blobs", mountPoint: "/srv"}
	_, err := d.requestRegistration(identity{id: testDiskID, sequence: 5}, 1)
	if !errors.Is(err, wire.ErrConflict) || controller.callCount != 1 {
		t.Errorf("error = %v after %d requests, expected a conflict after 1", err, controller.callCount)
	}
}

// openMountedDisk returns a disk with id in directory, after loading the mounts of dataDirectory.
func openMountedDisk(t *testing.T, dataDirectory, directory, mountPoint string, id blobapi.DiskID) *disk {
	store := NewStore(Config{
		Endpoint:    transporttest.NewNetwork(t).AddEndpoint("node", wire.RoleStorage),
		Directories: []string{directory}, MountsFile: filepath.Join(dataDirectory, "mounts.json"), Filesystem: vfs.NewMem(),
	})
	testutil.RequireNoError(t, store.loadKnownMounts())
	d := &disk{store: store, filesystem: &detachableFS{FS: store.config.Filesystem}, directory: directory, resolvedPath: directory, mountPoint: mountPoint}
	d.identity.Store(&identity{id: id, revision: 1, sequence: 1})
	testutil.RequireNoError(t, errors.Join(d.filesystem.MkdirAll(directory, 0o700), d.createIdentity(*d.identity.Load())))
	return d
}

func TestMountOverAUsedDirectoryIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		isUsed     bool
		mountPoint string
		id         blobapi.DiskID
		expected   error
	}{
		"another disk":                {true, "blobs", 2, wire.ErrConflict},
		"copy":                        {true, "blobs", 1, nil},
		"directory without chunks":    {false, "blobs", 2, nil},
		"disk for the data directory": {true, ".", 2, nil},
	} {
		dataDirectory := resolveLinks(t.TempDir())
		directory := filepath.Join(dataDirectory, "blobs")
		original := openMountedDisk(t, dataDirectory, directory, "/", 1)
		original.isUsed.Store(test.isUsed)
		testutil.RequireNoError(t, original.storeMountPoint())
		if err := openMountedDisk(t, dataDirectory, directory, filepath.Join(dataDirectory, test.mountPoint), test.id).checkIsMounted(); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestMovedDataDirectoryRemembersTheDiskInsideIt(t *testing.T) {
	parent := resolveLinks(t.TempDir())
	before, after := filepath.Join(parent, "before"), filepath.Join(parent, "after")
	testutil.RequireNoError(t, os.Mkdir(before, 0o700))
	testutil.RequireNoError(t, openMountedDisk(t, before, before+"/blobs", before+"/blobs", 1).storeMountPoint())
	testutil.RequireNoError(t, os.Rename(before, after))
	testutil.RequireError(t, openMountedDisk(t, after, after+"/blobs", after, 2).checkIsMounted(), wire.ErrConflict)
	testutil.RequireNoError(t, openMountedDisk(t, after, after+"/blobs", after+"/blobs", 1).checkIsMounted())
}

// The disk was copied from the directory below its mount point, which has the sequence at which the disk arrived.
func TestOriginalOfACopyIsRefusedBelowAMissingMount(t *testing.T) {
	dataDirectory := resolveLinks(t.TempDir())
	copied := openMountedDisk(t, dataDirectory, "/srv/disk/blobs", "/srv/disk", 1)
	copied.sequenceAtOpen = copied.identity.Load().sequence
	testutil.RequireNoError(t, copied.storeMountPoint())
	testutil.RequireError(t, openMountedDisk(t, dataDirectory, "/srv/disk/blobs", "/srv", 1).checkIsMounted(), wire.ErrConflict)
}
