package partition

import (
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// deleteExpired frees those of items whose time had passed at now and on most key nodes, and was given
// by the current rules. The others wait until a gateway has evaluated them again.
func (r *replica) deleteExpired(items []engine.Item, now time.Time) (err error) {
	if r.server.canListUserStates() && r.userStates.getProgress().comparedAt.Before(now) {
		if err := r.compareUserStates(); err != nil {
			return err
		}
	}
	var histories storageapi.RuleHistories
	passedSeconds := r.server.config.Endpoint.GetClock().ToWallTime(now).Unix()
	if client := r.server.config.Client; client != nil {
		if histories.Defaults, err = client.FetchDefaultRuleHistory(r.ctx, now); err != nil {
			return err
		}
		clusterTime, err := client.GetClusterInterval()
		if err != nil {
			return err
		}
		passedSeconds = min(passedSeconds, clusterTime.Earliest.Unix())
	}
	var commands []storageapi.Command
	for index := range items {
		commit, err := r.planExpiry(&items[index], histories, passedSeconds)
		if err != nil && !errors.Is(err, wire.ErrErased) && !errors.Is(err, wire.ErrWrongRange) {
			return err
		}
		if len(commit.Mutations) > 0 {
			commands = append(commands, storageapi.Command{Kind: storageapi.CommandCommit, Commit: commit})
		}
	}
	if len(commands) == 0 {
		return nil
	}
	if r.server.ordersDefaults() {
		// A re-created or recovered partition may lack the generation, and so does one that no expiry has concerned yet.
		commands = slices.Insert(commands, 0, *r.newPartitionCommand(storageapi.CommandSetDefaultsGeneration, uint64(histories.Defaults.GetGeneration())))
	}
	// Waiting paces the deletions by what the group can apply.
	return r.commitCommands(commands)
}

// planExpiry returns a commit without mutations if item must stay.
func (r *replica) planExpiry(item *engine.Item, histories storageapi.RuleHistories, now int64) (storageapi.Commit, error) {
	commit := storageapi.Commit{User: item.User, IgnoreConfig: true, IsInternal: true}
	if r.isNeededByRestore(item) {
		return commit, nil
	}
	if item.Kind == engine.KindRetained {
		commit.Mutations = []storageapi.Mutation{{Operation: storageapi.OperationDeleteRetained, Key: item.Key}}
		return commit, nil
	}
	config, configRevision, err := r.partition.GetConfig(item.User)
	if err == nil {
		histories.Bucket, _, err = storageapi.SplitConfig(config)
	}
	operation, isDue := histories.FindDueOperation(&item.Expiry, now)
	if !isDue {
		operation = storageapi.OperationSetExpiry
		isDue = storageapi.HasPassed(item.Expiry.GetAnnouncementTime(), min(now, histories.GetSupersededAt(&item.Expiry, now)))
	}
	if !isDue || err != nil {
		return commit, err
	}
	commit = storageapi.NewExpiryCommit(item.User, &storageapi.Record{Key: item.Key, Revision: item.Revision, Expiry: item.Expiry}, operation, configRevision)
	commit.IsInternal = true
	if operation == storageapi.OperationSetExpiry {
		announced := &commit.Mutations[0].Expiry
		*announced = item.Expiry
		announced.IsAnnounced, announced.PayloadRevision = true, 0
	}
	return commit, nil
}

// ordersDefaults reports whether partitions know storageapi.CommandSetDefaultsGeneration.
func (s *Server) ordersDefaults() bool {
	return s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion5
}
