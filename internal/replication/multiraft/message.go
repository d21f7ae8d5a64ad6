package multiraft

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
)

type messageKind uint8

const (
	// kindRaft is a message of etcd/raft. In addition, a heartbeat's Index is
	// the follower's acknowledged index, and a heartbeat response's Index and
	// Commit are the follower's applied and commit indexes. The responses to heartbeats
	// and appends name a committed entry (Commit, commitTerm), unless commitTerm is zero.
	kindRaft messageKind = iota
	// kindProbe is a kindReport that asks a leader for a heartbeat, and any
	// other replica for a kindReport.
	kindProbe
	// kindReport says that the sender does not lead in Term, and where its log
	// ends (Index, LogTerm) and is committed (Commit, commitTerm).
	kindReport
	// kindAbsent says that the sender's node does not run the sender.
	kindAbsent
)

type messageFlags uint8

const (
	flagReject messageFlags = 1 << iota
	// flagAsksReadiness, on a heartbeat, polls the PromotionGate.
	flagAsksReadiness
	// flagReadyToVote and flagNeedsSnapshot qualify a heartbeat response.
	flagReadyToVote
	flagNeedsSnapshot
	// flagCanLead, on a probe or report, says that the sender may campaign.
	flagCanLead
	// flagFirstProbe says that the sender has just started, so an election that
	// lacked a majority may now succeed.
	flagFirstProbe
	// flagPeriodicProbe says that a leader need not answer, so that the probe
	// leaves both nodes idle.
	flagPeriodicProbe
	// flagMembershipSynced, on a heartbeat response, says that the membership as of
	// the sender's applied index would survive a crash.
	flagMembershipSynced

	// flagRequestsTakeover, on a probe, implements Group.RequestTakeover.
	flagRequestsTakeover = flagAsksReadiness
	// flagUrgentTakeover, with flagRequestsTakeover, implements Group.RequestUrgentTakeover.
	flagUrgentTakeover = flagMembershipSynced
	// flagMayLackEntries, on a probe or report, is the sender's groupLog.mayLackEntries.
	flagMayLackEntries = flagNeedsSnapshot
	// flagReplaced, on kindAbsent, says that the node runs another generation of the sender.
	flagReplaced = flagNeedsSnapshot
	// flagDiverged, on a heartbeat, says that the leader's history excludes the entry
	// (RejectHint, commitTerm), which the recipient has reported as committed.
	flagDiverged = flagNeedsSnapshot
	// flagSyncing, on a heartbeat response, says that the sender waits for its own disk.
	flagSyncing = flagFirstProbe
	// flagSyncingVote, on a report, says that the sender's vote waits for its sync.
	flagSyncingVote = flagReadyToVote
	// flagDeclinesLeadership, on a heartbeat response, says that the sender has resigned recently.
	flagDeclinesLeadership = flagCanLead
)

// message is what two replicas of one group exchange.
type message struct {
	raftpb.Message
	group wire.GroupID
	kind  messageKind
	flags messageFlags
	// leaderCommit is the commit index of a heartbeat's sender.
	leaderCommit uint64
	// retainIndex, on an append, a heartbeat and a heartbeat response, is the
	// last index that every member has.
	retainIndex uint64
	commitTerm  uint64
}

func (m *message) setFlag(flag messageFlags, isSet bool) {
	if isSet {
		m.flags |= flag
	}
}

func (m *message) hasFlag(flag messageFlags) bool { return m.flags&flag != 0 }

func (m *message) getSender() wire.ReplicaID { return wire.ReplicaID(m.From) }

func (m *message) getLogPosition() entryID { return entryID{Term: m.LogTerm, Index: m.Index} }

func (m *message) getCommitPosition() entryID {
	return entryID{Term: m.commitTerm, Index: m.Commit}
}

// expectsAnswer reports whether a running recipient normally responds.
func (m *message) expectsAnswer() bool {
	return m.kind == kindProbe && !m.hasFlag(flagPeriodicProbe) || m.kind == kindRaft && !raft.IsResponseMsg(m.Type)
}

