package backup

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// CountExpired returns how many of the oldest backups policy expires at now. startTimes is in the order
// of their IDs. A backup that precedes an expired one has expired too, whatever time it states.
func CountExpired(startTimes []time.Time, policy adminapi.Policy, now time.Time) int {
	count := max(0, len(startTimes)-CountAlwaysKept(policy))
	for count > 0 && now.Sub(startTimes[count-1]).Seconds() <= float64(policy.BackupRetentionSeconds) {
		count--
	}
	return count
}

// CountAlwaysKept returns how many of the newest backups policy keeps at any age.
// Age alone would let one wrong clock, or a long outage, expire all but the newest.
func CountAlwaysKept(policy adminapi.Policy) int {
	if policy.BackupIntervalSeconds == 0 {
		return 1
	}
	return max(1, int(policy.BackupRetentionSeconds/policy.BackupIntervalSeconds))
}
