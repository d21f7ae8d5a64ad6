package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newDamageDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete ID OBJECT_ID",
		Short: "Delete the damaged records of an object, even if its name is unknown",
		Long: "Delete the versions, uploads and parts of one object that `damage list` shows, and keep its intact ones.\n" +
			"If the current version is among them, the newest intact one becomes current.\n" +
			"Use it if no backup has the object. While an object's name is damaged, its bucket cannot be listed.",
		Example: "  shredstore damage delete halina 5d41402abc4b2a76b9719d911017c592",
		Args:    cobra.ExactArgs(2),
	}
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	return clusterReport[client.DamageDeletion]{
		fetch: func(cluster *client.Client, arguments []string) (client.DamageDeletion, error) {
			if !*isConfirmed {
				if err := confirmAction(command, fmt.Sprintf("Delete the damaged records of object %q of %q?", arguments[1], arguments[0])); err != nil {
					return client.DamageDeletion{}, err
				}
			}
			return cluster.DeleteDamagedRecords(command.Context(), arguments[0], arguments[1])
		},
		printText: func(output io.Writer, deletion client.DamageDeletion) {
			fmt.Fprintf(output, "Deleted %d damaged records\n", deletion.RecordCount)
		},
	}.attachTo(command)
}
