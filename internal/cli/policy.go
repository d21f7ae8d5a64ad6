package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/cli/console"
)

const storageClassFlag = "backup-storage-class"

func init() { registerCommand(newPolicyCommand) }

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "policy",
		Short:   "Show or change the settings of repair, backups and erasures",
		Long:    "Show the cluster's settings of repair, backups and erasures, after changing those that flags name.",
		Example: "  shredstore policy --repair-delay 10m --backup-retention 35d",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Duration("repair-delay", 0, "how long a storage node may be down before its replicas are rebuilt")
	flags.Int64("max-moves-per-node", 0, "replicas that may move to one node at a time")
	flags.Int64("partition-bytes", 0, "bytes of records above which a partition splits")
	flags.Int64("partition-requests-per-second", 0, "requests above which a partition splits, and which a node should carry at most")
	flags.Duration("backup-interval", 0, "period of scheduled backups; 0 disables them")
	flags.Duration("continuous-backup", 0, "period of restore points, up to 1h; 0 disables them")
	flags.Duration("backup-offset", 0, "start of scheduled backups after midnight UTC")
	flags.Duration("backup-retention", 0, "age after which a backup is pruned")
	flags.Int64("backup-bytes-per-second", 0, "limit of each storage node's repository traffic")
	flags.Int64("backup-verify-bytes", 0, "about how much is read for verification each day; 0 selects a thirtieth of a directory or a 3,000th of a bucket, and at least 64 GiB")
	flags.Duration("minimum-erasure-delay", 0, "least time from any request to its erasure; a reduction takes effect after the old delay")
	flags.Duration("gateway-lease", 0, "how long gateways serve cached users without the key service, from 30s to 1h; a dead gateway delays receipts and revocations that long")
	location := flags.String("backup-repository", "", "directory or s3:// URL for later data backups; it must be empty, or a copy of the current repository")
	flags.String(storageClassFlag, "", "S3 storage class of new blob files, such as GLACIER_IR; \"\" selects the bucket's default")
	flags.String(forgetRepositoryFlag, "", "former repository that status and the alerts should no longer report; nothing is deleted")
	preferredZone := flags.String("preferred-zone", "", "zone that leads the partitions and the key service while it is up; \"\" removes the preference")
	console.AllowEmptyValue(command, "preferred-zone")
	console.AllowEmptyValue(command, storageClassFlag)
	isConfirmed := flags.Bool("yes", false, "do not ask for confirmation of a change that expires backups sooner, leaves them behind, or delays erasures by over 7 days")
	return clusterReport[clusterPolicy]{
		fetch: func(cluster *client.Client, _ []string) (clusterPolicy, error) {
			changes, err := collectPolicyChanges(flags)
			if err == nil && !*isConfirmed {
				err = confirmPolicyChanges(command, cluster, changes, *location)
			}
			if err != nil {
				return clusterPolicy{}, err
			}
			return updatePolicies(command, cluster, changes, *location, *preferredZone)
		},
		printText: printPolicies,
	}.attachTo(command)
}

// collectPolicyChanges maps the flags that are set to fields of client.Policy.
func collectPolicyChanges(flags *pflag.FlagSet) (changes map[string]int64, usageErr error) {
	changes = map[string]int64{}
	flags.Visit(func(flag *pflag.Flag) {
		field := strings.ReplaceAll(flag.Name, "-", "_")
		if value, err := flags.GetInt64(flag.Name); err == nil {
			changes[field] = value
		} else if duration, err := flags.GetDuration(flag.Name); err == nil {
			changes[field+"_seconds"] = int64(duration / time.Second)
			if duration%time.Second != 0 {
				usageErr = newUsageError("--%s is %s, expected whole seconds", flag.Name, duration)
			}
			// The cluster would refuse it only after the other changes.
			if flag.Name == "gateway-lease" && (duration < keyapi.DefaultLeaseDuration || duration > keyapi.MaxLeaseDuration) {
				usageErr = newUsageError("--%s is %s, expected 30s to 1h", flag.Name, duration)
			}
		}
	})
	return changes, usageErr
}

