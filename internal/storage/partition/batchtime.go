package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/clustertime"
)

// getBatchTime returns the BatchHeader.TimeMillis of a batch that is about to be proposed: this node's clock, limited
// by the cluster time. Until the node has a cluster time, it keeps clientMillis, the client's reading of it.
func (s *Server) getBatchTime(clientMillis int64) int64 {
	now := s.config.Endpoint.GetClock().Now()
	if s.config.Client != nil {
		if clusterTime, err := s.config.Client.GetClusterTime(); err == nil {
			return min(max(now.UnixMilli(), clusterTime.UnixMilli()), clusterTime.Add(clustertime.Tolerance).UnixMilli())
		}
	}
	if clientMillis != storageapi.UnknownBatchTime {
		return clientMillis
	}
	return now.UnixMilli()
}
