package cli

import (
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

// clusterReport defines a command that asks the cluster for a result and prints
// it as text or, with --json, as JSON.
type clusterReport[Result any] struct {
	// checkUsage, if set, runs before the cluster is contacted.
	checkUsage func(arguments []string) error
	fetch      func(cluster *client.Client, arguments []string) (Result, error)
	// printText may separate aligned columns with tabs.
	printText func(output io.Writer, result Result)
	// checkResult, if set, makes the command fail after it has printed the result.
	checkResult func(result Result) error
}

// attachTo completes command and returns it.
func (r clusterReport[Result]) attachTo(command *cobra.Command) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	if r.checkUsage != nil {
		command.PreRunE = func(_ *cobra.Command, arguments []string) error { return r.checkUsage(arguments) }
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := newClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		result, err := r.fetch(cluster, arguments)
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command, result)
		} else {
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			r.printText(table, result)
			err = table.Flush()
		}
		if err != nil || r.checkResult == nil {
			return err
		}
		return r.checkResult(result)
	}
	return command
}
