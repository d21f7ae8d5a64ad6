package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkUsageOfLargeUser times the request that creates the counter of 100,000 objects, and later ones. Run it with -benchtime=1x.
func BenchmarkUsageOfLargeUser(b *testing.B) {
	const objectCount = 100_000
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3})
	t := newBucketTest(b, cluster)
	t.runConcurrently(objectCount, func(index int) error {
		return t.gateways[0].Put(b.Context(), *t.bucket, fmt.Sprint(index), []byte("x"))
	})
	readUsage := func() { t.requireUsage(client.Usage{Objects: objectCount, Bytes: objectCount}) }
	timeOperation(b, "first-usage", 1, readUsage)
	timeOperation(b, "later-usage", 100, readUsage)
}

// BenchmarkChangedUsers times the first request among 200,000 users, and a backlog of 50,000 of them. Run it with -benchtime=1x.
func BenchmarkChangedUsers(b *testing.B) {
	const userCount, changedCount = 200_000, 50_000
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3})
	t, users, worker := newBucketTest(b, cluster), make([]string, userCount), new(harness.Worker)
	for index := range users {
		users[index] = fmt.Sprint("user-", index)
	}
	for batch := range slices.Chunk(users, 10_000) {
		cluster.CreateUsers(batch...)
	}
	timeOperation(b, "first-request", 1, func() { t.requireSuccess(worker.Drain(b.Context(), cluster.Client)) })
	t.runConcurrently(changedCount, func(index int) error {
		return t.gateways[0].Put(b.Context(), users[index*(userCount/changedCount)], "note", nil)
	})
	timeOperation(b, "backlog", 1, func() {
		if delivered := testutil.RequireValue(worker.Drain(b.Context(), cluster.Client)); len(delivered) != changedCount {
			b.Fatalf("the feed delivered %d users, expected %d", len(delivered), changedCount)
		}
	})
}
