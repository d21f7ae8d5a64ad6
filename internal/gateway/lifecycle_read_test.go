package gateway

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestReadIsRepeatedIfTheRulesAreNewerThanItsRecords(t *testing.T) {
	request := testutil.RequireValue(newLeasedBackend(t).openRequest(t.Context(), "halina"))
	defer request.close()
	for name, test := range map[string]struct {
		flags uint64
		// revisions are the results of the expected reads. Each read caches a policy of revision 9.
		revisions []storageapi.Revision
	}{
		"same config":        {policyHasLifecycle, []storageapi.Revision{9}},
		"newer config":       {policyHasLifecycle, []storageapi.Revision{7, 8, 9}},
		"no rules":           {0, []storageapi.Revision{8}},
		"unchanged revision": {policyHasLifecycle, []storageapi.Revision{8, 8}},
	} {
		readCount := 0
		err := request.readWithMatchingRules(func() (storageapi.Revision, error) {
			request.cachePolicy(bucketPolicy{configRevision: 9, flags: test.flags})
			readCount++
			return test.revisions[readCount-1], nil
		})
		if err != nil || readCount != len(test.revisions) {
			t.Errorf("%s: %d reads, error = %v, expected %d reads", name, readCount, err, len(test.revisions))
		}
	}
}

func TestRulesAreUnavailableBeforeTheFirstPlacementUpdate(t *testing.T) {
	b := newLeasedBackend(t)
	b.config.Placement = placement.NewWatcher(placement.WatcherConfig{PartitionCount: 1})
	b.storage = storageclient.New(nil, b.config.Placement)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := testutil.RequireValue(b.openRequest(ctx, "halina"))
	defer request.close()
	cancel()
	_, err := request.loadExpiryRules()
	testutil.RequireError(t, err, wire.ErrUnavailable)
}
