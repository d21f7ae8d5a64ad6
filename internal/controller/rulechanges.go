package controller

import (
	"context"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// ruleChangeClaimDuration is how long a gateway may work on a change of a bucket's rules before the next one gets it.
	ruleChangeClaimDuration = time.Minute
	maxClaimedRuleChanges   = 64
)

// ruleChangeTable is the leader's volatile knowledge of the unfinished changes of buckets' rules. The partitions store
// and report them, but only a gateway has the keys to finish one.
type ruleChangeTable struct {
	mutex sync.Mutex
	// reportedAt has the time of each user's first report since the last claim.
	reportedAt map[wire.PartitionID]map[wire.StorageID]time.Time
}

// recordUsage replaces the changes of each partition in usages.
func (t *ruleChangeTable) recordUsage(usages []placement.PartitionUsage, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reportedAt == nil {
		t.reportedAt = map[wire.PartitionID]map[wire.StorageID]time.Time{}
	}
	for _, usage := range usages {
		if len(usage.UnfinishedRuleChanges) == 0 {
			delete(t.reportedAt, usage.Partition)
			continue
		}
		users := map[wire.StorageID]time.Time{}
		for _, user := range usage.UnfinishedRuleChanges {
			users[user] = now
			if reportedAt, isKnown := t.reportedAt[usage.Partition][user]; isKnown {
				users[user] = reportedAt
			}
		}
		t.reportedAt[usage.Partition] = users
	}
}

// claimOverdue returns users who have been reported for ruleChangeClaimDuration. It forgets them, so only another report offers them again.
func (t *ruleChangeTable) claimOverdue(now time.Time) (claimed []wire.StorageID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, users := range t.reportedAt {
		for user, reportedAt := range users {
			if len(claimed) < maxClaimedRuleChanges && now.Sub(reportedAt) >= ruleChangeClaimDuration {
				claimed = append(claimed, user)
				delete(users, user)
			}
		}
	}
	return claimed
}

// claimRuleChanges serves placement.MethodClaimRuleChanges.
func (l *leader) claimRuleChanges(context.Context, transport.Peer, struct{}) ([]wire.StorageID, error) {
	return l.ruleChanges.claimOverdue(time.Now()), nil
}
