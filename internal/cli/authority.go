package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const rotationPollInterval = 500 * time.Millisecond

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("authority", "Manage the authority that issues the nodes' certificates", newAuthorityRotateCommand())
	})
}

func newAuthorityRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the authority and every node's certificate",
		Long: `Replace the authority's key, and wait until no earlier certificate is accepted: at most about 30 s.
Nodes renew their certificates by themselves, and tokens stay valid. The rotation continues if
the command is interrupted.`,
		Example: "  shredstore authority rotate",
		Args:    cobra.NoArgs,
	}
	return clusterReport[client.AuthorityStatus]{
		fetch: func(cluster *client.Client, _ []string) (client.AuthorityStatus, error) {
			status, err := cluster.RotateAuthority(command.Context())
			if err != nil {
				return status, err
			}
			return waitForRotation(command, cluster, status)
		},
		printText: func(output io.Writer, status client.AuthorityStatus) {
			fmt.Fprintf(output, "The authority is at generation %d.\n", status.Generation)
		},
	}.attachTo(command)
}

func waitForRotation(command *cobra.Command, cluster *client.Client, status client.AuthorityStatus) (_ client.AuthorityStatus, err error) {
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	for err == nil && status.Generation < status.TargetGeneration {
		progress.Update("Rotating the authority: generation %d of %d", status.Generation, status.TargetGeneration)
		if err = wait.Sleep(command.Context(), rotationPollInterval); err == nil {
			status, err = cluster.GetAuthority(command.Context())
		}
	}
	return status, err
}
