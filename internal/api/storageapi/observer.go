package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// These methods need wire.ClusterVersion5.
const (
	// MethodListObservedEntries is served by gateways and key nodes. It takes a sequence of partitions (AppendPartition), and
	// returns for each the latest CommittedEntry that the node has received, or the zero value.
	MethodListObservedEntries = wire.AgentMethodBase + 48 + iota
	// MethodCheckObservedEntry is served by any replica. It takes the partition and a CommittedEntry, and
	// returns a boolean that is true if the replica's history excludes that entry.
	MethodCheckObservedEntry
	// MethodListSplitEntries is served by any replica. It takes the partition, and returns the Ancestry of its state.
	MethodListSplitEntries
)

// committedEntryTag starts a reply that has a CommittedEntry. Any other starts with an index, which is not zero.
const committedEntryTag = 0

// CommittedEntry names an entry that a partition's group has committed.
type CommittedEntry struct {
	// Incarnation is the placement.GetIncarnationOrder that the group stores.
	Incarnation uint64
	Term, Index uint64
}

// IsBefore reports whether e precedes other, which must be of the same incarnation or zero.
func (e CommittedEntry) IsBefore(other CommittedEntry) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Append encodes the entry.
func (e CommittedEntry) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, e.Incarnation), e.Term), e.Index)
}

// DecodeCommittedEntry reads the output of Append.
func DecodeCommittedEntry(decoder *wire.Decoder) CommittedEntry {
	return CommittedEntry{Incarnation: decoder.Uvarint(), Term: decoder.Uvarint(), Index: decoder.Uvarint()}
}

// AppendReplyPrefix encodes the entry in front of a leader's reply to a gateway. It needs wire.ClusterVersion5.
func (e CommittedEntry) AppendReplyPrefix(buffer []byte) []byte {
	return e.Append(append(buffer, committedEntryTag))
}

// DecodeReplyPrefix returns the entry in front of a leader's reply, or the zero value, and the index that follows.
func DecodeReplyPrefix(decoder *wire.Decoder) (entry CommittedEntry, index uint64) {
	if index = decoder.Uvarint(); index != committedEntryTag {
		return entry, index
	}
	return DecodeCommittedEntry(decoder), decoder.Uvarint()
}

// Ancestor is a partition from whose range another one was split off, directly or in several steps.
type Ancestor struct {
	Partition wire.PartitionID
	// SplitEntry is the entry of that split. The entries of the descendant survive only together with it.
	SplitEntry CommittedEntry
}

// Ancestry lists the ancestors of a partition, with its parent last.
type Ancestry []Ancestor

// Append encodes the list.
func (a Ancestry) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(a)))
	for _, ancestor := range a {
		buffer = ancestor.SplitEntry.Append(AppendPartition(buffer, ancestor.Partition))
	}
	return buffer
}

// DecodeAncestry reads the output of Ancestry.Append.
func DecodeAncestry(decoder *wire.Decoder) (ancestry Ancestry) {
	for range decoder.Count(1) {
		ancestry = append(ancestry, Ancestor{Partition: wire.PartitionID(decoder.Uint32()), SplitEntry: DecodeCommittedEntry(decoder)})
	}
	return ancestry
}
