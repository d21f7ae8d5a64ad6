package cli

import (
	"errors"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/devcluster"
)

func init() { registerCommand(newDevCommand) }

func newDevCommand() *cobra.Command {
	options := devcluster.Options{ContinuousBackupSeconds: backup.DefaultRoundSeconds}
	var basePort int
	var gatewayArguments []string
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: `Run a cluster on loopback in the foreground, one process for each node, with
production durability and TLS between nodes. An existing DIR is resumed.

Once the cluster serves requests, DIR/env holds the variables that clients need,
and DIR/cluster.json lists each node with the command that restarts it.

Seal stores are kept outside DIR, so that a copy of DIR cannot undo an erasure.`,
		Example: "  shredstore dev --dir ./cluster\n  . ./cluster/env && aws s3 mb s3://halina    # in another shell",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Directory == "" {
				return newUsageError("--dir is required")
			}
			if basePort < 1 || basePort > math.MaxUint16 {
				return newUsageError("--base-port %d is not a TCP port", basePort)
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.AllowsUnwipedKeys = !keymem.IsWipingActive()
			options.GetAddresses = devcluster.AssignConsecutivePorts(basePort)
			options.ExtraArguments = map[wire.Role][]string{wire.RoleGateway: gatewayArguments}
			return classifyInvalidAsUsage(devcluster.Run(command.Context(), options, command.ErrOrStderr()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for the cluster's data, logs and backups")
	flags.StringVar(&options.SealDirectory, "seal-dir", "", "directory for the seal stores (default: under ~/.local/state/shredstore)")
	flags.IntVar(&options.KeyNodeCount, "key-nodes", 0, "number of key nodes (default 5)")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "number of storage nodes (default 3)")
	flags.IntVar(&options.DiskCount, "disks", 0, "number of blob directories of each storage node (default 1)")
	flags.IntVar(&options.GatewayCount, "gateways", 0, "number of gateways (default 2)")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "start with this many partitions, spread over all storage nodes (default: automatic)")
	flags.IntVar(&basePort, "base-port", 9000, "first port; gateways serve S3 from here, and each node takes 2 more")
	flags.StringArrayVar(&gatewayArguments, "gateway-arg", nil, "argument for the serve command of each gateway, such as --chunk-cache-bytes=1; repeatable")
	flags.BoolVar(&options.HTTPS, "https", false, "serve S3 over TLS with a self-signed certificate")
	return command
}

// classifyInvalidAsUsage is for commands whose only input is the command line.
func classifyInvalidAsUsage(err error) error {
	if errors.Is(err, wire.ErrInvalid) {
		return newUsageError("%w", err)
	}
	return err
}
