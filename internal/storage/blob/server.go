package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// generationTimeout bounds the wait for a generation that the caller already knows.
	generationTimeout = 2 * time.Second
	// firstChunkTimeout bounds the wait for a current map before the first chunk of a replica.
	firstChunkTimeout = 200 * time.Millisecond
	// maxPageEntries lets one page hold the chunks of a full volume, so that they are copied in the order of its file.
	maxPageEntries = 300_000
)

// handler answers a request whose target has been decoded from body.
type handler func(ctx context.Context, r *replica, target blobapi.Target, body *wire.Decoder) ([]byte, error)

func (s *Store) registerHandlers() (unregister func()) {
	const clients = wire.RoleGateway | wire.RoleStorage
	endpoint := s.config.Endpoint
	methods := []wire.Method{blobapi.MethodReadChunk, blobapi.MethodCopyChunk, blobapi.MethodProbeDisks, placement.MethodDialNode}
	transport.HandleJSON(endpoint, blobapi.MethodProbeDisks, wire.RoleKey, s.probeDisks)
	transport.HandleJSON(endpoint, placement.MethodDialNode, wire.RoleKey, func(ctx context.Context, _ transport.Peer, node placement.Node) (bool, error) {
		return placement.DialStorageNode(ctx, endpoint, node), nil
	})
	endpoint.HandleInline(blobapi.MethodReadChunk, clients, func(request transport.Request) { go s.serveRead(request, readChunk) })
	endpoint.HandleInline(blobapi.MethodCopyChunk, wire.RoleStorage, func(request transport.Request) { go s.serveRead(request, copyChunk) })
	register := func(method wire.Method, roles wire.Role, handle handler) {
		methods = append(methods, method)
		endpoint.Handle(method, roles, func(ctx context.Context, _ transport.Peer, payload []byte) ([]byte, error) {
			defer bufferpool.Put(payload)
			body := wire.NewDecoder(payload)
			target := blobapi.DecodeTarget(body)
			if err := s.waitForGeneration(ctx, target, body.Err()); err != nil {
				return nil, err
			}
			r, err := s.findReplica(ctx, target)
			if err != nil {
				return nil, err
			}
			return handle(ctx, r, target, body)
		})
	}
	register(blobapi.MethodWriteChunk, clients, writeChunk)
	register(blobapi.MethodFindChunks, wire.AllRoles, findChunks)
	register(blobapi.MethodDeleteUploads, wire.RoleStorage, deleteUploads)
	register(blobapi.MethodAdoptUpload, wire.RoleStorage, adoptUpload)
	register(blobapi.MethodListDifferencesPage, wire.RoleStorage, listDifferencesPage)
	register(blobapi.MethodListUploads, wire.RoleKey|wire.RoleStorage, listUploads)
	register(blobapi.MethodListExtents, wire.RoleStorage, listExtents)
	return func() {
		for _, method := range methods {
			endpoint.RemoveHandler(method)
		}
	}
}

// waitForGeneration returns decodingErr, or else waits until the map is as recent as the caller's.
func (s *Store) waitForGeneration(ctx context.Context, target blobapi.Target, decodingErr error) error {
	if decodingErr != nil {
		return decodingErr
	}
	current, _ := s.config.Volumes.WaitForMap(ctx, generationTimeout, func(candidate *blobapi.Map) bool {
		return candidate.GetVolume(target.Volume).Generation >= target.Generation
	})
	return current.GetVolume(target.Volume).CheckGeneration(target.Generation)
}

// findReplica returns the loaded replica on the target's disk or, if that is zero, on the node's member.
func (s *Store) findReplica(ctx context.Context, target blobapi.Target) (*replica, error) {
	current := s.config.Volumes.GetMap()
	volume := current.GetVolume(target.Volume)
	// After a takeover the node may have two members, and one of them must not acknowledge a write for both.
	isRemote := func(member blobapi.DiskID) bool { return current.GetDisk(member).Node != s.config.Endpoint.ID() }
	if target.Disk == 0 && len(slices.DeleteFunc(volume.ListMembers(), isRemote)) > 1 {
		return nil, fmt.Errorf("volume %s has several members on this node: %w", target.Volume, wire.ErrUnavailable)
	}
	for _, d := range s.listDisks() {
		if id := d.identity.Load().id; id == target.Disk || (target.Disk == 0 && volume.FindSlot(id) >= 0) {
			r := d.getReplica(target.Volume)
			return r, r.waitUntilLoaded(ctx)
		}
	}
	return nil, fmt.Errorf("the disk of volume %s is not open on this node: %w", target.Volume, wire.ErrUnavailable)
}

