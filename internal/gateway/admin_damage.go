package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// maxConcurrentDamageChecks bounds the users that one request checks at a time.
const maxConcurrentDamageChecks = 32

var errNoDamagedRecord = fmt.Errorf("the object has no damaged record, apart from any held copy: %w", wire.ErrNotFound)

func (b *backend) listDamageRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		{Method: http.MethodPost, Path: "damage-checks", Permission: wire.PermissionAdmin, Handle: b.handleDamageCheck},
		{Method: http.MethodPost, Path: "damage-deletions", Permission: wire.PermissionAdmin, Handle: b.handleDamageDeletion},
	}
}

// handleDamageDeletion needs no name, and decrypts nothing, so it also deletes the
// records that no S3 request can.
func (b *backend) handleDamageDeletion(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var deletion adminapi.DamageDeletion
	if err := request.DecodeJSON(&deletion); err != nil {
		return 0, nil, err
	}
	objectID, err := hex.DecodeString(deletion.ObjectID)
	if err != nil || len(objectID) != storageapi.ObjectIDBytes {
		return 0, nil, fmt.Errorf("object_id %q is not %d hexadecimal digits: %w", deletion.ObjectID, 2*storageapi.ObjectIDBytes, wire.ErrInvalid)
	}
	if err := validateUserIDs([]string{deletion.User}, 1); err != nil {
		return 0, nil, err
	}
	deletion.RecordCount, err = serveUser(ctx, b, deletion.User, func(r *userRequest) (int, error) {
		records, err := r.storage.FindDamaged(r.ctx, storageapi.Scan{User: r.keyHandle.StorageID(), Prefix: objectID})
		if err != nil {
			return 0, err
		}
		// This follows the scan, so a late copy deletes no record that was damaged after the request had ended.
		if isRepeated, err := r.keyService.FindOutcome(r.ctx); isRepeated || err != nil {
			return 0, err
		} else if len(records) == 0 {
			return 0, r.keyService.CommitOutcome(r.ctx, errNoDamagedRecord)
		}
		for batch := range slices.Chunk(records, maxDeletedRecordsPerCommit) {
			if err := r.deleteUnchangedRecords(batch); err != nil {
				return 0, err
			}
		}
		return len(records), r.keyService.CommitOutcome(r.ctx, nil)
	})
	return http.StatusOK, deletion, err
}

func (b *backend) handleDamageCheck(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var step adminapi.DamageCheckRequest
	if err := request.DecodeJSON(&step); err != nil {
		return 0, nil, err
	}
	if len(step.Users) > adminapi.MaxDamageCheckUsers {
		return 0, nil, storageapi.NewLimitError("user count", len(step.Users), adminapi.MaxDamageCheckUsers)
	}
	report := adminapi.DamageReport{Damaged: []adminapi.DamagedObject{}, Unchecked: []adminapi.UncheckedUser{}}
	storageIDs := make([]wire.StorageID, len(step.Users))
	if len(step.Users) == 0 {
		listContext, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		page, err := b.keyService.ListUsers(listContext, step.Cursor, adminapi.MaxDamageCheckUsers)
		if err != nil {
			return 0, nil, err
		}
		report.Cursor = page.NextCursor
		for _, user := range page.Users {
			step.Users, storageIDs = append(step.Users, user.ID), append(storageIDs, user.StorageID)
		}
	}
	results := make([]adminapi.DamageReport, len(step.Users))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentDamageChecks)
	for index, userID := range step.Users {
		checks.Go(func() error {
			// An erased user has no objects.
			if damaged, err := b.findDamagedObjects(ctx, userID, storageIDs[index]); err == nil || errors.Is(err, wire.ErrErased) {
				results[index] = adminapi.DamageReport{CheckedUserCount: 1, Damaged: damaged}
			} else {
				results[index].Unchecked = []adminapi.UncheckedUser{{User: userID, Error: err.Error()}}
			}
			return ctx.Err()
		})
	}
	err := checks.Wait()
	for _, result := range results {
		report.Add(result)
	}
	return http.StatusOK, report, err
}

// findDamagedObjects needs the user's key only to name what it finds, or if storageID is zero.
func (b *backend) findDamagedObjects(ctx context.Context, userID string, storageID wire.StorageID) (objects []adminapi.DamagedObject, err error) {
	if storageID == (wire.StorageID{}) {
		storageID, err = serveUser(ctx, b, userID, func(r *userRequest) (wire.StorageID, error) { return r.keyHandle.StorageID(), nil })
	}
	for _, isRetained := range []bool{false, true} {
		var records []storageapi.Record
		if err == nil {
			records, err = b.storage.FindDamaged(ctx, storageapi.Scan{User: storageID, IsRetained: isRetained})
		}
		if err == nil && len(records) > 0 {
			err = b.runForUser(ctx, userID, func(r *userRequest) (err error) {
				if !isRetained {
					records, err = r.dropExpiredDamage(records)
				}
				for _, stored := range records {
					objects = append(objects, r.describeDamage(userID, stored, isRetained))
				}
				return err
			})
		}
	}
	if err != nil {
		return nil, err
	}
	return objects, nil
}

// dropExpiredDamage expires the user's due records, which no client can miss, and returns the damaged ones that remain.
func (r *userRequest) dropExpiredDamage(damaged []storageapi.Record) ([]storageapi.Record, error) {
	if !slices.ContainsFunc(damaged, func(stored storageapi.Record) bool { return stored.Expiry != storageapi.Expiry{} }) {
		return damaged, nil
	}
	if err := r.expireDueRecords(); err != nil && !errors.Is(err, wire.ErrCorrupt) {
		return nil, err
	}
	return r.storage.FindDamaged(r.ctx, storageapi.Scan{User: r.keyHandle.StorageID()})
}

func (r *userRequest) describeDamage(userID string, stored storageapi.Record, isRetained bool) adminapi.DamagedObject {
	defer clear(stored.Meta)
	stored.Key = storageapi.GetOriginalKey(stored.Key)
	object := adminapi.DamagedObject{User: userID, ObjectID: hex.EncodeToString(stored.Key[:storageapi.ObjectIDBytes]), IsHeld: isRetained}
	if summary, err := r.decryptSummary(&stored); err == nil {
		if object.Key = strings.Clone(summary.Name); summary.VersionID != (envelope.ID{}) {
			object.VersionID = formatID(summary.VersionID)
		}
	}
	return object
}

const maxDeletedRecordsPerCommit = 256

// deleteUnchangedRecords fails with wire.ErrConflict if one of records has changed. A returned
// replica may bring back an intact copy.
func (r *userRequest) deleteUnchangedRecords(records []storageapi.Record) error {
	commit := storageapi.Commit{User: r.keyHandle.StorageID(), IgnoreConfig: true, IsInternal: true}
	for index := range records {
		addConditionalMutation(&commit, storageapi.OperationDelete, &records[index])
	}
	_, err := r.storage.Commit(r.ctx, &commit)
	return err
}
