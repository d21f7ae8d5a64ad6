package partition

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition/legacy"
)

// This file connects package legacy to the write path. It can be deleted together with that package.

// maxChangeDelay is the age of an Expiry.ChangedAtMillis from which the leader amends its batch.
const maxChangeDelay = time.Second

func (s *Server) needsAmendment(batch *batchSummary) bool {
	return s.needsUpdate(batch) || batch.ChangesConfig
}

// needsUpdate reports whether the amendment of batch needs the controller's current defaults and time.
func (s *Server) needsUpdate(batch *batchSummary) bool {
	return batch.StoresDueDefault || s.mayHavePassed(batch.Deadline) || s.isDelayed(batch.ChangedAtMillis)
}

// isDelayed reports whether changedAtMillis, unless zero, is over maxChangeDelay before the last reading of the
// cluster time.
func (s *Server) isDelayed(changedAtMillis int64) bool {
	if changedAtMillis == 0 {
		return false
	}
	clusterTime, _ := s.config.Client.GetClusterTime() // It is zero after an error.
	return clusterTime.Sub(time.UnixMilli(changedAtMillis)) > maxChangeDelay
}

// mayHavePassed asks both clocks, because the last reading of the cluster time can precede a step. A deadline of zero never passes.
func (s *Server) mayHavePassed(deadline int64) bool {
	if deadline == 0 {
		return false
	}
	clusterTime, _ := s.config.Client.GetClusterTime() // It is zero after an error.
	return deadline <= max(clusterTime.Unix(), s.config.Endpoint.GetClock().Now().Unix())
}

func (s *Server) proposeAmendedBatch(request transport.Request, batch batchSummary) {
	r, err := s.beginCall(batch.Partition, request.Peer.Role)
	if err != nil {
		request.Reply(nil, err)
		return
	}
	defer s.calls.Done()
	r.proposeRequest(request, r.fetchLifecycleState(s.needsUpdate(&batch)).ApplyLeaderTime(request.Payload))
}

func (s *Server) handleFetchDefaultsGeneration(_ context.Context, _ transport.Peer, _ []byte) ([]byte, error) {
	if s.config.Client == nil {
		return nil, fmt.Errorf("the server has no client for the controller: %w", wire.ErrUnavailable)
	}
	// A caller's cancellation must not open the circuit breaker.
	history, err := s.defaults.FetchHistory(s.ctx, s.config.Client.FetchDefaultRuleHistory)
	if err != nil {
		return nil, err
	}
	return wire.AppendUvarint(nil, uint64(history.GetGeneration())), nil
}

// fetchLifecycleState asks the controller for the defaults and the cluster time if needsUpdate is set.
func (r *replica) fetchLifecycleState(needsUpdate bool) legacy.LifecycleState {
	client, state := r.server.config.Client, legacy.LifecycleState{Clock: r.server.config.Endpoint.GetClock(), GetConfig: r.partition.GetConfig}
	if needsUpdate {
		history, err := r.server.defaults.FetchHistory(r.ctx, client.FetchDefaultRuleHistory)
		state.Defaults, state.IsConfirmed = history, err == nil
	}
	// With the earlier time, no single wrong clock prolongs a removed rule.
	if clusterTime, err := client.GetClusterTime(); err == nil {
		state.ClusterTime = clusterTime
		state.Now = slices.MinFunc([]time.Time{clusterTime, state.Clock.Now()}, time.Time.Compare)
	}
	return state
}
