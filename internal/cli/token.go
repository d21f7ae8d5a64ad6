package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/node"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("token", "Manage the tokens with which nodes join",
			newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand(), newTokenRetireCommand())
	})
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --role ROLE",
		Short: "Create a join token and print it once",
		Long: `Create a join token and print it, for 'serve --token-file'. By default a key token admits
one node within 24 hours, and a storage or gateway token any number until it is revoked.`,
		Example: `  shredstore token create --role gateway --description autoscaling > gateway.token
  shredstore token create --role storage --ttl 2d --uses 10 > storage.token`,
		Args: cobra.NoArgs,
	}
	var request client.CreateTokenRequest
	flags := command.Flags()
	flags.StringVar(&request.Role, "role", "", "key, storage or gateway")
	flags.StringVar(&request.Description, "description", "", "`TEXT` shown by token list")
	console.AllowEmptyValue(command, "description")
	lifetime := flags.Duration("ttl", 0, "time until the token expires; 0 means never, and a key token lasts at most 7d")
	maxUses := flags.Int("uses", 0, "number of node names that may join; 0 means any number")
	return clusterReport[client.JoinToken]{
		checkUsage: func([]string) error {
			if _, err := wire.ParseRole(request.Role); err != nil {
				return newUsageError("--role is %q, expected key, storage or gateway", request.Role)
			}
			if *maxUses < 0 || (*lifetime != 0 && *lifetime < time.Second) {
				return newUsageError("--uses %d is negative, or --ttl %s is neither 0 nor at least 1s", *maxUses, *lifetime)
			}
			return nil
		},
		fetch: func(cluster *client.Client, _ []string) (client.JoinToken, error) {
			if flags.Changed("ttl") {
				request.LifetimeSeconds = new(int64(*lifetime / time.Second))
			}
			if flags.Changed("uses") {
				request.MaxUses = maxUses
			}
			return cluster.CreateToken(command.Context(), request)
		},
		printText: func(output io.Writer, token client.JoinToken) {
			fmt.Fprintf(command.ErrOrStderr(), "Created token %s (expires: %s; uses: %s). It cannot be shown again.\n",
				token.ID, formatTokenExpiry(token), formatTokenUses(token))
			fmt.Fprintln(output, token.Token)
		},
	}.attachTo(command)
}

func formatTokenExpiry(token client.JoinToken) string {
	if token.ExpiresAt.IsZero() {
		return "never"
	}
	return token.ExpiresAt.Format(time.RFC3339)
}

func formatTokenUses(token client.JoinToken) string {
	if token.MaxUses == 0 {
		return "unlimited"
	}
	return fmt.Sprintf("%d of %d", len(token.Nodes), token.MaxUses)
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the join tokens that are neither revoked nor expired",
		Example: "  shredstore token list --json",
		Args:    cobra.NoArgs,
	}
	return clusterReport[client.TokensResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.TokensResponse, error) {
			tokens, err := cluster.ListTokens(command.Context())
			return client.TokensResponse{Tokens: tokens}, err
		},
		printText: func(output io.Writer, response client.TokensResponse) {
			fmt.Fprintln(output, "ID\tROLE\tEXPIRES\tUSES\tDESCRIPTION")
			for _, token := range response.Tokens {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%q\n", token.ID, token.Role, formatTokenExpiry(token), formatTokenUses(token), token.Description)
			}
		},
	}.attachTo(command)
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke (TOKEN_ID | --token-file FILE)",
		Short: "Revoke a join token",
		Long: `Revoke a join token. Nodes that have joined with it stay; 'node remove' locks those out.
A gateway needs a valid token at each start.`,
		Example: "  shredstore token revoke 3f9a1c0e5b7d2846\n  shredstore token revoke --token-file gateway.token",
		Args:    cobra.MaximumNArgs(1),
	}
	tokenFile := command.Flags().String("token-file", "", "revoke the token in this file")
	return clusterReport[map[string]string]{
		checkUsage: func(arguments []string) error {
			if (len(arguments) == 1 && arguments[0] != "") == (*tokenFile != "") {
				return newUsageError("give either a token ID or --token-file")
			}
			if len(arguments) == 1 && strings.Contains(arguments[0], ".") {
				return newUsageError("expected an ID from 'token list'; name a file with --token-file")
			}
			return nil
		},
		fetch: func(cluster *client.Client, arguments []string) (map[string]string, error) {
			if *tokenFile != "" {
				token, err := node.ReadTokenFile(*tokenFile)
				if err != nil {
					return nil, err
				}
				arguments = []string{token.NewRecord("").GetID()}
			}
			if err := cluster.RevokeToken(command.Context(), arguments[0]); err != nil {
				return nil, err
			}
			remaining, err := cluster.ListTokens(command.Context())
			if err == nil && !slices.ContainsFunc(remaining, func(token client.JoinToken) bool { return token.Role == wire.RoleGateway.String() }) {
				fmt.Fprintln(command.ErrOrStderr(), "No gateway can start now. Run 'shredstore token create --role gateway' while one is still up.")
			}
			return map[string]string{"revoked": arguments[0]}, nil
		},
		printText: func(output io.Writer, result map[string]string) { fmt.Fprintln(output, "Revoked", result["revoked"]) },
	}.attachTo(command)
}

func newTokenRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire-legacy --dir DIR",
		Short: "Replace the tokens and the first access key of release 0.2.0",
		Long: `Write new tokens and a new admin.env to DIR. Then revoke the tokens that 'init' wrote before
release 0.3.0, with the access key and the certificate authority that they hold.
Running nodes continue. Give each gateway its new token before its next start.`,
		Example: "  shredstore token retire-legacy --dir ./new-secrets",
		Args:    cobra.NoArgs,
	}
	directory := command.Flags().String("dir", "", "new or empty directory for the tokens")
	return clusterReport[client.AuthorityStatus]{
		checkUsage: func([]string) error {
			if *directory == "" {
				return newUsageError("--dir is required")
			}
			return checkTokenDirectory(*directory)
		},
		fetch: func(cluster *client.Client, _ []string) (status client.AuthorityStatus, err error) {
			tokens, err := cluster.ListTokens(command.Context())
			if err != nil {
				return status, err
			}
			if !slices.ContainsFunc(tokens, func(token client.JoinToken) bool { return token.IsLegacy }) {
				return status, errors.New("the cluster has no token of release 0.2.0 or earlier, so nothing was changed; " +
					"replace other tokens with 'shredstore token create' and 'shredstore token revoke'")
			}
			replacement, err := writeReplacementFiles(command, cluster, *directory)
			if err != nil {
				return status, err
			}
			defer replacement.Close()
			if status, err = replacement.RetireLegacyTokens(command.Context()); err != nil {
				return status, err
			}
			return waitForRotation(command, replacement, status)
		},
		printText: func(output io.Writer, _ client.AuthorityStatus) {
			fmt.Fprintf(output, "The old tokens and the access key from init grant nothing now. Their replacements are in %s.\n"+
				"Copy each role's token to its hosts; a gateway needs it at its next start.\n", *directory)
		},
	}.attachTo(command)
}

// writeReplacementFiles writes what `init` does, and returns a client with the new access key.
func writeReplacementFiles(command *cobra.Command, cluster *client.Client, directory string) (*client.Client, error) {
	const description = "retire-legacy"
	config, err := loadClientConfig()
	if err != nil {
		return nil, err
	}
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		token, err := cluster.CreateToken(command.Context(), client.CreateTokenRequest{Role: role.String(), Description: description})
		if err == nil {
			err = node.WritePrivateFile(node.GetTokenPath(directory, role), []byte(token.Token+"\n"))
		}
		if err != nil {
			return nil, err
		}
	}
	key, err := cluster.CreateAccessKey(command.Context(), client.CreateAccessKeyRequest{Description: description, Permissions: []string{"admin", "audit"}})
	if err == nil {
		err = node.WritePrivateFile(filepath.Join(directory, node.AdminFileName), node.FormatAccessKey(key.ID, key.Secret, config.Region))
	}
	if err != nil {
		return nil, err
	}
	config.AccessKeyID, config.SecretAccessKey = key.ID, key.Secret
	return client.New(config)
}
