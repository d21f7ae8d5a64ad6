package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/node"
)

// confirmCopiedArchive makes the running cluster rely on its repository if that was copied as a part of
// the cluster's directory. A repository that was replaced on its own still needs an operator's confirmation.
func (l *Layout) confirmCopiedArchive(ctx context.Context, output io.Writer) error {
	// That file is written once, so only a copy has both another inode and another change time. chmod changes the latter.
	var status unix.Stat_t
	if err := unix.Stat(l.getSealRecordPath(), &status); err != nil {
		return fmt.Errorf("stat %s: %w", l.getSealRecordPath(), err)
	}
	fingerprint, recordPath := fmt.Sprintln(status.Ino, status.Ctim.Nano()), filepath.Join(l.getTokenDirectory(), "directory-fingerprint")
	recorded, err := os.ReadFile(recordPath)
	if string(recorded) == fingerprint || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	var inode uint64
	var changeTime int64
	if _, err := fmt.Sscan(string(recorded), &inode, &changeTime); err == nil && inode != status.Ino && changeTime != status.Ctim.Nano() {
		if err := l.confirmMarkedArchive(ctx, output); err != nil {
			return fmt.Errorf("confirm the key archive in %s: %w", l.BackupRepository, err)
		}
	}
	return node.WritePrivateFile(recordPath, []byte(fingerprint))
}

// confirmMarkedArchive skips a symbolic link, and a directory without the cluster's marker, such as an empty mount point.
func (l *Layout) confirmMarkedArchive(ctx context.Context, output io.Writer) error {
	token, err := node.ReadTokenFile(node.GetTokenPath(l.getTokenDirectory(), wire.RoleKey))
	if err != nil {
		return err
	}
	info, directoryError := os.Lstat(l.BackupRepository)
	_, markerError := os.Stat(filepath.Join(l.BackupRepository, repository.GetMarkerName(token.Settings.ClusterID)))
	if isMarked := directoryError == nil && info.IsDir() && markerError == nil; !isMarked {
		return nil
	}
	fmt.Fprintf(output, "%s is a copy, so its key archive is confirmed.\n", l.Directory)
	return keyservice.ConfirmArchive(ctx, token.Settings)
}
