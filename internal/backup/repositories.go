package backup

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// partCopyTimeout is well below the time after which an upload expires.
	partCopyTimeout = 2 * time.Minute
	// maxCopiedChunkCount bounds the memory of a node's copies with priority, and that of the others.
	maxCopiedChunkCount = 128
	// partWriteTimeout is how long a file that has been read looks for a volume.
	partWriteTimeout = 10 * time.Second
	// accessLifetime is how long a node keeps the controller's RepositoryAccess.
	accessLifetime = 2 * time.Second
)

// Repositories is a storage node's access to backup repositories, within one rate limit.
// During a restore the leader of a partition handles only records: each file of a blob is
// read by a node of the volume that receives it, so all blob nodes read in parallel.
type Repositories struct {
	endpoint                     *transport.Endpoint
	settings                     wire.ClusterSettings
	volumes                      *blobclient.Client
	controller                   *placement.Client
	limiter, priorityLimiter     byteLimiter
	copySlots, priorityCopySlots *semaphore.Weighted
	// cancelCopy maps the first blobapi.ChunkID of each running copy to its *context.CancelFunc.
	cancelCopy sync.Map

	mutex      sync.Mutex
	byLocation map[string]repository.Repository
	// copyCounts holds the copies that each node is making for this one.
	copyCounts map[wire.NodeID]int

	accessMutex     sync.Mutex
	access          RepositoryAccess
	accessFetchedAt time.Time
}

// ServeRepositories has endpoint copy the files of blobs into volumes for other storage nodes.
func ServeRepositories(endpoint *transport.Endpoint, settings wire.ClusterSettings, volumes *blobclient.Client) *Repositories {
	r := &Repositories{
		endpoint: endpoint, settings: settings, volumes: volumes, controller: placement.NewClient(endpoint),
		byLocation: map[string]repository.Repository{}, copyCounts: map[wire.NodeID]int{},
		limiter: newByteLimiter(), priorityLimiter: newByteLimiter(),
		copySlots: semaphore.NewWeighted(maxCopiedChunkCount), priorityCopySlots: semaphore.NewWeighted(maxCopiedChunkCount),
	}
	transport.HandleJSON(endpoint, methodCopyPart, wire.RoleStorage, r.servePartCopy)
	return r
}

// RepositoryAccess is what the controller tells a storage node about the repository.
type RepositoryAccess struct {
	// Location defaults to that of the cluster's settings.
	Location       string `json:"location,omitempty"`
	BytesPerSecond int64  `json:"bytes_per_second"`
}

// openRepository also sets the node's rate limit.
func (r *Repositories) openRepository(access RepositoryAccess) (*taskRepository, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	location := cmp.Or(access.Location, r.settings.BackupRepository)
	if r.byLocation[location] == nil && location != "" { // A TaskRecover needs none.
		files, err := repository.OpenBackups(location, r.settings.ClusterID)
		if err != nil {
			return nil, err
		}
		r.byLocation[location] = files
	}
	r.limiter.SetLimit(rate.Limit(access.BytesPerSecond))
	r.priorityLimiter.SetLimit(rate.Limit(access.BytesPerSecond))
	return &taskRepository{Repository: r.byLocation[location], taskProgress: &taskProgress{}, node: r}, nil
}

// partCopy is the request of methodCopyPart.
type partCopy struct {
	HasPriority bool             `json:"priority,omitempty"`
	Part        layers.Part      `json:"part"`
	Volume      blobapi.VolumeID `json:"volume"`
	// First is the header of the file's first chunk.
	First blobapi.ChunkHeader `json:"first"`
}

// fetchAccess asks the controller, because a storage node must not choose where another
// one sends its credentials.
func (r *Repositories) fetchAccess(ctx context.Context) (RepositoryAccess, error) {
	r.accessMutex.Lock()
	defer r.accessMutex.Unlock()
	if time.Since(r.accessFetchedAt) > accessLifetime {
		ctx, cancel := context.WithTimeout(ctx, accessLifetime)
		defer cancel()
		access, err := transport.CallJSON[RepositoryAccess](ctx, r.controller, transport.LaneControl, placement.MethodGetRepositoryAccess, struct{}{})
		if err != nil {
			return access, err
		}
		r.access, r.accessFetchedAt = access, time.Now()
	}
	return r.access, nil
}

