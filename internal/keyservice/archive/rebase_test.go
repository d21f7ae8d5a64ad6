package archive

import (
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSegmentsWrittenDuringABaseHastenItAndCountTowardTheNext(t *testing.T) {
	leader := startArchive(t)
	bytesBefore := leader.writer.getSegmentBytes()
	var concurrentBytes int64
	var wasBehind bool
	snapshot := interceptedStore{Store: leader.store, afterScan: func() {
		leader.writeSegmentUpTo(100)
		concurrentBytes = leader.writer.getSegmentBytes() - bytesBefore
	}}
	testutil.RequireNoError(t, leader.writer.WriteBase(t.Context(), snapshot, func(_ int, isBehind bool) { wasBehind = isBehind }))
	if counted := leader.writer.getSegmentBytes(); !wasBehind || counted != concurrentBytes {
		t.Errorf("isBehind = %t and segmentBytes = %d, expected true and %d", wasBehind, counted, concurrentBytes)
	}
	requireRestoredSequence(t, leader.archive, 100)
}

type interceptedStore struct {
	keytree.Store
	afterScan func()
}

func (s interceptedStore) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	defer s.afterScan()
	return s.Store.Scan(lower, upper, visit)
}
