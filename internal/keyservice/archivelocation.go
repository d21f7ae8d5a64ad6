package keyservice

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

var errNoLocation = errors.New("the cluster has a key archive, but this node was started without --key-archive")

func openArchive(settings wire.ClusterSettings) (*archive.Archive, error) {
	opened, err := repository.OpenKeyArchive(settings.GetKeyArchive(), settings.ClusterID)
	return &archive.Archive{Repository: opened, Cluster: settings.ClusterID}, err
}

// markBackupRepository marks the backup directory of a new cluster whose archive is elsewhere.
func (a *archiver) markBackupRepository(ctx context.Context) error {
	if GetSeparateBackupDirectory(a.term.Settings) == "" || a.hadArchive || a.term.state.View().Archive.Sequence != 0 {
		return nil
	}
	return writeBackupMarker(ctx, a.term.Settings)
}

// GetSeparateBackupDirectory returns the backup repository of settings if it is a directory that does not hold the key archive.
func GetSeparateBackupDirectory(settings wire.ClusterSettings) string {
	if settings.BackupRepository == settings.GetKeyArchive() || !repository.IsDirectory(settings.BackupRepository) {
		return ""
	}
	return settings.BackupRepository
}

func writeBackupMarker(ctx context.Context, settings wire.ClusterSettings) error {
	files, err := repository.OpenCluster(settings.BackupRepository, settings.ClusterID)
	if err != nil {
		return err
	}
	return repository.WriteMarker(ctx, files, settings.ClusterID)
}

// pinSigners makes a recovery with store refuse an archive that the members of view did not sign.
func pinSigners(store *seal.Store, view *state.View) error {
	pin := seal.NewSignersPin(view.Archive.SignersHash)
	if pin == (seal.SignersPin{}) || pin == store.GetSignersPin() {
		return nil
	}
	return store.PinSigners(pin)
}

// pinInitialSigners spares a new cluster the wait for its first base, before which a recovery would call
// the archive unsigned. A cluster that has always signed its files can have no others.
func (o *storeOwner) pinInitialSigners(view *state.View) error {
	hasAlwaysSigned := o.archive != nil && o.Settings.InitialVersion >= wire.ClusterVersion2
	if !hasAlwaysSigned || view.Incarnation == 0 || view.Archive.SignersHash != (receipt.Hash{}) || o.store.GetSignersPin() != (seal.SignersPin{}) {
		return nil
	}
	return o.store.PinSigners(seal.NewSignersPin(view.InitialSigners.Hash()))
}
