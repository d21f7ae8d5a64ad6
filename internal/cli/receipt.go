package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/cli/offline"
	"github.com/harbornote/shredstore/receipt"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("receipt", "Fetch, verify and reconcile erasure receipts",
			newReceiptGetCommand(), offline.NewVerifyCommand(), newReceiptTrustCommand(),
			newReceiptExportCommand(), offline.NewReconcileCommand())
	})
}

func newReceiptGetCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:     "get ID",
		Short:   "Print the receipt of an erased user as JSON",
		Example: "  shredstore receipt get halina > halina.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			userID := arguments[0]
			if err := client.ValidateUserID(userID); err != nil {
				return newUsageError("%.80q: %w", userID, err)
			}
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			status, err := cluster.GetErasure(command.Context(), userID, wait)
			if err != nil {
				return fmt.Errorf("get the erasure of %q: %w", userID, err)
			}
			if !status.State.HasStarted() {
				return fmt.Errorf("the erasure of %q is %s, so it has no receipt; see `shredstore erasure list %s`", userID, status.State, userID)
			} else if status.State != client.ErasureComplete {
				return fmt.Errorf("the erasure of %q is still pending after %s; `shredstore status` shows what blocks it", userID, wait)
			}
			encoded, err := json.MarshalIndent(adminapi.EscapeReceipt(status.Receipt), "", "  ")
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), string(encoded))
			}
			return err
		},
	}
	command.Flags().DurationVar(&wait, "wait", 10*time.Second, "how long to wait if the erasure is pending")
	command.Flags().Bool("json", false, "no effect: the output is always JSON")
	return command
}

func newReceiptTrustCommand() *cobra.Command {
	var requiresTPM bool
	command := &cobra.Command{
		Use:   "trust",
		Short: "Print the cluster's trust file",
		Long: "Print the trust file, which names the key nodes that created the cluster and verifies all of its receipts.\n" +
			"Save it when the cluster is created, and give that copy to auditors.",
		Example: "  shredstore receipt trust > trust.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			data, err := cluster.GetTrust(command.Context())
			if err != nil {
				return err
			}
			trust, err := receipt.ParseTrust(data)
			if err != nil {
				return err
			}
			trust.RequireTPM = requiresTPM
			fmt.Fprintln(command.ErrOrStderr(), "Trust file fingerprint:", trust.ComputeFingerprint())
			return printJSON(command, trust)
		},
	}
	command.Flags().BoolVar(&requiresTPM, "require-tpm", false, "make the file accept a receipt only if majorities of TPM seal stores cosigned it and every earlier change of members")
	command.Flags().Bool("json", false, "no effect: the output is always JSON")
	return command
}
