// Package blobclient writes, reads and deletes the chunks of volumes.
package blobclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// requestTimeout bounds each call to a replica.
	requestTimeout = 10 * time.Second
	// mapTimeout bounds the wait for a volume that the map lacks.
	mapTimeout = 5 * time.Second
	// staleMapTimeout bounds the wait for the generation that a replica already knows.
	staleMapTimeout = time.Second
)

// Client is safe for concurrent use.
type Client struct {
	endpoint    *transport.Endpoint
	watcher     *Watcher
	health      healthTable
	hedgeBudget hedgeBudget
}

// New returns a client. The caller runs watcher.
func New(endpoint *transport.Endpoint, watcher *Watcher) *Client {
	return &Client{endpoint: endpoint, watcher: watcher}
}

// findVolume waits for a volume that was created after the map was fetched.
func (c *Client) findVolume(ctx context.Context, id blobapi.VolumeID) (blobapi.Volume, error) {
	current, err := c.watcher.WaitForMap(ctx, mapTimeout, func(candidate *blobapi.Map) bool { return candidate.GetVolume(id).ID != 0 })
	if err != nil {
		return blobapi.Volume{}, fmt.Errorf("volume %s is unknown: %w", id, err)
	}
	return current.GetVolume(id), nil
}

// runOnCurrentVolume repeats operation with each later generation for as long as it
// fails with wire.ErrStale, which it never returns.
func (c *Client) runOnCurrentVolume(ctx context.Context, id blobapi.VolumeID, operation func(blobapi.Volume) error) error {
	for {
		volume, err := c.findVolume(ctx, id)
		if err != nil {
			return err
		}
		if err = operation(volume); errors.Is(err, errDisksChanged) {
			continue
		} else if !errors.Is(err, wire.ErrStale) {
			return err
		}
		isNewer := func(candidate *blobapi.Map) bool { return candidate.GetVolume(id).Generation != volume.Generation }
		if _, waitErr := c.watcher.WaitForMap(ctx, staleMapTimeout, isNewer); waitErr != nil {
			return fmt.Errorf("%s: %w", err.Error(), wire.ErrUnavailable)
		}
	}
}

// callDisk sends a request to the node of disk, and records the outcome.
func (c *Client) callDisk(ctx context.Context, disk blobapi.DiskID, lane transport.Lane, method wire.Method, payload []byte) ([]byte, error) {
	location := c.watcher.GetMap().GetDisk(disk)
	if location.IsGone {
		return nil, fmt.Errorf("disk %s was replaced or removed: %w", disk, wire.ErrUnavailable)
	}
	callContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := c.endpoint.Call(callContext, location.Node, lane, method, payload)
	if err != nil && ctx.Err() == nil && wire.IsTransient(err) {
		c.health.recordFailure(disk, method)
	}
	return reply, err
}

// omitGoneDisks removes from disks those that were replaced, or whose node was removed.
func (c *Client) omitGoneDisks(disks []blobapi.DiskID) []blobapi.DiskID {
	current := c.watcher.GetMap()
	return slices.DeleteFunc(disks, func(disk blobapi.DiskID) bool { return current.GetDisk(disk).IsGone })
}

// confirmLoss precedes the answer that a chunk is not in volume. If that relies on disks which usedMap
// calls gone, or on a lack of members, it fails unless a recent map agrees, because disks can return.
func (c *Client) confirmLoss(ctx context.Context, usedMap *blobapi.Map, volume blobapi.Volume) error {
	members := volume.ListMembers()
	gone := slices.DeleteFunc(slices.Clone(members), func(disk blobapi.DiskID) bool { return !usedMap.GetDisk(disk).IsGone })
	if len(gone) == 0 && len(members) > 0 {
		return nil
	}
	oldest := time.Now().Add(-refreshInterval)
	recent, err := c.watcher.waitForFetch(ctx, mapTimeout, func(fetched fetchedMap) bool { return fetched.fetchedAt.After(oldest) })
	hasReturned := func(disk blobapi.DiskID) bool { return !recent.GetDisk(disk).IsGone }
	if err == nil && (recent.GetVolume(volume.ID).Members != volume.Members || slices.ContainsFunc(gone, hasReturned)) {
		return errDisksChanged
	}
	return err
}

// errDisksChanged makes runOnCurrentVolume repeat its operation at once.
var errDisksChanged = errors.New("the disks of the volume have changed")

type diskResult struct {
	disk  blobapi.DiskID
	reply []byte
	err   error
}

// callQuorum calls every disk of volume. It returns nil once a quorum has succeeded, and
// the errors once none can. The other calls continue, and the last one calls finish.
func callQuorum(ctx context.Context, volume blobapi.Volume, call func(context.Context, blobapi.DiskID) error, finish func()) []error {
	candidates := volume.ListDisks()
	results := make(chan diskResult, len(candidates))
	var calls sync.WaitGroup
	for _, disk := range candidates {
		calls.Go(func() { results <- diskResult{disk: disk, err: call(context.WithoutCancel(ctx), disk)} })
	}
	go func() {
		calls.Wait()
		finish()
	}()
	var acknowledged []blobapi.DiskID
	var failures []error
	for !volume.HasQuorum(acknowledged) {
		select {
		case result := <-results:
			if result.err == nil {
				acknowledged = append(acknowledged, result.disk)
				continue
			}
			failures = append(failures, result.err)
			candidates = slices.DeleteFunc(candidates, func(disk blobapi.DiskID) bool { return disk == result.disk })
			// A replica answers wire.ErrStale only if it knows a later generation, so the others will soon too.
			if !volume.HasQuorum(candidates) || errors.Is(result.err, wire.ErrStale) {
				return failures
			}
		case <-ctx.Done():
			return append(failures, ctx.Err())
		}
	}
	return nil
}

// summarizeFailures returns one error that has the first of classes that any failure
// has, or else wire.ErrUnavailable.
func summarizeFailures(volume blobapi.Volume, failures []error, classes ...error) error {
	joined, class := errors.Join(failures...), wire.ErrUnavailable
	if index := slices.IndexFunc(classes, func(candidate error) bool { return errors.Is(joined, candidate) }); index >= 0 {
		class = classes[index]
	}
	return fmt.Errorf("volume %s, generation %d: %w: %q", volume.ID, volume.Generation, class, failures)
}
