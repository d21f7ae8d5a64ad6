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
		// generations are those of the bucket's rules after each read.
		generations []int64
	}{
		"same config":        {policyHasLifecycle, []storageapi.Revision{9}, nil},
		"newer config":       {policyHasLifecycle, []storageapi.Revision{7, 8, 9}, []int64{1, 2}},
		"no rules":           {0, []storageapi.Revision{8}, nil},
		"unchanged revision": {policyHasLifecycle, []storageapi.Revision{8, 8}, []int64{1, 1}},
		"unchanged rules":    {policyHasLifecycle, []storageapi.Revision{6, 7}, []int64{1, 1}},
	} {
		readCount := 0
		err := request.repeatOutdatedRead(func() (storageapi.Revision, error) {
			request.cachePolicy(bucketPolicy{configRevision: 9, flags: test.flags})
			readCount++
			return test.revisions[readCount-1], nil
		}, func() (rules expiryRules, _ error) {
			rules.histories.Bucket = storageapi.RuleHistory{test.generations[readCount-1]}
			return rules, nil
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
