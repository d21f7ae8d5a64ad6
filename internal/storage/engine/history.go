package engine

import "github.com/harbornote/shredstore/internal/api/wire"

// EntryID identifies an entry of a partition's log.
type EntryID struct{ Term, Index uint64 }

// Origin describes the log with which a derived replica starts: it is empty, and
// continues after the replica's applied index.
type Origin struct {
	Term    uint64
	Replica wire.ReplicaID
	Voters  []wire.ReplicaID
}

// encodeHistory appends the fields of a state that say how it got its range.
func (s *State) encodeHistory(buffer []byte) []byte {
	buffer = wire.AppendUvarint(s.Range.Append(buffer), uint64(s.Generation))
	buffer = wire.AppendUvarint(buffer, uint64(len(s.Splits)))
	for _, split := range s.Splits {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, split.Term), split.Index)
	}
	buffer = wire.AppendBool(buffer, s.Origin != nil)
	if s.Origin == nil {
		return buffer
	}
	buffer = wire.AppendUint64(wire.AppendUvarint(buffer, s.Origin.Term), uint64(s.Origin.Replica))
	buffer = wire.AppendUvarint(buffer, uint64(len(s.Origin.Voters)))
	for _, voter := range s.Origin.Voters {
		buffer = wire.AppendUint64(buffer, uint64(voter))
	}
	return buffer
}

func (s *State) decodeHistory(decoder *wire.Decoder) {
	s.Range, s.Generation = decoder.Range(), uint32(decoder.Uvarint())
	for range decoder.Count(1) {
		s.Splits = append(s.Splits, EntryID{Term: decoder.Uvarint(), Index: decoder.Uvarint()})
	}
	if !decoder.Bool() {
		return
	}
	s.Origin = &Origin{Term: decoder.Uvarint(), Replica: wire.ReplicaID(decoder.Uint64())}
	for range decoder.Count(1) {
		s.Origin.Voters = append(s.Origin.Voters, wire.ReplicaID(decoder.Uint64()))
	}
}
