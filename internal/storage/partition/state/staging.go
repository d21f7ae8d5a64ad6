package state

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// hasStagedRecords reports whether every record that command publishes is still staged.
func (a *Applier) hasStagedRecords(command *storageapi.Command) (bool, error) {
	for index := range command.Mutations {
		if mutation := &command.Mutations[index]; mutation.Operation == storageapi.OperationPublish {
			staged, err := a.transaction.ListStaged(command.User, mutation.Key)
			if err != nil || uint64(len(staged)) != wire.NewDecoder(mutation.Value).Uvarint() {
				return false, err
			}
		}
	}
	return true, nil
}

// publishStaged applies storageapi.OperationPublish. The payloads stay where they are.
func (a *Applier) publishStaged(command *storageapi.Command, prefix []byte, payloadRevision int64, revision uint64) error {
	user := command.User
	staged, err := a.transaction.ListStaged(user, prefix)
	for index := 0; index < len(staged) && err == nil; index++ {
		item := &staged[index]
		a.transaction.PutEntry(engine.KindRetained, user, item.Key, &engine.Entry{Revision: revision, Deleted: true})
		item.Revision, item.Expiry.PayloadRevision = revision, payloadRevision
		if a.transaction.GetState().HasStamps() {
			a.filterGivenStamps(command, storageapi.GetOriginalKey(item.Key), &item.Attributes.Stamps, payloadRevision, revision)
		}
		err = a.replaceRecord(user, storageapi.GetOriginalKey(item.Key), &item.Entry)
	}
	return err
}
