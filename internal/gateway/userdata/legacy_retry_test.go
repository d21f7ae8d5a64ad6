package userdata_test

import (
	"context"
	"errors"
	"testing"

	"time"

	"github.com/harbornote/shredstore/internal/gateway/userdata"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRefusedCommitOfAPassedDefaultIsRepeatedWithBackoff(t *testing.T) {
	const maxAttemptCount = 30
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := testutil.RequireValue(userdatatest.NewStore(t).OpenRequest(ctx, "halina"))
	defer request.Close()
	attemptCount := 0
	err := request.Transact(envelope.ObjectID{}, func(planned *userdata.Transaction) error {
		if attemptCount++; attemptCount == 1 {
			time.AfterFunc(300*time.Millisecond, cancel)
		}
		planned.Commit.Mutations = []storageapi.Mutation{{Expiry: storageapi.Expiry{At: 1, Source: storageapi.SourceDefaultRules}}}
		return storageapi.ErrConditionFailed
	})
	if !errors.Is(err, context.Canceled) || attemptCount > maxAttemptCount {
		t.Errorf("error = %v after %d attempts, expected at most %d until the cancellation", err, attemptCount, maxAttemptCount)
	}
}
