package cli

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("access-key", "Manage access keys",
			newAccessKeyCreateCommand(), newAccessKeyListCommand(), newAccessKeyRevokeCommand(), newAccessKeyRecoverCommand())
	})
}

func newAccessKeyCreateCommand() *cobra.Command {
	request := client.CreateAccessKeyRequest{DailyErasureQuota: new(uint64)}
	var isJSON bool
	command := &cobra.Command{
		Use:   "create --permissions LIST",
		Short: "Create an access key and print its secret once",
		Example: `  shredstore access-key create --permissions read,write --description "notes app"
  shredstore access-key create --permissions erase --daily-erasure-quota 2000000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := wire.ParsePermissions(request.Permissions); err != nil || len(request.Permissions) == 0 {
				return newUsageError("--permissions is %q; expected one or more of %s", strings.Join(request.Permissions, ","), wire.AllPermissions)
			}
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			key, err := cluster.CreateAccessKey(command.Context(), request)
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, key)
			}
			fmt.Fprintln(command.ErrOrStderr(), "Save the secret now; it cannot be shown again.")
			fmt.Fprintf(command.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", key.ID, key.Secret)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&request.Permissions, "permissions", nil, "comma-separated `LIST` of "+wire.AllPermissions.String()+"; none implies another")
	flags.StringVar(&request.Description, "description", "", "`TEXT` shown by access-key list")
	console.AllowEmptyValue(command, "description")
	flags.Uint64Var(request.DailyErasureQuota, "daily-erasure-quota", wire.DefaultDailyErasureQuota, "new erasures allowed per day; 0 means no quota")
	flags.BoolVar(&isJSON, "json", false, "print the key as JSON")
	return command
}

func newAccessKeyListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the valid access keys",
		Example: "  shredstore access-key list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			keys, err := cluster.ListAccessKeys(command.Context())
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, client.AccessKeysResponse{AccessKeys: keys})
			}
			return printAccessKeys(command, keys)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the keys as JSON")
	return command
}

func printAccessKeys(command *cobra.Command, keys []client.AccessKey) error {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tPERMISSIONS\tERASURES PER DAY\tDESCRIPTION")
	for _, key := range keys {
		quota := "unlimited"
		if key.DailyErasureQuota > 0 {
			quota = strconv.FormatUint(key.DailyErasureQuota, 10)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%q\n", key.ID, strings.Join(key.Permissions, ","), quota, key.Description)
	}
	return table.Flush()
}
