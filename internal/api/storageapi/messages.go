package storageapi

import (
	"encoding/binary"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The methods that storage nodes serve. Except for MethodWrite, each request
// starts with the partition (AppendPartition). Each reply from a leader starts
// with the uvarint Raft index that it reflects.
const (
	// MethodWrite takes a batch of commands and returns one Status for each. If the batch has a
	// BatchHeader.TimeMillis, the uvarint time that it got precedes them. That is CommitTime if its records got different times.
	MethodWrite = wire.StorageMethodBase + iota
	// MethodGet takes a sequence of GetRequest and returns a GetReply for each.
	MethodGet
	// MethodScan takes a Scan and returns a ScanResult.
	MethodScan
	// MethodListFences takes the user to start after and returns users, and then the
	// partition's range if it has split.
	MethodListFences
	// MethodGetChunk takes a ChunkRequest and returns the bytes.
	MethodGetChunk

	// Any replica serves the methods below.

	_ // Releases up to 0.3.0 wrote chunk files with this number and the next.
	_
	// MethodFetchChunk takes the recipient's replica ID and a ChunkRequest, and
	// returns the local copy.
	MethodFetchChunk
	// MethodFetchRecord takes the recipient's replica ID and a GetRequest, and
	// returns the local record.
	MethodFetchRecord

	// The leader serves the methods below, which need wire.ClusterVersion2.

	// MethodRetainUploads takes an UploadsRequest. It checks the user's fence, and
	// postpones the deletion of the uploads by DownloadLease.
	MethodRetainUploads
	// MethodFindUnknownUploads takes a volume and an UploadsRequest, and returns
	// the uploads that the partition does not know to have chunks in that volume.
	MethodFindUnknownUploads
	// MethodWriteDeletions is MethodWrite for commits that a full disk must not refuse.
	MethodWriteDeletions
	// MethodFindDamaged takes a Scan, verifies that page of records, and returns a DamageReport.
	MethodFindDamaged
	// MethodListReferencedVolumes needs wire.ClusterVersion3. It takes the first user, and returns the partition's
	// range up to the end of the page, and the volumes that the records of the page refer to. From wire.ClusterVersion6, a
	// list of volumes may follow the user. It then returns only volumes that lack a chunk of a blob in one of those.
	MethodListReferencedVolumes
)

// Status is the outcome of one command or lookup. It is stored with sessions, so
// new values are appended.
type Status uint8

// The outcomes of commands and lookups.
const (
	StatusOK Status = iota
	StatusErased
	StatusConditionFailed
	StatusConfigChanged
	StatusBlobUnavailable
	// StatusUnderReplicated means that a chunk is not on a majority of the
	// current voters.
	StatusUnderReplicated
	StatusTooManyUploads
	// StatusSessionExpired is the only status of a batch that was not applied
	// because the partition can no longer tell whether it is a retry.
	StatusSessionExpired
	StatusNotFound
	// StatusDeferred means that the reply had no room for the record.
	StatusDeferred
	// StatusFailed means that GetReply.Err is set.
	StatusFailed
	// StatusChunkFilesClosed means that new blobs must go to volumes.
	StatusChunkFilesClosed
	// StatusWrongRange means that a split has moved the user to another partition.
	StatusWrongRange
	// StatusAwaitingRestore stands for ErrAwaitingRestore.
	StatusAwaitingRestore
	// StatusDefaultsDiffer stands for ErrDefaultsDiffer.
	StatusDefaultsDiffer
	// StatusQuotaExceeded, StatusSizesUnknown and StatusCountIncomplete stand for the errors with those names.
	StatusQuotaExceeded
	StatusSizesUnknown
	StatusCountIncomplete
)

// AppendPartition encodes the start of a request.
func AppendPartition(buffer []byte, partition wire.PartitionID) []byte {
	return wire.AppendUint32(buffer, uint32(partition))
}

// GetRequest names a record or, with an empty Key, the user's config.
type GetRequest struct {
	User wire.StorageID
	Key  []byte
}

// Append encodes the request.
func (r GetRequest) Append(buffer []byte) []byte {
	return wire.AppendBytes(append(buffer, r.User[:]...), r.Key)
}

// DecodeGetRequest decodes the output of GetRequest.Append.
func DecodeGetRequest(decoder *wire.Decoder) (request GetRequest) {
	decoder.Fill(request.User[:])
	request.Key = decoder.Bytes()
	return request
}

// GetReply answers a GetRequest. A config is the Value of Record.
type GetReply struct {
	Status         Status
	ConfigRevision Revision
	Record         Record
	Err            error
}

// Append encodes the reply.
func (r *GetReply) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, byte(r.Status)), r.ConfigRevision)
	switch r.Status {
	case StatusOK:
		return AppendRecord(buffer, &r.Record)
	case StatusFailed:
		return wire.AppendError(buffer, r.Err)
	default:
		return buffer
	}
}

