package schedule

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// minRequestBytes is one byte for each field of a Request.
const minRequestBytes = 4

// AppendTo appends the stored form of r.
func (r *Record) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, r.IsStarted), uint64(len(r.Requests)))
	for _, request := range r.Requests {
		buffer = wire.AppendUvarint(wire.AppendString(buffer, request.AccessKeyID), uint64(request.RequestedAtMillis))
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(request.DueAtMillis)), request.Closure)
	}
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(r.CancelledAtMillis)), r.CancelledClosure)
	if buffer = wire.AppendUvarint(buffer, uint64(r.Hold.SetAtMillis)); r.Hold.SetAtMillis != 0 {
		buffer = wire.AppendUvarint(append(buffer, r.Hold.StorageID[:]...), uint64(r.Hold.ReleasedAtMillis))
		buffer = wire.AppendUvarint(buffer, r.Hold.UnconfirmedPosition)
	}
	// A record without a suspension or CancelledKeyIDs keeps the encoding of wire.ClusterVersion2.
	if r.GetSuspensionPosition() != 0 || len(r.CancelledKeyIDs) > 0 {
		for _, request := range r.Requests {
			buffer = wire.AppendUvarint(buffer, request.SuspensionPosition)
		}
	}
	if len(r.CancelledKeyIDs) > 0 {
		buffer = wire.AppendUvarint(buffer, uint64(len(r.CancelledKeyIDs)))
		for _, accessKeyID := range r.CancelledKeyIDs {
			buffer = wire.AppendString(buffer, accessKeyID)
		}
	}
	return buffer
}

// DecodeRecord reads the output of Record.AppendTo.
func DecodeRecord(encoded []byte) (record Record, err error) {
	decoder := wire.NewDecoder(encoded)
	record.IsStarted = decoder.Bool()
	for range decoder.Count(minRequestBytes) {
		record.Requests = append(record.Requests, Request{
			AccessKeyID: decoder.Text(), RequestedAtMillis: int64(decoder.Uvarint()), DueAtMillis: int64(decoder.Uvarint()), Closure: decoder.Uvarint(),
		})
	}
	record.CancelledAtMillis, record.CancelledClosure = int64(decoder.Uvarint()), decoder.Uvarint()
	if record.Hold.SetAtMillis = int64(decoder.Uvarint()); record.Hold.SetAtMillis != 0 {
		decoder.Fill(record.Hold.StorageID[:])
		record.Hold.ReleasedAtMillis, record.Hold.UnconfirmedPosition = int64(decoder.Uvarint()), decoder.Uvarint()
	}
	if decoder.Remaining() > 0 {
		for index := range record.Requests {
			record.Requests[index].SuspensionPosition = decoder.Uvarint()
		}
	}
	if decoder.Remaining() > 0 {
		for range decoder.Count(1) {
			record.CancelledKeyIDs = append(record.CancelledKeyIDs, decoder.Text())
		}
	}
	if decoder.Finish() != nil {
		return Record{}, fmt.Errorf("schedule record of %d bytes is malformed: %w", len(encoded), wire.ErrCorrupt)
	}
	return record, nil
}
