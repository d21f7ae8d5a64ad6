package controller

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/backup"
)

// eventTimeout bounds how long an unavailable key service delays the end of a job.
const eventTimeout = 30 * time.Second

// recordOutcomeEvent runs before the outcome commits, so a change of leader can repeat
// the event but not lose it.
func (l *leader) recordOutcomeEvent(ctx context.Context, job backup.Job, outcome backup.Outcome) {
	event := backup.NewOutcomeEvent(job.Request, outcome)
	if event.Type == "" || ctx.Err() != nil {
		return
	}
	event.Subjects = job.Subjects
	ctx, cancel := context.WithTimeout(ctx, eventTimeout)
	defer cancel()
	if err := l.keys.RecordEvent(ctx, event); err != nil {
		l.config.Logger.Warn("logging the event of a backup job failed", "job", job.ID, "error", err)
	}
}