func writeChunk(ctx context.Context, r *replica, target blobapi.Target, body *wire.Decoder) ([]byte, error) {
	header := blobapi.DecodeChunkHeader(body)
	data := body.Next(body.Remaining())
	if body.Err() != nil || len(data) > blobapi.MaxChunkBytes || header.Index > blobapi.MaxChunkIndex {
		return nil, fmt.Errorf("chunk %d has %d bytes, expected a header and at most %d: %w", header.Index, len(data), blobapi.MaxChunkBytes, wire.ErrInvalid)
	}
	if r.state.FindNextUpload(blobapi.UploadID{}).State == blobapi.ChunkAbsent {
		// The controller seals a volume whose files are missing, because their return would overwrite a new file.
		_ = r.disk.store.config.Volumes.RefreshMap(ctx, firstChunkTimeout) // Writes continue without the controller.
	}
	if err := r.checkAcceptsUploads(); err != nil {
		return nil, err
	}
	if err := r.state.Write(target, header.ChunkID, func() error { return r.storeChunk(header, data, iosched.Foreground) }); err != nil {
		return nil, err
	}
	if err := r.checkAcceptsUploads(); err != nil { // The write may have found a truncation.
		return nil, err
	}
	return nil, r.persistChunksFile(header.ChunkID)
}

func (r *replica) checkAcceptsUploads() error {
	if r.hasLostChunksFile() {
		return fmt.Errorf("the chunks file of volume %s is missing or truncated: %w", r.volume, wire.ErrUnavailable)
	}
	return nil
}

func findChunks(_ context.Context, r *replica, target blobapi.Target, body *wire.Decoder) (states []byte, err error) {
	incompleteErr := r.checkIndexComplete()
	for _, id := range blobapi.DecodeChunkIDs(body) {
		states = append(states, byte(r.state.Find(id).State))
	}
	if incompleteErr != nil && slices.Contains(states, byte(blobapi.ChunkAbsent)) {
		return nil, incompleteErr
	}
	return states, errors.Join(body.Finish(), r.getAssignment().CheckTarget(target))
}

func listDifferencesPage(_ context.Context, r *replica, target blobapi.Target, body *wire.Decoder) ([]byte, error) {
	firstBucket, digests := min(body.Uvarint(), protocol.BucketCount), protocol.DecodeDigests(body)
	if err := body.Finish(); err != nil {
		return nil, err
	}
	page, nextBucket, err := r.state.ListPage(target, digests, int(firstBucket), maxPageEntries)
	if err != nil {
		return nil, err
	}
	return page.Append(wire.AppendUvarint(nil, uint64(nextBucket))), nil
}

// serveRead needs no current map to return a chunk, which is immutable. To deny that a chunk
// exists, the replica must be registered and at the caller's generation.
func (s *Store) serveRead(request transport.Request, read func(context.Context, *replica, *wire.Decoder) (chunkRange, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), peerTimeout)
	defer cancel()
	body := wire.NewDecoder(request.Payload)
	target := blobapi.DecodeTarget(body)
	r, err := s.findReplica(ctx, target)
	var result chunkRange
	if err == nil {
		result, err = read(ctx, r, body)
	}
	if errors.Is(err, wire.ErrNotFound) {
		if refusal := s.waitForGeneration(ctx, target, nil); refusal != nil {
			err = refusal
		} else if refusal := r.getAssignment().CheckTarget(target); refusal != nil {
			err = refusal
		}
	}
	if err != nil {
		request.Reply(nil, err)
		return
	}
	s.metrics.readBytes.Add(float64(len(result.data)))
	request.ReplyWithoutCopy(result.data, func() { bufferpool.Put(result.buffer) })
}

func readChunk(ctx context.Context, r *replica, body *wire.Decoder) (result chunkRange, err error) {
	request := blobapi.DecodeReadRequest(body)
	if err := body.Finish(); err != nil {
		return result, err
	}
	err = r.disk.runForegroundRead(ctx, func() (err error) {
		result, err = r.readChunk(request)
		return err
	})
	if err == nil && result.header.User != request.User {
		bufferpool.Put(result.buffer)
		return chunkRange{}, fmt.Errorf("chunk %s belongs to another user: %w", request.Chunk, wire.ErrNotFound)
	}
	return result, err
}

// copyChunk returns the chunk's header together with its data.
func copyChunk(ctx context.Context, r *replica, body *wire.Decoder) (result chunkRange, err error) {
	request := blobapi.ReadRequest{Chunk: blobapi.DecodeChunkID(body), Length: blobapi.MaxChunkBytes}
	if err := body.Finish(); err != nil {
		return result, err
	}
	err = r.disk.scheduler.Run(ctx, iosched.Repair, int(r.state.Find(request.Chunk).GetRange().GetSize()), func() (err error) {
		if result, err = r.readChunk(request); err == nil {
			result.data = result.buffer[chunkHeaderOffset : recordHeaderBytes+len(result.data)]
		}
		return err
	})
	return result, err
}
