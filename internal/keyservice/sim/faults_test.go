package sim

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	maxOutage = 5 * time.Second
	// maxGatewayOutage exceeds a lease.
	maxGatewayOutage = 50 * time.Second
	// permanentOutage is longer than every simulation.
	permanentOutage = 100 * time.Hour
)

type faultInjector struct {
	// crashProbability applies to each disk operation, sealFailureProbability to
	// each seal store write, and deposeProbability to each proposed epoch.
	crashProbability, sealFailureProbability, deposeProbability float64
	// The disk operation numbered crashOperation, if not zero, crashes its node or,
	// with crashesEveryNode, all nodes.
	operationCount, crashOperation int
	crashesEveryNode               bool
	// sealOperations are the numbers of the operations that wrote a seal store.
	sealOperations []int

	archiveDownUntil time.Duration
	recoveryCount    int
	// isMembershipFrozen delays the leader's changes of Raft membership.
	isMembershipFrozen bool
}

// countDiskOperation reports whether the process crashes during the operation.
func (s *simulator) countDiskOperation() bool {
	s.faults.operationCount++
	return s.drawChance(s.faults.crashProbability) || s.faults.operationCount == s.faults.crashOperation
}

func (s *simulator) handleCrashPoint(crashed *node) {
	for _, n := range s.nodes {
		if n == crashed || s.faults.crashesEveryNode {
			n.crashProcess(s.drawDuration(maxOutage))
		}
	}
}

// deposeOnEpoch sometimes leaves the leader's next entry uncommitted in its log.
func (s *simulator) deposeOnEpoch(leader *node) {
	if s.drawChance(s.faults.deposeProbability) {
		leader.sendBlockedUntil = s.now + time.Second
	}
}

func (h *host) injectOutage(limit time.Duration) {
	end := h.now + h.drawDuration(limit)
	affected := drawElement(h.simulator, [][]*time.Duration{
		{&h.pausedUntil}, {&h.sendBlockedUntil}, {&h.receiveBlockedUntil}, {&h.sendBlockedUntil, &h.receiveBlockedUntil},
	})
	for _, until := range affected {
		*until = end
	}
}

// injectTransientFault may affect any number of nodes, a majority included.
func (s *simulator) injectTransientFault() {
	switch draw := s.random.IntN(100); {
	case draw < 40:
		drawElement(s, s.nodes).crashProcess(s.drawDuration(maxOutage))
	case draw < 80:
		drawElement(s, s.nodes).injectOutage(maxOutage)
	case draw < 88:
		s.storage.downUntil[s.random.IntN(partitionCount)] = s.now + s.drawDuration(maxOutage)
	case draw < 94:
		s.faults.archiveDownUntil = s.now + s.drawDuration(maxOutage)
	case draw < 97:
		drawElement(s, s.nodes).wallOffset -= s.drawDuration(time.Minute)
	case draw < 99:
		s.crashEveryNode()
	default:
		drawElement(s, s.gateways).injectOutage(maxGatewayOutage)
	}
}

func (s *simulator) crashEveryNode() {
	for _, n := range s.nodes {
		n.crashProcess(s.drawDuration(time.Second))
	}
}

// isRepaired reports whether every member's disks hold a voter and its seal key,
// whether or not the member runs, unless it is gone for good.
func (s *simulator) isRepaired() bool {
	view, voters := s.oracle.newest, s.oracle.newestVoters
	if leader := s.findLeader(); leader != nil && leader.state.View().Mark == view.Mark {
		voters = leader.listVoters()
	}
	return len(voters) == memberCount && view.Replacement == nil && !slices.ContainsFunc(view.Members, func(member state.Member) bool {
		n := s.findNode(member.Node)
		if n.downUntil >= permanentOutage || !slices.Contains(voters, member.Replica) || n.disk.record.Replica != member.Replica ||
			!slices.Contains(n.disk.snapshot.Metadata.ConfState.Voters, uint64(member.Replica)) {
			return true
		}
		store := requireValue(seal.Open(n.device.Clone()))
		hasKey := slices.ContainsFunc(store.ListKeys(), func(key seal.KeyInfo) bool { return key.ID == member.SealKeyID })
		return !hasKey || n.disk.record.CheckReplica(store) != nil
	})
}

