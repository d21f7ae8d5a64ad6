package backup

import (
	"fmt"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
)

// maxEventDetailBytes keeps an event below the key service's limit.
const maxEventDetailBytes = 1024

// jobEventTypes lists the operations that change objects or delete backups.
var jobEventTypes = map[adminapi.BackupOperation]struct{ requested, finished string }{
	adminapi.BackupRestore: {adminapi.EventRestoreRequested, adminapi.EventRestoreFinished},
	adminapi.BackupPrune:   {adminapi.EventPruneRequested, adminapi.EventPruneFinished},
}

// NewSubmissionEvent returns the event of job's submission, which has no type if job needs none.
// It names no object, and the caller adds the Subjects.
func NewSubmissionEvent(job adminapi.BackupJob) keyapi.Event {
	request := job.Request
	if request.DryRun {
		return keyapi.Event{}
	}
	details := map[string]string{"job": job.ID}
	switch {
	case request.FromReturned:
		details["from_returned"] = "true"
	case request.Operation == adminapi.BackupRestore:
		details["backup"], details["all"] = request.BackupID, fmt.Sprint(request.All)
		details["overwrite"], details["lost_only"] = fmt.Sprint(request.Overwrite), fmt.Sprint(request.LostOnly)
		if request.Rollback {
			details["rollback"] = "true"
		}
		if len(request.Ranges) > 0 {
			details["ranges"] = strings.Join(request.Ranges, ",")
		}
	default:
		details["keep_last"] = fmt.Sprint(request.KeepLast)
	}
	return newEvent(jobEventTypes[request.Operation].requested, details)
}

// NewOutcomeEvent is NewSubmissionEvent for the end of the job that request started.
func NewOutcomeEvent(request adminapi.BackupRequest, outcome Outcome) keyapi.Event {
	if request.DryRun {
		return keyapi.Event{}
	}
	details := map[string]string{"job": outcome.JobID}
	if outcome.Error != "" {
		details["error"] = outcome.Error
	}
	if request.Operation == adminapi.BackupRestore {
		details["restored_objects"] = fmt.Sprint(outcome.Result.RestoredObjects)
		if request.Rollback {
			details["removed_objects"], details["undo"] = fmt.Sprint(outcome.Result.RemovedObjects), outcome.Result.UndoID
		}
	} else {
		details["deleted_backups"] = strings.Join(outcome.Result.DeletedBackups, ",")
	}
	return newEvent(jobEventTypes[request.Operation].finished, details)
}

func newEvent(eventType string, details map[string]string) keyapi.Event {
	for name, value := range details {
		if len(value) > maxEventDetailBytes {
			details[name] = strings.ToValidUTF8(value[:maxEventDetailBytes], "") + "..."
		}
	}
	return keyapi.Event{Type: eventType, Details: details}
}
