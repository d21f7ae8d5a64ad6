package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/controller"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("key-service", "Recover the key service, and manage its archive", newRecoverCommand(), newConfirmArchiveCommand())
	})
}

type dialerKey struct{}

// WithDialer returns a context in which `key-service recover` reaches storage nodes through dial, as in a simulation.
func WithDialer(ctx context.Context, dial transport.DialFunc) context.Context {
	return context.WithValue(ctx, dialerKey{}, dial)
}

type recoverOptions struct {
	tokenFile     string
	keyArchive    string
	dataDirectory string
	sealStore     node.KeyOptions
	isCheck       bool
	config        keyservice.RecoveryConfig
	isJSON        bool
}

func newRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover --token-file FILE --seal-store TYPE (--data-dir DIR | --check)",
		Short: "Rebuild a key node's data directory from the key archive",
		Long: `Rebuild the key service after a majority of its data directories are lost.
Stop every key node, run this command on each key node's host, then start the key
nodes. It reads only that host's seal store, and changes neither the store nor the
archive. A majority of the key nodes must succeed; the others rejoin by themselves.
Keep the storage nodes running: their mirrors of the archive are read if they are newer.

With --check it is a drill that is safe beside a running key node: it rebuilds the
state in the temporary directory, checks this host's share, and deletes the state.`,
		Example: `  shredstore key-service recover --check --token-file key.token --seal-store tpm --tpm-device /dev/tpmrm0
  shredstore key-service recover --token-file key.token --data-dir /var/lib/shredstore/key \
    --seal-store file --seal-dir /var/lib/shredstore-seal`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.tokenFile, "token-file", "", "the key nodes' join token, which names the backup repository")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "the key node's data directory, which must hold no replica")
	flags.BoolVar(&options.isCheck, "check", false, "only check that this host could recover")
	flags.BoolVar(&options.config.AllowsGap, "allow-gap", false, "accept the loss of every change after a missing archive file")
	flags.BoolVar(&options.config.AllowsRollback, "allow-rollback", false, "accept a repository that was rolled back; newer changes may be lost")
	flags.BoolVar(&options.config.AllowsUnsigned, "allow-unsigned", false, "accept an archive whose signers this seal store does not know, as of release 0.2.0")
	flags.StringArrayVar(&options.config.Mirrors, "mirror", nil,
		"also read the archive's mirror at this storage node's `HOST:PORT`, or a copy of its directory "+mirrorapi.DirectoryName+" at an absolute path; repeatable")
	flags.BoolVar(&options.config.AllowsMissingMirrors, "storage-lost", false, "accept the loss of the users that only unreachable mirrors have")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	addKeyArchiveFlag(flags, &options.keyArchive)
	flags.AddFlagSet(newSealStoreFlags(&options.sealStore))
	return command
}

func (o *recoverOptions) run(command *cobra.Command) error {
	if o.tokenFile == "" || (o.dataDirectory == "" && !o.isCheck) {
		return newUsageError("--token-file is required, and so is --data-dir unless --check is given")
	}
	for _, location := range o.config.Mirrors {
		if _, _, err := net.SplitHostPort(location); err != nil && !filepath.IsAbs(location) {
			return newUsageError("--mirror %q is neither HOST:PORT nor an absolute path", location)
		}
	}
	if err := o.sealStore.Validate(); err != nil {
		return classifyInvalidAsUsage(err)
	}
	token, err := node.ReadTokenFile(o.tokenFile)
	if err == nil {
		err = overrideKeyArchive(&token.Settings, o.keyArchive)
	}
	if err != nil {
		return err
	}
	run := o.recoverDirectory
	if o.isCheck {
		run = o.checkRecovery
	}
	progress := console.NewProgressLine(command)
	credentials, err := token.NewCredentials("recovery")
	if err != nil {
		return err
	}
	dial, _ := command.Context().Value(dialerKey{}).(transport.DialFunc)
	o.config.Endpoint = transport.NewEndpoint(transport.Config{Credentials: credentials, Dial: dial})
	defer o.config.Endpoint.Close()
	o.config.Settings, o.config.IsDrill = token.Settings, o.isCheck
	o.config.ListStorageAddresses = controller.ListStorageAddresses
	o.config.ReportProgress = func(doneBytes, totalBytes int64) {
		progress.Update("Read %d of %d MiB of the key archive", doneBytes>>20, totalBytes>>20)
	}
	recovery, err := run(command, o.config)
	if progress.Clear(); err != nil {
		return addRecoveryAdvice(err)
	}
	if o.isJSON {
		return printJSON(command, recovery)
	}
	o.printRecovery(command, recovery)
	return nil
}