// confirmExpiry asks before changes shorten the retention, or expire a backup that
// is kept now. The next scheduled prune deletes those without a further question.
func confirmExpiry(command *cobra.Command, cluster *client.Client, changes map[string]int64) error {
	retention, hasRetention := changes["backup_retention_seconds"]
	interval, hasInterval := changes["backup_interval_seconds"]
	if (!hasRetention && !hasInterval) || (hasRetention && retention < 1) || interval < 0 {
		return nil // The cluster refuses values that are out of range.
	}
	current, err := cluster.UpdatePolicy(command.Context(), map[string]int64{})
	if err != nil {
		return err
	}
	next := current
	if hasRetention {
		next.BackupRetentionSeconds = retention
	}
	if hasInterval {
		next.BackupIntervalSeconds = interval
	}
	isShorter := next.BackupRetentionSeconds < current.BackupRetentionSeconds
	if !isShorter && backup.CountAlwaysKept(next) >= backup.CountAlwaysKept(current) {
		return nil
	}
	effect := "an unknown number of backups"
	if backups, err := cluster.ListBackups(command.Context()); err == nil {
		var startTimes []time.Time
		for _, listed := range backups {
			startTimes = append(startTimes, listed.StartedAt)
		}
		expiredCount := backup.CountExpired(startTimes, next, time.Now())
		if !isShorter && expiredCount <= backup.CountExpired(startTimes, current, time.Now()) {
			return nil
		}
		effect = describeDeletedBackups(backups, expiredCount)
	} else if errors.Is(err, client.ErrInvalid) {
		return nil // The cluster has no repository.
	}
	return confirmAction(command, fmt.Sprintf("Keep backups for %s (now %s), and at least the newest %d (now %d)? The next prune deletes %s.",
		formatPolicySeconds(next.BackupRetentionSeconds), formatPolicySeconds(current.BackupRetentionSeconds),
		backup.CountAlwaysKept(next), backup.CountAlwaysKept(current), effect))
}

// confirmPolicyChanges asks every question, so that none follows a change.
func confirmPolicyChanges(command *cobra.Command, cluster *client.Client, changes map[string]int64, location string) error {
	if err := confirmExpiry(command, cluster, changes); err != nil {
		return err
	}
	if command.Flags().Changed("backup-repository") {
		if backups, err := cluster.ListBackups(command.Context()); len(backups) > 0 || (err != nil && !errors.Is(err, client.ErrInvalid)) {
			question := "Send later backups to " + location + "? Unless the current repository has been copied there, its backups are no longer listed or pruned."
			if err := confirmAction(command, question); err != nil {
				return err
			}
		}
	}
	return confirmLongDelay(command, cluster, changes[minimumDelayField])
}

func formatPolicySeconds(seconds int64) string {
	return console.FormatDuration(time.Duration(seconds) * time.Second)
}

func printPolicy(output io.Writer, policy client.Policy) {
	fmt.Fprintf(output, "repair-delay\t%s\n", formatPolicySeconds(policy.RepairDelaySeconds))
	fmt.Fprintf(output, "max-moves-per-node\t%d\n", policy.MaxMovesPerNode)
	fmt.Fprintf(output, "partition-bytes\t%d (%s)\n", policy.PartitionBytes, formatByteCount(policy.PartitionBytes))
	fmt.Fprintf(output, "partition-requests-per-second\t%d\n", policy.PartitionRequestsPerSecond)
	fmt.Fprintf(output, "preferred-zone\t%s\n", cmp.Or(policy.PreferredZone, "none"))
	fmt.Fprintf(output, "backup-interval\t%s\n", formatPolicySeconds(policy.BackupIntervalSeconds))
	fmt.Fprintf(output, "continuous-backup\t%s\n", formatPolicySeconds(policy.ContinuousBackupSeconds))
	fmt.Fprintf(output, "backup-offset\t%s\n", formatPolicySeconds(policy.BackupOffsetSeconds))
	fmt.Fprintf(output, "backup-retention\t%s\n", formatPolicySeconds(policy.BackupRetentionSeconds))
	fmt.Fprintf(output, "backup-bytes-per-second\t%d (%s)\n", policy.BackupBytesPerSecond, formatByteCount(policy.BackupBytesPerSecond))
	verifyBytes := "automatic"
	if policy.BackupVerifyBytes > 0 {
		verifyBytes = formatByteCount(policy.BackupVerifyBytes)
	}
	fmt.Fprintf(output, "backup-verify-bytes\t%d (%s)\n", policy.BackupVerifyBytes, verifyBytes)
	fmt.Fprintf(output, "backup-storage-class\t%s\n", cmp.Or(policy.BackupStorageClass, "the repository's default"))
	fmt.Fprintf(output, "backup-repository\t%s\n", cmp.Or(policy.BackupRepository, "as given to init"))
}

func formatByteCount(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
