package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
)

const forgetRepositoryFlag = "forget-repository"

// The fields of a clusterPolicy that the key service holds.
const (
	minimumDelayField = "minimum_erasure_delay_seconds"
	gatewayLeaseField = "gateway_lease_seconds"
)

// clusterPolicy joins the settings that the controller and the key service hold.
type clusterPolicy struct {
	client.Policy
	client.ErasurePolicy
}

// updatePolicies applies changes, whose names are the JSON names of a clusterPolicy, and those of location and
// preferredZone whose flags are set. That takes several requests, so an error names what is already changed.
func updatePolicies(command *cobra.Command, cluster *client.Client, changes map[string]int64, location, preferredZone string) (policy clusterPolicy, err error) {
	var request client.ErasurePolicyRequest
	if seconds, isChanged := changes[minimumDelayField]; isChanged {
		request.MinimumDelaySeconds = &seconds
		delete(changes, minimumDelayField)
	}
	if seconds, isChanged := changes[gatewayLeaseField]; isChanged {
		request.GatewayLeaseSeconds = &seconds
		delete(changes, gatewayLeaseField)
	}
	var changedFields []string
	defer func() {
		if err != nil && len(changedFields) > 0 {
			err = fmt.Errorf("changed %s, but then: %w", strings.Join(changedFields, ", "), err)
		}
	}()
	if command.Flags().Changed("preferred-zone") {
		if _, err = cluster.SetPreferredZone(command.Context(), preferredZone); err != nil {
			return policy, err
		}
		changedFields = append(changedFields, "preferred_zone")
	}
	if command.Flags().Changed("backup-repository") {
		if _, err = cluster.SetBackupRepository(command.Context(), location); err != nil {
			return policy, err
		}
		changedFields = append(changedFields, "backup_repository")
	}
	if flag := command.Flags().Lookup(storageClassFlag); flag.Changed {
		if _, err = cluster.SetBackupStorageClass(command.Context(), flag.Value.String()); err != nil {
			return policy, err
		}
		changedFields = append(changedFields, "backup_storage_class")
	}
	if flag := command.Flags().Lookup(forgetRepositoryFlag); flag.Changed {
		if _, err = cluster.ForgetBackupRepository(command.Context(), flag.Value.String()); err != nil {
			return policy, err
		}
		changedFields = append(changedFields, "former_repositories")
	}
	if policy.Policy, err = cluster.UpdatePolicy(command.Context(), changes); err != nil {
		return policy, err
	}
	changedFields = append(changedFields, slices.Sorted(maps.Keys(changes))...)
	policy.ErasurePolicy, err = cluster.UpdateErasurePolicy(command.Context(), request)
	return policy, err
}

// confirmLongDelay asks before a raise that could make erasures miss a legal deadline,
// because undoing it takes as long as the new delay.
func confirmLongDelay(command *cobra.Command, cluster *client.Client, seconds int64) error {
	const maxUnconfirmedSeconds = 7 * 24 * 60 * 60
	if seconds <= maxUnconfirmedSeconds {
		return nil
	}
	current, err := cluster.UpdateErasurePolicy(command.Context(), client.ErasurePolicyRequest{})
	if err != nil || seconds <= current.MinimumDelaySeconds {
		return err
	}
	return confirmAction(command, fmt.Sprintf("Delay every erasure by at least %s? A later reduction takes that long too.", formatPolicySeconds(seconds)))
}

func printPolicies(output io.Writer, policy clusterPolicy) {
	printPolicy(output, policy.Policy)
	fmt.Fprintf(output, "minimum-erasure-delay\t%s", formatPolicySeconds(policy.MinimumDelaySeconds))
	if policy.ReducedDelaySeconds != nil {
		fmt.Fprintf(output, " (%s from %s)", formatPolicySeconds(*policy.ReducedDelaySeconds), formatTime(policy.ReductionAt))
	}
	fmt.Fprintf(output, "\ngateway-lease\t%s", formatPolicySeconds(cmp.Or(policy.GatewayLeaseSeconds, int64(keyapi.DefaultLeaseDuration.Seconds()))))
	if policy.FormerGatewayLeaseSeconds != 0 {
		fmt.Fprintf(output, " (leases of %s may still run)", formatPolicySeconds(policy.FormerGatewayLeaseSeconds))
	}
	fmt.Fprintln(output)
}
