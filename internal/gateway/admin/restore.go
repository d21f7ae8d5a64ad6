package admin

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/sweeper"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// buildSubmission replaces the user IDs and the prefix of a restore with storage IDs and
// object IDs, because the controller logs the submission.
func (h *handlers) buildSubmission(ctx context.Context, adminRequest *model.AdminRequest) (_ any, err error) {
	submission := &backup.Submission{}
	request := &submission.Request
	if err := adminRequest.DecodeJSON(request); err != nil {
		return nil, err
	}
	if request.Rollback && request.Prefix != "" {
		return nil, fmt.Errorf("rollback excludes prefix: %w", wire.ErrInvalid)
	}
	request.Overwrite = request.Overwrite || request.Rollback
	if request.BackupID, err = h.resolveBackupID(ctx, request.BackupID, request.Overwrite); err != nil {
		return nil, err
	}
	if request.Operation != adminapi.BackupRestore {
		return submission, submission.Validate()
	}
	userIDs := request.Users
	if len(request.Users) > 0 {
		if submission.Users, err = h.findRestoredUsers(ctx, request.Users); err != nil {
			return nil, err
		}
		request.Users = nil
	}
	userID, prefix := request.User, request.Prefix
	if userID != "" {
		users, err := h.findRestoredUsers(ctx, []string{userID})
		if err != nil {
			return nil, err
		}
		request.User, request.Prefix, submission.User, userIDs = "", "", users[0], []string{userID}
	}
	if err = submission.Validate(); err == nil && prefix != "" {
		err = h.RunForUser(ctx, userID, func(r *userdata.Request) (err error) {
			submission.ObjectIDs, err = h.findRestoredObjects(r, request.BackupID, prefix)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if !request.Overwrite && !request.LostOnly && !request.FromReturned {
		submission.HasUnsweptUsers = !sweeper.ExpireHiddenVersions(ctx, h.Store, userIDs, request.DryRun)
	}
	if request.DryRun {
		return submission, nil
	}
	if submission.Subjects, err = h.findSubjects(ctx, userIDs); err != nil {
		return nil, err
	}
	return submission, sweeper.ScheduleRestoreSweep(ctx, h.Store)
}

// resolveBackupID returns the ID that selector stands for, if that is adminapi.LatestBackupID or a time.
func (h *handlers) resolveBackupID(ctx context.Context, selector string, replacesObjects bool) (string, error) {
	if !backup.IsIndirect(selector) || h.GetClusterVersion() < wire.ClusterVersion5 {
		return selector, nil
	}
	selected, err := transport.CallJSON[adminapi.Backup](ctx, h.Controller, transport.LaneControl, placement.MethodSelectBackup, selector)
	if err == nil && replacesObjects {
		err = backup.CheckSelectionGap(selector, selected)
	}
	return selected.ID, err
}

// findRestoredUsers returns the storage IDs of those of userIDs who are not erased.
func (h *handlers) findRestoredUsers(ctx context.Context, userIDs []string) (storageIDs []wire.StorageID, _ error) {
	users, err := h.KeyService.CheckUsers(ctx, userIDs)
	if err != nil {
		return nil, err
	}
	for index, user := range users {
		if user.State == keyapi.UserUnknown {
			return nil, fmt.Errorf("user %d of the %d to restore: %w", index+1, len(users), wire.ErrNotFound)
		}
		if user.State != keyapi.UserErased {
			storageIDs = append(storageIDs, user.StorageID)
		}
	}
	if len(storageIDs) == 0 {
		return nil, fmt.Errorf("no backup can restore this user: %w", wire.ErrErased)
	}
	return storageIDs, nil
}

// findSubjects returns the subjects of those of userIDs who are not erased, or none below wire.ClusterVersion5.
func (h *handlers) findSubjects(ctx context.Context, userIDs []string) (subjects keyapi.SubjectList, _ error) {
	if len(userIDs) == 0 || h.GetClusterVersion() < wire.ClusterVersion5 {
		return nil, nil
	}
	page, err := h.KeyService.GetSchedules(ctx, slices.Compact(slices.Sorted(slices.Values(userIDs))))
	for _, schedule := range page.Schedules {
		if err == nil && !schedule.State.HasStarted() {
			subjects, err = hex.AppendDecode(subjects, []byte(schedule.Subject))
		}
	}
	return subjects, err
}

// findRequestedSubjects is findSubjects for the users that the body of a valid POST backup-jobs names.
func (h *handlers) findRequestedSubjects(ctx context.Context, adminRequest *model.AdminRequest) (keyapi.SubjectList, error) {
	var request adminapi.BackupRequest
	if err := adminRequest.DecodeJSON(&request); err != nil {
		return nil, err
	}
	if request.User != "" {
		request.Users = []string{request.User}
	}
	return h.findSubjects(ctx, request.Users)
}

// findRestoredObjects returns backup.Selection.ObjectIDs for the objects of a backup whose names start with prefix.
func (h *handlers) findRestoredObjects(r *userdata.Request, backupID, prefix string) (objectIDs []byte, _ error) {
	request := backup.RecordsRequest{BackupID: backupID, User: r.KeyHandle.StorageID()}
	for hasMore := true; hasMore; {
		page, err := transport.CallJSON[backup.RecordPage](r.Context, h.Controller, transport.LaneBulk, placement.MethodListBackupRecords, request)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Records {
			var summary envelope.Summary
			err := r.DecryptSummary(&storageapi.Record{Key: storageapi.GetOriginalKey(listed.Key), Meta: listed.Meta}, &summary)
			isSelected := strings.HasPrefix(summary.Name, prefix)
			clear(listed.Meta)
			if err != nil {
				return nil, err
			}
			if id := listed.Key[:storageapi.ObjectIDBytes]; isSelected && !bytes.HasSuffix(objectIDs, id) {
				objectIDs = append(objectIDs, id...)
			}
			request.After = listed.Key
		}
		if len(objectIDs) > backup.MaxSelectedObjectCount*storageapi.ObjectIDBytes {
			return nil, fmt.Errorf("the prefix selects more than %d objects; give a longer one: %w", backup.MaxSelectedObjectCount, wire.ErrInvalid)
		}
		hasMore = page.HasMore
	}
	if len(objectIDs) == 0 {
		return nil, fmt.Errorf("backup %s has no object of the user with that prefix: %w", backupID, wire.ErrNotFound)
	}
	return objectIDs, nil
}
