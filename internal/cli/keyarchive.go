package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/node"
)

func addKeyArchiveFlag(flags *pflag.FlagSet, location *string) {
	flags.StringVar(location, "key-archive", "", "key: directory or s3:// URL of the key archive (default: the location that init was given)")
}

// overrideKeyArchive sets the archive's location, unless location is empty.
func overrideKeyArchive(settings *wire.ClusterSettings, location string) error {
	if location != "" && !filepath.IsAbs(location) && !strings.HasPrefix(location, "s3://") {
		return newUsageError("--key-archive %q is neither an absolute path nor an s3:// URL", location)
	}
	if err := repository.CheckNewLocation(location); err != nil {
		return newUsageError("--key-archive: %v", err)
	}
	settings.KeyArchive = cmp.Or(location, settings.KeyArchive)
	return nil
}

func newConfirmArchiveCommand() *cobra.Command {
	var tokenFile, location string
	var isConfirmed, acceptsBackupDirectory bool
	command := &cobra.Command{
		Use:   "confirm-archive --token-file FILE",
		Short: "Accept a new, emptied or rolled-back repository as the key archive",
		Long: `The key service relies on no repository that lacks files which it wrote, because the
cause may be a missing mount. If the old contents are gone for good, run this command
on a host that sees the right repository. The key leader then writes the whole archive
again, and erasures continue. The command returns when that is done. If the archive has
a location of its own, an empty backup directory is accepted only with --accept-backup-directory.`,
		Example: "  shredstore key-service confirm-archive --token-file key.token",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if tokenFile == "" {
				return newUsageError("--token-file is required")
			}
			token, err := node.ReadTokenFile(tokenFile)
			if err == nil {
				err = overrideKeyArchive(&token.Settings, location)
			}
			if err == nil && !isConfirmed {
				question := fmt.Sprintf("After the next erasure no other copy of the key archive will open. "+
					"Is %s mounted, and the repository that a recovery would read?", token.Settings.GetKeyArchive())
				if directory := keyservice.GetSeparateBackupDirectory(token.Settings); acceptsBackupDirectory && directory != "" {
					question += fmt.Sprintf(" If this host has the backup repository %s, is that mounted too?", directory)
				}
				err = confirmAction(command, question)
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), "Waiting for the key leader to write the archive. It must see the same repository as this host.")
			if err := keyservice.ConfirmArchive(command.Context(), token.Settings); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "The key archive is complete.")
			if acceptsBackupDirectory {
				return keyservice.ConfirmBackupDirectory(command.Context(), token.Settings)
			}
			return nil
		},
	}
	command.Flags().StringVar(&tokenFile, "token-file", "", "the key nodes' join token, which names the backup repository")
	addKeyArchiveFlag(command.Flags(), &location)
	command.Flags().BoolVar(&acceptsBackupDirectory, "accept-backup-directory", false, "also accept the backup directory that init was given; it must be mounted")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}
