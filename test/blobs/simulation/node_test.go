package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
)

// medium is what a disk keeps across a crash.
type medium struct {
	id       blobapi.DiskID
	sequence uint64
	// files maps an upload, which has one chunk, to its state. ChunkDamaged is not known to the node until it reads the chunk.
	files map[blobapi.VolumeID]map[blobapi.UploadID]blobapi.ChunkState
	// decisions holds the latest decision about each upload of files that has one.
	decisions map[blobapi.UploadID]blobapi.Decision
}

func (w *world) newMedium() *medium {
	return &medium{
		id: blobapi.DiskID(w.random.Uint64() | 1), files: map[blobapi.VolumeID]map[blobapi.UploadID]blobapi.ChunkState{},
		decisions: map[blobapi.UploadID]blobapi.Decision{},
	}
}

func (m *medium) clone() *medium {
	copied := &medium{id: m.id, sequence: m.sequence, files: maps.Clone(m.files), decisions: maps.Clone(m.decisions)}
	for volume, file := range m.files {
		copied.files[volume] = maps.Clone(file)
	}
	return copied
}

// node has one disk.
type node struct {
	*world
	id     wire.NodeID
	medium *medium
	// process is nil while the node is down.
	process *process
	// The node cannot reach the controller before isolatedUntil, but still serves clients and peers.
	isolatedUntil time.Duration
}

// process is what a crash loses.
type process struct {
	*node
	volumeMap *blobapi.Map
	// session is zero unless the disk is registered.
	session    uint64
	registered placement.Version
	replicas   map[blobapi.VolumeID]*protocol.Replica
	isBusy     map[blobapi.VolumeID]bool
}

func (p *process) isAlive() bool { return p.process == p }

func (n *node) start() {
	if n.process != nil {
		return
	}
	p := &process{node: n, volumeMap: new(blobapi.Map), replicas: map[blobapi.VolumeID]*protocol.Replica{}, isBusy: map[blobapi.VolumeID]bool{}}
	n.process = p
	for volume, file := range n.medium.files {
		p.replicas[volume] = p.newReplica(volume)
		for _, upload := range slices.SortedFunc(maps.Keys(file), compareUploads) {
			p.enter(volume, upload, file[upload])
		}
	}
	n.spawn(p.isAlive, p.sendHeartbeats)
	n.spawn(p.isAlive, func(t *task) {
		for ; ; t.sleep(t.drawDuration(time.Second)) {
			if p.now >= p.isolatedUntil {
				p.volumeMap = t.fetchMap(p.volumeMap)
			}
		}
	})
}

func compareUploads(a, b blobapi.UploadID) int { return slices.Compare(a[:], b[:]) }

func (p *process) getAssignment(volume blobapi.VolumeID) protocol.Assignment {
	assignment := protocol.Assignment{Volume: p.volumeMap.GetVolume(volume)}
	if p.session != 0 && p.volumeMap.Version.Covers(p.registered) {
		assignment.Disk = p.medium.id
	}
	return assignment
}

func (p *process) newReplica(volume blobapi.VolumeID) *protocol.Replica {
	return protocol.NewReplica(func() protocol.Assignment { return p.getAssignment(volume) })
}

func (p *process) getReplica(volume blobapi.VolumeID) *protocol.Replica {
	replica := p.replicas[volume]
	if replica == nil {
		replica = p.newReplica(volume)
		if assignment := p.getAssignment(volume); assignment.Volume.IsAssignedTo(assignment.Disk) {
			p.replicas[volume] = replica
		}
	}
	return replica
}

func (p *process) enter(volume blobapi.VolumeID, upload blobapi.UploadID, state blobapi.ChunkState) {
	replica := p.replicas[volume]
	if decision, exists := p.medium.decisions[upload]; exists {
		replica.AddDecision(decision)
	}
	if state == blobapi.ChunkDeleted || state == blobapi.ChunkAbsent {
		return
	}
	offset, _ := replica.GetProgress()
	replica.AddChunk(protocol.NewEntry(blobapi.ChunkID{Upload: upload}, blobapi.ChunkIntact, protocol.Range{Start: offset, End: offset + chunkBytes}))
}

