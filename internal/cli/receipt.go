package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/receipt"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("receipt", "Fetch, verify and reconcile erasure receipts",
			newReceiptGetCommand(), newReceiptVerifyCommand(), newReceiptTrustCommand(),
			newReceiptExportCommand(), newReceiptReconcileCommand())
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
			return printJSON(command, status.Receipt)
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
			return printJSON(command, trust)
		},
	}
	command.Flags().BoolVar(&requiresTPM, "require-tpm", false, "make the file accept a receipt only if majorities of TPM seal stores cosigned it and every earlier change of members")
	command.Flags().Bool("json", false, "no effect: the output is always JSON")
	return command
}

// readDocument reads a small file, or standard input for "-". It stops after the
// size at which package receipt refuses a document.
func readDocument(command *cobra.Command, path string) ([]byte, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	return io.ReadAll(io.LimitReader(input, receipt.MaxDocumentBytes+1))
}

// trustFlag is the flag of a command that verifies against a trust file.
type trustFlag struct{ path string }

func (f *trustFlag) register(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "trust", "", "trust `FILE` of the cluster (default $SHREDSTORE_TRUST)")
}

func (f *trustFlag) read(command *cobra.Command) (*receipt.Trust, error) {
	path := cmp.Or(f.path, os.Getenv("SHREDSTORE_TRUST"))
	if path == "" {
		return nil, newUsageError("no trust file: pass --trust or set SHREDSTORE_TRUST")
	}
	return parseDocument(command, path, receipt.ParseTrust)
}

// parseDocument reads path and names it in an error from parse.
func parseDocument[T any](command *cobra.Command, path string, parse func([]byte) (T, error)) (parsed T, err error) {
	data, err := readDocument(command, path)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(data); err != nil {
		err = fmt.Errorf("%s is not valid: %w", path, err)
	}
	return parsed, err
}

func newReceiptVerifyCommand() *cobra.Command {
	var trustFile trustFlag
	var expectedUser string
	var isJSON, allowsUnknown bool
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a receipt offline",
		Long: "Verify a receipt without contacting the cluster. It fails if any field was altered or a majority\n" +
			"of key nodes did not sign. FILE may be - for standard input.",
		Example: "  shredstore receipt verify halina.json --trust trust.json --user halina",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			trust, err := trustFile.read(command)
			if err != nil {
				return err
			}
			result, err := parseDocument(command, arguments[0], receipt.NewVerifier(trust).VerifyJSON)
			if err != nil {
				return err
			}
			if command.Flags().Changed("user") && result.User != expectedUser {
				return fmt.Errorf("the receipt is for user %q, expected %q", result.User, expectedUser)
			}
			if !result.Existed && !allowsUnknown {
				return fmt.Errorf("the receipt is authentic, but user %q never existed, so no data was erased; "+
					"check whether the data is stored under another ID, or pass --allow-unknown", result.User)
			}
			if isJSON {
				return printJSON(command, result)
			}
			printVerifiedReceipt(command.OutOrStdout(), result)
			return nil
		},
	}
	trustFile.register(command)
	command.Flags().StringVar(&expectedUser, "user", "", "fail unless the receipt is for this `ID`")
	command.Flags().BoolVar(&allowsUnknown, "allow-unknown", false, "accept the receipt of an ID that was never a user")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func printVerifiedReceipt(output io.Writer, result receipt.Result) {
	fmt.Fprintf(output, "Valid receipt: user %q is erased from cluster %s\n", result.User, result.Cluster)
	if !result.Existed {
		fmt.Fprintln(output, "The ID had never been created, and now cannot be.")
	}
	fmt.Fprintf(output, "Requested:  %s\nCompleted:  %s\nSigners:    %d of %d key nodes\n",
		result.RequestedAt.Format(time.RFC3339), result.CompletedAt.Format(time.RFC3339), len(result.Signers), result.MemberCount)
	for _, signer := range result.Signers {
		fmt.Fprintf(output, "  %s  %s seal store  %s\n", signer.Name, signer.SealStore, signer.SignedAt.Format(time.RFC3339))
	}
	if !result.HasOnlyTPMs {
		fmt.Fprintln(output, "Note: a current or earlier key node has no TPM. Flash storage may keep old blocks of a file seal store.")
	}
}
