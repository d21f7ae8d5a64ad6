package keyservice

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

type fakeHold struct {
	isHeld   bool
	sequence uint64
}

func (s *fakeStorage) SetHolds(_ context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holds == nil {
		s.holds = map[wire.StorageID]fakeHold{}
	}
	failures := make([]error, len(users))
	for index, user := range users {
		if slices.Contains(s.unavailable, user.Partition(testPartitionCount)) {
			failures[index] = wire.ErrUnavailable
		} else if sequence >= s.holds[user].sequence {
			s.holds[user] = fakeHold{isHeld: isHeld, sequence: sequence}
		}
	}
	return failures
}

func (s *fakeStorage) ReleaseHolds(ctx context.Context, users []wire.StorageID, sequence uint64) []error {
	return s.SetHolds(ctx, users, false, sequence)
}

func (s *fakeStorage) isHeld(user wire.StorageID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.holds[user].isHeld
}

func (*fakeStorage) GetSeenPosition(wire.StorageID) storageapi.PartitionPosition {
	return storageapi.PartitionPosition{Index: 1}
}