// DecodeGetReply reads the output of Append.
func DecodeGetReply(decoder *wire.Decoder) GetReply {
	reply := GetReply{Status: Status(decoder.Byte()), ConfigRevision: decoder.Uvarint()}
	switch reply.Status {
	case StatusOK:
		reply.Record = decodeServedRecord(decoder)
	case StatusFailed:
		reply.Err = decoder.RemoteError()
	default:
	}
	return reply
}

// Append encodes the request.
func (s *Scan) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, s.User[:]...), s.Prefix), s.After)
	buffer = wire.AppendBool(wire.AppendUvarint(buffer, uint64(max(s.Limit, 0))), s.IncludeValues)
	hasKeyPrefixes := len(s.KeyPrefixes) > 0
	if buffer = wire.AppendUvarint(buffer, s.Since.Index); s.IsRetained || s.ToleratesDamage || s.IsForRestore || hasKeyPrefixes {
		buffer = wire.AppendBool(wire.AppendBool(buffer, s.IsRetained), s.ToleratesDamage)
	}
	if s.IsForRestore || hasKeyPrefixes {
		buffer = wire.AppendBool(buffer, s.IsForRestore)
	}
	if hasKeyPrefixes {
		buffer = wire.AppendBool(buffer, s.IsForBatch)
	}
	for _, prefix := range s.KeyPrefixes {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(prefix))
	}
	return buffer
}

// DecodeScan decodes the request of MethodScan. Limit is 1 to MaxScanRecords.
func DecodeScan(decoder *wire.Decoder) (scan Scan) {
	decoder.Fill(scan.User[:])
	scan.Prefix, scan.After = decoder.Bytes(), decoder.Bytes()
	if scan.Limit = int(min(decoder.Uvarint(), MaxScanRecords)); scan.Limit == 0 {
		scan.Limit = MaxScanRecords
	}
	scan.IncludeValues, scan.Since.Index = decoder.Bool(), decoder.Uvarint()
	if decoder.Remaining() > 0 {
		scan.IsRetained, scan.ToleratesDamage = decoder.Bool(), decoder.Bool()
	}
	scan.IsForRestore = decoder.Remaining() > 0 && decoder.Bool()
	scan.IsForBatch = decoder.Remaining() > 0 && decoder.Bool()
	for range min(decoder.Remaining()/8, MaxScanKeyPrefixes) {
		scan.KeyPrefixes = append(scan.KeyPrefixes, GetKeyPrefix(decoder.Next(8)))
	}
	slices.Sort(scan.KeyPrefixes)
	return scan
}

// Append encodes the reply of MethodScan, which starts with Position.Index.
func (r *ScanResult) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, r.Position.Index), r.ConfigRevision)
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, r.More), uint64(len(r.Records)))
	for index := range r.Records {
		buffer = AppendRecord(buffer, &r.Records[index])
	}
	return buffer
}

// DecodeScanResult reads the output of Append, which the leader sent at position.
func DecodeScanResult(position PartitionPosition, body []byte) (ScanResult, error) {
	decoder := wire.NewDecoder(body)
	result := ScanResult{Position: position, ConfigRevision: decoder.Uvarint(), More: decoder.Bool()}
	result.Records = make([]Record, decoder.Count(ObjectIDBytes))
	for index := range result.Records {
		result.Records[index] = decodeServedRecord(decoder)
	}
	return result, decoder.Finish()
}

// decodeServedRecord omits the partition's bookkeeping, so a record that no rule has evaluated has the zero Expiry.
func decodeServedRecord(decoder *wire.Decoder) Record {
	record := DecodeRecord(decoder)
	record.clearBookkeeping()
	record.Expiry.IsAnnounced = false
	return record
}

func (r *Record) clearBookkeeping() { r.Expiry.PayloadRevision, r.Attributes.Stamps = 0, Stamps{} }
