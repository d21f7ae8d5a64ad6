package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ListReferencedVolumes returns the volumes that the objects and held copies of some users from first on refer to.
// The next page starts at next, which is zero after the last. It needs the key role and wire.ClusterVersion3.
func (c *Client) ListReferencedVolumes(ctx context.Context, first wire.StorageID) (volumes []blobapi.VolumeID, next wire.StorageID, err error) {
	return c.readReferencePage(ctx, first, first[:])
}

// ListVolumesWithMissingChunks returns a list with each of candidates that lacks a chunk of an object or a held copy.
// It reads the index of every partition. It needs the key role and wire.ClusterVersion6.
func (c *Client) ListVolumesWithMissingChunks(ctx context.Context, candidates []blobapi.VolumeID) (volumes []blobapi.VolumeID, _ error) {
	for first := (wire.StorageID{}); ; {
		page, next, err := c.readReferencePage(ctx, first, storageapi.AppendVolumes(first[:], candidates))
		if volumes = append(volumes, page...); err != nil || next == (wire.StorageID{}) {
			return volumes, err
		}
		first = next
	}
}

func (c *Client) readReferencePage(ctx context.Context, first wire.StorageID, request []byte) (volumes []blobapi.VolumeID, next wire.StorageID, err error) {
	for r := c.getUserRoute(first); err == nil; r, err = r.findSuccessor(ctx, first) {
		reply, err := r.read(ctx, transport.LaneBulk, storageapi.MethodListReferencedVolumes, request)
		if err != nil {
			return nil, next, err
		}
		decoder := wire.NewDecoder(reply.body)
		users, volumes := decoder.Range(), storageapi.DecodeVolumes(decoder)
		if err := decoder.Finish(); err != nil || users.Contains(first) {
			return volumes, users.End, err
		}
	}
	return nil, next, err
}