// store takes as long as a sync may, and then has change modify the volume's file.
func (p *process) store(t *task, volume blobapi.VolumeID, replica *protocol.Replica, change func(map[blobapi.UploadID]blobapi.ChunkState)) error {
	t.sleep(max(t.drawDelay(), t.drawDelay(), t.drawDelay()))
	if p.replicas[volume] != replica {
		return wire.ErrUnavailable
	}
	if p.medium.files[volume] == nil {
		p.medium.files[volume] = map[blobapi.UploadID]blobapi.ChunkState{}
	}
	change(p.medium.files[volume])
	p.medium.sequence++
	return nil
}

func (p *process) storeChunk(t *task, volume blobapi.VolumeID, replica *protocol.Replica, upload blobapi.UploadID) error {
	return p.store(t, volume, replica, func(file map[blobapi.UploadID]blobapi.ChunkState) {
		if file[upload] != blobapi.ChunkDeleted {
			file[upload] = blobapi.ChunkIntact
		}
		p.enter(volume, upload, blobapi.ChunkIntact)
	})
}

func (p *process) storeDecisions(t *task, volume blobapi.VolumeID, replica *protocol.Replica, decisions []blobapi.Decision) error {
	return p.store(t, volume, replica, func(file map[blobapi.UploadID]blobapi.ChunkState) {
		for _, decision := range replica.SelectEffective(decisions) {
			if !decision.IsAdoption {
				file[decision.Upload] = blobapi.ChunkDeleted
			} else if state, exists := file[decision.Upload]; state == blobapi.ChunkDeleted || !exists {
				file[decision.Upload] = blobapi.ChunkAbsent
				t.statistics["adoptions copied without their chunk"]++
			}
			p.medium.decisions[decision.Upload] = decision
			replica.AddDecision(decision)
		}
	})
}

// readChunk returns the chunk's state, and records damage as a read does.
func (p *process) readChunk(volume blobapi.VolumeID, upload blobapi.UploadID) blobapi.ChunkState {
	state, replica := p.medium.files[volume][upload], p.getReplica(volume)
	if state == blobapi.ChunkDamaged {
		replica.SetState(replica.Find(blobapi.ChunkID{Upload: upload}), state)
	}
	return state
}

func (p *process) scrub(volume blobapi.VolumeID) {
	for upload := range p.medium.files[volume] {
		p.readChunk(volume, upload)
	}
}

// findProcess returns the running process whose disk has the ID, or nil.
func (w *world) findProcess(disk blobapi.DiskID) *process {
	for _, n := range w.nodes {
		if n.medium.id == disk {
			return n.process
		}
	}
	return nil
}

func (p *process) register(t *task) {
	request := blobapi.DiskRegistration{ID: p.medium.id, Session: t.random.Uint64() | 1, Sequence: p.medium.sequence}
	type answer struct {
		version placement.Version
		refusal error
	}
	reply := call(t, func(reply func(*answer)) {
		refusal := t.apply(&volumes.Command{
			Watermarks: volumes.WatermarkList{t.tracker.GetWatermark(request.ID)}, Register: &volumes.Registration{DiskRegistration: request, Node: p.id},
		})
		// A late registration can retire the ID of a disk that is intact.
		t.recordRetiredDisks()
		reply(&answer{t.cluster.Version, refusal})
	})
	if reply != nil && errors.Is(reply.refusal, wire.ErrStale) {
		p.medium.id = t.newMedium().id
		t.statistics["rollbacks noticed"]++
	} else if reply != nil && reply.refusal == nil {
		p.session, p.registered = request.Session, reply.version
	}
}

func (p *process) sendHeartbeats(t *task) {
	var stream, sequence uint64
	acknowledged := map[blobapi.VolumeID]blobapi.ReplicaReport{}
	for ; ; t.sleep(t.drawDuration(time.Second)) {
		if p.now < p.isolatedUntil {
			continue
		} else if p.session == 0 {
			p.register(t)
			stream = 0
			continue
		}
		sequence++
		heartbeat := &blobapi.Heartbeat{Stream: stream, Sequence: sequence, Replicas: p.listChanges(acknowledged)}
		heartbeat.Disks = []blobapi.DiskReport{{ID: p.medium.id, Session: p.session, Sequence: p.medium.sequence, AvailableBytes: 1 << 30}}
		reply := call(t, func(reply func(*blobapi.HeartbeatReply)) {
			reply(new(t.tracker.ReceiveHeartbeat(t.cluster.State, p.id, heartbeat, t.getTime())))
		})
		switch {
		case reply == nil:
			stream = 0
		case reply.Stream != stream:
			stream, sequence = reply.Stream, 0
			clear(acknowledged)
		case len(reply.UnregisteredSessions) > 0:
			p.session = 0
		default:
			p.startTasks(reply.Orders)
		}
	}
}

