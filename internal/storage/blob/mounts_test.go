package blob

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
)

// registrationRecorder is a controller that stores and refuses each registration.
type registrationRecorder struct{ request blobapi.DiskRegistration }

func (r *registrationRecorder) Call(_ context.Context, _ transport.Lane, _ wire.Method, payload []byte) ([]byte, error) {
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
		d := &disk{store: store, ctx: t.Context(), directory: "/srv/disk/node/blobs", mountPoint: mountPoint}
		_, err := d.requestRegistration(identity{id: testDiskID}, 1)
		if request := controller.request; request.Directory != "blobs" || request.MountPoint != mountPoint {
			t.Errorf("request = %+v, error = %v, expected directory blobs and mount point %s", request, err, mountPoint)
		}
	}
}
