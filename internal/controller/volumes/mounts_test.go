package volumes

import (
	"context"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// registrationHost applies each command at once.
type registrationHost struct{ cluster *testCluster }

func (h registrationHost) GetVolumeState() (*State, placement.Version) {
	return h.cluster.State, placement.Version{}
}

func (h registrationHost) DescribeCluster() *Cluster { return &h.cluster.Cluster }

func (h registrationHost) ProposeVolumeCommand(_ context.Context, command *Command) error {
	if command.Register.ResolvedPath != "" {
		return errors.New("the command has a ResolvedPath, which earlier releases cannot decode")
	}
	return h.cluster.apply(command)
}

func TestRegistrationAboveTheRecordedMountPoint(t *testing.T) {
	const absolutePath, recordedID, recordedSequence = "/srv/disk/blobs", 1, 10
	for _, test := range []struct {
		name                                string
		id                                  blobapi.DiskID
		sequence                            uint64
		directory, resolvedPath, mountPoint string
		expected                            error
	}{
		{"formerly used directory", 2, 5, absolutePath, absolutePath, "/srv", wire.ErrConflict},
		{"outdated copy", recordedID, 5, absolutePath, absolutePath, "/srv", wire.ErrConflict},
		{"outdated copy on the root filesystem", recordedID, 5, absolutePath, absolutePath, "/", wire.ErrConflict},
		{"current copy", recordedID, recordedSequence, absolutePath, absolutePath, "/srv", nil},
		{"rollback on the same mount", recordedID, 5, absolutePath, absolutePath, "/srv/disk", wire.ErrStale},
		{"empty data directory", 2, 0, "blobs", absolutePath, "/srv", wire.ErrConflict},
		{"used data directory", 2, 5, "blobs", absolutePath, "/srv", nil},
		{"data directory at another path", 2, 0, "blobs", "/srv/disk-2/blobs", "/srv", nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, 0)
			leader := NewLeader(registrationHost{c})
			_, err := leader.RegisterDisk(t.Context(), c.nodes[0].id, blobapi.DiskRegistration{
				ID: recordedID, Session: 1, Sequence: recordedSequence, Directory: test.directory, MountPoint: "/srv/disk",
			})
			testutil.RequireNoError(t, err)
			recorded := c.State.Disks[recordedID]
			_, err = leader.RegisterDisk(t.Context(), c.nodes[0].id, blobapi.DiskRegistration{
				ID: test.id, Session: 2, Sequence: test.sequence, Directory: test.directory, ResolvedPath: test.resolvedPath, MountPoint: test.mountPoint,
			})
			if !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
			if actual := c.State.Disks[test.id].MountPoint; err == nil && actual != test.mountPoint {
				t.Errorf("mount point = %q, expected %q", actual, test.mountPoint)
			}
			if actual := c.State.Disks[recordedID]; errors.Is(err, wire.ErrConflict) && actual != recorded {
				t.Errorf("disk after the refusal = %+v, expected %+v", actual, recorded)
			}
		})
	}
}
