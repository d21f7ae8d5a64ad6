package gateway

import (
	"context"

	"github.com/harbornote/shredstore/internal/gateway/tracing"
)

func (b *backend) newTraceRecorder(config Config) *tracing.Recorder {
	return tracing.NewRecorder(tracing.Config{
		GatewayName: config.Placement.GetSelf().Name, GetNodeName: config.Placement.GetNodeName,
		FindSubjects: b.findSubjects, Logger: config.Logger, Metrics: config.Metrics,
	})
}

// findSubjects implements tracing.Config.FindSubjects. Only the key service can derive a subject.
func (b *backend) findSubjects(ctx context.Context, userIDs []string) (subjects []string, _ error) {
	page, err := b.KeyService.GetSchedules(ctx, userIDs)
	for _, schedule := range page.Schedules {
		subjects = append(subjects, schedule.Subject)
	}
	return subjects, err
}
