package storageapi

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Upload is the client's handle of a blob whose chunks it has written.
type Upload interface {
	Describe() UploadDescription
	Renew(ctx context.Context) error
	MarkCommitted()
	Abort()
}

// UploadDescription tells a partition where an upload may have left chunks.
type UploadDescription struct {
	ID blobapi.UploadID
	// Volumes lists every volume that a write was sent to, even if the write failed.
	Volumes []blobapi.VolumeID

	// Handle is as in BlobRef. Unless it is zero, HolderSets replace the other
	// fields: they are the distinct sets of replicas that acknowledged a chunk.
	Handle     uint64
	HolderSets [][]wire.ReplicaID
}

func (u *UploadDescription) append(buffer []byte) []byte {
	if buffer = wire.AppendUvarint(buffer, u.Handle); u.Handle == 0 {
		return AppendVolumes(append(buffer, u.ID[:]...), u.Volumes)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(u.HolderSets)))
	for _, holders := range u.HolderSets {
		buffer = appendReplicas(buffer, holders)
	}
	return buffer
}

func decodeUploadDescription(decoder *wire.Decoder) (upload UploadDescription) {
	if upload.Handle = decoder.Uvarint(); upload.Handle == 0 {
		decoder.Fill(upload.ID[:])
		upload.Volumes = DecodeVolumes(decoder)
		return upload
	}
	for range decoder.Count(1) {
		upload.HolderSets = append(upload.HolderSets, decodeReplicas(decoder))
	}
	return upload
}

// AppendVolumes encodes a list of volumes. The encoding is part of the disk formats.
func AppendVolumes(buffer []byte, volumes []blobapi.VolumeID) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(volumes)))
	for _, volume := range volumes {
		buffer = wire.AppendUint64(buffer, uint64(volume))
	}
	return buffer
}

// DecodeVolumes decodes the output of AppendVolumes.
func DecodeVolumes(decoder *wire.Decoder) (volumes []blobapi.VolumeID) {
	const volumeIDBytes = 8
	for range decoder.Count(volumeIDBytes) {
		volumes = append(volumes, blobapi.VolumeID(decoder.Uint64()))
	}
	return volumes
}

// UploadsRequest names some uploads of a user.
type UploadsRequest struct {
	User    wire.StorageID
	Uploads []blobapi.UploadID
}

// Append encodes the request.
func (r UploadsRequest) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, r.User[:]...), uint64(len(r.Uploads)))
	for _, upload := range r.Uploads {
		buffer = append(buffer, upload[:]...)
	}
	return buffer
}

// DecodeUploadsRequest decodes the output of UploadsRequest.Append.
func DecodeUploadsRequest(decoder *wire.Decoder) (request UploadsRequest) {
	decoder.Fill(request.User[:])
	request.Uploads = make([]blobapi.UploadID, decoder.Count(len(blobapi.UploadID{})))
	for index := range request.Uploads {
		decoder.Fill(request.Uploads[index][:])
	}
	return request
}
