package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSupersededExpiryWaitsForItsEvaluation(t *testing.T) {
	t.Parallel()
	c, user, now := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now()
	history := storageapi.RuleHistory{}.AddGeneration(now.Add(-time.Hour))
	c.commit(storageapi.Commit{User: user, NewConfig: storageapi.JoinConfig(history, []byte("config"))})
	before, after := now.Add(-2*time.Hour).Unix(), now.Add(-time.Minute).Unix()
	mutate := func(mutation storageapi.Mutation) {
		c.commit(storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{mutation}})
	}
	for number, expiry := range []storageapi.Expiry{{At: after}, {At: before}, {MarkerAt: before, ValueAt: before, At: after}} {
		mutate(storageapi.Mutation{Key: newKey(number), Meta: []byte("meta"), Value: []byte("value"), Expiry: expiry})
	}
	waitForRecord := func(number int, description string, isExpected func(storageapi.GetResult) bool) {
		testutil.WaitUntil(t, waitTimeout, description, func() bool {
			result, err := c.client.Get(t.Context(), user, newKey(number))
			return err == nil && isExpected(result)
		})
	}
	isDeleted := func(result storageapi.GetResult) bool { return !result.Found }
	waitForRecord(1, "the record that expired before the change is deleted", isDeleted)
	waitForRecord(2, "only the value below the marker is dropped", func(result storageapi.GetResult) bool {
		return result.Record.Expiry.HasNoValue && string(result.Record.Meta) == "meta" && len(result.Record.Value) == 0
	})
	c.expectValue(user, newKey(0), []byte("value"))

	evaluated := storageapi.Expiry{At: after, Source: storageapi.SourceBucketRules, BucketGeneration: history.GetGeneration()}
	mutate(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: newKey(0), Expiry: evaluated})
	waitForRecord(0, "the record is deleted after its evaluation", isDeleted)
}
