package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("bucket-defaults", "Manage the CORS rules, lifecycle rules and quota of buckets that have none of their own",
			newBucketDefaultsSetCommand(), newBucketDefaultsShowCommand())
	})
}

func newBucketDefaultsShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the default rules", Example: "  shredstore bucket-defaults show", Args: cobra.NoArgs}
	return clusterReport[client.BucketDefaults]{
		fetch: func(cluster *client.Client, _ []string) (client.BucketDefaults, error) {
			return cluster.GetBucketDefaults(command.Context())
		},
		printText: func(output io.Writer, defaults client.BucketDefaults) { printBucketDefaults(command, output, defaults) },
	}.attachTo(command)
}

func newBucketDefaultsSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set FILE",
		Short: "Replace the default rules",
		Long: "Replace the default rules with those of a JSON file. Its optional members \"CORSRules\" and \"Rules\" are as for\n" +
			"'aws s3api put-bucket-cors' and 'put-bucket-lifecycle-configuration'. The file {} removes all defaults.\n" +
			"Its member \"Quota\", such as {\"bytes\": 5368709120, \"objects\": 100000}, limits each user.\n" +
			"The gateways apply changed lifecycle rules to existing objects in the background.",
		Example: "  shredstore bucket-defaults set defaults.json",
		Args:    cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation of lifecycle rules")
	return clusterReport[client.BucketDefaults]{
		fetch: func(cluster *client.Client, arguments []string) (client.BucketDefaults, error) {
			document, err := os.ReadFile(arguments[0])
			if err != nil {
				return client.BucketDefaults{}, err
			}
			document = bytes.TrimPrefix(document, []byte("\uFEFF"))
			var defaults struct{ Rules []json.RawMessage }
			if err := json.Unmarshal(document, &defaults); err != nil {
				return client.BucketDefaults{}, fmt.Errorf("%s is not a JSON object in UTF-8: %w", arguments[0], err)
			}
			if len(defaults.Rules) > 0 && !*isConfirmed {
				question := fmt.Sprintf("Apply %d lifecycle rules to every user who has none? Objects that are already due expire at once.", len(defaults.Rules))
				if err := confirmAction(command, question); err != nil {
					return client.BucketDefaults{}, err
				}
			}
			return cluster.SetBucketDefaults(command.Context(), document)
		},
		printText: func(output io.Writer, defaults client.BucketDefaults) { printBucketDefaults(command, output, defaults) },
	}.attachTo(command)
}

// printBucketDefaults keeps output valid as the file of 'bucket-defaults set'.
func printBucketDefaults(command *cobra.Command, output io.Writer, defaults client.BucketDefaults) {
	var indented bytes.Buffer
	_ = json.Indent(&indented, defaults.Document, "", "  ") // The client has decoded it as JSON.
	fmt.Fprintln(output, indented.String())
	if defaults.IsApplying {
		fmt.Fprintln(command.ErrOrStderr(), "The lifecycle rules are still being applied to existing objects.")
	}
}