// injectPermanentFault damages or replaces one member of a repaired cluster, or
// makes the incoming member of a pending replacement lose its seal store.
func (s *simulator) injectPermanentFault() {
	view := s.oracle.newest
	if view.Replacement != nil && s.findLeader() != nil {
		s.findNode(view.Members[view.Replacement.MemberIndex].Node).detachSealStore()
	}
	if !s.isRepaired() {
		return
	}
	n := s.findNode(drawElement(s, view.Members).Node)
	drawElement(s, []func(*node){
		(*node).loseDataDisk, (*node).rollBackDataDisk, (*node).detachSealStore, (*node).loseSealKeys,
		func(n *node) { n.addSuccessor() },
		func(n *node) { n.addSuccessor(); n.crashProcess(permanentOutage) },
	})(n)
}

func (n *node) addSuccessor() *node {
	successor := n.addNode()
	successor.replaces = n.name
	n.traceEvent("%s replaces %s", successor.name, n.name)
	return successor
}

func (n *node) loseDataDisk() {
	n.traceEvent("%s loses its data directory", n.name)
	n.crashProcess(0)
	n.wipeDataDisk()
}

// rollBackDataDisk restores an old copy if the seal store shows it to be old.
// Other rollbacks are for watermarks and package multiraft to detect.
func (n *node) rollBackDataDisk() {
	if n.oldDisk.record.Replica != 0 && n.oldDisk.record.CheckReplica(requireValue(seal.Open(n.device.Clone()))) != nil {
		n.traceEvent("%s is rolled back", n.name)
		n.crashProcess(0)
		n.disk = n.oldDisk
	}
}

func (n *node) detachSealStore() {
	n.traceEvent("%s loses its seal store", n.name)
	n.hadSealFault = true
	n.crashProcess(0)
	n.oracle.detachedDevices, n.device = append(n.oracle.detachedDevices, n.device), &sealtest.Device{}
}

func (n *node) loseSealKeys() {
	n.traceEvent("%s loses its seal keys", n.name)
	n.hadSealFault = true
	n.crashProcess(0)
	store := requireValue(seal.Open(n.device))
	for _, key := range store.ListKeys() {
		requireNoError(store.DestroyKey(key.ID))
	}
}

// recoverFromArchive loses every data directory and follows keyservice.Recover.
func (s *simulator) recoverFromArchive() {
	records := memoryStore{}
	restored := requireValue(s.findNewestArchive().Restore(context.Background(), s.newStateConfig(records), archive.RestoreOptions{AllowsGap: len(s.mirrors) > 0}))
	view := restored.State.View()
	s.traceEvent("recovery from sequence %d", view.Mark.Sequence)
	s.faults.recoveryCount++
	s.oracle.newest, s.oracle.newestVoters = view, nil
	for subject := range s.oracle.receipted {
		if tombstone, _, err := restored.State.GetTombstone(subject); err != nil || tombstone.RemovalIndex == 0 {
			failSimulation(errBroken, "the archive lacks the removal of subject %x, which has a receipt", subject)
		}
	}
	s.crashEveryNode()
	for _, n := range s.nodes {
		n.wipeDataDisk()
		store := requireValue(seal.Open(n.device.Clone()))
		if _, err := membership.CheckArchivedShare(view, store); err == nil {
			n.disk.record, n.disk.snapshot.Data = membership.NewRecoveredRecord(view, s.generateDirectoryName(), store), records.exportRecords()
		}
	}
	// The clients repeat the requests of the unarchived tail.
	for _, u := range s.users {
		for _, sequence := range []*uint64{&u.creationSequence, &u.erasureSequence} {
			if *sequence > view.Mark.Sequence {
				*sequence = 0
			}
		}
	}
}

// endFaults brings back every machine that is not gone for good.
func (s *simulator) endFaults() {
	s.traceEvent("faults end")
	s.network.isUnreliable = false
	s.faults = faultInjector{recoveryCount: s.faults.recoveryCount}
	s.runFor(maxOutage)
}
