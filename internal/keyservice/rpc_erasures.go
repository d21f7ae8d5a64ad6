package keyservice

import (
	"cmp"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

func (c leaderCall) describeErasure(subject wire.Subject) (keyapi.Erasure, state.Tombstone, error) {
	view := c.state.View()
	tombstone, found, err := c.state.GetTombstone(subject)
	erasure := keyapi.Erasure{State: keyapi.ErasurePending, Existed: tombstone.Existed()}
	if tombstone.HasReceipt(view) {
		erasure.State = keyapi.ErasureComplete
	} else if !found && err == nil {
		var waiting adminapi.Erasure
		waiting, err = c.logic.DescribeErasure(subject)
		// An erasure that has started meanwhile counts as pending, since its tombstone was not read.
		if !waiting.State.HasStarted() {
			erasure.State, erasure.DueAt = keyapi.ParseErasureState(waiting.State), waiting.DueAt
		}
		erasure.Existed, err = waiting.Existed, cmp.Or(err, c.logic.CheckHistory())
	}
	return erasure, tombstone, err
}

func (c leaderCall) listErased(after keyapi.FeedPosition) (keyapi.ErasedPage, error) {
	return leases.ReadFeed(c.state, c.state.View(), after)
}

func (c leaderCall) checkErased(storageIDs keyapi.StorageIDs) ([]bool, error) {
	if len(storageIDs) > keyapi.MaxBatchUserCount {
		return nil, fmt.Errorf("%d storage IDs exceed the limit of %d: %w", len(storageIDs), keyapi.MaxBatchUserCount, wire.ErrInvalid)
	}
	return mapUntilError(storageIDs, c.state.IsErased)
}

func (c leaderCall) getTrust(struct{}) (*receipt.Trust, error) {
	return receipt.NewTrust(receipt.ClusterID(c.Settings.ClusterID), c.state.View().InitialSigners), nil
}

func (c leaderCall) getSalts(userIDs []string) ([]*receipt.Hash, error) {
	if err := keyapi.ValidateUserIDs(userIDs...); err != nil {
		return nil, err
	}
	return mapUntilError(userIDs, func(userID string) (*receipt.Hash, error) {
		subject, salt := c.unlocked.DeriveSubject(userID)
		if _, isErased, err := c.state.GetTombstone(subject); !isErased {
			return nil, err
		}
		return new(receipt.Hash(salt)), nil
	})
}

func (c leaderCall) listCheckpoints(afterSize uint64) (adminapi.CheckpointsResponse, error) {
	checkpoints, err := c.state.ListCheckpoints(min(afterSize, c.state.View().LogSize), keyapi.MaxCheckpointPageCount)
	return adminapi.CheckpointsResponse{Checkpoints: checkpoints, SignerChain: c.state.View().SignerChain}, err
}

func (c leaderCall) readLog(request keyapi.ReadLogRequest) (keyapi.LogPage, error) {
	page := keyapi.LogPage{LogSize: c.state.View().LogSize}
	start := min(request.Start, page.LogSize)
	entries, err := c.state.ReadLog(start, int(min(request.Count, page.LogSize-start, keyapi.MaxLogPageCount)))
	for _, entry := range entries {
		page.Entries = entry.AppendTo(page.Entries)
	}
	return page, err
}
