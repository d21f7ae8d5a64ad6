package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// A feed mark is a number that names a position in the log of every partition, so that a cursor of the
// feed of changed users need not list the partitions. Everything in this file needs wire.ClusterVersion5.
const (
	// CommandAddFeedMark gives the mark Argument to its entry, unless the partition has that mark or a higher
	// one. Its User only selects the partition.
	CommandAddFeedMark CommandKind = 65
	// MethodScanChangedUsers takes the partition and a ChangedUserScan. The leader returns a ChangedUserPage.
	// Only gateways may call it.
	MethodScanChangedUsers = wire.AgentMethodBase + 136
)

// ChangedUserScan selects the users in a range who have a version that was written or deleted after a feed mark.
type ChangedUserScan struct {
	// Users must start in the partition.
	Users wire.Range
	// SinceMark stands for the partition's highest mark up to that number. Zero selects no user.
	SinceMark uint64
	// Limit bounds the user count, and the work of the call. It is 1 to MaxScanRecords.
	Limit int
}

// Append encodes the request.
func (s *ChangedUserScan) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(s.Users.Append(buffer), s.SinceMark), uint64(s.Limit))
}

// DecodeChangedUserScan decodes all of request.
func DecodeChangedUserScan(request *wire.Decoder) (ChangedUserScan, error) {
	scan := ChangedUserScan{Users: request.Range(), SinceMark: request.Uvarint()}
	scan.Limit = int(min(max(request.Uvarint(), 1), MaxScanRecords))
	return scan, request.Finish()
}

// ChangedUserPage is one page of a ChangedUserScan.
type ChangedUserPage struct {
	// Users holds, in order, every selected user in Scanned, which is the start of the requested range and is never empty.
	Users   []wire.StorageID
	Scanned wire.Range
	// HighestMark is zero if the partition has no mark.
	HighestMark uint64
	// IsExpired means that SinceMark is outside the marks of the partition's incarnation. Users is then empty.
	IsExpired bool
}

// Append encodes the reply.
func (p *ChangedUserPage) Append(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendUvarint(p.Scanned.Append(AppendUsers(buffer, p.Users)), p.HighestMark), p.IsExpired)
}

// DecodeChangedUserPage reads the output of Append.
func DecodeChangedUserPage(body []byte) (ChangedUserPage, error) {
	decoder := wire.NewDecoder(body)
	page := ChangedUserPage{Users: DecodeUsers(decoder), Scanned: decoder.Range(), HighestMark: decoder.Uvarint(), IsExpired: decoder.Bool()}
	return page, decoder.Finish()
}

// Truncate keeps at most userCount users, which must be positive, and narrows Scanned accordingly.
func (p *ChangedUserPage) Truncate(userCount int) {
	if len(p.Users) > userCount {
		p.Users, p.Scanned.End = p.Users[:userCount], p.Users[userCount]
	}
}
