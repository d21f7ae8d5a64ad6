package storageclient

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// sweptUploadsPerSecond paces a sweep, for which each upload costs one disk read
	// and at most one call to a partition.
	sweptUploadsPerSecond = 500
	maxConcurrentLookups  = 16
)

// SweepVolume finds the uploads that have chunks in volume without their partition
// knowing, and reports them to it. That happens if a gateway dies after it has sent
// a chunk, and before its parallel message has reached the partition.
//
// The partition alone decides: it deletes an upload only if nobody has opened it, and
// then refuses its commit for good. gracePeriod therefore protects no data. It only
// spares an upload whose opening is on its way. SweepVolume needs the key role, and
// returns how many uploads it reported.
func (c *Client) SweepVolume(ctx context.Context, volume blobapi.VolumeID, gracePeriod time.Duration) (reportedCount int, _ error) {
	suspects, err := c.findOrphans(ctx, volume, func(blobapi.StoredUpload) bool { return true })
	if len(suspects) == 0 || wait.Sleep(ctx, gracePeriod) != nil {
		return 0, cmp.Or(err, ctx.Err())
	}
	// A suspect may also have been deleted and forgotten after it was listed.
	orphans, secondErr := c.findOrphans(ctx, volume, func(upload blobapi.StoredUpload) bool { return suspects[upload] })
	for orphan := range orphans {
		_, reportErr := c.runCommand(ctx, &storageapi.Command{
			Kind: storageapi.CommandReportOrphan, Commit: storageapi.Commit{User: orphan.User},
			Upload: storageapi.UploadDescription{ID: orphan.Upload, Volumes: []blobapi.VolumeID{volume}},
		})
		if reportErr != nil {
			return reportedCount, reportErr
		}
		reportedCount++
	}
	return reportedCount, cmp.Or(err, secondErr)
}

// findOrphans carries on past a partition that does not answer, and returns the first such error.
func (c *Client) findOrphans(ctx context.Context, volume blobapi.VolumeID, isCandidate func(blobapi.StoredUpload) bool) (map[blobapi.StoredUpload]bool, error) {
	orphans := map[blobapi.StoredUpload]bool{}
	var mutex sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for after := (blobapi.UploadID{}); ; {
		page, err := c.volumes.ListUploads(ctx, volume, after)
		if err != nil || len(page) == 0 {
			return orphans, cmp.Or(lookups.Wait(), err)
		}
		byUser := map[wire.StorageID][]blobapi.UploadID{}
		for _, upload := range page {
			if isCandidate(upload) {
				byUser[upload.User] = append(byUser[upload.User], upload.Upload)
			}
		}
		for user, uploads := range byUser {
			lookups.Go(func() error {
				unknown, err := c.findUnknownUploads(ctx, volume, storageapi.UploadsRequest{User: user, Uploads: uploads})
				mutex.Lock()
				defer mutex.Unlock()
				for _, upload := range unknown {
					orphans[blobapi.StoredUpload{User: user, Upload: upload}] = true
				}
				return err
			})
		}
		after = page[len(page)-1].Upload
		_ = wait.Sleep(ctx, time.Duration(len(page))*time.Second/sweptUploadsPerSecond) // The next listing reports the end of ctx.
	}
}

func (c *Client) findUnknownUploads(ctx context.Context, volume blobapi.VolumeID, request storageapi.UploadsRequest) ([]blobapi.UploadID, error) {
	reply, err := c.readUser(ctx, request.User, storageapi.MethodFindUnknownUploads, request.Append(wire.AppendUint64(nil, uint64(volume))))
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply.body)
	unknown := storageapi.DecodeUploadsRequest(decoder)
	return unknown.Uploads, decoder.Finish()
}
