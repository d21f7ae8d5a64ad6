package keyservice

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var errNoArchive = fmt.Errorf("the token names no backup repository, and --key-archive is not given: %w", wire.ErrInvalid)

// ErrUnsigned means that a recovery cannot authenticate the key archive.
var ErrUnsigned = fmt.Errorf("the seal store has recorded no signers of the key archive, as in a cluster of release 0.2.0, "+
	"so anybody who can write the repository may have changed the archive: %w", wire.ErrDenied)

// ConfirmArchive accepts the key archive's repository as this host sees it, even if
// it is empty or rolled back. It returns nil once the leader has written a new base
// there. If ctx ends first, the confirmation stays in effect.
func ConfirmArchive(ctx context.Context, settings wire.ClusterSettings) error {
	if settings.GetKeyArchive() == "" {
		return errNoArchive
	}
	target, err := openArchive(settings)
	if err == nil {
		err = target.Confirm(ctx)
	}
	for isPending := true; isPending && err == nil; {
		waitForEvent(ctx, retryDelay, nil)
		isPending, err = target.HasConfirmation(ctx)
	}
	return err
}

// ConfirmBackupDirectory marks the directory of GetSeparateBackupDirectory as the backup
// repository, if this host has it. It cannot distinguish an empty repository from a mount point.
func ConfirmBackupDirectory(ctx context.Context, settings wire.ClusterSettings) error {
	directory := GetSeparateBackupDirectory(settings)
	_, directoryError := os.Stat(directory)
	_, markerError := os.Stat(filepath.Join(directory, repository.GetMarkerName(settings.ClusterID)))
	if isUnmarked := directoryError == nil && errors.Is(markerError, fs.ErrNotExist); !isUnmarked {
		return nil
	}
	if err := writeBackupMarker(ctx, settings); err != nil {
		return fmt.Errorf("the key archive is complete, but the backup repository %s was not accepted: %w", directory, err)
	}
	return nil
}

// RecoveryConfig configures Recover on one key node's host.
type RecoveryConfig struct {
	Settings wire.ClusterSettings
	// SealStore is only read.
	SealStore *seal.Store
	// DataDirectory must not hold a replica.
	DataDirectory string
	// AllowsUnsigned and AllowsRollback accept the archive instead of ErrUnsigned and archive.ErrRolledBack.
	AllowsUnsigned, AllowsRollback bool
	archive.RestoreOptions
}

