package storageapi

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The methods of a user's change feed. They need wire.ClusterVersion5, and only gateways may call them.
const (
	// MethodScanChanges takes the partition and a ChangeScan. The leader returns a ChangePage.
	MethodScanChanges = wire.AgentMethodBase + 128 + iota
	// MethodWatchUser takes the partition and a ChangeScan with only User and Since. The leader sends an empty
	// reply once the user may have a change after Since, and at the latest at the call's deadline or after WatchLifetime.
	// A call ends the caller's earlier one for the user. From wire.ClusterVersion6 on, a one-way message only does that.
	MethodWatchUser
)

// WatchLifetime bounds how long a leader keeps a call of MethodWatchUser.
const WatchLifetime = 2 * time.Minute

// ChangeScan selects objects of one user, in the order of their IDs.
type ChangeScan struct {
	User wire.StorageID
	// Since, unless zero, selects the objects with a version that was written or deleted after that
	// ChangePage.Position. The zero value selects all objects that exist.
	Since Stamp
	// After, unless empty, excludes the object IDs up to and including it.
	After []byte
	// Limit bounds the object count. Zero means MaxScanRecords.
	Limit int
}

// Append encodes the request.
func (s *ChangeScan) Append(buffer []byte) []byte {
	buffer = s.Since.Append(append(buffer, s.User[:]...))
	return wire.AppendUvarint(wire.AppendBytes(buffer, s.After), uint64(max(s.Limit, 0)))
}

// DecodeChangeScan decodes all of request. Limit is 1 to MaxScanRecords.
func DecodeChangeScan(request *wire.Decoder) (scan ChangeScan, _ error) {
	request.Fill(scan.User[:])
	scan.Since, scan.After = DecodeStamp(request), request.Bytes()
	if scan.Limit = int(min(request.Uvarint(), MaxScanRecords)); scan.Limit == 0 {
		scan.Limit = MaxScanRecords
	}
	if len(scan.After) != 0 && len(scan.After) != ObjectIDBytes {
		return scan, fmt.Errorf("object ID has %d bytes, expected %d: %w", len(scan.After), ObjectIDBytes, wire.ErrInvalid)
	}
	return scan, request.Finish()
}

// ChangePage is one page of a ChangeScan.
type ChangePage struct {
	// Records holds the current record of each object at Position. A deleted one has only the Meta of
	// the last version. Another one lacks its Value if that was dropped by an expiry, or is damaged on every replica.
	// Unlike other replies, they keep Expiry.IsAnnounced. A node of release 0.6.0 omits their Blobs.
	Records []Record
	// More reports that the scan must continue after the last of Records.
	More bool
	// IsExpired means that the changes after ChangeScan.Since are no longer known. The page is then empty.
	IsExpired bool
	// Position is the partition's last entry. It is zero, and the page is empty, until the partition has applied a batch with a time.
	Position       Stamp
	ConfigRevision Revision
}

// Append encodes the reply.
func (p *ChangePage) Append(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(p.Position.Append(buffer), p.More), p.IsExpired)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, p.ConfigRevision), uint64(len(p.Records)))
	for index := range p.Records {
		buffer = AppendRecord(buffer, &p.Records[index])
	}
	return buffer
}

// DecodeChangePage reads the output of Append.
func DecodeChangePage(body []byte) (ChangePage, error) {
	decoder := wire.NewDecoder(body)
	page := ChangePage{Position: DecodeStamp(decoder), More: decoder.Bool(), IsExpired: decoder.Bool(), ConfigRevision: decoder.Uvarint()}
	page.Records = make([]Record, decoder.Count(ObjectIDBytes))
	for index := range page.Records {
		page.Records[index] = DecodeRecord(decoder)
		page.Records[index].clearBookkeeping()
	}
	return page, decoder.Finish()
}
