package partition

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// This file serves gateways below wire.ClusterVersion5, where a stored time hides a version without a commit. A
// gateway's commit can arrive long after the gateway read the clock and the default lifecycle rules, and no
// condition covers either. So the leader amends such a commit just before it proposes it.

const (
	// defaultsFetchTimeout bounds the delay of the other commands of a batch.
	defaultsFetchTimeout = time.Second
	// maxChangeDelay is the age of an Expiry.ChangedAtMillis from which the leader amends its batch.
	maxChangeDelay = time.Second
	// unusedRevision is the revision of no record.
	unusedRevision storageapi.Revision = math.MaxInt64
)

// legacySummary tells whether a batch needs lifecycleState.applyLeaderTime.
type legacySummary struct {
	// A batch with either of these always does.
	storesDueDefault, changesConfig bool
	// deadline is the earliest Commit.Deadline, or zero. The batch does once that has passed.
	deadline int64
	// changedAtMillis is the earliest time of listChangedExpiries, or zero. The batch does if that is older than maxChangeDelay.
	changedAtMillis int64
}

func (s *legacySummary) addLegacyCommand(command *storageapi.Command, nodeClock *clock.Clock) {
	s.storesDueDefault = s.storesDueDefault || storesDueDefault(command, nodeClock)
	s.changesConfig = s.changesConfig || isClientConfigChange(command)
	s.deadline = storageapi.FindNextTime(0, s.deadline, command.Deadline)
	for expiry := range listChangedExpiries(command) {
		s.changedAtMillis = storageapi.FindNextTime(0, s.changedAtMillis, expiry.ChangedAtMillis)
	}
}

func (s *Server) needsAmendment(batch *batchSummary) bool {
	return s.needsUpdate(batch) || batch.changesConfig
}

// needsUpdate reports whether the amendment of batch needs the controller's current defaults and time.
func (s *Server) needsUpdate(batch *batchSummary) bool {
	return batch.storesDueDefault || s.mayHavePassed(batch.deadline) || s.isDelayed(batch.changedAtMillis)
}

// isDelayed reports whether changedAtMillis, unless zero, is over maxChangeDelay before the last reading of the cluster time.
func (s *Server) isDelayed(changedAtMillis int64) bool {
	if changedAtMillis == 0 {
		return false
	}
	clusterTime, _ := s.config.Client.GetClusterTime() // It is zero after an error.
	return clusterTime.Sub(time.UnixMilli(changedAtMillis)) > maxChangeDelay
}

// mayHavePassed asks both clocks, because the last reading of the cluster time can precede a step. A deadline of zero never passes.
func (s *Server) mayHavePassed(deadline int64) bool {
	if deadline == 0 {
		return false
	}
	clusterTime, _ := s.config.Client.GetClusterTime() // It is zero after an error.
	return deadline <= max(clusterTime.Unix(), s.config.Endpoint.GetClock().Now().Unix())
}

func (s *Server) proposeAmendedBatch(request transport.Request, batch batchSummary) {
	r, err := s.beginCall(batch.Partition, request.Peer.Role)
	if err != nil {
		request.Reply(nil, err)
		return
	}
	defer s.calls.Done()
	r.proposeRequest(request, r.fetchLifecycleState(s.needsUpdate(&batch)).applyLeaderTime(request.Payload))
}

// storesDueDefault reports whether command stores a time from the default rules that may have
// passed. Such a time would stand even if those rules have been replaced meanwhile.
func storesDueDefault(command *storageapi.Command, nodeClock *clock.Clock) bool {
	return storesDefaultTime(command, func(*storageapi.Expiry) int64 { return nodeClock.Now().Add(wire.MaxClockOffset).Unix() })
}

// storesDefaultTime reports whether command stores a time from the default rules that is not after the result of getLimit.
func storesDefaultTime(command *storageapi.Command, getLimit func(*storageapi.Expiry) int64) bool {
	for index := range command.Mutations {
		mutation := &command.Mutations[index]
		// A client's OperationSetExpiry only repeats stored times.
		isEvaluated := mutation.Operation == storageapi.OperationPut || mutation.Operation == storageapi.OperationSetExpiry && command.IsInternal
		if expiry := &mutation.Expiry; isEvaluated && expiry.Source == storageapi.SourceDefaultRules && expiry.DefaultsGeneration != 0 &&
			storageapi.HasPassed(storageapi.FindNextTime(0, expiry.At, expiry.MarkerAt, expiry.ValueAt), getLimit(expiry)) {
			return true
		}
	}
	return false
}

// listChangedExpiries yields each Expiry with a ChangedAtMillis that command sets for a client.
func listChangedExpiries(command *storageapi.Command) iter.Seq[*storageapi.Expiry] {
	return func(yield func(*storageapi.Expiry) bool) {
		for index := range command.Mutations {
			mutation := &command.Mutations[index]
			isChange := !command.IsInternal && mutation.Operation == storageapi.OperationPut && mutation.Expiry.ChangedAtMillis != 0
			if isChange && !yield(&mutation.Expiry) {
				return
			}
		}
	}
}

func isClientConfigChange(command *storageapi.Command) bool {
	return command.Kind == storageapi.CommandCommit && !command.IsInternal && len(command.NewConfig) > 0
}