// Recovery describes the state that the key archive holds.
type Recovery struct {
	// Name is the member that the seal store belongs to.
	Name                string   `json:"name"`
	Members             []string `json:"members"`
	ShareThreshold      int      `json:"share_threshold"`
	Incarnation         uint64   `json:"incarnation"`
	Sequence            uint64   `json:"sequence"`
	Epoch               uint64   `json:"epoch"`
	UserCount           uint64   `json:"user_count"`
	ReceiptCount        uint64   `json:"receipt_count"`
	PendingErasureCount uint64   `json:"pending_erasure_count"`
	// UnusedFile names the first archive file that follows a missing one.
	UnusedFile string `json:"unused_file,omitempty"`
	// IsAuthenticated is false if the seal store has not yet learned who signs the
	// archive, as in a cluster of release 0.2.0.
	IsAuthenticated bool `json:"authenticated"`
	// IsUnconfirmed means that the key service found the repository rolled back.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// Recover rebuilds one key node's state from the key archive, and checks that its
// seal store opens its share of the archived root. Once Run has started on a
// majority of directories so prepared, they start the next incarnation. After an
// error the data directory is as before.
func Recover(ctx context.Context, config RecoveryConfig) (Recovery, error) {
	if config.Settings.GetKeyArchive() == "" {
		return Recovery{}, errNoArchive
	}
	if err := checkStoreCluster(config.SealStore, config.Settings.ClusterID); err != nil {
		return Recovery{}, err
	}
	if logs, _ := fs.Glob(os.DirFS(config.DataDirectory), replicaDirectoryPrefix+"*/"+logDirectoryName); len(logs) > 0 {
		return Recovery{}, fmt.Errorf("%s holds a replica, which may be newer than the key archive; "+
			"start the node, or move the directory away to recover: %w", config.DataDirectory, wire.ErrConflict)
	}
	config.Pin = config.SealStore.GetSignersPin()
	directory := generateDirectoryName()
	recovery, err := prepareDirectory(ctx, config, directory)
	if err != nil {
		return Recovery{}, errors.Join(err, os.RemoveAll(filepath.Join(config.DataDirectory, directory)))
	}
	return recovery, nil
}

func prepareDirectory(ctx context.Context, config RecoveryConfig, directory string) (Recovery, error) {
	restored, err := restoreDatabase(ctx, config, filepath.Join(config.DataDirectory, directory))
	if err != nil {
		return Recovery{}, err
	}
	view := restored.State.View()
	member, err := membership.CheckArchivedShare(view, config.SealStore)
	if err != nil && restored.UnusedFile != "" {
		err = fmt.Errorf("%w; the archive file before %s is missing", err, restored.UnusedFile)
	}
	if err != nil {
		return Recovery{}, err
	}
	if config.Pin == (seal.SignersPin{}) && !config.AllowsUnsigned {
		return Recovery{}, ErrUnsigned
	}
	if restored.IsUnconfirmed && !config.AllowsRollback {
		return Recovery{}, archive.ErrRolledBack
	}
	file, err := openRecordFile(config.DataDirectory, config.Settings, member.Signer.Name)
	if err != nil && !isRecordAbsent(err) {
		return Recovery{}, err
	}
	recovery := Recovery{
		Name:                member.Signer.Name,
		ShareThreshold:      view.Majority(),
		Incarnation:         view.Incarnation,
		Sequence:            view.Mark.Sequence,
		Epoch:               view.Epoch,
		UserCount:           view.UserCount,
		ReceiptCount:        view.ReceiptCount,
		PendingErasureCount: view.RequestCount - view.ReceiptCount,
		UnusedFile:          restored.UnusedFile,
		IsAuthenticated:     config.Pin != seal.SignersPin{},
		IsUnconfirmed:       restored.IsUnconfirmed,
	}
	for _, signer := range view.ListSigners() {
		recovery.Members = append(recovery.Members, signer.Name)
	}
	return recovery, file.Update(func(record *membership.NodeRecord) {
		*record = membership.NewRecoveredRecord(view, directory, config.SealStore)
	})
}

// restoreDatabase returns a state of which only the view remains usable.
func restoreDatabase(ctx context.Context, config RecoveryConfig, directory string) (archive.Restored, error) {
	source, err := openArchive(config.Settings)
	if err != nil {
		return archive.Restored{}, err
	}
	// A read of damaged data also returns the error that the callback receives.
	opened, err := database.Open(database.Config{
		ParentDirectory: directory, Logger: slog.Default(), OnCorruption: func(error) {},
		CachedUserCount: 1, // A drill shares its machine with a running key node.
	})
	if err != nil {
		return archive.Restored{}, err
	}
	defer opened.Close()
	restored, err := source.Restore(ctx, state.Config{Cluster: source.Cluster, Store: opened}, config.RestoreOptions)
	if err == nil {
		err = checkControllerState(ctx, config.Settings, restored.State)
	}
	if err != nil {
		return archive.Restored{}, err
	}
	return restored, opened.Flush(ctx)
}

// checkControllerState fails if the recovered controller would wait for the initial
// backup repository, which holds its state below wire.ClusterVersion3.
func checkControllerState(ctx context.Context, settings wire.ClusterSettings, restored *state.State) error {
	saved, err := restored.GetControllerState()
	if err != nil || saved.Document != nil || settings.BackupRepository == "" {
		return err
	}
	files, err := repository.OpenCluster(settings.BackupRepository, settings.ClusterID)
	if err == nil {
		_, err = files.List(ctx, repository.GetControllerDirectory(settings.ClusterID))
	}
	if err != nil {
		return fmt.Errorf("the key archive precedes release 0.4.0, so the recovery also needs the backup repository that was given to init: %w", err)
	}
	return nil
}
