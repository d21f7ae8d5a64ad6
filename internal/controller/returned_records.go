package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/returned"
)

// readReturnedRecords forwards the request, because gateways need not know a node that has only returned replicas.
func (l *leader) readReturnedRecords(ctx context.Context, request placement.ReturnedRecordsRequest) (page placement.ReturnedRecords, _ error) {
	if err := l.getClusterVersion().Require(wire.ClusterVersion5, "the export of returned replicas"); err != nil {
		return page, err
	}
	replicas := l.ListReturned()
	index := slices.IndexFunc(replicas, func(replica backup.ReturnedReplica) bool { return replica.FormatID() == request.ReplicaID })
	if index < 0 {
		return page, fmt.Errorf("%.128q is not a returned replica: %w", request.ReplicaID, wire.ErrNotFound)
	}
	forwarded := returned.RecordsRequest{Replica: replicas[index].ReturnedReplica, Position: request.Position}
	if request.JobID != "" {
		var job *backup.Job
		l.machine.read(func() { job = l.machine.jobs.FindJob(request.JobID) })
		if job == nil || !job.IsFinished || !job.Request.FromReturned {
			return page, fmt.Errorf("job %.64q is not a finished restore with from_returned: %w", request.JobID, wire.ErrNotFound)
		}
		if forwarded.Spans = backup.ParseLeftSpans(&job.Result).SelectUsers(replicas[index].Range); len(forwarded.Spans) == 0 {
			return page, nil
		}
	}
	return backup.ReadReturnedRecords(ctx, l.config.Endpoint.To(replicas[index].Node.ID()), forwarded)
}
