package engine

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// An encoded State ends with extensions, each a tag and its data. One whose fields are zero is left out, so
// that an earlier release can read the state until a command that it does not know has been applied.
const (
	// extensionRecordsDeletions has no data.
	extensionRecordsDeletions byte = 1
	// extensionTime has State.TimeMillis, and each session's that has one. It needs wire.ClusterVersion5.
	extensionTime byte = 2
	// extensionDefaults has State.DefaultsGeneration. It needs wire.ClusterVersion5.
	extensionDefaults byte = 3
	// extensionStamps has State.Stamps. It needs wire.ClusterVersion5.
	extensionStamps byte = 4
	// extensionFutureDates has State.futureDates and State.skippedDates. It needs wire.ClusterVersion5.
	extensionFutureDates byte = 5
	// extensionAncestry has State.Ancestry. It needs wire.ClusterVersion5.
	extensionAncestry byte = 6
	// extensionFeedMarks has State.feedMarks. It needs wire.ClusterVersion5.
	extensionFeedMarks byte = 7
)

func (s *State) encodeExtensions(buffer []byte) []byte {
	if s.RecordsDeletions {
		buffer = append(buffer, extensionRecordsDeletions)
	}
	if s.TimeMillis != 0 {
		buffer = s.encodeTime(append(buffer, extensionTime))
	}
	if s.DefaultsGeneration != 0 {
		buffer = wire.AppendUvarint(append(buffer, extensionDefaults), uint64(s.DefaultsGeneration))
	}
	if !s.Stamps.isZero() {
		buffer = s.Stamps.encode(append(buffer, extensionStamps))
	}
	if s.HasFutureDates() || s.skippedDates.Last != 0 {
		buffer = s.skippedDates.Append(s.futureDates.encode(append(buffer, extensionFutureDates)))
	}
	if len(s.Ancestry) > 0 {
		buffer = s.Ancestry.Append(append(buffer, extensionAncestry))
	}
	if len(s.feedMarks.marks) > 0 {
		buffer = s.feedMarks.encode(append(buffer, extensionFeedMarks))
	}
	return buffer
}

func (s *State) decodeExtensions(decoder *wire.Decoder) error {
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		switch tag := decoder.Byte(); tag {
		case extensionRecordsDeletions:
			s.RecordsDeletions = true
		case extensionTime:
			s.decodeTime(decoder)
		case extensionDefaults:
			s.DefaultsGeneration = int64(decoder.Uvarint())
		case extensionStamps:
			s.Stamps = decodeStampHistory(decoder)
		case extensionFutureDates:
			s.futureDates, s.skippedDates = decodeFutureDates(decoder), storageapi.DecodeDateRange(decoder)
		case extensionAncestry:
			s.Ancestry = storageapi.DecodeAncestry(decoder)
		case extensionFeedMarks:
			s.feedMarks = decodeFeedMarks(decoder)
		default:
			return fmt.Errorf("replica state has the unknown extension %d: %w", tag, wire.ErrCorrupt)
		}
	}
	return nil
}

// encodeTime ends the list of sessions with ID zero, which no stored session has.
func (s *State) encodeTime(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(s.TimeMillis))
	for id, session := range s.Sessions {
		if session.TimeMillis != 0 {
			buffer = wire.AppendUvarint(wire.AppendUint64(buffer, id), uint64(session.TimeMillis))
		}
	}
	return wire.AppendUint64(buffer, 0)
}

func (s *State) decodeTime(decoder *wire.Decoder) {
	s.TimeMillis = int64(decoder.Uvarint())
	for id := decoder.Uint64(); id != 0; id = decoder.Uint64() {
		session := s.Sessions[id]
		session.TimeMillis = int64(decoder.Uvarint())
		s.Sessions[id] = session
	}
}
