package partition

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

const (
	// A split must leave each half at least 1/minHalfDivisor of the bytes or requests.
	minHalfDivisor = 16
	// minMeasuredBytes is the size below which a partition is divided by its range.
	minMeasuredBytes = 64 << 10
)

var errDominantUser = fmt.Errorf("a single user has nearly all of its bytes or requests: %w", wire.ErrConflict)

// ChooseSplitKey serves placement.MethodChooseSplitKey.
func (s *Server) ChooseSplitKey(ctx context.Context, request placement.SplitKeyRequest) (key wire.StorageID, _ error) {
	r, err := s.beginCall(request.Partition, wire.RoleKey)
	if err != nil {
		return key, err
	}
	defer s.calls.Done()
	if _, err := r.group.ReadIndexAndWait(ctx); err != nil {
		return key, err
	}
	descriptor, _ := r.partition.GetDescriptor()
	switch {
	case descriptor.Generation != request.Generation:
		return key, fmt.Errorf("it is at generation %d, not %d: %w", descriptor.Generation, request.Generation, wire.ErrStale)
	case r.partition.GetChunkFilePhase() != engine.ChunkFilesMigrated:
		return key, fmt.Errorf("it may still have chunk files of an earlier release to move to volumes: %w", wire.ErrStale)
	}
	if samples := r.usage.listSamples(descriptor.Range); request.IsByLoad && samples != nil {
		key, err = findMedianKey(int64(len(samples)), func(visit func(wire.StorageID, int64)) error {
			for _, user := range samples {
				visit(user, 1)
			}
			return nil
		})
	} else {
		key, err = r.findKeyBySize(ctx)
	}
	if key == (wire.StorageID{}) && (err == nil || (request.IsForced && errors.Is(err, errDominantUser))) {
		key, err = getMiddleKey(descriptor.Range), nil
	}
	if err == nil && (key == descriptor.Range.Start || !descriptor.Range.Contains(key)) {
		err = fmt.Errorf("its range %s is too narrow: %w", descriptor.Range, wire.ErrConflict)
	}
	return key, err
}

// findKeyBySize reads the index twice. It returns zero for a nearly empty partition.
func (r *replica) findKeyBySize(ctx context.Context) (wire.StorageID, error) {
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return wire.StorageID{}, err
	}
	defer view.Close()
	visitSizes := func(visit func(wire.StorageID, int64)) error {
		return view.VisitChanges(0, false, func(item *engine.Item) error {
			if item.Kind == engine.KindRecord {
				visit(item.User, item.GetStoredBytes())
			}
			return cmp.Or(ctx.Err(), r.ctx.Err())
		})
	}
	var totalBytes int64
	if err := visitSizes(func(_ wire.StorageID, sizeBytes int64) { totalBytes += sizeBytes }); err != nil || totalBytes < minMeasuredBytes {
		return wire.StorageID{}, err
	}
	return findMedianKey(totalBytes, visitSizes)
}

// findMedianKey returns the key between two users that comes closest to halving
// totalWeight. visitWeights passes its argument the users in order, possibly repeated.
func findMedianKey(totalWeight int64, visitWeights func(visit func(user wire.StorageID, weight int64)) error) (key wire.StorageID, _ error) {
	var previous wire.StorageID
	var lowerWeight, bestHalf int64
	err := visitWeights(func(user wire.StorageID, weight int64) {
		if half := min(lowerWeight, totalWeight-lowerWeight); user != previous && half > bestHalf {
			key, bestHalf = getSeparator(previous, user), half
		}
		previous, lowerWeight = user, lowerWeight+weight
	})
	if err == nil && bestHalf*minHalfDivisor < totalWeight {
		err = errDominantUser
	}
	if err != nil {
		return wire.StorageID{}, err
	}
	return key, nil
}

// getSeparator returns the shortest prefix of upper that is above lower, so that a range
// shows no more of a storage ID than it needs.
func getSeparator(lower, upper wire.StorageID) (separator wire.StorageID) {
	for index := 0; separator.Compare(lower) <= 0; index++ {
		separator[index] = upper[index]
	}
	return separator
}

func getMiddleKey(users wire.Range) (key wire.StorageID) {
	start, last := binary.BigEndian.Uint64(users.Start[:]), binary.BigEndian.Uint64(users.End[:])-1
	binary.BigEndian.PutUint64(key[:], start+(last-start)/2+1)
	return key
}
