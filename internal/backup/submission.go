package backup

import (
	"fmt"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxRequestIDBytes = 64

// Submission asks for a job. It holds no user ID.
type Submission struct {
	Request client.BackupRequest `json:"request"`
	// User is the user to restore, unless Request.All is set.
	User wire.StorageID `json:"user,omitzero"`
}

// Validate returns why the submission is malformed, or nil.
func (s *Submission) Validate() error {
	request := s.Request
	needsBackup := (request.Operation == client.BackupVerify && !request.Rolling) || request.Operation == client.BackupRestore
	var problem string
	switch {
	case request.RequestID == "" || len(request.RequestID) > maxRequestIDBytes:
		problem = fmt.Sprintf("request_id must have 1 to %d bytes", maxRequestIDBytes)
	case request.Rolling && request.Operation != client.BackupVerify:
		problem = "only verify takes rolling"
	case !needsBackup && !request.Rolling && request.Operation != client.BackupCreate && request.Operation != client.BackupPrune:
		problem = "operation must be create, verify, restore or prune"
	case needsBackup && parseID(request.BackupID).IsZero():
		problem = fmt.Sprintf("backup ID %.64q does not have the form %s", request.BackupID, idLayout)
	case !needsBackup && request.BackupID != "":
		problem = "only a restore, and a verify that is not rolling, take backup_id"
	case request.Operation == client.BackupRestore && request.All == (s.User != wire.StorageID{}):
		problem = "a restore needs either all or user"
	case request.LostOnly && !request.All:
		problem = "lost_only needs all"
	case request.User != "":
		problem = "only a restore takes user"
	case request.DryRun && request.Operation == client.BackupCreate:
		problem = "create does not take dry_run"
	case request.KeepLast < 0:
		problem = fmt.Sprintf("keep_last is %d, expected at least 0", request.KeepLast)
	default:
		return nil
	}
	return fmt.Errorf("%s: %w", problem, wire.ErrInvalid)
}
