package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// drillStepUserCount is about how many user IDs one step holds in memory.
	drillStepUserCount = 1_000_000
	drillConcurrency   = 4
)

// listDrillRoutes returns the route of the read-only restore drill, which runs on
// a gateway because only gateways get user keys.
func (h *handlers) listDrillRoutes() []model.AdminRoute {
	return []model.AdminRoute{{Method: http.MethodPost, Path: "backup-drills", Permission: wire.PermissionAdmin, Handle: h.handleDrillStep}}
}

func (h *handlers) handleDrillStep(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var step adminapi.DrillRequest
	if err := request.DecodeJSON(&step); err != nil {
		return 0, nil, err
	}
	lookupContext, cancel := progress.WithStallTimeout(ctx, cluster.AdminTimeout)
	defer cancel()
	// Only a key node can authenticate a manifest.
	located, err := transport.CallJSON[backup.Located](lookupContext, placement.NewClient(h.Endpoint), transport.LaneBulk, placement.MethodLocateBackup, step.BackupID)
	if err != nil {
		return 0, nil, err
	}
	files, err := repository.OpenCluster(located.Repository, h.Settings.ClusterID)
	if err != nil {
		return 0, nil, err
	}
	ranges := located.Manifest.ListRanges()
	status, err := h.KeyService.GetStatus(lookupContext)
	if err != nil {
		return 0, nil, err
	}
	response := adminapi.DrillResponse{PartitionCount: len(ranges)}
	userIDs, err := h.selectDrillUsers(lookupContext, step, ranges, status.UserCount, &response)
	if err != nil {
		return 0, nil, err
	}
	drills := make([]backupDecryptionCheck, response.NextPartition-step.FirstPartition)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(drillConcurrency)
	for index := range drills {
		drills[index] = backupDecryptionCheck{backend: h, userIDs: userIDs, isRecovered: status.Incarnation > 1}
		group.Go(func() error {
			return drills[index].decryptPartition(ctx, files, located.Manifest, step.FirstPartition+index)
		})
	}
	err = group.Wait()
	for _, drill := range drills {
		response.Add(drill.counts)
	}
	return http.StatusOK, response, err
}

// selectDrillUsers sets response.NextPartition, and returns the live users of the
// partitions of the step.
func (h *handlers) selectDrillUsers(
	ctx context.Context, step adminapi.DrillRequest, ranges []wire.Range, userCount uint64, response *adminapi.DrillResponse,
) (map[wire.StorageID]string, error) {
	if step.FirstPartition < 0 || step.FirstPartition >= response.PartitionCount {
		return nil, fmt.Errorf("first_partition is %d, but the backup has %d partitions: %w", step.FirstPartition, response.PartitionCount, wire.ErrInvalid)
	}
	stepLength := max(1, response.PartitionCount/int(1+userCount/drillStepUserCount))
	if step.MaxPartitions > 0 {
		stepLength = min(stepLength, step.MaxPartitions)
	}
	response.NextPartition = min(step.FirstPartition+stepLength, response.PartitionCount)
	users, userIDs := wire.Range{Start: ranges[step.FirstPartition].Start, End: ranges[response.NextPartition-1].End}, map[wire.StorageID]string{}
	for cursor := ""; ; {
		page, err := h.KeyService.ListUsers(ctx, cursor, keyapi.MaxBatchUserCount)
		progress.Report(ctx)
		for _, user := range page.Users {
			if users.Contains(user.StorageID) {
				userIDs[user.StorageID] = user.ID
			}
		}
		if cursor = page.NextCursor; err != nil || cursor == "" {
			return userIDs, err
		}
	}
}

// backupDecryptionCheck decrypts one partition of a backup.
type backupDecryptionCheck struct {
	backend      *handlers
	userIDs      map[wire.StorageID]string
	counts       adminapi.DrillCounts
	previousUser wire.StorageID
	// keylessUsers must all turn out to be erased, unless isRecovered.
	keylessUsers []wire.StorageID
	// isRecovered means that the key service was rebuilt from its archive. Storage
	// nodes keep the ciphertext of users whose creation was not archived.
	isRecovered bool
}

func (d *backupDecryptionCheck) decryptPartition(ctx context.Context, files repository.Repository, manifest *backup.Manifest, index int) error {
	err := manifest.VisitRecords(ctx, files, index, func(item *export.Item, readChunk func() ([]byte, error)) error {
		progress.Report(ctx)
		return d.decryptItem(ctx, readChunk, item)
	})
	if err != nil {
		return fmt.Errorf("decrypt partition %d of the backup: %w", index, err)
	}
	for batch := range slices.Chunk(d.keylessUsers, keyapi.MaxBatchUserCount) {
		checkContext, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
		areErased, err := d.backend.KeyService.CheckErased(checkContext, batch)
		cancel()
		if err != nil {
			return err
		}
		for _, isErased := range areErased {
			switch {
			case isErased:
				d.counts.ErasedUsers++
			case d.isRecovered:
				d.counts.LostUsers++
			default:
				return fmt.Errorf("partition %d of the backup holds a user who has no key and was not erased: %w", index, wire.ErrCorrupt)
			}
		}
	}
	return nil
}

func (d *backupDecryptionCheck) decryptItem(ctx context.Context, readChunk func() ([]byte, error), item *export.Item) error {
	userID, isLive := d.userIDs[item.User]
	if item.User != d.previousUser && isLive {
		d.counts.DecryptedUsers++
	} else if item.User != d.previousUser {
		d.keylessUsers = append(d.keylessUsers, item.User)
	}
	d.previousUser = item.User
	if !isLive {
		return nil
	}
	err := d.backend.RunForUser(ctx, userID, func(r *userdata.Request) error { return d.decryptRecord(r, readChunk, &item.Record) })
	if errors.Is(err, wire.ErrErased) {
		return nil
	}
	return err
}

func (d *backupDecryptionCheck) decryptRecord(r *userdata.Request, readChunk func() ([]byte, error), stored *storageapi.Record) error {
	var opened userdata.Record
	if err := r.DecryptRecord(stored, &opened); err != nil {
		return err
	}
	d.counts.DecryptedRecords++
	d.counts.DecryptedBytes += opened.Size
	var missingBytes int64
	for _, blob := range opened.Blobs {
		missingBytes += envelope.GetEncryptedSize(blob.Size)
	}
	for _, blob := range stored.Blobs {
		for chunkIndex := range int64(blob.ChunkCount) {
			chunk, err := readChunk()
			if err != nil {
				return err
			}
			progress.Report(r.Context)
			missingBytes -= int64(len(chunk))
			err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
				plaintext, err := envelope.DecryptSegments(nil, userKey, blob.ID, chunkIndex*envelope.SegmentsPerChunk, chunk)
				clear(plaintext)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	if missingBytes != 0 {
		return fmt.Errorf("the chunks of a record lack %d bytes: %w", missingBytes, wire.ErrCorrupt)
	}
	return nil
}