// servePartCopy returns the volumes that it has tried, the last of which has every chunk.
func (r *Repositories) servePartCopy(ctx context.Context, _ transport.Peer, request partCopy) ([]blobapi.VolumeID, error) {
	ctx, cancel := context.WithTimeout(ctx, partCopyTimeout)
	defer cancel()
	// A request is repeated with priority when its user begins to wait.
	if cancelPrevious, isRepeated := r.cancelCopy.Swap(request.First.ChunkID, &cancel); isRepeated {
		(*cancelPrevious.(*context.CancelFunc))()
	}
	defer r.cancelCopy.CompareAndDelete(request.First.ChunkID, &cancel)
	access, err := r.fetchAccess(ctx)
	if err != nil {
		return nil, err
	}
	files, err := r.openRepository(access)
	if err != nil {
		return nil, err
	}
	slots := r.copySlots
	if request.HasPriority {
		files, slots = files.withPriority(), r.priorityCopySlots
	}
	if err := slots.Acquire(ctx, int64(request.Part.ChunkCount)); err != nil {
		return nil, err
	}
	defer slots.Release(int64(request.Part.ChunkCount))
	chunks, err := request.Part.ReadChunks(ctx, files)
	if err != nil {
		return nil, err
	}
	return r.writeChunks(ctx, request, chunks)
}

// writeChunks may need another volume, because the requested one can fill while the file waits for its turn.
func (r *Repositories) writeChunks(ctx context.Context, request partCopy, chunks [][]byte) (tried []blobapi.VolumeID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, partWriteTimeout)
	defer cancel()
	for hasFailed := false; ; hasFailed = true {
		volume, err := r.volumes.SelectVolume(ctx, request.Volume, hasFailed)
		if err == nil {
			request.Volume, tried = volume, append(tried, volume)
			var writes errgroup.Group
			for index, chunk := range chunks {
				header := request.First
				header.Index += uint32(index)
				writes.Go(func() error { return r.volumes.WriteChunk(ctx, volume, header, chunk) })
			}
			err = writes.Wait()
		}
		if !errors.Is(err, blobclient.ErrVolumeClosed) || wait.Sleep(ctx, retryDelay) != nil {
			return tried, err
		}
	}
}

// assignCopy returns the node of volume that has the fewest of this node's copies, or zero if it has none.
func (r *Repositories) assignCopy(volume blobapi.VolumeID) (chosen wire.NodeID, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range r.volumes.ListMemberNodes(volume) {
		if chosen == 0 || r.copyCounts[node] < r.copyCounts[chosen] {
			chosen = node
		}
	}
	r.copyCounts[chosen]++
	return chosen, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.copyCounts[chosen]--
	}
}

// callPartCopy sends request to a node of its volume, and again with priority if its user begins to wait.
func (r *taskRepository) callPartCopy(ctx context.Context, request partCopy) (_ []blobapi.VolumeID, err error) {
	nodeID, release := r.node.assignCopy(request.Volume)
	defer func() {
		if err == nil {
			release()
		} else {
			time.AfterFunc(partWriteTimeout, release) // A node that fails at once must not attract the copies.
		}
	}()
	node := r.node.endpoint.To(nodeID)
	if r.getWaitSignal == nil || request.HasPriority {
		return transport.CallJSON[[]blobapi.VolumeID](ctx, node, transport.LaneControl, methodCopyPart, request)
	}
	if waitSignal := r.getWaitSignal(request.First.User); waitSignal.Err() == nil {
		callContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(waitSignal, cancel)()
		tried, err := transport.CallJSON[[]blobapi.VolumeID](callContext, node, transport.LaneControl, methodCopyPart, request)
		if err == nil || waitSignal.Err() == nil {
			return tried, err
		}
	}
	request.HasPriority = true
	return transport.CallJSON[[]blobapi.VolumeID](ctx, node, transport.LaneControl, methodCopyPart, request)
}

// delegatePartCopy is a layers.CopyFunc.
func (r *taskRepository) delegatePartCopy(ctx context.Context, part layers.Part, upload *storageclient.Upload) error {
	ctx, cancel := context.WithTimeout(ctx, partCopyTimeout)
	defer cancel()
	return upload.DelegateChunks(ctx, part.FirstChunk, part.ChunkCount, func(volume blobapi.VolumeID, first blobapi.ChunkHeader) ([]blobapi.VolumeID, error) {
		tried, err := r.callPartCopy(ctx, partCopy{HasPriority: r.hasPriority, Part: part, Volume: volume, First: first})
		if err == nil {
			r.requestCount.Add(1)
			r.transferredBytes.Add(part.SizeBytes)
		}
		return tried, err
	})
}
