package agent

import (
	"testing"

	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

func TestPreferredLeaderReturnsOnlyIfItIsFit(t *testing.T) {
	const unknown, healthy, low, full = peerhealth.DiskUnknown, peerhealth.DiskHealthy, peerhealth.DiskLow, peerhealth.DiskUnusable
	for _, test := range []struct {
		leaderDisk, preferredDisk peerhealth.DiskState
		slowness                  peerhealth.Slowness
		expected                  bool
	}{
		{healthy, healthy, peerhealth.NotSlow, true},
		{healthy, unknown, peerhealth.NotSlow, true},
		{low, low, peerhealth.NotSlow, true},
		{healthy, low, peerhealth.NotSlow, false},
		{healthy, full, peerhealth.NotSlow, false},
		{full, healthy, peerhealth.NotSlow, false},
		{healthy, healthy, peerhealth.SlowSyncs, false},
		{healthy, healthy, peerhealth.UnreachableFromGateway, false},
	} {
		report, own := peerhealth.Report{Disk: test.preferredDisk, Slowness: test.slowness}, peerhealth.Report{Disk: test.leaderDisk}
		if actual := isFitToLead(report, own); actual != test.expected {
			t.Errorf("%+v: isFitToLead = %t", test, actual)
		}
	}
}