// lifecycleState is what the leader knows just before it proposes a batch.
type lifecycleState struct {
	clock *clock.Clock
	// defaults is the history of the default rules, if isConfirmed.
	defaults    storageapi.RuleHistory
	isConfirmed bool
	// clusterTime, and now, which is no later, are zero if the cluster time is unknown.
	clusterTime, now time.Time
	getConfig        func(wire.StorageID) ([]byte, storageapi.Revision, error)
}

// defaultsFetcher is a circuit breaker. Batches that each waited for an unreachable controller
// would occupy all of a gateway's batch slots, and so delay the writes of other users.
type defaultsFetcher struct {
	// failedAt is the start of the last fetch that failed, or nil.
	failedAt atomic.Pointer[time.Time]
}

// fetchHistory calls fetch, which is storageclient.Client.FetchDefaultRuleHistory, for the current history.
// After a failure it fails without waiting, until the controller has answered a later poll.
func (f *defaultsFetcher) fetchHistory(ctx context.Context, fetch func(context.Context, time.Time) (storageapi.RuleHistory, error)) (storageapi.RuleHistory, error) {
	if failedAt := f.failedAt.Load(); failedAt != nil {
		canceled, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := fetch(canceled, *failedAt); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, defaultsFetchTimeout)
	defer cancel()
	startedAt := time.Now()
	history, err := fetch(ctx, startedAt)
	if err != nil {
		f.failedAt.Store(&startedAt)
	}
	return history, err
}

func (s *Server) handleFetchDefaultsGeneration(_ context.Context, _ transport.Peer, _ []byte) ([]byte, error) {
	if s.config.Client == nil {
		return nil, fmt.Errorf("the server has no client for the controller: %w", wire.ErrUnavailable)
	}
	// A caller's cancellation must not open the circuit breaker.
	history, err := s.defaults.fetchHistory(s.ctx, s.config.Client.FetchDefaultRuleHistory)
	if err != nil {
		return nil, err
	}
	return wire.AppendUvarint(nil, uint64(history.GetGeneration())), nil
}

// fetchLifecycleState asks the controller for the defaults and the cluster time if needsUpdate is set.
func (r *replica) fetchLifecycleState(needsUpdate bool) lifecycleState {
	client, state := r.server.config.Client, lifecycleState{clock: r.server.config.Endpoint.GetClock(), getConfig: r.partition.GetConfig}
	if needsUpdate {
		history, err := r.server.defaults.fetchHistory(r.ctx, client.FetchDefaultRuleHistory)
		state.defaults, state.isConfirmed = history, err == nil
	}
	// With the earlier time, no single wrong clock prolongs a removed rule.
	if clusterTime, err := client.GetClusterTime(); err == nil {
		state.clusterTime = clusterTime
		state.now = slices.MinFunc([]time.Time{clusterTime, state.clock.Now()}, time.Time.Compare)
	}
	return state
}

// applyLeaderTime returns a copy of the valid batch in payload.
func (s lifecycleState) applyLeaderTime(payload []byte) []byte {
	var decoder storageapi.BatchDecoder
	decoder.Reset(payload)
	amended := decoder.Header.Append(make([]byte, 0, len(payload)))
	for decoder.Next() {
		command := &decoder.Command
		if isClientConfigChange(command) {
			s.postponeNewGeneration(command)
		} else if s.isTooLate(command) {
			// The gateway then reads and evaluates the records again.
			command.Conditions = []storageapi.Condition{{Key: command.Mutations[0].Key, Revision: unusedRevision}}
		}
		// Reads have seen the previous record until now, so rules that have ended meanwhile must not apply to the new one.
		// If the defaults are confirmed, isTooLate has refused a command that read that record.
		for expiry := range listChangedExpiries(command) {
			expiry.ChangedAtMillis = max(expiry.ChangedAtMillis, s.clusterTime.UnixMilli())
		}
		amended = command.Append(amended)
	}
	return amended
}

// isTooLate reports whether command would undo an expiry, or apply default rules that have been replaced.
func (s lifecycleState) isTooLate(command *storageapi.Command) bool {
	isPastDeadline := len(command.Mutations) > 0 && storageapi.HasPassed(command.Deadline, s.clusterTime.Unix())
	return isPastDeadline || s.hasMissedDefaults(command) || storesDueDefault(command, s.clock) && storesDefaultTime(command, s.getReplacementTime)
}

// hasMissedDefaults reports whether the default rules have changed since command was planned, so that they may
// have expired the previous record. It is false for the next attempt, which has a later ChangedAtMillis.
func (s lifecycleState) hasMissedDefaults(command *storageapi.Command) bool {
	if len(command.Conditions) == 0 {
		return false // The command has read no record.
	}
	generation := s.defaults.GetGeneration()
	for expiry := range listChangedExpiries(command) {
		if s.isConfirmed && expiry.Source == storageapi.SourceDefaultRules && expiry.DefaultsGeneration < generation && expiry.ChangedAtMillis <= generation {
			return true
		}
	}
	return false
}

// getReplacementTime returns the Unix time at which the default rules of expiry were replaced, or zero.
// Later times are harmless, because gateways evaluate them again. Unconfirmed rules may have been replaced just now.
func (s lifecycleState) getReplacementTime(expiry *storageapi.Expiry) int64 {
	if !s.isConfirmed {
		return max(s.clusterTime.Unix(), s.clock.Now().Unix()) + 1
	}
	if index, _ := slices.BinarySearch(s.defaults, expiry.DefaultsGeneration+1); index < len(s.defaults) {
		return storageapi.GetGenerationTime(s.defaults[index])
	}
	return 0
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