func (p *process) listChanges(acknowledged map[blobapi.VolumeID]blobapi.ReplicaReport) (changes []blobapi.ReplicaReport) {
	for volume, replica := range p.replicas {
		report := replica.GetReport()
		if report.Volume, report.Disk = volume, p.medium.id; acknowledged[volume] != report {
			acknowledged[volume], changes = report, append(changes, report)
		}
	}
	for volume := range acknowledged {
		if p.replicas[volume] == nil {
			delete(acknowledged, volume)
			changes = append(changes, blobapi.ReplicaReport{Volume: volume, Disk: p.medium.id, IsRemoved: true})
		}
	}
	return changes
}

func (p *process) startTasks(orders []blobapi.SyncOrder) {
	start := func(volume blobapi.VolumeID, work func(*environment)) {
		if !p.isBusy[volume] {
			p.isBusy[volume] = true
			p.spawn(p.isAlive, func(t *task) {
				work(&environment{process: p, task: t, volume: volume, replica: p.getReplica(volume)})
				p.isBusy[volume] = false
			})
		}
	}
	for _, order := range orders {
		start(order.Volume, func(e *environment) { e.replica.Synchronize(order, e) })
	}
	for _, volume := range slices.Sorted(maps.Keys(p.replicas)) {
		if p.getAssignment(volume).IsUnassigned() {
			start(volume, (*environment).handOff)
		}
	}
}

// environment implements protocol.Environment.
type environment struct {
	*process
	task    *task
	volume  blobapi.VolumeID
	replica *protocol.Replica
}

func (e *environment) handOff() {
	if e.replica.PrepareRemoval(e) {
		e.task.sleep(e.task.drawDelay())
		destroyed := e.medium.files[e.volume]
		for upload := range destroyed {
			delete(e.medium.decisions, upload)
		}
		delete(e.medium.files, e.volume)
		delete(e.replicas, e.volume)
		e.task.checkDestruction(e.volume, destroyed)
	}
}

func (e *environment) ListDifferences(targets []blobapi.Target, digests *protocol.Digests) (listings []*protocol.Listing) {
	for _, target := range targets {
		listings = append(listings, call(e.task, func(reply func(*protocol.Listing)) {
			if peer := e.task.findProcess(target.Disk); peer != nil {
				listing, _ := peer.getReplica(target.Volume).ListDifferences(target, digests)
				reply(listing)
			} else {
				reply(nil)
			}
		}))
	}
	return listings
}

func (e *environment) StoreDecisions(decisions []blobapi.Decision) {
	if len(decisions) > 0 && !e.task.drawFault(0.1) {
		_ = e.storeDecisions(e.task, e.volume, e.replica, decisions)
	}
}

func (e *environment) CopyChunks(chunks []protocol.MissingChunk) {
	for _, chunk := range chunks {
		for _, source := range chunk.Sources {
			state := call(e.task, func(reply func(blobapi.ChunkState)) {
				if peer := e.task.findProcess(source.Disk); peer != nil {
					reply(peer.readChunk(source.Volume, chunk.ID.Upload))
				}
			})
			if state == blobapi.ChunkIntact {
				_ = e.storeChunk(e.task, e.volume, e.replica, chunk.ID.Upload)
				break
			}
			if state == blobapi.ChunkDeleted {
				_ = e.storeDecisions(e.task, e.volume, e.replica, blobapi.NewDeletions(chunk.ID.Upload))
				break
			}
		}
	}
}

func (e *environment) VerifyChunks() bool {
	e.task.sleep(e.task.drawDelay())
	e.scrub(e.volume)
	return true
}
