package keyservice

import (
	"fmt"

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
	if !found {
		erasure.State = keyapi.ErasureNotRequested
	} else if tombstone.HasReceipt(view) {
		erasure.State = keyapi.ErasureComplete
	}
	return erasure, tombstone, err
}

// acceptErasures needs no ReadIndex: a tombstone is permanent, and a missing one is proposed.
func (c leaderCall) acceptErasures(payload []byte) (reply []byte, err error) {
	decoder := wire.NewDecoder(payload)
	accessKeyID := decoder.Text()
	userIDs, err := keyapi.DecodeUserIDs(decoder)
	if err != nil {
		return nil, err
	}
	if accessKeyID == "" {
		return nil, fmt.Errorf("the erasure request names no access key: %w", wire.ErrDenied)
	}
	subjects := c.unlocked.DeriveSubjects(userIDs)
	err = c.eraseSubjects(c.ctx, accessKeyID, subjects)
	for index := 0; index < len(subjects) && err == nil; index++ {
		var erasure keyapi.Erasure
		erasure, _, err = c.describeErasure(subjects[index])
		reply = erasure.AppendTo(reply)
	}
	return reply, err
}

func (c leaderCall) listErased(after keyapi.Position) (keyapi.ErasedPage, error) {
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

func (c leaderCall) listCheckpoints(afterSize uint64) (keyapi.CheckpointPage, error) {
	checkpoints, err := c.state.ListCheckpoints(min(afterSize, c.state.View().LogSize), keyapi.MaxCheckpointPageCount)
	return keyapi.CheckpointPage{Checkpoints: checkpoints, SignerChain: c.state.View().SignerChain}, err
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
