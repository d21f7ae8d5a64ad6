package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// openRuleRequest returns a request that has a placement but no storage nodes.
func openRuleRequest(t *testing.T) *userRequest {
	b := newLeasedBackend(t)
	b.config.Placement = placement.NewStaticWatcher(1)
	b.storage = storageclient.New(nil, b.config.Placement)
	request := testutil.RequireValue(b.openRequest(t.Context(), "halina"))
	t.Cleanup(request.close)
	return request
}

func TestReadIsRepeatedIfTheRulesAreNewerThanItsRecords(t *testing.T) {
	const applied, applying = policyHasLifecycle, policyHasLifecycle | policyApplyingRules
	// Each read returns revision, and then caches a config of revision 9 with flags and the rules' generation.
	type read struct {
		revision   storageapi.Revision
		flags      uint64
		generation int64
	}
	for name, expectedReads := range map[string][]read{
		"same config":        {{9, applied, 1}},
		"newer config":       {{7, applied, 1}, {8, applied, 2}, {9, applied, 2}},
		"no rules":           {{8, 0, 0}},
		"unchanged revision": {{8, applied, 1}, {8, applied, 1}},
		"unchanged rules":    {{6, applied, 1}, {7, applied, 1}},
		"finished change":    {{6, applying, 1}, {7, applied, 1}, {8, applied, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			request, readCount := openRuleRequest(t), 0
			user := request.keyHandle.StorageID()
			err := request.readWithMatchingRules(func() (storageapi.Revision, error) {
				if readCount++; readCount > len(expectedReads) {
					return 0, errors.New("unexpected read")
				}
				current := expectedReads[readCount-1]
				request.cachePolicy(bucketPolicy{configRevision: 9, flags: current.flags})
				rules := &bucketRules{user: user, policy: request.getPolicy(), history: storageapi.RuleHistory{current.generation}}
				request.rules[binary.BigEndian.Uint16(user[:])].Store(rules)
				return current.revision, nil
			})
			if err != nil || readCount != len(expectedReads) {
				t.Errorf("%d reads, error = %v, expected %d reads", readCount, err, len(expectedReads))
			}
		})
	}
}

func TestCommitDeadlineIsTheEarliestExpiryOfTheResolvedRecords(t *testing.T) {
	const earliest = 1 << 40
	request := openRuleRequest(t)
	request.transaction.begin(request.keyHandle.StorageID(), request.getPolicy())
	for _, expiry := range []storageapi.Expiry{{At: earliest + 2}, {At: earliest + 3, MarkerAt: earliest}, {At: earliest + 1}, {}} {
		if expiry.HasTimes() {
			expiry.Source = storageapi.SourceFixed
		}
		if err := request.resolveRecord(&record{expiry: expiry}); err != nil {
			t.Fatal(err)
		}
	}
	if deadline := request.transaction.commit.Deadline; deadline != earliest {
		t.Errorf("deadline = %d, expected %d", deadline, earliest)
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
