package peerhealth

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// DiskState describes the disk that holds a storage node's records. Of two known
// states, the greater is the worse.
type DiskState uint8

// The states of a disk.
const (
	DiskUnknown DiskState = iota
	DiskHealthy
	// DiskLow means that the disk may soon be full.
	DiskLow
	// DiskUnusable means that the disk is full or hung, so its node cannot take writes as a leader.
	DiskUnusable
	// DiskExhausted is DiskUnusable, and has no room for delete markers either. It needs wire.ClusterVersion6.
	DiskExhausted
)

// IsBetterThan is false if either state is unknown, or if neither disk can take writes.
func (s DiskState) IsBetterThan(other DiskState) bool {
	return s != DiskUnknown && s < min(other, DiskUnusable)
}

// Slowness says why a node should not lead. Of two values, the greater is the worse.
type Slowness uint8

// The reasons for which a node is slow.
const (
	NotSlow Slowness = iota
	SlowSyncs
	SlowForPeers
	SlowForClients
	UnreachableFromStorage
	UnreachableFromGateway
)

var slownessTexts = []string{
	"", "its log syncs take much longer than those of its peers", "most of its peers find it slow",
	"the nodes that call it find it slow", "a storage node cannot reach it", "a gateway cannot reach it",
}

// String returns the empty string for NotSlow.
func (s Slowness) String() string { return slownessTexts[min(int(s), len(slownessTexts)-1)] }

// IsUnreachable reports whether some requests would not reach the node at all if it led.
func (s Slowness) IsUnreachable() bool { return s >= UnreachableFromStorage }

// mayComeFromLoad reports whether the work of a leader can cause s. Followers sync as much as a leader does.
func (s Slowness) mayComeFromLoad() bool { return s > SlowSyncs }

// Report is what a node says about itself.
type Report struct {
	Disk     DiskState
	Slowness Slowness
	syncs    syncSummary
	// proberCount is the number of nodes whose votes on the node have not expired.
	proberCount int
	// isDoubted is the result of voteTable.isDoubted.
	isDoubted bool
	// IsRecovering means that the verdict is held, although its evidence has ended.
	IsRecovering bool
}

// HasRecovered reports whether the node is under a verdict that load may have caused, and whose evidence has ended.
func (r Report) HasRecovered() bool { return r.IsRecovering && r.Slowness.mayComeFromLoad() }

// message is a probe, or the answer to one.
type message struct {
	Report
	// opinion is the prober's vote on the recipient. It expires after voteLifetime.
	opinion      opinion
	voteLifetime time.Duration
	// unreachableNodes holds the recipient's peers that the prober cannot reach.
	unreachableNodes []wire.NodeID
	// complainantRoles holds the roles of the nodes that have told the prober that they cannot reach the recipient.
	complainantRoles wire.Role
	// isComplaintDecisive is the result of voteTable.isComplaintDecisive for the recipient.
	isComplaintDecisive bool
	// gatewayState is set in a gateway's probe, and gatewayCounts in an answer.
	gatewayState  gatewayState
	gatewayCounts gatewayCounts
	// connectivity is a gateway's own in its probe, and that of the gateways in general in an answer.
	connectivity    connectivity
	hasConnectivity bool
}

// encodedDiskStates is indexed by the encoded state.
var encodedDiskStates = []DiskState{DiskHealthy, DiskUnusable, DiskLow, DiskUnknown, DiskExhausted}

// slowLegacyLatency keeps a leader of release 0.5.0 from returning a partition to a slow node, which would hand it back.
const slowLegacyLatency = 10 * time.Second

// encode starts with the two fields that storage nodes of release 0.5.0 exchange: a latency, for which
// zero means unknown, and the disk state. Those nodes ignore the other fields.
func (m *message) encode() []byte {
	var latency time.Duration
	if m.Slowness != NotSlow {
		latency = slowLegacyLatency
	}
	payload := append(wire.AppendUvarint(make([]byte, 0, 48), uint64(latency)), byte(slices.Index(encodedDiskStates, m.Disk)))
	payload = append(payload, byte(m.Slowness), byte(m.opinion), byte(m.complainantRoles))
	payload = wire.AppendBool(wire.AppendBool(payload, m.isDoubted), m.IsRecovering)
	payload = wire.AppendBool(payload, m.isComplaintDecisive)
	payload = wire.AppendUvarint(payload, uint64(m.syncs.mean))
	payload = wire.AppendUvarint(payload, uint64(m.syncs.stallSum))
	payload = wire.AppendUvarint(payload, uint64(m.proberCount))
	payload = wire.AppendUvarint(payload, uint64(m.voteLifetime))
	payload = wire.AppendUvarint(payload, uint64(m.gatewayCounts.totalCount))
	payload = wire.AppendUvarint(payload, uint64(m.gatewayCounts.absentCount))
	payload = append(payload, byte(m.gatewayState), byte(len(m.unreachableNodes)))
	for _, node := range m.unreachableNodes {
		payload = wire.AppendUint64(payload, uint64(node))
	}
	if m.hasConnectivity {
		for _, path := range m.connectivity {
			payload = append(payload, path.lostPercent, path.stallCount, path.lostPartitionCount)
			payload = wire.AppendUvarint(wire.AppendBool(payload, path.isSaturated), uint64(path.delay))
		}
	}
	return payload
}

func decodeMessage(payload []byte) (m message, _ error) {
	decoder := wire.NewDecoder(payload)
	decoder.Uvarint()
	if code := int(decoder.Byte()); code < len(encodedDiskStates) {
		m.Disk = encodedDiskStates[code]
	}
	if decoder.Remaining() == 0 {
		return m, decoder.Err()
	}
	decodeCount := func() int { return int(min(decoder.Uvarint(), maxProberCount)) }
	decodeDuration := func(limit time.Duration) time.Duration { return time.Duration(min(decoder.Uvarint(), uint64(limit))) }
	m.Slowness, m.opinion, m.complainantRoles = Slowness(decoder.Byte()), opinion(decoder.Byte()), wire.Role(decoder.Byte())
	m.isDoubted, m.IsRecovering, m.isComplaintDecisive = decoder.Bool(), decoder.Bool(), decoder.Bool()
	m.syncs = syncSummary{mean: decodeDuration(time.Minute), stallSum: decodeDuration(time.Minute)}
	m.proberCount = decodeCount()
	m.voteLifetime = decodeDuration(maxVoteLifetime)
	m.gatewayCounts = gatewayCounts{totalCount: decodeCount(), absentCount: decodeCount()}
	m.gatewayState = gatewayState(decoder.Byte())
	for range decoder.Byte() {
		m.unreachableNodes = append(m.unreachableNodes, wire.NodeID(decoder.Uint64()))
	}
	if m.hasConnectivity = decoder.Remaining() > 0; m.hasConnectivity {
		for index := range m.connectivity {
			m.connectivity[index] = pathQuality{
				lostPercent: decoder.Byte(), stallCount: decoder.Byte(), lostPartitionCount: decoder.Byte(),
				isSaturated: decoder.Bool(), delay: decodeDuration(time.Minute),
			}
		}
	}
	return m, decoder.Err()
}
