package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// ListBackups returns the finished backups, oldest first.
func (c *Client) ListBackups(ctx context.Context) ([]Backup, error) {
	response, err := getJSON[BackupsResponse](ctx, c, "backups")
	return response.Backups, err
}

// LatestBackupID stands for the newest backup or restore point.
const LatestBackupID = adminapi.LatestBackupID

// SelectBackup describes the backup or restore point that selector names, as BackupRequest.BackupID does.
func (c *Client) SelectBackup(ctx context.Context, selector string) (Backup, error) {
	return getJSON[Backup](ctx, c, "backups/"+url.PathEscape(selector))
}

// ListRestorePoints returns their IDs, oldest first.
func (c *Client) ListRestorePoints(ctx context.Context) ([]string, error) {
	response, err := getJSON[RestorePointsResponse](ctx, c, "restore-points")
	return response.IDs, err
}

// RunBackupJob submits a job and waits until it has finished, passing each
// progress report to observe unless that is nil. A submitted job is durable: it
// continues if ctx ends and resumes after failures of nodes.
//
// The cluster accepts a restore only once it has recorded its start, so the restore undoes no
// request that follows the first call of observe. The submission is repeated for up to two minutes.
func (c *Client) RunBackupJob(ctx context.Context, request BackupRequest, observe func(BackupJob)) (BackupJob, error) {
	if request.RequestID == "" {
		request.RequestID = rand.Text()
	}
	job, err := postJSON[BackupJob](ctx, c, "backup-jobs", request)
	for err == nil && !job.IsFinished {
		if observe != nil {
			observe(job)
		}
		// The server holds the request for up to a second while the job runs.
		job.Progress = BackupProgress{}
		err = c.Call(ctx, Request{Method: http.MethodGet, Path: "backup-jobs/" + job.ID}, &job)
	}
	if err == nil && job.Error != "" {
		err = errors.New(job.Error)
	}
	return job, err
}

func isJobNotAccepted(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Code == adminapi.JobNotAcceptedCode
}

// CancelBackupJob ends the job with id, and returns it once none of its tasks can change
// anything. A job that has finished before stays as it is.
func (c *Client) CancelBackupJob(ctx context.Context, id string) (job BackupJob, err error) {
	for err == nil && !job.IsFinished {
		// The server holds the request for up to a second while the job ends.
		job, err = postJSON[BackupJob](ctx, c, "backup-cancellations", BackupCancellation{JobID: id})
	}
	return job, err
}

// SetBackupRepository makes later jobs use the repository at location, which must be
// empty or a copy of the cluster's. It copies nothing, and does not move the key archive.
func (c *Client) SetBackupRepository(ctx context.Context, location string) (Policy, error) {
	return postJSON[Policy](ctx, c, "backup-repository", BackupRepositoryRequest{Location: location})
}

// SetBackupStorageClass sets the class of the blob files that are written from now on. An empty one selects the bucket's default.
func (c *Client) SetBackupStorageClass(ctx context.Context, storageClass string) (Policy, error) {
	return postJSON[Policy](ctx, c, "backup-repository", BackupRepositoryRequest{StorageClass: &storageClass})
}

// ForgetBackupRepository ends the reports about a former repository. It deletes nothing.
func (c *Client) ForgetBackupRepository(ctx context.Context, location string) (Policy, error) {
	return postJSON[Policy](ctx, c, "backup-repository", BackupRepositoryRequest{ForgottenLocation: location})
}

// RunDrillStep has a gateway decrypt some partitions of a backup with the current
// keys, and discard the plaintext. It changes nothing.
func (c *Client) RunDrillStep(ctx context.Context, request DrillRequest) (DrillResponse, error) {
	var response DrillResponse
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: "backup-drills", Body: request, Wait: 24 * time.Hour}, &response)
	return response, err
}
