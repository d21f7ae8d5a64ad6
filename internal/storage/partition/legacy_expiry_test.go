package partition

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/partition/legacy"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func amendCommit(t *testing.T, state legacy.LifecycleState, commit storageapi.Commit) *storageapi.Commit {
	command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: commit}
	var decoder storageapi.BatchDecoder
	decoder.Reset(state.ApplyLeaderTime(command.Append(storageapi.BatchHeader{}.Append(nil))))
	if !decoder.Next() {
		t.Fatalf("decode the amended batch: %v", decoder.Err())
	}
	return &decoder.Command.Commit
}

func TestDueTimeOfReplacedDefaultsIsNotStored(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, now := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now().Unix()
		replaced, current := (now-100)*1000, now*1000
		c.commit(storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: newKey(0), Value: []byte("value")}}})
		for _, test := range []struct {
			markerAt, generation int64
			isConfirmed          bool
			expected             error
		}{
			{now, replaced, true, storageapi.ErrConditionFailed},
			{now + 1, replaced, true, nil},
			{now + 86400, replaced, true, nil},
			{now, current, true, nil},
			{now, current, false, storageapi.ErrConditionFailed},
			{now + 86400, current, false, nil},
		} {
			state := legacy.LifecycleState{Defaults: storageapi.RuleHistory{0, replaced, current}, IsConfirmed: test.isConfirmed}
			expiry := storageapi.Expiry{MarkerAt: test.markerAt, DefaultsGeneration: test.generation, Source: storageapi.SourceDefaultRules}
			for _, operation := range []storageapi.Operation{storageapi.OperationSetExpiry, storageapi.OperationPut} {
				commit := storageapi.Commit{
					User: user, IsInternal: operation == storageapi.OperationSetExpiry, Mutations: []storageapi.Mutation{{Operation: operation, Key: newKey(0), Expiry: expiry}},
				}
				if _, err := c.client.Commit(t.Context(), amendCommit(t, state, commit)); !errors.Is(err, test.expected) {
					t.Errorf("commit of operation %d with %+v = %v, expected %v", operation, test, err, test.expected)
				}
			}
		}
	})
}

func TestCommitIsRefusedFromItsDeadline(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, now := newTestCluster(t, 1, newSmallConfig()), time.Now().Unix()
		for deadline, expected := range map[int64]error{0: nil, now + 86400: nil, now: storageapi.ErrConditionFailed} {
			commit := storageapi.Commit{User: newUser(1), Deadline: deadline, Mutations: []storageapi.Mutation{{Key: newKey(0), Value: []byte("value")}}}
			if _, err := c.client.Commit(t.Context(), &commit); !errors.Is(err, expected) {
				t.Errorf("commit at %d with deadline %d = %v, expected %v", now, deadline, err, expected)
			}
		}
	})
}

func TestLateRuleChangeStartsItsGenerationAtTheProposal(t *testing.T) {
	encodeConfig := func(history ...int64) []byte { return storageapi.JoinConfig(history, []byte("config")) }
	state := legacy.LifecycleState{Now: time.UnixMilli(9500), GetConfig: func(wire.StorageID) ([]byte, storageapi.Revision, error) { return encodeConfig(0, 1000), 1, nil }}
	for name, test := range map[string]struct{ sent, expected []byte }{
		"late generation":   {encodeConfig(0, 1000, 7000), encodeConfig(0, 1000, 9500)},
		"timely generation": {encodeConfig(0, 1000, 9400), encodeConfig(0, 1000, 9400)},
		"unchanged rules":   {encodeConfig(0, 1000), encodeConfig(0, 1000)},
	} {
		if actual := amendCommit(t, state, storageapi.Commit{User: newUser(1), NewConfig: test.sent}).NewConfig; !bytes.Equal(actual, test.expected) {
			t.Errorf("%s: config = %x, expected %x", name, actual, test.expected)
		}
	}
}

func TestDelayedChangeIsDatedAtItsProposal(t *testing.T) {
	const sentAtMillis, proposedAtMillis = 7000, 9500
	server := &Server{config: Config{Client: storageclient.New(nil, placement.NewStaticWatcher(1))}}
	for name, test := range map[string]struct {
		operation      storageapi.Operation
		isInternal     bool
		sent, expected int64
	}{
		"client's put":    {storageapi.OperationPut, false, sentAtMillis, proposedAtMillis},
		"no change time":  {storageapi.OperationPut, false, 0, 0},
		"internal put":    {storageapi.OperationPut, true, sentAtMillis, sentAtMillis},
		"only the expiry": {storageapi.OperationSetExpiry, false, sentAtMillis, sentAtMillis},
	} {
		mutation := storageapi.Mutation{Operation: test.operation, Key: newKey(0), Expiry: storageapi.Expiry{ChangedAtMillis: test.sent}}
		commit := storageapi.Commit{User: newUser(1), IsInternal: test.isInternal, Mutations: []storageapi.Mutation{mutation}}
		command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: commit}
		batch, err := summarizeBatch(command.Append(storageapi.BatchHeader{}.Append(nil)), nil)
		if expected := test.sent != test.expected; err != nil || server.needsAmendment(&batch) != expected {
			t.Errorf("%s: summary = %+v, error = %v, expected needsAmendment = %t", name, batch, err, expected)
		}
		// The leader's own clock is behind.
		amended := amendCommit(t, legacy.LifecycleState{ClusterTime: time.UnixMilli(proposedAtMillis), Now: time.UnixMilli(1)}, commit)
		if actual := amended.Mutations[0].Expiry.ChangedAtMillis; actual != test.expected {
			t.Errorf("%s: ChangedAtMillis = %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestChangeThatPrecedesNewDefaultsIsRefused(t *testing.T) {
	const replaced, current = 1000, 8000
	for name, test := range map[string]struct {
		source                       storageapi.RuleSource
		generation, changedAtMillis  int64
		isConfirmed, expectedRefusal bool
	}{
		"planned before the change": {storageapi.SourceDefaultRules, replaced, current - 1, true, true},
		"planned after the change":  {storageapi.SourceDefaultRules, replaced, current + 1, true, false},
		"current generation":        {storageapi.SourceDefaultRules, current, current - 1, true, false},
		"bucket's own rules":        {storageapi.SourceBucketRules, 0, current - 1, true, false},
		"unreachable controller":    {storageapi.SourceDefaultRules, replaced, current - 1, false, false},
	} {
		state := legacy.LifecycleState{Defaults: storageapi.RuleHistory{0, replaced, current}, IsConfirmed: test.isConfirmed, ClusterTime: time.UnixMilli(60000)}
		expiry := storageapi.Expiry{Source: test.source, DefaultsGeneration: test.generation, ChangedAtMillis: test.changedAtMillis}
		commit := storageapi.Commit{User: newUser(1), Mutations: []storageapi.Mutation{{Key: newKey(0), Expiry: expiry}}}
		if conditions := amendCommit(t, state, commit).Conditions; len(conditions) > 0 {
			t.Errorf("%s: conditions = %+v, expected no refusal of a commit that has read no record", name, conditions)
		}
		commit.Conditions = []storageapi.Condition{{Key: newKey(0), Revision: 1}}
		amended := amendCommit(t, state, commit)
		if isRefused := amended.Conditions[0].Revision == legacy.UnusedRevision; isRefused != test.expectedRefusal {
			t.Errorf("%s: conditions = %+v, expected refusal = %t", name, amended.Conditions, test.expectedRefusal)
		}
	}
}
