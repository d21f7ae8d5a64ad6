// Package offline implements the commands that check evidence without a cluster.
// They are all that the builds for macOS and Windows contain.
package offline

import (
	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
)

// DefaultExportDirectory is what `receipt export` writes and `receipt reconcile` reads.
const DefaultExportDirectory = "receipts"

// NewRootCommand returns the shredstore command with only the commands of this package.
func NewRootCommand() *cobra.Command {
	root := console.NewRootCommand(console.NewCommandGroup("receipt", "Verify and reconcile erasure receipts", NewVerifyCommand(), NewReconcileCommand()))
	root.Short = "Offline verification of erasure receipts. The other commands need Linux."
	return root
}
