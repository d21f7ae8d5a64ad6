package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// FindUnknownUploads returns those of a user's uploads that the user's partition
// does not know to have chunks in volume.
func (c *Client) FindUnknownUploads(ctx context.Context, volume blobapi.VolumeID, request storageapi.UploadsRequest) ([]blobapi.UploadID, error) {
	reply, err := c.getUserRoute(request.User).read(ctx, storageapi.MethodFindUnknownUploads, request.Append(wire.AppendUint64(nil, uint64(volume))))
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply.body)
	unknown := storageapi.DecodeUploadsRequest(decoder)
	return unknown.Uploads, decoder.Finish()
}

// AdoptUpload tells the partition of user that upload has chunks in volume. If the
// upload was never opened, it can then never be committed, and its chunks are deleted.
// It needs the key role.
func (c *Client) AdoptUpload(ctx context.Context, volume blobapi.VolumeID, user wire.StorageID, upload blobapi.UploadID) error {
	_, err := c.runCommand(ctx, &storageapi.Command{
		Kind: storageapi.CommandAdoptUpload, Commit: storageapi.Commit{User: user},
		Upload: storageapi.UploadDescription{ID: upload, Volumes: []blobapi.VolumeID{volume}},
	})
	return err
}
