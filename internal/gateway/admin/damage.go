package admin

import (
	"bytes"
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
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/objects"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// maxConcurrentDamageChecks bounds the users that one request checks at a time.
const maxConcurrentDamageChecks = 32

var errNoDamagedRecord = fmt.Errorf("the object has no damaged record, apart from any held copy: %w", wire.ErrNotFound)

func (h *handlers) listDamageRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		{Method: http.MethodPost, Path: "damage-checks", Permission: wire.PermissionAdmin, Handle: h.handleDamageCheck},
		{Method: http.MethodPost, Path: "damage-deletions", Permission: wire.PermissionAdmin, Handle: h.handleDamageDeletion},
	}
}

// handleDamageDeletion deletes the damaged records of one object. It takes the object ID and decrypts none of them, so it
// also reaches records whose name is unreadable, which no S3 request can delete.
func (h *handlers) handleDamageDeletion(ctx context.Context, request *model.AdminRequest) (int, any, error) {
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
	deletion.RecordCount, err = userdata.Serve(ctx, h.Store, deletion.User, func(r *userdata.Request) (int, error) {
		records, err := r.Storage.FindDamaged(r.Context, storageapi.Scan{User: r.KeyHandle.StorageID(), Prefix: objectID})
		if err != nil {
			return 0, err
		}
		// This follows the scan, so a late copy deletes no record that was damaged after the request had ended.
		if isRepeated, err := r.KeyService.FindOutcome(r.Context); isRepeated || err != nil {
			return 0, err
		} else if len(records) == 0 {
			return 0, errNoDamagedRecord
		}
		deletedCount, err := deleteDamagedRecords(r, envelope.ObjectID(objectID), records)
		if err != nil && deletedCount > 0 {
			err = fmt.Errorf("%d records are deleted, and the others are %w: %s", deletedCount, wire.ErrUnavailable, err.Error())
		}
		return deletedCount, err
	})
	return http.StatusOK, deletion, err
}

// deleteDamagedRecords deletes the current record last, so that the newest intact version can take its place in the same commit.
func deleteDamagedRecords(r *userdata.Request, object envelope.ObjectID, records []storageapi.Record) (deletedCount int, err error) {
	var current []storageapi.Record
	// The zero ID stands for what a restore has omitted, and has no versions.
	if bytes.Equal(records[0].Key, object[:]) && object != (envelope.ObjectID{}) {
		current, records = records[:1], records[1:]
	}
	for batch := range slices.Chunk(records, userdata.MaxDeletedRecordsPerCommit) {
		if err := deleteUnchangedRecords(r, batch); err != nil {
			return deletedCount, err
		}
		deletedCount += len(batch)
		progress.Report(r.Context)
	}
	if len(current) == 0 {
		return deletedCount, nil
	}
	isReplaced, err := objects.ReplaceDamagedVersion(r, object, current[0].Revision)
	if err == nil && !isReplaced {
		err = deleteUnchangedRecords(r, current)
	}
	if err != nil {
		return deletedCount, err
	}
	return deletedCount + 1, nil
}

func (h *handlers) handleDamageCheck(ctx context.Context, request *model.AdminRequest) (int, any, error) {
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
		page, err := h.KeyService.ListUsers(ctx, step.Cursor, adminapi.MaxDamageCheckUsers)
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
			var err error
			if results[index].Damaged, err = h.findDamagedObjects(ctx, userID, storageIDs[index]); err == nil || errors.Is(err, wire.ErrErased) {
				results[index].CheckedUserCount = 1
			} else {
				results[index].Unchecked = []adminapi.UncheckedUser{{User: userID, Error: err.Error()}}
			}
			progress.Report(ctx)
			return ctx.Err()
		})
	}
	err := checks.Wait()
	for _, result := range results {
		report.Add(result)
	}
	return http.StatusOK, report, err
}

// findDamagedObjects needs the user's key only to name what it finds, or if storageID is zero. That is so for a user whom
// the request names, and whose chunks it also reads. For all users that would be a scrub. It may return objects with an error.
func (h *handlers) findDamagedObjects(ctx context.Context, userID string, storageID wire.StorageID) (objects []adminapi.DamagedObject, err error) {
	var readErr error
	if storageID == (wire.StorageID{}) {
		storageID, err = userdata.Serve(ctx, h.Store, userID, func(r *userdata.Request) (wire.StorageID, error) { return r.KeyHandle.StorageID(), nil })
		if err == nil {
			readErr = h.readUserChunks(ctx, storageID)
		}
	}
	for _, isRetained := range []bool{false, true} {
		var records []storageapi.Record
		if err == nil {
			records, err = h.Storage.FindDamaged(ctx, storageapi.Scan{User: storageID, IsRetained: isRetained})
		}
		if err == nil && len(records) > 0 {
			err = h.RunForUser(ctx, userID, func(r *userdata.Request) (err error) {
				if !isRetained {
					records, err = dropExpiredDamage(r, records)
				}
				for _, stored := range records {
					objects = append(objects, describeDamage(r, userID, stored, isRetained))
				}
				return err
			})
		}
	}
	if err != nil {
		return nil, err
	}
	return objects, readErr
}

// dropExpiredDamage expires the user's due records, which no client can miss, and returns the damaged ones that remain.
func dropExpiredDamage(r *userdata.Request, damaged []storageapi.Record) ([]storageapi.Record, error) {
	if !slices.ContainsFunc(damaged, func(stored storageapi.Record) bool { return stored.Expiry != storageapi.Expiry{} }) {
		return damaged, nil
	}
	if err := lifecycle.ExpireDueRecords(r); err != nil && !errors.Is(err, wire.ErrCorrupt) {
		return nil, err
	}
	return r.Storage.FindDamaged(r.Context, storageapi.Scan{User: r.KeyHandle.StorageID()})
}

func describeDamage(r *userdata.Request, userID string, stored storageapi.Record, isRetained bool) adminapi.DamagedObject {
	defer clear(stored.Meta)
	stored.Key = storageapi.GetOriginalKey(stored.Key)
	object := adminapi.DamagedObject{User: userID, ObjectID: hex.EncodeToString(stored.Key[:storageapi.ObjectIDBytes]), IsHeld: isRetained}
	var summary envelope.Summary
	if err := r.DecryptSummary(&stored, &summary); err == nil {
		keymem.Protect(func() { object.Key = strings.Clone(summary.Name) })
		if summary.VersionID != (envelope.ID{}) {
			object.VersionID = objects.FormatID(summary.VersionID)
		}
	}
	return object
}

// deleteUnchangedRecords fails with wire.ErrConflict if one of records has changed. A returned
// replica may bring back an intact copy.
func deleteUnchangedRecords(r *userdata.Request, records []storageapi.Record) error {
	commit := storageapi.Commit{User: r.KeyHandle.StorageID(), IgnoreConfig: true, IsInternal: true}
	for index := range records {
		userdata.AddConditionalMutation(&commit, storageapi.OperationDelete, &records[index])
	}
	_, err := r.Storage.Commit(r.Context, &commit)
	return err
}
