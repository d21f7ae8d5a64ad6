package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

// maxPrintedUsers is the number of users up to which text output names each.
const maxPrintedUsers = 20

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("user", "Manage users", newUserCreateCommand(), newUserUsageCommand())
	})
}

func newUserCreateCommand() *cobra.Command {
	var idFile console.IDFileFlags
	var isJSON bool
	command := &cobra.Command{
		Use:     "create {ID... | --file FILE}",
		Short:   "Create users",
		Long:    "Create users, each with a key and a bucket. An existing user is left unchanged.\nAn erased ID cannot be reused and makes the command fail.",
		Example: "  shredstore user create halina marek",
		RunE: func(command *cobra.Command, arguments []string) error {
			userIDs, err := idFile.ReadWithArguments(command, arguments)
			if err != nil {
				return err
			}
			users, err := createUsers(command, userIDs)
			if err != nil {
				return err
			}
			return reportCreatedUsers(command, users, isJSON)
		},
	}
	idFile.Register(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func createUsers(command *cobra.Command, userIDs []string) ([]client.User, error) {
	cluster, err := newClient()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	users := make([]client.User, 0, len(userIDs))
	for batch := range slices.Chunk(userIDs, client.MaxBatchUsers) {
		created, err := cluster.CreateUsers(command.Context(), batch...)
		if err != nil {
			return nil, newBatchError(err, len(users), len(batch), len(userIDs))
		}
		users = append(users, created...)
		progress.Update("Created %d of %d users", len(users), len(userIDs))
	}
	return users, nil
}

// reportCreatedUsers prints the result, and fails if any of the IDs was erased.
func reportCreatedUsers(command *cobra.Command, users []client.User, isJSON bool) error {
	countByState := map[client.UserState]int{}
	for _, user := range users {
		countByState[user.State]++
		if !isJSON && len(users) <= maxPrintedUsers {
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", user.User, user.State)
		}
	}
	if isJSON {
		if err := printJSON(command, client.UsersResponse{Users: users}); err != nil {
			return err
		}
	} else if len(users) > maxPrintedUsers {
		fmt.Fprintf(command.OutOrStdout(), "%d created, %d already existed, %d erased\n",
			countByState[client.UserCreated], countByState[client.UserExists], countByState[client.UserErased])
	}
	if index := slices.IndexFunc(users, func(user client.User) bool { return user.State == client.UserErased }); index >= 0 {
		return fmt.Errorf("IDs that are erased, or scheduled for erasure, cannot be reused: %q (%d in all)", users[index].User, countByState[client.UserErased])
	}
	return nil
}
