package backup

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxRequestIDBytes = 64

// Submission asks for a job. It holds no user ID.
type Submission struct {
	Request adminapi.BackupRequest `json:"request"`
	// User is the user to restore, unless Request.All is set.
	User wire.StorageID `json:"user,omitzero"`
	Selection
	// SubmittedAt is the cluster time, which the leader sets from wire.ClusterVersion4 on. The job's
	// ID is later if an earlier release has given some job an ID from a clock that was ahead.
	SubmittedAt time.Time `json:"submitted_at,omitzero"`
	// Start is set by the leader, from Coordinator.ReadStart.
	Start *Start `json:"start,omitempty"`
}

// Validate returns why the submission is malformed, or nil.
func (s *Submission) Validate() error {
	request := s.Request
	needsBackup := (request.Operation == adminapi.BackupVerify && !request.Rolling) || request.Operation == adminapi.BackupRestore
	_, rangeErr := parseRanges(request.Ranges)
	var problem string
	switch {
	case request.RequestID == "" || len(request.RequestID) > maxRequestIDBytes:
		problem = fmt.Sprintf("request_id must have 1 to %d bytes", maxRequestIDBytes)
	case request.FromReturned:
		expected := adminapi.BackupRequest{RequestID: request.RequestID, Operation: adminapi.BackupRestore, FromReturned: true, DryRun: request.DryRun}
		if request.DryRun {
			expected.DiscardedIDs = request.DiscardedIDs
		}
		if reflect.DeepEqual(*s, Submission{Request: expected}) {
			return nil
		}
		problem = "from_returned needs the operation restore, and takes no other field than dry_run, and with that discarded_ids"
	case len(request.DiscardedIDs) > 0:
		problem = "discarded_ids needs from_returned and dry_run"
	case request.Rolling && request.Operation != adminapi.BackupVerify:
		problem = "only verify takes rolling"
	case !needsBackup && !request.Rolling && request.Operation != adminapi.BackupCreate && request.Operation != adminapi.BackupPrune:
		problem = "operation must be create, verify, restore or prune"
	case needsBackup && parseID(request.BackupID).IsZero():
		problem = fmt.Sprintf("backup ID %.64q does not have the form %s", request.BackupID, idLayout)
	case !needsBackup && request.BackupID != "":
		problem = "only a restore, and a verify that is not rolling, take backup_id"
	case rangeErr != nil || len(request.Ranges) > maxReportedCount:
		problem = fmt.Sprintf("ranges must be at most %d pairs of hexadecimal bounds, such as 40-80", maxReportedCount)
	case request.Operation == adminapi.BackupRestore && s.countSelectors() != 1:
		problem = "a restore needs one of all, user, users and ranges"
	case request.Rollback && (request.Operation != adminapi.BackupRestore || !request.Overwrite):
		problem = "rollback needs the operation restore"
	case request.Rollback && (request.LostOnly || request.DiscardMinority):
		problem = "rollback excludes lost_only and discard_minority"
	case request.LostOnly && !request.All:
		problem = "lost_only needs all"
	case request.User != "" || len(request.Users) > 0:
		problem = "only a restore takes user or users"
	case request.Prefix != "":
		problem = "prefix needs user"
	case request.DryRun && request.Operation == adminapi.BackupCreate:
		problem = "create does not take dry_run"
	case request.KeepLast < 0:
		problem = fmt.Sprintf("keep_last is %d, expected at least 0", request.KeepLast)
	default:
		return nil
	}
	return fmt.Errorf("%s: %w", problem, wire.ErrInvalid)
}
func (s *Submission) countSelectors() (count int) {
	for _, isSet := range []bool{s.Request.All, s.User != wire.StorageID{}, len(s.Users) > 0, len(s.Request.Ranges) > 0} {
		if isSet {
			count++
		}
	}
	return count
}

func parseRanges(texts []string) ([]wire.Range, error) {
	ranges := make([]wire.Range, len(texts))
	for index, text := range texts {
		if err := ranges[index].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return ranges, nil
}

// appendRanges adds to the texts of ranges. It keeps their number within maxReportedCount
// by joining the closest ones, so the result always covers every user.
func appendRanges(texts []string, added []wire.Range) []string {
	if len(added) == 0 {
		return texts
	}
	ranges, _ := parseRanges(texts) // They are results of this function.
	gaps := wire.Range{}.ListGaps(append(ranges, added...))
	slices.SortFunc(gaps, func(a, b wire.Range) int {
		return cmp.Compare(sumFractions([]wire.Range{b}), sumFractions([]wire.Range{a}))
	})
	texts = nil
	for _, users := range (wire.Range{}).ListGaps(gaps[:min(len(gaps), maxReportedCount-1)]) {
		texts = append(texts, users.String())
	}
	return texts
}
