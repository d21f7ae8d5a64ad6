package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// crashSignal is the panic value that ends a node's process.
type crashSignal struct{}

// node is a key node's machine.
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
	// sendsWrongShares stands for a fault in the node's memory.
	sendsWrongShares bool

	// store and process are nil while the node is down.
	store   *seal.Store
	process *process
	replica *replica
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
	if n.replica == nil || n.replica.logic.GetTerm() == nil {
		return nil
	}
	return n.replica.logic.GetTerm().Services.(*term)
}

// crashProcess drops everything that is not synced. The process restarts after downtime.
func (n *node) crashProcess(downtime time.Duration) {
	n.traceEvent("%s is down for %s", n.name, downtime)
	n.killProcess()
	n.downUntil, n.pausedUntil = max(n.downUntil, n.now+downtime), 0
}

func (n *node) killProcess() {
	if n.process != nil {
		n.process.isDead, n.deadProcesses = true, append(n.deadProcesses, n.process)
	}
	n.store, n.process, n.replica = nil, nil, nil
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

func (n *node) runTick() {
	if n.now < n.downUntil || n.isPaused() {
		return
	}
	n.runUntilCrash(func() {
		if n.process == nil {
			n.startProcess()
			return
		}
		if n.replica != nil && !n.replica.isRaftClockStopped {
			n.replica.raft.Tick()
			n.replica.processReady()
		}
		for range 2 {
			if n.process != nil {
				n.process.runTasks()
			}
			if n.replica != nil {
				n.replica.processReady()
			}
		}
	})
}

func (n *node) startProcess() {
	if n.store, n.problem = seal.Open(sealDisk{Device: n.device, owner: n}); n.problem != nil {
		return
	}
	p := &process{node: n}
	environment := driver.Environment{Scheduler: p, Network: p, Record: p, Logger: slog.New(slog.DiscardHandler), ReportProblem: n.recordProblem}
	p.logic = &driver.Node{
		Environment: environment, Store: n.store, Cluster: clusterID, Self: wire.NamedAddress{Name: n.name}, Replaces: n.replaces,
		GenerateDirectoryName: n.generateDirectoryName, CheckFirstStart: n.checkFirstStart,
		StepMember: func(member *erasure.Member, view *state.View, releasedSequence uint64) erasure.Report {
			return n.bug.stepMember(memberStep{node: n, member: member, view: view, releasedSequence: releasedSequence})
		},
	}
	n.process = p
	p.Go(func() { p.logic.Run(context.Background(), p.runReplica) })
}

func (n *node) recordProblem(ctx context.Context, activity string, err error) {
	if err != nil && ctx.Err() == nil {
		n.problem = fmt.Errorf("%s: %w", activity, err)
	}
}

func (s *simulator) checkFirstStart(ctx context.Context) error {
	if requireValue(s.archive.Exists(ctx)) {
		return errors.New("the key archive exists")
	}
	return nil
}

// runReplica returns once the leader has superseded the replica.
func (p *process) runReplica(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := p.openReplica()
	p.replica = r
	p.Go(func() { requireNoError(r.logic.FollowLeadership(ctx)) })
	err := p.logic.RunMember(ctx, r.logic, func(driver.ReportReply) {})
	p.replica = nil
	return err
}
