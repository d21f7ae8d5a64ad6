package returned

import (
	"bytes"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// mergeConfig cannot decrypt a config. If both copies have changed, the changes may concern
// different settings, so neither supersedes the other.
func (m *Merge) mergeConfig(ctx context.Context, item *export.Item) error {
	current, err := m.Storage.GetConfig(ctx, item.User)
	if err != nil && !errors.Is(err, wire.ErrLostInBackup) {
		return err
	}
	currentIndex := storageapi.GetEntryIndex(current.Revision)
	if isIdentical := bytes.Equal(current.Value, item.Record.Value); isIdentical && m.StartIndex != 0 && currentIndex > m.StartIndex {
		return errRecovered
	} else if isIdentical {
		return errIdentical
	}
	markerKey := export.NewConfigMarkerKey(item.Record.Value)
	marker, markerErr := m.Target.ReadObjectState(item.User, markerKey)
	filledIndex, err := m.getBaseIndex(item.User)
	if err := errors.Join(markerErr, err); err != nil {
		return err
	} else if len(marker.Records) > 0 {
		return errChanged
	}
	d := difference{
		user: item.User, returned: getReturnedRevision(&item.Record), stored: current.Revision,
		isChanged: currentIndex > filledIndex, existsInPartition: len(current.Value) > 0,
	}
	if err := m.checkNewer(&d); err != nil {
		return err
	} else if d.isChanged || m.IsDryRun {
		return requireProof(!d.isChanged, nil)
	}
	return m.commit(ctx, &storageapi.Commit{
		User: item.User, ConfigRevision: current.Revision, NewConfig: item.Record.Value,
		Mutations: []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: markerKey}},
	})
}
