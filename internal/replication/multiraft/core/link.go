package core

import "github.com/harbornote/shredstore/internal/api/wire"

// Stamp ties a message to the current starts of its sender's and its recipient's hosts. It is zero below
// wire.ClusterVersion6. A boot count could not do that, because a rollback reuses it.
type Stamp struct {
	// InstanceID is random for each start of the sender, and never zero.
	InstanceID uint64
	// Challenge is the value that the recipient must echo, and Response echoes the recipient's.
	Challenge, Response uint32
}

// Append encodes the stamp.
func (s Stamp) Append(buffer []byte) []byte {
	return wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(buffer, s.InstanceID), s.Challenge), s.Response)
}

// DecodeStamp is the inverse of Stamp.Append.
func DecodeStamp(decoder *wire.Decoder) Stamp {
	return Stamp{InstanceID: decoder.Uint64(), Challenge: decoder.Uint32(), Response: decoder.Uint32()}
}

// Link is what one start of a host knows about one peer. Its challenge is random at first, and changes whenever the
// peer's InstanceID does. A process that has ended echoes no later challenge, so its messages stay outdated once any
// message of its successor has arrived, in whatever order they arrive.
type Link struct {
	// Outgoing is the stamp of the next message to the peer.
	Outgoing       Stamp
	peerInstanceID uint64
}

// NewLink takes the host's instanceID, and a random challenge.
func NewLink(instanceID uint64, challenge uint32) Link {
	return Link{Outgoing: Stamp{InstanceID: instanceID, Challenge: challenge}}
}

// ObserveStamp returns the link after the arrival of received. Unless that IsCurrent then, the host must send its
// stamp to the peer.
func (l Link) ObserveStamp(received Stamp) Link {
	if received.InstanceID == 0 {
		return l
	}
	if l.peerInstanceID != 0 && l.peerInstanceID != received.InstanceID {
		l.Outgoing.Challenge++
	}
	l.peerInstanceID, l.Outgoing.Response = received.InstanceID, received.Challenge
	return l
}

// IsCurrent reports whether the peer's latest known start sent received, after it had heard from this start.
func (l Link) IsCurrent(received Stamp) bool {
	return received.InstanceID == 0 || received.InstanceID == l.peerInstanceID && received.Response == l.Outgoing.Challenge
}
