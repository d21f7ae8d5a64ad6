package partition

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/clustertime"
)

// getBatchTime returns the BatchHeader.TimeMillis of a batch that is about to be proposed. clientMillis is the
// client's reading of the cluster time, which it keeps until this node has one.
func (s *Server) getBatchTime(clientMillis int64) int64 {
	now := s.config.Endpoint.GetClock().Now()
	if s.config.Client != nil {
		if clusterTime, err := s.config.Client.GetClusterTime(); err == nil {
			batchTime, isOutdated := chooseBatchTime(now, clusterTime, clientMillis)
			if isOutdated {
				s.config.Client.RequestClusterTime()
			}
			return batchTime.UnixMilli()
		}
	}
	if clientMillis != storageapi.UnknownBatchTime {
		return clientMillis
	}
	return now.UnixMilli()
}

// chooseBatchTime returns now, this node's clock, limited by its reading clusterTime. That reading can be a minute old,
// and so precede a step of the clocks. A gateway's is a second old, but its batch may have been delayed. So the
// limit does not apply if the gateway confirms now. isOutdated means that the gateway contradicts clusterTime.
func chooseBatchTime(now, clusterTime time.Time, clientMillis int64) (_ time.Time, isOutdated bool) {
	limited := clustertime.Interval{Earliest: clusterTime, Latest: clusterTime.Add(clustertime.Tolerance)}.Clamp(now)
	if clientMillis == storageapi.UnknownBatchTime {
		return limited, false
	}
	clientTime := time.UnixMilli(clientMillis)
	ownDistance, limitedDistance := now.Sub(clientTime).Abs(), limited.Sub(clientTime).Abs()
	if ownDistance <= clustertime.MaxSpread && ownDistance+clustertime.Tolerance < limitedDistance {
		return now, true
	}
	return limited, limitedDistance > clustertime.MaxSpread
}
