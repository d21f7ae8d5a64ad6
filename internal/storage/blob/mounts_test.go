package blob

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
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
