package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/controller/volumes"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed to simulate")
	seedCount = flag.Uint64("seeds", 200, "number of seeds to simulate")
)

const violationPrefix = "violation with"

// injectFault never destroys the last copy of a chunk, so that every loss is the protocol's fault.
func (w *world) injectFault(snapshots map[*node]*medium) {
	n := w.nodes[w.random.IntN(len(w.nodes))]
	switch choice := w.random.IntN(100); {
	case choice < 25:
		n.process = nil
		w.schedule(w.drawDuration(25*time.Second), n.start)
	case choice < 45:
		n.isolatedUntil = w.now + w.drawDuration(25*time.Second)
	case choice < 55:
		w.electLeader()
	case choice < 65:
		snapshots[n] = n.medium.clone()
	case choice < 75:
		// A rollback that no watermark reveals is beyond the protocol, and counts as a lost replica.
		if old := snapshots[n]; old != nil && old.id == n.medium.id && old.sequence < w.cluster.State.Disks[old.id].Watermark {
			w.replaceMedium(n, old.clone())
		}
	case choice < 80:
		w.replaceMedium(n, w.newMedium())
	case choice < 86:
		w.damageChunk(n)
	case choice < 99:
		isDraining := len(w.nodes) > blobapi.ReplicaCount && !w.cluster.Nodes[n.id].IsDraining
		for _, other := range w.nodes {
			w.changeNode(other.id, func(record *volumes.Node) { record.IsDraining = isDraining && other == n })
		}
	default:
		w.rebuildController(snapshots)
	}
}

// rebuildController restarts every node too, since a recovery locks the old incarnation out.
func (w *world) rebuildController(snapshots map[*node]*medium) {
	w.cluster.State = new(volumes.State)
	w.cluster.Version.HistoryID++
	w.electLeader()
	clear(snapshots)
	for _, n := range w.nodes {
		n.process = nil
		w.schedule(w.drawDuration(12*time.Second), n.start)
	}
}

func (w *world) replaceMedium(n *node, replacement *medium) {
	var affected []*upload
	for _, u := range w.uploads {
		if u.getState(n.medium) != blobapi.ChunkIntact || u.getState(replacement) == blobapi.ChunkIntact {
			continue
		} else if w.countCopies(u, blobapi.ChunkIntact) < 2 && (!u.isDeletionRequested || u.decision.IsAdoption) {
			return
		}
		affected = append(affected, u)
	}
	// An unassigned replica that has been told of three copies is about to go, and is then no copy any more.
	if slices.ContainsFunc(affected, func(u *upload) bool { return (u.isLive() || u.decision.IsAdoption) && w.countAssignedCopies(u, n) == 0 }) {
		return
	}
	for _, u := range affected {
		u.hasLostCopy = true
	}
	w.recordLostDisk(n.medium.id)
	n.process, n.medium = nil, replacement
	w.schedule(w.drawDuration(5*time.Second), n.start)
}

// countAssignedCopies counts the intact copies on other members than excluded.
func (w *world) countAssignedCopies(u *upload, excluded *node) (count int) {
	if record := w.cluster.State.GetRecord(u.volume); record != nil {
		for _, member := range record.ListMembers() {
			if member != excluded.medium.id && w.getStoredState(member, u) == blobapi.ChunkIntact {
				count++
			}
		}
	}
	return count
}

func (w *world) damageChunk(n *node) {
	if len(w.uploads) == 0 {
		return
	}
	u := w.uploads[w.random.IntN(len(w.uploads))]
	if n.medium.files[u.volume][u.id] == blobapi.ChunkIntact && w.countAssignedCopies(u, n) >= 2 && !u.isDamaged {
		n.medium.files[u.volume][u.id], u.isDamaged = blobapi.ChunkDamaged, true
	}
}

// simulate checks safety throughout, and that the volumes converge once the faults have ended.
func simulate(seed uint64, extend func(*world)) (statistics map[string]int, failure violation) {
	w := newWorld(seed)
	defer func() {
		var isViolation bool
		cause := recover()
		if failure, isViolation = cause.(violation); cause != nil && !isViolation {
			panic(fmt.Sprintf("seed %d: %v", seed, cause))
		}
		for _, stop := range w.stopTasks {
			stop()
		}
	}()
	extend(w)
	snapshots := map[*node]*medium{}
	w.repeat(time.Second+w.drawDuration(6*time.Second), func() {
		if !w.isCalm {
			w.injectFault(snapshots)
		}
	})
	w.runFor(3 * time.Minute)
	w.isCalm = true
	for _, n := range w.nodes {
		w.changeNode(n.id, func(record *volumes.Node) { record.IsDraining = false })
	}
	for round := 0; round < 3 || w.describeUnconverged() != ""; round++ {
		if round == 40 {
			failf("long after the last fault, %s", w.describeUnconverged())
		}
		w.runFor(10 * time.Second)
		for _, n := range w.nodes {
			for volume := range n.medium.files {
				if n.process != nil {
					n.process.scrub(volume)
				}
			}
		}
	}
	w.checkVolumes()
	return w.statistics, ""
}

func TestSimulation(t *testing.T) {
	simulateSeeds(t, func(*world) {}, "acknowledgements", "moves", "forced moves", "cancelled moves", "handoffs", "retired", "relearned", "relearned after retirement", "reopened", "rollbacks noticed")
}

// simulateSeeds requires that some seed counts each of expectedEvents.
func simulateSeeds(t *testing.T, extend func(*world), expectedEvents ...string) {
	const workerCount = 4
	var mutex sync.Mutex
	var workers sync.WaitGroup
	totals := map[string]int{}
	for worker := range uint64(workerCount) {
		workers.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seedCount && !t.Failed(); seed += workerCount {
				statistics, failure := simulate(seed, extend)
				if failure != "" {
					t.Errorf("%s -first-seed %d -seeds 1: %s", violationPrefix, seed, failure)
				}
				mutex.Lock()
				for name, count := range statistics {
					totals[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Log(totals)
	for _, name := range expectedEvents {
		if totals[name] == 0 && *seedCount >= 100 && !t.Failed() {
			t.Errorf("no seed had any %s", name)
		}
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := simulate(seed, (*world).addRestores)
		if second, _ := simulate(seed, (*world).addRestores); !maps.Equal(first, second) {
			t.Errorf("seed %d gave %v and then %v", seed, first, second)
		}
	}
}
