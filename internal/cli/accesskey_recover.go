package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/node"
)

type adminRecoveryOptions struct {
	config           node.Config
	tokenFile        string
	accessKeyID      string
	gatewayTokenFile string
	isJSON           bool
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
	flags.StringVar(&options.gatewayTokenFile, "gateway-token-out", "", "on the first host: also write a token that admits one gateway to this new `FILE`")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	flags.AddFlagSet(newSealStoreFlags(&options.config.Key))
	return command
}

func (o *adminRecoveryOptions) run(command *cobra.Command) (err error) {
	if o.config.Name == "" || o.tokenFile == "" || (command.Flags().Changed("approve") && o.accessKeyID == "") {
		return newUsageError("--name and --token-file are required, and --approve needs an access key ID")
	}
	if _, err := os.Lstat(o.gatewayTokenFile); o.gatewayTokenFile != "" && (err == nil || o.accessKeyID != "") {
		return newUsageError("--gateway-token-out must name a new file, and does not go with --approve")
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
	key, gatewayToken := keyapi.AdminKeyRequest{AccessKeyID: o.accessKeyID}, pki.GenerateToken(wire.RoleGateway)
	if key.AccessKeyID == "" {
		key.Secret = wire.GenerateAccessKey(0).Secret
		key.AccessKeyID = wire.DeriveAccessKeyID(keyapi.RecoveredKeyPrefix, key.Secret)
	}
	if o.gatewayTokenFile != "" {
		key.GatewayToken = gatewayToken.NewRecord("").PublicKey
	}
	approval, authorities, err := node.ApproveAdminKey(command.Context(), o.config, store, key)
	if err != nil && !wire.IsFinalOutcome(err) {
		return fmt.Errorf("no final answer arrived, so this node's approval of access key %s may be in force: %w", key.AccessKeyID, err)
	}
	if err == nil && o.gatewayTokenFile != "" {
		gatewayToken.Settings, gatewayToken.AuthorityCertificate, gatewayToken.Authorities = o.config.Token.Settings, authorities[0], authorities
		err = node.WriteTokenFile(o.gatewayTokenFile, gatewayToken)
	}
	if err != nil {
		return err
	}
	return o.printApproval(command, key, approval)
}

func (o *adminRecoveryOptions) printApproval(command *cobra.Command, key keyapi.AdminKeyRequest, approval keyapi.AdminKeyApproval) (err error) {
	if o.isJSON {
		return printJSON(command, struct {
			keyapi.AdminKeyApproval
			Secret string `json:"secret,omitempty"`
		}{approval, key.Secret})
	}
	nextStep := "It is valid now."
	if !approval.IsActive {
		nextStep = "On another key node's host, run this command with --approve " + key.AccessKeyID
	}
	fmt.Fprintf(command.ErrOrStderr(), "Access key %s has %d of %d approvals (%s). %s\n",
		key.AccessKeyID, len(approval.Approvers), approval.RequiredCount, strings.Join(approval.Approvers, ", "), nextStep)
	if key.Secret != "" {
		_, err = command.OutOrStdout().Write(node.FormatAccessKey(key.AccessKeyID, key.Secret, o.config.Token.Settings.Region))
	}
	return err
}
