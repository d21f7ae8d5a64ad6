package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const maxLocationBytes = 1024

func (c *Controller) registerBackupHandlers() {
	handleAdminRequest(c, placement.MethodCancelBackupJob, (*leader).cancelJob)
	handleAdminRequest(c, placement.MethodSelectBackup, (*leader).selectBackup)
	handleAdminRequest(c, placement.MethodListRestorePoints, (*leader).listRestorePoints)
	handleAdminRequest(c, placement.MethodLocateBackup, (*leader).locateBackup)
	handleAdminRequest(c, placement.MethodListBackupRecords, (*leader).listBackupRecords)
	handleOnLeader(c, placement.MethodGetRepositoryAccess, wire.RoleStorage, (*leader).getRepositoryAccess)
	handleAdminRequest(c, placement.MethodSetBackupRepository, (*leader).setRepository)
}

func (l *leader) getPolicy() (policy adminapi.Policy) {
	l.machine.read(func() { policy = l.machine.policy })
	return policy
}

// getRepositoryLocation returns where data backups go, or "".
func (l *leader) getRepositoryLocation(policy adminapi.Policy) string {
	return cmp.Or(policy.BackupRepository, l.config.Settings.BackupRepository)
}

func (l *leader) openStore(policy adminapi.Policy) (*backup.Store, error) {
	return backup.OpenStore(l.getRepositoryLocation(policy), l.config.Settings, l.keys)
}

func (l *leader) listBackups(ctx context.Context, _ struct{}) (response adminapi.BackupsResponse, _ error) {
	store, err := l.openStore(l.getPolicy())
	if err == nil {
		response.Backups, err = store.ListBackups(ctx)
	}
	return response, preventRetry(err)
}

func (l *leader) locateBackup(ctx context.Context, id string) (backup.Located, error) {
	store, err := l.openStore(l.getPolicy())
	if err != nil {
		return backup.Located{}, err
	}
	located, err := store.LocateBackup(ctx, id)
	return located, preventRetry(err)
}

func (l *leader) getRepositoryAccess(context.Context, transport.Peer, struct{}) (backup.RepositoryAccess, error) {
	policy := l.getPolicy()
	access := backup.RepositoryAccess{Location: l.getRepositoryLocation(policy), BytesPerSecond: policy.BackupBytesPerSecond}
	if access.Location == "" {
		return access, fmt.Errorf("the backup repository: %w", wire.ErrNotFound)
	}
	return access, nil
}

func (l *leader) listBackupRecords(ctx context.Context, request backup.RecordsRequest) (backup.RecordPage, error) {
	store, err := l.openStore(l.getPolicy())
	if err != nil {
		return backup.RecordPage{}, err
	}
	page, err := store.ListRecords(ctx, request)
	return page, preventRetry(err)
}

// preventRetry keeps a gateway from taking a missing mount for the failure of this node.
func preventRetry(err error) error {
	if errors.Is(err, repository.ErrNotMounted) {
		return fmt.Errorf("%s: %w", err.Error(), wire.ErrConflict)
	}
	return err
}

func (l *leader) setRepository(ctx context.Context, request adminapi.BackupRepositoryRequest) (adminapi.Policy, error) {
	if request.StorageClass != nil {
		if request.Location+request.ForgottenLocation != "" {
			return l.getPolicy(), fmt.Errorf("storage_class excludes location and forgotten_location: %w", wire.ErrInvalid)
		}
		err := l.setStorageClass(ctx, *request.StorageClass)
		return l.getPolicy(), err
	}
	if request.ForgottenLocation != "" {
		if request.Location != "" {
			return l.getPolicy(), fmt.Errorf("location and forgotten_location exclude each other: %w", wire.ErrInvalid)
		}
		return l.getPolicy(), l.forgetRepository(ctx, request.ForgottenLocation)
	}
	var err error
	if length := len(request.Location); length == 0 || length > maxLocationBytes {
		err = fmt.Errorf("location has %d bytes, expected 1 to %d: %w", length, maxLocationBytes, wire.ErrInvalid)
	}
	if err == nil {
		err = l.checkArchiveExists(ctx)
	}
	if err == nil && !repository.IsDirectory(request.Location) {
		policy := l.getPolicy()
		policy.BackupRepository = request.Location
		err = l.checkStorageClass(ctx, policy)
	}
	if err == nil {
		err = backup.AdoptRepository(ctx, request.Location, l.config.Settings, l.keys)
	}
	if err == nil {
		change := command{SetRepository: request.Location}
		if current := l.getRepositoryLocation(l.getPolicy()); request.Location == current {
			change = command{Request: l.describeRequest(ctx, change.listSettings()...)} // It only refuses earlier requests.
		} else if current != "" && l.getClusterVersion() >= wire.ClusterVersion5 {
			change.FormerRepository = &formerRepository{Location: current}
		}
		_, err = l.propose(ctx, change)
	}
	return l.getPolicy(), err
}

func (l *leader) setStorageClass(ctx context.Context, storageClass string) error {
	policy := l.getPolicy()
	policy.BackupStorageClass = storageClass
	err := l.getClusterVersion().Require(wire.ClusterVersion5, "a storage class")
	if err == nil {
		err = l.checkStorageClass(ctx, policy)
	}
	if err == nil {
		_, err = l.propose(ctx, command{SetStorageClass: &storageClass})
	}
	return err
}

// checkStorageClass fails unless the repository of policy accepts its storage class.
func (l *leader) checkStorageClass(ctx context.Context, policy adminapi.Policy) error {
	if policy.BackupStorageClass == "" {
		return nil
	}
	store, err := l.openStore(policy)
	if err != nil {
		return err
	}
	return repository.CheckStorageClass(ctx, store.Files, policy.BackupStorageClass)
}

func (l *leader) checkArchiveExists(ctx context.Context) error {
	status, err := l.getKeyStatus(ctx)
	if err == nil && !status.Archive.Enabled {
		return fmt.Errorf("a backup is unreadable without its keys, and the cluster has no key archive; first restart each key node with --key-archive, and run `key-service confirm-archive`: %w", wire.ErrConflict)
	}
	return err
}
