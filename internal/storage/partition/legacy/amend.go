// Package legacy serves gateways below wire.ClusterVersion5, for which a stored expiry time hides a
// version without a commit. Such a gateway's commit can arrive long after the gateway read the clock
// and the default lifecycle rules, and no condition covers either. So the leader amends the commit
// just before it proposes it. The package can be deleted once wire.MinClusterVersion reaches 5.
package legacy

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// UnusedRevision is the revision of no record.
const UnusedRevision storageapi.Revision = math.MaxInt64

// Summary tells whether a batch needs LifecycleState.ApplyLeaderTime.
type Summary struct {
	// StoresDueDefault and ChangesConfig each mean that the batch must be amended.
	StoresDueDefault, ChangesConfig bool
	// Deadline is the earliest Commit.Deadline, or zero. The batch must be amended once that has passed.
	Deadline int64
	// ChangedAtMillis is the earliest time of listChangedExpiries, or zero. The batch must be amended if it was
	// delayed since.
	ChangedAtMillis int64
}

// AddCommand extends the summary by the next command of the batch.
func (s *Summary) AddCommand(command *storageapi.Command, nodeClock *clock.Clock) {
	s.StoresDueDefault = s.StoresDueDefault || storesDueDefault(command, nodeClock)
	s.ChangesConfig = s.ChangesConfig || isClientConfigChange(command)
	s.Deadline = storageapi.FindNextTime(0, s.Deadline, command.Deadline)
	for expiry := range listChangedExpiries(command) {
		s.ChangedAtMillis = storageapi.FindNextTime(0, s.ChangedAtMillis, expiry.ChangedAtMillis)
	}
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

// LifecycleState is what the leader knows just before it proposes a batch.
type LifecycleState struct {
	Clock *clock.Clock
	// Defaults is the history of the default rules, if IsConfirmed is set.
	Defaults    storageapi.RuleHistory
	IsConfirmed bool
	// ClusterTime and Now are zero if the cluster time is unknown. Now is never after ClusterTime.
	ClusterTime, Now time.Time
	GetConfig        func(wire.StorageID) ([]byte, storageapi.Revision, error)
}

// ApplyLeaderTime returns a copy of the valid batch in payload.
func (s LifecycleState) ApplyLeaderTime(payload []byte) []byte {
	var decoder storageapi.BatchDecoder
	decoder.Reset(payload)
	amended := decoder.Header.Append(make([]byte, 0, len(payload)))
	for decoder.Next() {
		command := &decoder.Command
		if isClientConfigChange(command) {
			s.postponeNewGeneration(command)
		} else if s.isTooLate(command) {
			// The gateway then reads and evaluates the records again.
			command.Conditions = []storageapi.Condition{{Key: command.Mutations[0].Key, Revision: UnusedRevision}}
		}
		// Reads have seen the previous record until now, so rules that have ended meanwhile must not apply to the new one.
		// If the defaults are confirmed, isTooLate has refused a command that read that record.
		for expiry := range listChangedExpiries(command) {
			expiry.ChangedAtMillis = max(expiry.ChangedAtMillis, s.ClusterTime.UnixMilli())
		}
		amended = command.Append(amended)
	}
	return amended
}

// isTooLate reports whether command would undo an expiry, or apply default rules that have been replaced.
func (s LifecycleState) isTooLate(command *storageapi.Command) bool {
	isPastDeadline := len(command.Mutations) > 0 && storageapi.HasPassed(command.Deadline, s.ClusterTime.Unix())
	return isPastDeadline || s.hasMissedDefaults(command) || storesDueDefault(command, s.Clock) && storesDefaultTime(command, s.getReplacementTime)
}

// hasMissedDefaults reports whether the default rules have changed since command was planned, so that they may
// have expired the previous record. It is false for the next attempt, which has a later ChangedAtMillis.
func (s LifecycleState) hasMissedDefaults(command *storageapi.Command) bool {
	if len(command.Conditions) == 0 {
		return false // The command has read no record.
	}
	generation := s.Defaults.GetGeneration()
	for expiry := range listChangedExpiries(command) {
		if s.IsConfirmed && expiry.Source == storageapi.SourceDefaultRules && expiry.DefaultsGeneration < generation && expiry.ChangedAtMillis <= generation {
			return true
		}
	}
	return false
}

// getReplacementTime returns the Unix time at which the default rules of expiry were replaced, or zero.
// Later times are harmless, because gateways evaluate them again. Unconfirmed rules may have been replaced just now.
func (s LifecycleState) getReplacementTime(expiry *storageapi.Expiry) int64 {
	if !s.IsConfirmed {
		return max(s.ClusterTime.Unix(), s.Clock.Now().Unix()) + 1
	}
	if index, _ := slices.BinarySearch(s.Defaults, expiry.DefaultsGeneration+1); index < len(s.Defaults) {
		return storageapi.GetGenerationTime(s.Defaults[index])
	}
	return 0
}

// postponeNewGeneration lets a generation that command adds start now, because the previous rules have applied until now.
func (s LifecycleState) postponeNewGeneration(command *storageapi.Command) {
	history, ciphertext, err := storageapi.SplitConfig(command.NewConfig)
	stored, _, readErr := s.GetConfig(command.User)
	storedHistory, _, storedErr := storageapi.SplitConfig(stored)
	if err == nil && readErr == nil && storedErr == nil {
		command.NewConfig = storageapi.JoinConfig(history.PostponeNewGeneration(storedHistory, s.Now), ciphertext)
	}
}
