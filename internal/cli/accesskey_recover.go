package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

type adminRecoveryOptions struct {
	config      node.Config
	tokenFile   string
	accessKeyID string
	isJSON      bool
}

func newAccessKeyRecoverCommand() *cobra.Command {
	var options adminRecoveryOptions
	command := &cobra.Command{
		Use:   "recover --name NAME --token-file FILE --seal-store TYPE [--approve ACCESS_KEY_ID]",
		Short: "Issue a new admin key from the hosts of a majority of key nodes",
		Long: `Regain the admin permission without an access key. Run this on one key node's host, which
prints a new key. It becomes valid once a majority of the key nodes' hosts, counting that one,
have approved it with --approve. The others never see its secret. The nodes keep running.`,
		Example: `  shredstore access-key recover --name key-1 --token-file key.token --seal-store tpm --tpm-device /dev/tpmrm0 > admin.env
  shredstore access-key recover --name key-2 --token-file key.token --seal-store tpm --tpm-device /dev/tpmrm0 \
    --approve SR4ZJ7QW2M5XKD3TRB6N`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.config.Name, "name", "", "name of this host's key node")
	flags.StringVar(&options.tokenFile, "token-file", "", "the key node's token, which may have expired; it names the cluster")
	flags.StringSliceVar(&options.config.JoinAddresses, "join", nil, "addresses of key nodes, besides those in the token")
	flags.StringVar(&options.accessKeyID, "approve", "", "approve the key that another host has printed")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	flags.AddFlagSet(newSealStoreFlags(&options.config.Key))
	return command
}

func (o *adminRecoveryOptions) run(command *cobra.Command) (err error) {
	if o.config.Name == "" || o.tokenFile == "" || (command.Flags().Changed("approve") && o.accessKeyID == "") {
		return newUsageError("--name and --token-file are required, and --approve needs an access key ID")
	}
	if err := o.config.Key.Validate(); err != nil {
		return classifyInvalidAsUsage(err)
	}
	if o.config.Token, err = node.ReadTokenFile(o.tokenFile); err != nil {
		return err
	}
	store, err := o.config.Key.OpenSealStoreReadOnly()
	if err != nil {
		return err
	}
	defer store.Close()
	key := wire.AccessKey{ID: o.accessKeyID}
	if key.ID == "" {
		key.Secret = wire.GenerateAccessKey(0).Secret
		key.ID = wire.DeriveAccessKeyID(keyapi.RecoveredKeyPrefix, key.Secret)
	}
	approval, err := node.ApproveAdminKey(command.Context(), o.config, store, key)
	if err != nil {
		return err
	}
	if o.isJSON {
		return printJSON(command, struct {
			keyapi.AdminKeyApproval
			Secret string `json:"secret,omitempty"`
		}{approval, key.Secret})
	}
	nextStep := "It is valid now."
	if !approval.IsActive {
		nextStep = "On another key node's host, run this command with --approve " + key.ID
	}
	fmt.Fprintf(command.ErrOrStderr(), "Access key %s has %d of %d approvals (%s). %s\n",
		key.ID, len(approval.Approvers), approval.RequiredCount, strings.Join(approval.Approvers, ", "), nextStep)
	if key.Secret != "" {
		_, err = command.OutOrStdout().Write(node.FormatAccessKey(key.ID, key.Secret, o.config.Token.Settings.Region))
	}
	return err
}
