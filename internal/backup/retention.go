package backup

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// CountExpired returns how many of the sorted backup ids policy expires at now.
func CountExpired(ids []string, policy adminapi.Policy, now time.Time) int {
	count := 0
	for count < len(ids)-CountAlwaysKept(policy) && now.Sub(parseID(ids[count])).Seconds() > float64(policy.BackupRetentionSeconds) {
		count++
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
