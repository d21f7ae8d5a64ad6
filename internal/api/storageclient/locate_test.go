package storageclient

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestCompleteReferenceSelectsAnUploadWithEveryChunk(t *testing.T) {
	newExtent := func(upload byte, volume blobapi.VolumeID, start, chunkCount uint32) blobapi.StoredExtent {
		first := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.UploadID{upload}, Index: start}}
		return blobapi.StoredExtent{First: first, Extent: blobapi.Extent{Volume: volume, ChunkCount: chunkCount}}
	}
	locations := BlobLocations{{}: {newExtent(1, 7, 0, 4), newExtent(2, 9, 2, 3), newExtent(2, 8, 0, 3)}}
	located := locations.CompleteReference(wire.StorageID{}, storageapi.BlobRef{ChunkCount: 5})
	if expected := []blobapi.Extent{{Volume: 8, ChunkCount: 2}, {Volume: 9, ChunkCount: 3}}; located.Upload[0] != 2 || !slices.Equal(located.Extents, expected) {
		t.Errorf("reference = %+v, expected upload 2 with extents %v", located, expected)
	}
	if located := locations.CompleteReference(wire.StorageID{}, storageapi.BlobRef{ChunkCount: 6}); located.Extents != nil {
		t.Errorf("reference = %+v, expected no extents without chunk 5", located)
	}
}

func TestBlobCopyFailsIfDisksStayFull(t *testing.T) {
	for cause, expected := range map[error]error{wire.ErrDiskFull: wire.ErrQuota, wire.ErrOverloaded: nil} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			startedAt := time.Now()
			err := retryBlobWrite(t.Context(), func() error {
				if time.Since(startedAt) > 2*fullDiskTimeout {
					return nil
				}
				return cause
			})
			if !errors.Is(err, expected) || wire.IsTransient(err) || time.Since(startedAt) < fullDiskTimeout {
				t.Errorf("cause %v gave %v after %s, expected %v", cause, err, time.Since(startedAt), expected)
			}
		})
	}
}
