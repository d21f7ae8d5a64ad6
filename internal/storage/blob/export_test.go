package blob

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// FillDirectory writes volumes of tiny, densely packed chunks to directory, in uploads of two.
// It leaves no identity, so any node adopts them.
func FillDirectory(config Config, directory string, firstVolume blobapi.VolumeID, volumeCount, chunksPerVolume int) error {
	d, err := NewStore(config).openDisk(context.Background(), &detachableFS{FS: vfs.Default}, directory)
	if err != nil {
		return err
	}
	defer d.close()
	d.alignmentBytes = protocol.SizeUnitBytes
	for volume := range blobapi.VolumeID(volumeCount) {
		r, requests := d.newReplica(firstVolume+volume), make([]*appendRequest, chunksPerVolume)
		var upload blobapi.UploadID
		for index := range requests {
			if index%2 == 0 {
				upload = blobapi.NewUploadID()
			}
			header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: upload, Index: uint32(index % 2)}}
			requests[index] = &appendRequest{header: header, data: upload[:], class: iosched.Foreground}
		}
		if err := errors.Join(r.appendChunks(requests), r.storeIndex()); err != nil {
			return err
		}
	}
	return d.filesystem.Remove(d.getIdentityPath())
}
