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
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// drillCacheDivisor limits a drill to an eighth of the memory, since it shares its machine with a running key node.
const drillCacheDivisor = 4

var errNoArchive = fmt.Errorf("the token names no backup repository, and --key-archive is not given: %w", wire.ErrInvalid)

// ErrUnsigned means that a recovery cannot authenticate the key archive.
var ErrUnsigned = fmt.Errorf("the seal store has recorded no signers of the key archive, as in a cluster of release 0.2.0, "+
	"so anybody who can write the repository may have changed the archive: %w", wire.ErrDenied)

// ConfirmArchive accepts the key archive's repository as this host sees it, even if
// it is empty or rolled back. It returns nil once the leader has written a new base
// there. If ctx ends first, the confirmation stays in effect. It fails with wire.ErrConflict if a mirror is newer than the state.
func ConfirmArchive(ctx context.Context, settings wire.ClusterSettings) error {
	if settings.GetKeyArchive() == "" {
		return errNoArchive
	}
	target, err := openArchive(settings)
	if err == nil {
		err = target.Confirm(ctx)
	}
	var refusal string
	for isPending := true; isPending && err == nil; {
		waitForEvent(ctx, retryDelay, nil)
		isPending, refusal, err = target.ReadConfirmation(ctx)
	}
	if refusal != "" {
		return fmt.Errorf("the key leader did not accept the repository, because %s: %w", refusal, wire.ErrConflict)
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
	// Endpoint, which needs no certificate, reaches the archive's mirrors. It may be nil.
	Endpoint *transport.Endpoint
	// Mirrors are addresses of storage nodes, and paths of their mirrors, besides those that the archive names.
	// With one, the repository may be unusable.
	Mirrors []string
	// ListStorageAddresses, if set, reads the controller's archived document. Those nodes are
	// asked for a mirror if the named ones do not suffice, since they may have replaced them.
	ListStorageAddresses func(document []byte) []string
	// AllowsMissingMirrors accepts the newest archive that was read instead of ErrMirrorsMissing, and the repository instead of ErrForked.
	AllowsMissingMirrors bool
	// IsDrill means that the key service may be running, and that the repository must open by itself unless Mirrors is set.
	IsDrill bool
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
	// Mirror names the mirror that the state was read from, if not from the repository.
	Mirror string `json:"mirror,omitempty"`
	// LacksMirrors means that the recovery needed AllowsMissingMirrors.
	LacksMirrors bool `json:"lacks_mirrors,omitempty"`
	// NeedsMirrorComparison means that too few mirrors were read, so the key service compares them before it serves users.
	NeedsMirrorComparison bool `json:"needs_mirror_comparison,omitempty"`
	// NeedsAdoption means that the state may lack a restore or recovery of a partition.
	NeedsAdoption bool `json:"needs_adoption,omitempty"`
	// ForkedMirror names a mirror of a rollback or of a recovery from an outdated archive, whose changes are given up.
	ForkedMirror string `json:"forked_mirror,omitempty"`
}

// Recover rebuilds one key node's state from the key archive or a newer mirror, and checks that its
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
	search := &archiveSearch{RecoveryConfig: config}
	recovery, err := prepareDirectory(ctx, search)
	if err != nil {
		return Recovery{}, errors.Join(err, search.newest.removeDirectory(config))
	}
	return recovery, nil
}

// checkRestored returns the member that the seal store belongs to, if it can recover from restored.
func (c *RecoveryConfig) checkRestored(restored archive.Restored) (*state.Member, error) {
	member, err := membership.CheckArchivedShare(restored.State.View(), c.SealStore)
	switch {
	case err != nil && restored.UnusedFile != "":
		return nil, fmt.Errorf("%w; the archive file before %s is missing", err, restored.UnusedFile)
	case err != nil:
		return nil, err
	case c.Pin == (seal.SignersPin{}) && !c.AllowsUnsigned:
		return nil, ErrUnsigned
	}
	return member, nil
}

func prepareDirectory(ctx context.Context, search *archiveSearch) (Recovery, error) {
	if err := search.findNewest(ctx); err != nil {
		return Recovery{}, err
	}
	config, restored, directory := search.RecoveryConfig, search.newest.Restored, search.newest.directory
	view := restored.State.View()
	member, err := config.checkRestored(restored)
	if err != nil {
		return Recovery{}, search.appendProblems(err)
	}
	mirrorsErr := search.checkMirrorMajority()
	if mirrorsErr != nil && !config.AllowsMissingMirrors {
		return Recovery{}, search.appendProblems(mirrorsErr)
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
		Mirror:              search.newest.mirror,
		LacksMirrors:        mirrorsErr != nil,
		// A rollback within one epoch, or the loss of the last files, cannot be detected, so the flags decide.
		NeedsAdoption: config.AllowsGap || config.AllowsRollback || (mirrorsErr != nil && !search.isRepositoryEndKnown()),
	}
	recovery.NeedsMirrorComparison = search.needsMirrorComparison()
	if search.fork != nil {
		recovery.ForkedMirror = search.fork.location
	}
	for _, signer := range view.ListSigners() {
		recovery.Members = append(recovery.Members, signer.Name)
	}
	return recovery, file.Update(func(record *membership.NodeRecord) {
		*record = membership.NewRecoveredRecord(view, directory, config.SealStore)
		record.Origin.MayLackChanges = recovery.NeedsAdoption
		record.Origin.IsUnverified = recovery.NeedsMirrorComparison
	})
}

// restoreDatabase returns a state of which only the view remains usable. repositoryView may be nil.
func restoreDatabase(ctx context.Context, config RecoveryConfig, source *archive.Archive, directory string, repositoryView *state.View,
) (restored restoredCopy, _ error) {
	cachedUserCount := database.GetDefaultCachedUserCount()
	if config.IsDrill {
		cachedUserCount /= drillCacheDivisor
	}
	// A read of damaged data also returns the error that the callback receives.
	opened, err := database.Open(database.Config{
		ParentDirectory: directory, Logger: slog.Default(), OnCorruption: func(error) {}, CachedUserCount: cachedUserCount,
	})
	if err != nil {
		return restored, err
	}
	defer opened.Close()
	restored.Restored, err = source.Restore(ctx, state.Config{Cluster: source.Cluster, Store: opened}, config.RestoreOptions)
	if err == nil {
		restored.controller, err = restored.State.GetControllerState()
	}
	if err == nil && repositoryView != nil {
		restored.hasDiverged, err = hasDivergedFrom(restored.State, repositoryView)
	}
	if err == nil && restored.controller.Document == nil {
		err = checkControllerState(ctx, config.Settings)
	}
	if err != nil {
		return restored, err
	}
	return restored, opened.Flush(ctx)
}

// hasDivergedFrom reports whether restored has other commands than the history of view, as after a rollback of every key node.
func hasDivergedFrom(restored *state.State, view *state.View) (bool, error) {
	mark, isKnown, err := restored.GetMark(view.Mark.Sequence)
	return restored.View().Incarnation == view.Incarnation && isKnown && mark != view.Mark, err
}

// checkControllerState fails if a recovered controller without an archived state would wait for the initial
// backup repository, which holds its state below wire.ClusterVersion3.
func checkControllerState(ctx context.Context, settings wire.ClusterSettings) error {
	if settings.BackupRepository == "" {
		return nil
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
