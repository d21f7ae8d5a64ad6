package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRefusedCommitOfAPassedDefaultIsRepeatedWithBackoff(t *testing.T) {
	const maxAttemptCount = 30
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := testutil.RequireValue(newLeasedBackend(t).openRequest(ctx, "halina"))
	defer request.close()
	request.objectLocks = newObjectLocks()
	attemptCount := 0
	err := request.transact(envelope.ObjectID{}, func(planned *transaction) error {
		if attemptCount++; attemptCount == 1 {
			time.AfterFunc(300*time.Millisecond, cancel)
		}
		planned.commit.Mutations = []storageapi.Mutation{{Expiry: storageapi.Expiry{At: 1, Source: storageapi.SourceDefaultRules}}}
		return storageapi.ErrConditionFailed
	})
	if !errors.Is(err, context.Canceled) || attemptCount > maxAttemptCount {
		t.Errorf("error = %v after %d attempts, expected at most %d until the cancellation", err, attemptCount, maxAttemptCount)
	}
}