func addRecoveryAdvice(err error) error {
	switch {
	case errors.Is(err, archive.ErrGap):
		return fmt.Errorf("%w; put the file back, name a mirror with --mirror, or pass --allow-gap", err)
	case errors.Is(err, archive.ErrRolledBack):
		return fmt.Errorf("%w; mount the current repository, name a mirror with --mirror, or pass --allow-rollback", err)
	case errors.Is(err, keyservice.ErrMirrorsMissing):
		return fmt.Errorf("%w; pass --mirror for each copy of a storage node's %s directory or, if those are gone for good, --storage-lost",
			err, mirrorapi.DirectoryName)
	case errors.Is(err, keyservice.ErrForked):
		return fmt.Errorf("%w; mount the repository that was in use since then or, to give up the mirror's changes, pass --storage-lost", err)
	case errors.Is(err, keyservice.ErrUnsigned):
		return fmt.Errorf("%w; if you trust the repository, pass --allow-unsigned", err)
	case errors.Is(err, wire.ErrUnavailable) || errors.Is(err, wire.ErrCorrupt):
		return fmt.Errorf("%w; --mirror reads a storage node's copy of the archive", err)
	}
	return err
}

func (o *recoverOptions) recoverDirectory(command *cobra.Command, config keyservice.RecoveryConfig) (keyservice.Recovery, error) {
	lock, err := node.LockDirectory(o.dataDirectory)
	if err != nil {
		return keyservice.Recovery{}, err
	}
	defer lock.Close()
	config.DataDirectory = o.dataDirectory
	return o.recoverWithSealStore(command, config)
}

func (o *recoverOptions) checkRecovery(command *cobra.Command, config keyservice.RecoveryConfig) (recovery keyservice.Recovery, err error) {
	if config.DataDirectory, err = os.MkdirTemp("", "shredstore-recovery-check-"); err != nil {
		return recovery, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.DataDirectory)) }()
	// A running cluster may rotate the seal key or replace the base during an attempt.
	const attemptCount = 3
	for range attemptCount {
		if recovery, err = o.recoverWithSealStore(command, config); !errors.Is(err, wire.ErrNotFound) {
			break
		}
	}
	return recovery, err
}

func (o *recoverOptions) recoverWithSealStore(command *cobra.Command, config keyservice.RecoveryConfig) (_ keyservice.Recovery, err error) {
	if config.SealStore, err = o.sealStore.OpenSealStoreReadOnly(); err != nil {
		return keyservice.Recovery{}, err
	}
	defer config.SealStore.Close()
	return keyservice.Recover(command.Context(), config)
}

func (o *recoverOptions) printRecovery(command *cobra.Command, recovery keyservice.Recovery) {
	output := command.OutOrStdout()
	fmt.Fprintf(output, "The key archive ends at epoch %d: %d users, %d receipts, %d pending erasures.\n",
		recovery.Epoch, recovery.UserCount, recovery.ReceiptCount, recovery.PendingErasureCount)
	if recovery.Mirror != "" {
		fmt.Fprintf(output, "It was read from the mirror at %s.\n", recovery.Mirror)
	}
	if recovery.LacksMirrors {
		fmt.Fprintln(output, "Warning: too few mirrors were read, so users that the repository lacks may be lost.")
	}
	if recovery.NeedsMirrorComparison && !o.isCheck {
		fmt.Fprintln(output, "Too few mirrors were read to show that this repository is current. The key service will serve gateways once it has read them, "+
			"so start the storage nodes. If they are lost, repeat this command with --storage-lost on an empty data directory.")
	}
	if recovery.UnusedFile != "" {
		fmt.Fprintf(output, "Warning: an archive file before %s is missing or damaged, so later changes are lost.\n", recovery.UnusedFile)
	}
	if !recovery.IsAuthenticated {
		fmt.Fprintln(output, "Warning: this seal store predates signed archives, so it cannot tell who wrote this one.")
	}
	if recovery.IsUnconfirmed {
		fmt.Fprintln(output, "Warning: the key service found this repository rolled back. Check that no newer one exists.")
	}
	if recovery.ForkedMirror != "" {
		fmt.Fprintf(output, "Warning: the mirror at %s continues a rollback, or a recovery from an outdated archive. Its changes since then are lost.\n", recovery.ForkedMirror)
	}
	if recovery.NeedsAdoption {
		fmt.Fprintln(output, "No partition will run until you run `shredstore partition adopt`, once all storage nodes run.")
	}
	fmt.Fprintf(output, "The seal store of %s opens its share. Recovery needs %d of %s.\n",
		recovery.Name, recovery.ShareThreshold, strings.Join(recovery.Members, ", "))
	if !o.isCheck {
		fmt.Fprintf(output, "%s is ready. Run this command for the other key nodes, then start them all.\n", o.dataDirectory)
	}
}
