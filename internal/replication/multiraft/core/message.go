package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
)

// MessageKind distinguishes the messages of etcd/raft from this package's own.
type MessageKind uint8

const (
	// KindRaft is a message of etcd/raft. In addition, a heartbeat names the follower's acknowledged
	// entry (Index, commitTerm) and the leader's last one (RejectHint, LogTerm), and a heartbeat response's
	// Index and Commit are the follower's applied and commit indexes. The responses to heartbeats
	// and appends name a committed entry (Commit, commitTerm). Each of those terms is zero if it is unknown.
	KindRaft MessageKind = iota
	// KindProbe is a kindReport that asks a leader for a heartbeat, and any
	// other replica for a kindReport.
	KindProbe
	// kindReport says that the sender does not lead in Term, and where its log
	// ends (Index, LogTerm), is committed (Commit, commitTerm) and last changes the membership (RejectHint).
	kindReport
	// kindAbsent says that the sender's node does not run the sender.
	kindAbsent
)

// MessageFlags qualifies a message. One bit can have a different meaning for each kind and type.
type MessageFlags uint8

const (
	flagReject MessageFlags = 1 << iota
	// flagAsksReadiness, on a heartbeat, polls the PromotionGate.
	flagAsksReadiness
	// flagReadyToVote and flagNeedsSnapshot qualify a heartbeat response.
	flagReadyToVote
	flagNeedsSnapshot
	// flagCanLead, on a probe or report, says that the sender may campaign.
	flagCanLead
	// FlagFirstProbe says that the sender has just started, so an election that
	// lacked a majority may now succeed.
	FlagFirstProbe
	// flagPeriodicProbe says that a leader need not answer, so that the probe
	// leaves both nodes idle.
	flagPeriodicProbe
	// flagMembershipSynced, on a heartbeat response, says that the membership as of
	// the sender's applied index would survive a crash.
	flagMembershipSynced

	// flagRequestsTakeover, on a probe, implements Group.RequestTakeover.
	flagRequestsTakeover = flagAsksReadiness
	// flagMayLackEntries, on a probe or report, is the sender's raftlog.Log.MayLackEntries.
	flagMayLackEntries = flagNeedsSnapshot
	// flagMayLackAppliedEntries, on a probe or report, is the sender's Replica.mayLackAppliedEntries.
	flagMayLackAppliedEntries = flagReject
	// flagUnverified, on a probe or report, says that the sender has not verified its log.
	flagUnverified = flagMembershipSynced
	// FlagReplaced says, on kindAbsent, that the node runs another generation of the sender.
	FlagReplaced = flagNeedsSnapshot
	// flagDiverged, on a heartbeat, says that the leader's history excludes the entry
	// (RejectHint, commitTerm), which the recipient has reported as committed.
	flagDiverged = flagNeedsSnapshot
	// flagSyncing, on a heartbeat response, says that the sender waits for its own disk.
	flagSyncing = FlagFirstProbe
	// flagSyncingVote, on a report, says that the sender's vote waits for its sync.
	flagSyncingVote = flagReadyToVote
	// flagDeclinesLeadership, on a heartbeat response, says that the sender has resigned recently.
	flagDeclinesLeadership = flagCanLead
)

// Message is what two replicas of one group exchange.
type Message struct {
	raftpb.Message
	Group wire.GroupID
	Kind  MessageKind
	flags MessageFlags
	// leaderCommit is the commit index of a heartbeat's sender.
	leaderCommit uint64
	// retainIndex, on an append, a heartbeat and a heartbeat response, is the
	// last index that every member has.
	retainIndex uint64
	commitTerm  uint64
	// Stamp is set by the host.
	Stamp Stamp
}

// SetFlag sets flag if isSet is true. It never clears a flag.
func (m *Message) SetFlag(flag MessageFlags, isSet bool) {
	if isSet {
		m.flags |= flag
	}
}

// HasFlag reports whether flag is set.
func (m *Message) HasFlag(flag MessageFlags) bool { return m.flags&flag != 0 }

func (m *Message) getSender() wire.ReplicaID { return wire.ReplicaID(m.From) }

func (m *Message) getLogPosition() raftlog.EntryID {
	return raftlog.EntryID{Term: m.LogTerm, Index: m.Index}
}

func (m *Message) getCommitPosition() raftlog.EntryID {
	return raftlog.EntryID{Term: m.commitTerm, Index: m.Commit}
}

// ExpectsAnswer reports whether a running recipient normally responds.
func (m *Message) ExpectsAnswer() bool {
	return m.Kind == KindProbe && !m.HasFlag(flagPeriodicProbe) || m.Kind == KindRaft && !raft.IsResponseMsg(m.Type)
}

// IndicatesUse reports whether a leader sent the message for a proposal or a read.
func (m *Message) IndicatesUse() bool {
	return m.Type == raftpb.MsgHeartbeat && len(m.Context) > 0 || len(m.Entries) > 0 && len(m.Entries[len(m.Entries)-1].Data) > 0
}

// NewAbsentReply answers a message whose recipient does not run on this node,
// if the sender waits for an answer.
func (m *Message) NewAbsentReply() (Message, bool) {
	reply := Message{Group: m.Group, Kind: kindAbsent, Message: raftpb.Message{From: m.To, To: m.From}}
	return reply, m.Kind == KindProbe || m.Kind == KindRaft && m.Type == raftpb.MsgHeartbeat
}

// AppendMessage omits the node IDs, which the transport authenticates.
func AppendMessage(buffer []byte, m *Message) []byte {
	m.SetFlag(flagReject, m.Reject)
	buffer = append(buffer, byte(m.Kind), byte(m.Type), byte(m.flags))
	for _, field := range [...]uint64{
		uint64(m.Group), uint64(wire.ReplicaID(m.From).Generation()), uint64(wire.ReplicaID(m.To).Generation()),
		m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint, m.leaderCommit, m.retainIndex, m.commitTerm,
	} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	buffer = raftlog.AppendEntries(wire.AppendBytes(buffer, m.Context), m.Entries)
	if m.Stamp.InstanceID != 0 {
		buffer = m.Stamp.Append(buffer)
	}
	return buffer
}

// DecodeMessage returns a message that aliases payload.
func DecodeMessage(payload []byte, sender, recipient wire.NodeID) (m Message, err error) {
	decoder := wire.NewDecoder(payload)
	m.Kind, m.Type, m.flags = MessageKind(decoder.Byte()), raftpb.MessageType(decoder.Byte()), MessageFlags(decoder.Byte())
	m.Reject = m.HasFlag(flagReject)
	m.Group = wire.GroupID(decoder.Uvarint())
	m.From = uint64(wire.NewReplicaID(sender, uint32(decoder.Uvarint()&wire.MaxGeneration)))
	m.To = uint64(wire.NewReplicaID(recipient, uint32(decoder.Uvarint()&wire.MaxGeneration)))
	m.Term, m.LogTerm, m.Index, m.Commit = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	m.RejectHint, m.leaderCommit, m.retainIndex, m.commitTerm = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	if context := decoder.Bytes(); len(context) > 0 {
		m.Context = context
	}
	if m.Entries, err = raftlog.DecodeEntries(decoder, m.Index+1); err != nil {
		return m, err
	}
	if decoder.Remaining() > 0 {
		m.Stamp = DecodeStamp(decoder)
	}
	if m.Kind > kindAbsent || m.Kind == KindRaft && (m.Term == 0 || !isPeerMessageType(m.Type)) {
		return m, fmt.Errorf("message of kind %d, type %s and term %d: %w", m.Kind, m.Type, m.Term, wire.ErrInvalid)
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
