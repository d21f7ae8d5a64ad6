package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/node"
)

const noBackupRepository = "none"

func init() { registerCommand(newInitCommand) }

type initOptions struct {
	directory string
	keyNodes  []string
	settings  wire.ClusterSettings
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init --dir DIR --key-nodes NODE,... --backup-repository LOCATION",
		Short: "Create a cluster's join tokens and first access key",
		Long: `Create the trust material of a new cluster in DIR: one join token for each role,
and admin.env with the first access key. Then run 'shredstore serve' on each host.`,
		Example: `  shredstore init --dir ./secrets --storage-nodes 6 --backup-repository /mnt/backups \
    --key-nodes key-1=a.example:7000,key-2=b.example:7000,key-3=c.example:7000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags, settings := command.Flags(), &options.settings
	flags.StringVar(&options.directory, "dir", "", "new or empty directory for the tokens")
	flags.StringSliceVar(&options.keyNodes, "key-nodes", nil, "the key nodes, five in production, each as [NAME=]HOST:PORT")
	flags.IntVar(&settings.InitialStorageNodes, "storage-nodes", 3, "number of storage nodes to wait for before placing partitions")
	flags.IntVar(&settings.PartitionCount, "partitions", 0, "start with this many partitions, spread over all storage nodes (default: automatic)")
	flags.StringVar(&settings.Region, "region", node.DefaultRegion, "region name that gateways report")
	flags.StringVar(&settings.BackupRepository, "backup-repository", "",
		"for backups and the key archive: a directory that all nodes share, s3://BUCKET/PREFIX?endpoint=URL, or none")
	flags.StringVar(&settings.KeyArchive, "key-archive", "", "for the key archive instead: a location that only key nodes can write")
	flags.BoolVar(&settings.Versioning, "versioning", false, "start every bucket with versioning enabled")
	flags.IntVar(&settings.NoncurrentVersionDays, "noncurrent-version-days", 0, "expire noncurrent versions after this many days (default: keep)")
	return command
}

func (o *initOptions) run(command *cobra.Command) error {
	settings, err := o.completeSettings()
	if err != nil {
		return err
	}
	if err := checkTokenDirectory(o.directory); err != nil {
		return err
	}
	accessKey, storedKey := wire.GenerateSplitAccessKey(wire.PermissionAdmin | wire.PermissionAudit)
	storedKey.Description = "init"
	tokens, err := node.CreateCluster(settings, storedKey, time.Now().UTC().Add(node.BootstrapTokenLifetime).Truncate(time.Second))
	if err != nil {
		return classifyInvalidAsUsage(err)
	}
	keyToken := tokens[wire.RoleKey]
	if err := repository.WriteCreationPermit(command.Context(), settings.GetKeyArchive(), keyToken.Settings.ClusterID); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: key nodes will need a writable --start-marker, because this host cannot %v\n", err)
	}
	keyToken.HasCreationPermit = repository.HasCreationPermit(settings.GetKeyArchive(), keyToken.Settings.ClusterID)
	tokens[wire.RoleKey] = keyToken
	if err := tokens.WriteFiles(o.directory); err != nil {
		return err
	}
	environment := node.FormatAccessKey(accessKey.ID, accessKey.Secret, settings.Region)
	if err := node.WritePrivateFile(filepath.Join(o.directory, node.AdminFileName), environment); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), `Created cluster %s in %s. Keep these files secret:
  key.token      for key nodes only; start them within 7 days
  storage.token  for storage nodes
  gateway.token  for gateways
  admin.env      an access key with the admin and audit permissions
Next, run 'shredstore serve' on each host, and save 'shredstore receipt trust'.
`, tokens[wire.RoleKey].Settings.ClusterID, o.directory)
	return nil
}

func checkTokenDirectory(directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 { // a write reports any other problem
		return fmt.Errorf("directory %s is not empty; a cluster's tokens are never overwritten", directory)
	}
	return nil
}

func (o *initOptions) completeSettings() (wire.ClusterSettings, error) {
	settings := o.settings
	switch repository := settings.BackupRepository; {
	case o.directory == "" || len(o.keyNodes) == 0:
		return settings, newUsageError("--dir and --key-nodes are required")
	case repository == "":
		return settings, newUsageError("--backup-repository is required; %q runs without backups", noBackupRepository)
	case repository == noBackupRepository:
		settings.BackupRepository = ""
	case !filepath.IsAbs(repository) && !strings.HasPrefix(repository, "s3://"):
		return settings, newUsageError("--backup-repository %q is neither an absolute path nor an s3:// URL", repository)
	}
	if err := repository.CheckNewLocation(settings.BackupRepository); err != nil {
		return settings, newUsageError("--backup-repository: %v", err)
	}
	settings.ContinuousBackupSeconds = backup.DefaultRoundSeconds // It also applies to a repository that is added later.
	node.ChoosePartitions(&settings)
	for _, keyNode := range o.keyNodes {
		name, address, hasName := strings.Cut(strings.TrimSpace(keyNode), "=")
		if !hasName {
			address = name
		}
		settings.KeyNodes = append(settings.KeyNodes, wire.NamedAddress{Name: name, Address: address})
	}
	return settings, overrideKeyArchive(&settings, settings.KeyArchive)
}
