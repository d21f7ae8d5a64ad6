package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
)

// crashSignal is the panic value that ends a node's process.
type crashSignal struct{}

// node is a key node's machine. It follows keyservice.Run.
type node struct {
	*host
	name     string
	id       wire.NodeID
	replaces string
	disk     dataDisk
	device   *sealtest.Device
	// oldDisk is an earlier copy of disk.
	oldDisk   dataDisk
	downUntil time.Duration
	problem   error
	// remountDisks is nil unless the node runs on empty mounts.
	remountDisks func()

	// hadSealFault makes the administrator confirm the node.
	hadSealFault bool

	// store is nil while the process is down.
	store     *seal.Store
	replica   *replica
	joinID    string
	admission rpcSlot
}

func getNodeName(index int) string { return fmt.Sprint("key-", index+1) }

func (s *simulator) addNode() *node {
	name := getNodeName(len(s.nodes))
	n := &node{host: s.newHost(), name: name, id: wire.NewNodeID(name), device: &sealtest.Device{}}
	n.wipeDataDisk()
	s.nodes = append(s.nodes, n)
	return n
}

func (s *simulator) generateDirectoryName() string { return fmt.Sprint(s.random.Uint64()) }

func (n *node) wipeDataDisk() {
	n.disk = dataDisk{record: membership.NodeRecord{Directory: n.generateDirectoryName(), Peers: n.initialMembers}}
}

func (n *node) getTerm() *term {
	if n.replica == nil {
		return nil
	}
	return n.replica.term
}

// crashProcess drops everything that is not synced. The process restarts after downtime.
func (n *node) crashProcess(downtime time.Duration) {
	n.traceEvent("%s is down for %s", n.name, downtime)
	n.stopReplica()
	n.store, n.downUntil, n.pausedUntil = nil, max(n.downUntil, n.now+downtime), 0
}

func (n *node) stopReplica() {
	if n.replica != nil {
		n.replica.endTerm()
	}
	n.replica, n.joinID = nil, n.generateDirectoryName()
	n.admission.callCount++
}

func (n *node) passCrashPoint() {
	if n.countDiskOperation() {
		panic(crashSignal{})
	}
}

// runUntilCrash runs code of the process that may reach a crash point.
func (n *node) runUntilCrash(run func()) {
	defer func() {
		if recovered := recover(); recovered == (crashSignal{}) {
			n.handleCrashPoint(n)
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	run()
}

func (n *node) updateRecord(edit func(*membership.NodeRecord)) {
	n.passCrashPoint()
	edit(&n.disk.record)
}

func (n *node) runTick() {
	if n.now < n.downUntil || n.isPaused() || n.disk.record.IsRetired {
		return
	}
	n.runUntilCrash(func() {
		switch {
		case n.store == nil:
			n.store, n.problem = seal.Open(sealDisk{Device: n.device, owner: n})
		case n.replica != nil:
			n.replica.runTick()
		case n.disk.record.CheckReplica(n.store) != nil:
			n.seekAdmission()
		case n.disk.record.ClaimStore(n.store) == nil:
			n.replica = n.openReplica()
		}
	})
}

func (n *node) describeCandidate() (membership.Candidate, error) {
	candidate, err := membership.NewCandidate(clusterID, wire.NamedAddress{Name: n.name}, n.store, n.joinID)
	candidate.Replaces, candidate.RecordedKey = n.replaces, n.disk.record.SigningKey
	return candidate, err
}

// probePeers returns the statuses of the peers that answer.
func (n *node) probePeers() (statuses []membership.PeerStatus) {
	for _, peer := range n.nodes {
		if peer == n || peer.store == nil || peer.isPaused() || !n.canReach(peer.host) || !peer.canReach(n.host) {
			continue
		}
		status := membership.PeerStatus{Bootstrap: peer.disk.record.Bootstrap}
		if peer.replica != nil {
			status.HasLeader = peer.replica.raft.BasicStatus().Lead != 0
		} else if len(peer.store.ListKeys()) > 0 {
			status.Offer = peer.disk.record.NewOffer(requireValue(peer.describeCandidate()))
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (n *node) seekAdmission() {
	acceptReply := n.admission.startCall(n.simulator)
	if acceptReply == nil {
		return
	}
	if n.problem = n.store.Verify(); n.problem != nil {
		return
	}
	candidate, err := n.describeCandidate()
	if err != nil {
		return
	}
	if offer := n.disk.record.NewOffer(candidate); offer != nil {
		if bootstrap := n.disk.record.DecideBootstrap(offer, n.probePeers()); bootstrap != nil {
			n.updateRecord(func(record *membership.NodeRecord) { record.JoinBootstrap(bootstrap, n.id, n.store) })
			return
		}
	}
	n.callLeader(func(t *term) {
		t.admitCandidate(candidate, func(admission membership.Admission, err error) {
			t.sendMessage(n.host, func() {
				if n.problem = err; err == nil && acceptReply(0) {
					n.runUntilCrash(func() { n.followAdmission(admission) })
				}
			})
		})
	})
}

func (n *node) followAdmission(admission membership.Admission) {
	n.traceEvent("%s is admitted as %s, reset %t", n.name, admission.Replica, admission.MustResetStore)
	switch {
	case !admission.MustResetStore:
		n.updateRecord(func(record *membership.NodeRecord) { record.Admit(admission, n.joinID, n.store) })
		n.disk = dataDisk{record: n.disk.record}
	case n.store.Reset() == nil && admission.IsRetired && n.disk.record.Replica != 0:
		n.updateRecord(func(record *membership.NodeRecord) { record.IsRetired = true })
	}
}

// runMember takes one step and reports it. As in a real node, the seal store does
// not change while a report is pending.
func (r *replica) runMember() {
	view := r.state.View()
	if r.isMemberIdle && r.reportedControl != view.Control {
		r.reports.nextAt = 0
	}
	acceptReply := r.reports.startCall(r.simulator)
	if acceptReply == nil {
		return
	}
	r.isMemberIdle, r.reportedControl = false, view.Control
	report := r.bug.stepMember(r, view)
	if report.Problem != "" {
		r.problem = errors.New(report.Problem)
	}
	interval := erasure.ReportInterval
	if report.AwaitedSequence != 0 {
		interval = 5 * tickInterval
	}
	r.callLeader(func(t *term) {
		isSuperseded, releasedSequence := t.acceptReport(report), t.logic.GetReleasedSequence()
		mayRelocate := t.logic.Members.TakeRelocation(report.Replica)
		t.sendToReplica(r.node, func(current *replica) {
			if current == r && acceptReply(interval) {
				r.isMemberIdle, r.releasedSequence = true, max(r.releasedSequence, releasedSequence)
				if mayRelocate {
					r.runUntilCrash(func() { r.problem = r.store.Relocate() })
				}
				if isSuperseded {
					r.disk.record.Defect = "superseded"
					r.stopReplica()
				}
			}
		})
	})
}
