package partition

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func amendCommit(t *testing.T, state lifecycleState, commit storageapi.Commit) *storageapi.Commit {
	command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: commit}
	var decoder storageapi.BatchDecoder
	if decoder.Reset(state.amendBatch(command.Append(storageapi.BatchHeader{}.Append(nil)))); !decoder.Next() {
		t.Fatalf("decode the amended batch: %v", decoder.Err())
	}
	return &decoder.Command.Commit
}

func TestDueTimeOfReplacedDefaultsIsNotStored(t *testing.T) {
	t.Parallel()
	const currentGeneration = 2
	c, user, now := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now().Unix()
	c.commit(storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: newKey(0), Value: []byte("value")}}})
	for expiry, expected := range map[storageapi.Expiry]error{
		{MarkerAt: now, DefaultsGeneration: currentGeneration - 1}:         storageapi.ErrConditionFailed,
		{MarkerAt: now + 86400, DefaultsGeneration: currentGeneration - 1}: nil,
		{MarkerAt: now, DefaultsGeneration: currentGeneration}:             nil,
	} {
		expiry.Source = storageapi.SourceDefaultRules
		commit := storageapi.Commit{User: user, IsInternal: true, Mutations: []storageapi.Mutation{{Operation: storageapi.OperationSetExpiry, Key: newKey(0), Expiry: expiry}}}
		if _, err := c.client.Commit(t.Context(), amendCommit(t, lifecycleState{defaultsGeneration: currentGeneration}, commit)); !errors.Is(err, expected) {
			t.Errorf("commit of %+v = %v, expected %v", expiry, err, expected)
		}
	}
}

func TestLateRuleChangeStartsItsGenerationAtTheProposal(t *testing.T) {
	encodeConfig := func(history ...int64) []byte { return storageapi.JoinConfig(history, []byte("config")) }
	state := lifecycleState{now: time.UnixMilli(9500), getConfig: func(wire.StorageID) ([]byte, storageapi.Revision, error) { return encodeConfig(0, 1000), 1, nil }}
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
