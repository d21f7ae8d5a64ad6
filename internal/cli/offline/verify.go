package offline

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/receipt"
)

// NewVerifyCommand returns `receipt verify`.
func NewVerifyCommand() *cobra.Command {
	var trustFile trustFlag
	var expectedUser string
	var isJSON, allowsUnknown bool
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a receipt offline",
		Long: "Verify a receipt without contacting the cluster. It fails if any field was altered or a majority\n" +
			"of key nodes did not sign. FILE may be a saved response of the HTTP API, or - for standard input.",
		Example: "  shredstore receipt verify halina.json --trust trust.json --user halina",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			trust, err := trustFile.read(command)
			if err != nil {
				return err
			}
			result, err := parseDocument(command, arguments[0], func(data []byte) (result receipt.Result, err error) {
				if data, err = receipt.ExtractFromResponse(data); err != nil {
					return result, err
				}
				return receipt.NewVerifier(trust).VerifyJSON(data)
			})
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
				return console.PrintJSON(command, struct {
					receipt.Result
					TrustFingerprint string `json:"trust_fingerprint"`
				}{result, trust.ComputeFingerprint()})
			}
			printVerifiedReceipt(command.OutOrStdout(), result)
			fmt.Fprintln(command.OutOrStdout(), "Trust file fingerprint:", trust.ComputeFingerprint())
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
