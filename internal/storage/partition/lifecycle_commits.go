package partition

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A gateway's commit can arrive long after the gateway read the clock and the default lifecycle
// rules, and no condition covers either. So the leader amends such a commit just before it proposes it.

const (
	// defaultsFetchTimeout bounds the delay of the other commands of a batch.
	defaultsFetchTimeout = time.Second
	// unusedRevision is the revision of no record.
	unusedRevision storageapi.Revision = math.MaxInt64
)

// storesDueDefault reports whether command stores a time from the default rules that may have
// passed. Such a time would stand even if those rules have been replaced meanwhile.
func storesDueDefault(command *storageapi.Command) bool {
	return command.Kind == storageapi.CommandCommit && command.IsInternal && slices.ContainsFunc(command.Mutations, isDueDefault)
}

func isDueDefault(mutation storageapi.Mutation) bool {
	expiry := &mutation.Expiry
	if mutation.Operation != storageapi.OperationSetExpiry || expiry.Source != storageapi.SourceDefaultRules || expiry.DefaultsGeneration == 0 {
		return false
	}
	expiry.ClearTimesAfter(time.Now().Add(wire.MaxClockOffset).Unix())
	return expiry.HasTimes()
}

func isClientConfigChange(command *storageapi.Command) bool {
	return command.Kind == storageapi.CommandCommit && !command.IsInternal && len(command.NewConfig) > 0
}

// lifecycleState is what the leader knows just before it proposes a batch.
type lifecycleState struct {
	// defaultsGeneration is math.MaxInt64 if the controller has not confirmed it.
	defaultsGeneration int64
	// now is zero if the cluster time is unknown.
	now       time.Time
	getConfig func(wire.StorageID) ([]byte, storageapi.Revision, error)
}

func (r *replica) fetchLifecycleState(needsDefaults bool) lifecycleState {
	client, state := r.server.config.Client, lifecycleState{defaultsGeneration: math.MaxInt64, getConfig: r.partition.GetConfig}
	if needsDefaults {
		ctx, cancel := context.WithTimeout(r.ctx, defaultsFetchTimeout)
		defer cancel()
		if history, err := client.FetchDefaultRuleHistory(ctx, time.Now()); err == nil {
			state.defaultsGeneration = history.GetGeneration()
		}
	}
	// With the earlier time, no single wrong clock prolongs a removed rule.
	if clusterTime, err := client.GetClusterTime(); err == nil {
		state.now = slices.MinFunc([]time.Time{clusterTime, time.Now()}, time.Time.Compare)
	}
	return state
}

// amendBatch returns a copy of the valid batch in payload.
func (s lifecycleState) amendBatch(payload []byte) []byte {
	var decoder storageapi.BatchDecoder
	decoder.Reset(payload)
	amended := decoder.Header.Append(make([]byte, 0, len(payload)))
	for decoder.Next() {
		command := &decoder.Command
		if isClientConfigChange(command) {
			s.postponeNewGeneration(command)
		} else if storesDueDefault(command) && slices.ContainsFunc(command.Mutations, s.hasReplacedDefaults) {
			// The gateway then evaluates the records again.
			command.Conditions = []storageapi.Condition{{Key: command.Mutations[0].Key, Revision: unusedRevision}}
		}
		amended = command.Append(amended)
	}
	return amended
}

func (s lifecycleState) hasReplacedDefaults(mutation storageapi.Mutation) bool {
	return isDueDefault(mutation) && mutation.Expiry.DefaultsGeneration < s.defaultsGeneration
}

// postponeNewGeneration lets a generation that command adds start now, because the previous rules have applied until now.
func (s lifecycleState) postponeNewGeneration(command *storageapi.Command) {
	history, ciphertext, err := storageapi.SplitConfig(command.NewConfig)
	stored, _, readErr := s.getConfig(command.User)
	storedHistory, _, storedErr := storageapi.SplitConfig(stored)
	if err == nil && readErr == nil && storedErr == nil {
		command.NewConfig = storageapi.JoinConfig(history.PostponeNewGeneration(storedHistory, s.now), ciphertext)
	}
}
