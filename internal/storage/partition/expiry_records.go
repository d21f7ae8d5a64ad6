package partition

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

func (a *applier) setDefaultsGeneration(generation int64) storageapi.Status {
	state := a.transaction.GetState()
	if generation < state.DefaultsGeneration {
		return storageapi.StatusDefaultsDiffer
	}
	state.DefaultsGeneration = generation
	return storageapi.StatusOK
}

// isExpiryAfterLoss reports whether the command is a gateway's expiry in a re-created or recovered partition.
// Unlike the leader, a gateway cannot wait until the restore has ended, because a client's read depends on it.
func (a *applier) isExpiryAfterLoss() bool {
	return a.decoder.Command.IsExpiry && a.transaction.GetState().Incarnation != 0
}

// mayBeNeededByRestore reports whether the user's hold may still be reapplied, or an earlier replica may refer to the chunks of entry.
func (a *applier) mayBeNeededByRestore(entry *engine.Entry) bool {
	fill := &a.transaction.GetState().Fill
	return fill.IsActive || fill.IsRecovering || len(entry.Blobs) > 0
}

// applyExpiryChange applies storageapi.OperationSetExpiry and storageapi.OperationDropValue.
func (a *applier) applyExpiryChange(user wire.StorageID, mutation *storageapi.Mutation, payloadRevision int64, revision uint64) error {
	entry, err := a.transaction.Get(user, mutation.Key)
	if err != nil || entry.Revision == 0 {
		return err
	}
	// Below wire.ClusterVersion4 no commit is internal. A replacing incarnation is at least at wire.ClusterVersion3.
	if state := a.transaction.GetState(); payloadRevision == 0 && (state.Incarnation != 0 || state.HasStamps()) {
		payloadRevision = cmp.Or(entry.Expiry.PayloadRevision, int64(entry.Revision))
	}
	entry.Revision, entry.Expiry.PayloadRevision = revision, payloadRevision
	if mutation.Operation == storageapi.OperationSetExpiry {
		hasNoValue := entry.Expiry.HasNoValue
		entry.Expiry = mutation.Expiry
		entry.Expiry.HasNoValue, entry.Expiry.PayloadRevision = hasNoValue, payloadRevision
		a.transaction.Put(user, mutation.Key, &entry)
		return nil
	}
	entry.Pointer.ValueLength, entry.Pointer.ValueChecksum = 0, 0
	entry.Blobs, entry.Expiry.HasNoValue = nil, true
	return a.replaceRecord(user, mutation.Key, &entry)
}

// deleteExpired frees those of items whose time had passed at now and on most key nodes, and was given
// by the current rules. The others wait until a gateway has evaluated them again.
func (r *replica) deleteExpired(items []engine.Item, now time.Time) (err error) {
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
	applied := make(chan error, 1)
	r.group.Propose(multiraft.Proposal{Data: r.encodeCommands(commands), Done: func(_ any, err error) { applied <- err }})
	select {
	case err := <-applied:
		return err
	case <-time.After(deletionTimeout):
		return fmt.Errorf("the deletion of %d expired records has not committed: %w", len(commands), wire.ErrUnavailable)
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// planExpiry returns a commit without mutations if item must stay.
func (r *replica) planExpiry(item *engine.Item, histories storageapi.RuleHistories, now int64) (storageapi.Commit, error) {
	commit := storageapi.Commit{User: item.User, IgnoreConfig: true, IsInternal: r.server.tracksChanges()}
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
	if !isDue || err != nil {
		return commit, err
	}
	commit = storageapi.NewExpiryCommit(item.User, &storageapi.Record{Key: item.Key, Revision: item.Revision, Expiry: item.Expiry}, operation, configRevision)
	commit.IsInternal = r.server.tracksChanges()
	return commit, nil
}

// ordersDefaults reports whether partitions know storageapi.CommandSetDefaultsGeneration.
func (s *Server) ordersDefaults() bool {
	return s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion5
}
