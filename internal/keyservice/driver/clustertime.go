package driver

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/clustertime"
)

func (h requestHost) ListWallTimes() []time.Time { return h.Members.ListWallTimes(h.State.View()) }

// ListGatewayTimes returns the current time of each gateway that has recently renewed its lease.
func (t *Term) ListGatewayTimes() []time.Time {
	return t.gatewayClocks.ListRecentTimes(keyapi.LeaseDuration, t.replica.GetMonotonicTime())
}

// GetClusterInterval returns no reading until a majority has reported to this leader.
func (t *Term) GetClusterInterval() clustertime.Interval {
	view := t.State.View()
	return clustertime.Measure(t.Members.ListWallTimes(view), view.Majority(), t.replica.GetWallTime(), t.ListGatewayTimes())
}
