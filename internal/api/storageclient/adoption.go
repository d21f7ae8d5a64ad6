package storageclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// Adoptions wait for volumes that do not answer, as after a restart, for adoptionOutageTimeout in all.
	adoptionOutageTimeout = 15 * time.Second
	adoptionRetryDelay    = 200 * time.Millisecond
	// An outage has ended after outageResetDelay without a failure.
	outageResetDelay = time.Minute
	// sharedAdoptionTimeout bounds the wait for another commit with the same upload, which may in turn wait for this one.
	sharedAdoptionTimeout = 15 * time.Second
)

// ErrNotAdopted means that a blob must be copied instead.
var ErrNotAdopted = errors.New("the chunks of the blob cannot be adopted")

// adoption implements storageapi.Upload for chunks that an earlier incarnation has written.
type adoption struct {
	client      *Client
	user        wire.StorageID
	description storageapi.UploadDescription
	// ended is closed once the adoption is committed or aborted.
	ended chan struct{}
}

// AdoptBlob makes the surviving chunks of blob an open upload of user, so that a commit which
// lists the upload may refer to blob. From then on, no earlier deletion has any effect.
//
// It fails with ErrNotAdopted if the partition is in its first incarnation, already owns the
// upload or has declared it dead, or if no majority verifies some chunk. In the last case it
// may return an upload too, whose chunks a commit that lists it deletes.
// With mayShare, from wire.ClusterVersion6, another restored record may own the upload. No client must write for user then.
// The caller must commit or abort the upload, and needs the storage role.
func (c *Client) AdoptBlob(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, mayShare bool) (storageapi.Upload, error) {
	upload, stamp, err := c.beginAdoption(ctx, user, blob, mayShare, c.volumes.CheckAdoptable)
	if err != nil {
		return nil, err
	}
	request := blobapi.AdoptionRequest{
		First: blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blob.Upload}, User: user, Blob: blob.ID},
		Stamp: stamp,
	}
	for _, extent := range blob.Extents {
		request.ChunkCount = extent.ChunkCount
		if err := c.retryAdoption(ctx, func() error { return c.volumes.AdoptUpload(ctx, extent.Volume, request) }); err != nil {
			return upload, err
		}
		request.First.Index += extent.ChunkCount
	}
	return upload, nil
}

// AdoptLostBlob is AdoptBlob with mayShare, but without any request to the volumes, which need only be known.
func (c *Client) AdoptLostBlob(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef) (storageapi.Upload, error) {
	upload, _, err := c.beginAdoption(ctx, user, blob, true, func(volume blobapi.VolumeID) error {
		if err := c.volumes.CheckAdoptable(volume); !errors.Is(err, wire.ErrNotFound) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return upload, nil
}

// beginAdoption opens the upload of blob if checkVolume accepts each of its volumes.
func (c *Client) beginAdoption(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef, mayShare bool,
	checkVolume func(blobapi.VolumeID) error,
) (*adoption, blobapi.Stamp, error) {
	incarnation := c.getIncarnationOrder(user)
	if incarnation == 0 || len(blob.Extents) == 0 {
		return nil, blobapi.Stamp{}, ErrNotAdopted
	}
	upload := &adoption{client: c, user: user, description: storageapi.UploadDescription{ID: blob.Upload}, ended: make(chan struct{})}
	kind, timeout := storageapi.CommandAdoptUpload, time.Duration(0)
	if mayShare && c.placement.GetClusterVersion() >= wire.ClusterVersion6 {
		kind, timeout = storageapi.CommandAdoptSharedUpload, sharedAdoptionTimeout
	}
	if err := upload.acquireUpload(ctx, timeout); err != nil {
		return nil, blobapi.Stamp{}, err
	}
	stamp, err := upload.openUpload(ctx, kind, blob.Extents, incarnation, checkVolume)
	if err != nil {
		upload.Abort()
		return nil, blobapi.Stamp{}, err
	}
	return upload, stamp, nil
}

// acquireUpload waits for up to timeout until no other adoption has the upload. A renamed version or a retained record
// shares its upload with another record, and each commit closes it.
func (a *adoption) acquireUpload(ctx context.Context, timeout time.Duration) error {
	for expired := time.After(timeout); ; {
		other, isTaken := a.client.adoptions.LoadOrStore(a.description.ID, a)
		if !isTaken {
			return nil
		}
		select {
		case <-other.(*adoption).ended:
		case <-expired:
			return ErrNotAdopted
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openUpload commits the adoption in the partition, and returns its stamp.
func (a *adoption) openUpload(ctx context.Context, kind storageapi.CommandKind, extents []blobapi.Extent, incarnation uint64,
	checkVolume func(blobapi.VolumeID) error,
) (blobapi.Stamp, error) {
	c := a.client
	for _, extent := range extents {
		if err := c.retryAdoption(ctx, func() error { return checkVolume(extent.Volume) }); err != nil {
			return blobapi.Stamp{}, err
		}
		a.description.Volumes = append(a.description.Volumes, extent.Volume)
	}
	revision, err := a.runCommand(ctx, kind)
	if errors.Is(err, storageapi.ErrBlobUnavailable) {
		err = ErrNotAdopted
	} else if err == nil && c.getIncarnationOrder(a.user) != incarnation {
		err = fmt.Errorf("the partition left incarnation %d during an adoption: %w", incarnation, wire.ErrUnavailable)
	}
	return blobapi.NewStamp(incarnation, revision), err
}

func (c *Client) getIncarnationOrder(user wire.StorageID) uint64 {
	partition := c.placement.GetMap().GetPartition(c.getUserRoute(user).partition)
	return partition.GetIncarnationOrder()
}

// retryAdoption repeats step during a short outage. Its error wraps ErrNotAdopted unless ctx has ended.
func (c *Client) retryAdoption(ctx context.Context, step func() error) error {
	for {
		err := RetryOverload(ctx, step)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if !wire.IsTransient(err) || c.adoptionOutage.RecordFailure(time.Now(), outageResetDelay) > adoptionOutageTimeout {
			return fmt.Errorf("%w: %s", ErrNotAdopted, err.Error())
		}
		_ = wait.Sleep(ctx, adoptionRetryDelay)
	}
}

func (a *adoption) runCommand(ctx context.Context, kind storageapi.CommandKind) (revision storageapi.Revision, err error) {
	err = RetryOverload(ctx, func() (err error) {
		revision, err = a.client.runCommand(ctx, &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: a.user}, Upload: a.description})
		return err
	})
	return revision, err
}

func (a *adoption) Renew(ctx context.Context) error {
	_, err := a.runCommand(ctx, storageapi.CommandRenewUpload)
	return err
}

func (a *adoption) Describe() storageapi.UploadDescription { return a.description }
func (a *adoption) MarkCommitted()                         { a.Abort() }

// Abort leaves the upload open until it expires, because another attempt may have adopted it too.
func (a *adoption) Abort() {
	if a.client.adoptions.CompareAndDelete(a.description.ID, a) {
		close(a.ended)
	}
}
