package returned

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// mergeRetained adds a record that a hold has kept in the replica. That replaces nothing, so it needs no order.
func (m *Merge) mergeRetained(ctx context.Context, returned *object) error {
	record, address := &returned.records[0], returned.address
	isCovered := m.getOrder(address.User) == orderByStamps && m.storedCoverage.SelectAddress(address).Covers(record.Attributes.Stamps.Write)
	isReleased := m.watermarks.GetWatermark(address.User).IsReleasedSince(storageapi.PartitionPosition{Incarnation: m.Replica.IncarnationOrder, Index: m.Replica.LastIndex})
	// The partition would delete the record of a user who is not held.
	if record.Deleted || isCovered || isReleased || !m.Target.IsHeld(address.User) {
		return errNothingNew
	}
	return m.addRetained(ctx, address, record)
}

// retainVersions stores versions of the object at address as retained records. It returns errNothingNew if the partition has them all.
func (m *Merge) retainVersions(ctx context.Context, address storageapi.ObjectAddress, versions []storageapi.Record) error {
	outcome := errNothingNew
	for _, version := range versions {
		if version.Expiry.HasNoValue {
			continue
		}
		version.Key = m.Target.GetRetainedKey(&version)
		if err := m.addRetained(ctx, address, &version); err == nil || errors.Is(err, errRecovered) {
			outcome = nil
		} else if !errors.Is(err, errNothingNew) {
			return err
		}
	}
	return outcome
}

func (m *Merge) addRetained(ctx context.Context, address storageapi.ObjectAddress, record *storageapi.Record) error {
	stored, err := m.scanRecords(ctx, storageapi.Scan{User: address.User, Prefix: record.Key, IsRetained: true})
	if err != nil {
		return err
	}
	if existing, exists := stored[string(record.Key)]; exists && m.StartIndex != 0 && storageapi.GetEntryIndex(existing.Revision) > m.StartIndex {
		return errRecovered
	} else if exists {
		return errNothingNew
	}
	put, err := newMutation(record, storageapi.MergedRevision)
	if err != nil || m.IsDryRun {
		return err
	}
	commit := &storageapi.Commit{User: address.User, IgnoreConfig: true, IsInternal: true, Mutations: []storageapi.Mutation{put}}
	return m.commitWithBlobs(ctx, commit, nil, func() error { return m.commit(ctx, commit) })
}
