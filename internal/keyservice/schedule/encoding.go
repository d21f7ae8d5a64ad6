package schedule

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

// minRequestBytes is a lower bound of the size of a request or a Case.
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
	// A record omits the sections after the last one that it needs, and so keeps the encoding of an earlier cluster version.
	hasReferences := r.hasReferenceSection()
	hasCancelledKeys := hasReferences || len(r.CancelledKeyIDs) > 0
	if hasCancelledKeys || r.GetSuspensionPosition() != 0 {
		for _, request := range r.Requests {
			buffer = wire.AppendUvarint(buffer, request.SuspensionPosition)
		}
	}
	if hasCancelledKeys {
		buffer = wire.AppendUvarint(buffer, uint64(len(r.CancelledKeyIDs)))
		for _, accessKeyID := range r.CancelledKeyIDs {
			buffer = wire.AppendString(buffer, accessKeyID)
		}
	}
	if hasReferences {
		buffer = r.appendReferenceSection(buffer)
	}
	return buffer
}

// hasReferenceSection reports whether r has any field of wire.ClusterVersion5.
func (r *Record) hasReferenceSection() bool {
	hasReference := func(request Request) bool { return len(request.Reference.Hash) > 0 }
	return len(r.Cases) > 0 || len(r.CancelledRequests) > 0 || slices.ContainsFunc(r.Requests, hasReference)
}

func (r *Record) appendReferenceSection(buffer []byte) []byte {
	for _, request := range r.Requests {
		buffer = request.Reference.AppendTo(buffer)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(r.Cases)))
	for _, held := range r.Cases {
		buffer = appendTimes(held.Reference.AppendTo(buffer), held.SetAtMillis, held.ReleasedAtMillis)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(r.CancelledRequests)))
	for _, cancelled := range r.CancelledRequests {
		buffer = cancelled.Reference.AppendTo(wire.AppendString(buffer, cancelled.AccessKeyID))
		buffer = appendTimes(buffer, cancelled.RequestedAtMillis, cancelled.DueAtMillis, cancelled.CancelledAtMillis)
	}
	return buffer
}

func appendTimes(buffer []byte, times ...int64) []byte {
	for _, unixMillis := range times {
		buffer = wire.AppendUvarint(buffer, uint64(unixMillis))
	}
	return buffer
}

// decodeReference copies the reference, because a scan of the store reuses its buffer.
func decodeReference(decoder *wire.Decoder) events.Reference {
	reference := events.DecodeReference(decoder)
	return events.Reference{Hash: append([]byte(nil), reference.Hash...), Ciphertext: append([]byte(nil), reference.Ciphertext...)}
}

func (r *Record) decodeReferenceSection(decoder *wire.Decoder) {
	for index := range r.Requests {
		r.Requests[index].Reference = decodeReference(decoder)
	}
	for range decoder.Count(minRequestBytes) {
		r.Cases = append(r.Cases, Case{Reference: decodeReference(decoder), SetAtMillis: int64(decoder.Uvarint()), ReleasedAtMillis: int64(decoder.Uvarint())})
	}
	for range decoder.Count(minRequestBytes) {
		request := Request{
			AccessKeyID: decoder.Text(), Reference: decodeReference(decoder), RequestedAtMillis: int64(decoder.Uvarint()), DueAtMillis: int64(decoder.Uvarint()),
		}
		r.CancelledRequests = append(r.CancelledRequests, CancelledRequest{request, int64(decoder.Uvarint())})
	}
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
	if decoder.Remaining() > 0 {
		record.decodeReferenceSection(decoder)
	}
	if decoder.Finish() != nil {
		return Record{}, fmt.Errorf("schedule record of %d bytes is malformed: %w", len(encoded), wire.ErrCorrupt)
	}
	return record, nil
}