// indicatesUse reports whether a leader sent the message for a proposal or a read.
func (m *message) indicatesUse() bool {
	return m.Type == raftpb.MsgHeartbeat && len(m.Context) > 0 || len(m.Entries) > 0 && len(m.Entries[len(m.Entries)-1].Data) > 0
}

// newAbsentReply answers a message whose recipient does not run on this node,
// if the sender waits for an answer.
func (m *message) newAbsentReply() (message, bool) {
	reply := message{group: m.group, kind: kindAbsent, Message: raftpb.Message{From: m.To, To: m.From}}
	return reply, m.kind == kindProbe || m.kind == kindRaft && m.Type == raftpb.MsgHeartbeat
}

// bufferPool holds scratch space for encoding messages and records.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// appendMessage omits the node IDs, which the transport authenticates.
func appendMessage(buffer []byte, m *message) []byte {
	m.setFlag(flagReject, m.Reject)
	buffer = append(buffer, byte(m.kind), byte(m.Type), byte(m.flags))
	for _, field := range [...]uint64{
		uint64(m.group), uint64(wire.ReplicaID(m.From).Generation()), uint64(wire.ReplicaID(m.To).Generation()),
		m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint, m.leaderCommit, m.retainIndex, m.commitTerm,
	} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	return appendEntries(wire.AppendBytes(buffer, m.Context), m.Entries)
}

// decodeMessage returns a message that aliases payload.
func decodeMessage(payload []byte, sender, recipient wire.NodeID) (m message, err error) {
	decoder := wire.NewDecoder(payload)
	m.kind, m.Type, m.flags = messageKind(decoder.Byte()), raftpb.MessageType(decoder.Byte()), messageFlags(decoder.Byte())
	m.Reject = m.hasFlag(flagReject)
	m.group = wire.GroupID(decoder.Uvarint())
	m.From = uint64(wire.NewReplicaID(sender, uint32(decoder.Uvarint()&wire.MaxGeneration)))
	m.To = uint64(wire.NewReplicaID(recipient, uint32(decoder.Uvarint()&wire.MaxGeneration)))
	m.Term, m.LogTerm, m.Index, m.Commit = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	m.RejectHint, m.leaderCommit, m.retainIndex, m.commitTerm = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	if context := decoder.Bytes(); len(context) > 0 {
		m.Context = context
	}
	if m.Entries, err = decodeEntries(decoder, m.Index+1); err != nil {
		return m, err
	}
	if m.kind > kindAbsent || m.kind == kindRaft && (m.Term == 0 || !isPeerMessageType(m.Type)) {
		return m, fmt.Errorf("message of kind %d, type %s and term %d: %w", m.kind, m.Type, m.Term, wire.ErrInvalid)
	}
	return m, decoder.Finish()
}

func isPeerMessageType(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

// entryHeaderBytes covers an entry's term, type and length.
const entryHeaderBytes = 8 + 1 + 4

// appendEntries encodes consecutive entries without their indexes.
func appendEntries(buffer []byte, entries []raftpb.Entry) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(entries)))
	for index := range entries {
		entry := &entries[index]
		buffer = append(wire.AppendUint64(buffer, entry.Term), byte(entry.Type))
		buffer = append(wire.AppendUint32(buffer, uint32(len(entry.Data))), entry.Data...)
	}
	return buffer
}

// decodeEntries returns the entries before the first malformed one.
func decodeEntries(decoder *wire.Decoder, firstIndex uint64) ([]raftpb.Entry, error) {
	count := decoder.Count(entryHeaderBytes)
	if count == 0 {
		return nil, decoder.Err()
	}
	entries := make([]raftpb.Entry, count)
	for index := range entries {
		entry := &entries[index]
		entry.Index, entry.Term, entry.Type = firstIndex+uint64(index), decoder.Uint64(), raftpb.EntryType(decoder.Byte())
		entry.Data = decoder.Next(int(decoder.Uint32()))
		err := decoder.Err()
		if err == nil && entry.Type != raftpb.EntryNormal {
			entry.Type = raftpb.EntryConfChange
			_, _, err = decodeConfChange(entry)
		}
		if err != nil {
			return entries[:index], err
		}
	}
	return entries, nil
}
