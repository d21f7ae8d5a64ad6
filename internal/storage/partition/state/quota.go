package state

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// countingStepRecords bounds the records that a commit with storageapi.Commit.CountsInSteps counts. It decides the
// result of a log entry, so it must never change.
const countingStepRecords = 2048

// checkQuota decides command.Quota, and changes no record.
func (a *Applier) checkQuota(command *storageapi.Command, revision uint64) (storageapi.Status, error) {
	if command.Quota == (storageapi.Quota{}) {
		return storageapi.StatusOK, nil
	}
	maxRecordCount := 0
	if command.CountsInSteps {
		maxRecordCount = countingStepRecords
	}
	counter, err := a.transaction.OpenUsageCounter(command.User, revision, maxRecordCount)
	if err == nil && !counter.IsComplete() {
		return storageapi.StatusCountIncomplete, nil
	}
	before := counter.Usage
	if err != nil || before.UnsizedCount > 0 {
		return storageapi.StatusSizesUnknown, err
	}
	// Far from the limits, the records that the commit replaces need not be read.
	upperBound := before
	for index := range command.Mutations {
		upperBound.Replace(storageapi.Usage{}, getMutationUsage(&command.Mutations[index]))
	}
	if command.Quota.Allows(&before, &upperBound) {
		return storageapi.StatusOK, nil
	}
	if after, err := a.projectUsage(command, before); err != nil || !command.Quota.Allows(&before, &after) {
		return storageapi.StatusQuotaExceeded, err
	}
	return storageapi.StatusOK, nil
}

func getMutationUsage(mutation *storageapi.Mutation) storageapi.Usage {
	if mutation.Operation != storageapi.OperationPut {
		return storageapi.Usage{}
	}
	return storageapi.GetRecordUsage(mutation.Key, mutation.Attributes.ContentSize, &mutation.Expiry)
}

// projectUsage returns what usage will be after the puts and deletions of command.
func (a *Applier) projectUsage(command *storageapi.Command, usage storageapi.Usage) (_ storageapi.Usage, err error) {
	// A commit may change one key twice, and its last change stands.
	projected := make(map[string]storageapi.Usage, len(command.Mutations))
	replace := func(key []byte, stored *engine.Entry, added storageapi.Usage) {
		removed, isChanged := projected[string(key)]
		if !isChanged {
			removed = stored.GetUsage(key)
		}
		usage.Replace(removed, added)
		projected[string(key)] = added
	}
	for index := 0; index < len(command.Mutations) && err == nil; index++ {
		switch mutation := &command.Mutations[index]; mutation.Operation {
		case storageapi.OperationPut, storageapi.OperationDelete:
			var stored engine.Entry
			stored, err = a.transaction.Get(command.User, mutation.Key)
			replace(mutation.Key, &stored, getMutationUsage(mutation))
		case storageapi.OperationDeletePrefix:
			err = a.transaction.VisitPrefix(command.User, mutation.Key, func(item *engine.Item) bool {
				replace(item.Key, &item.Entry, storageapi.Usage{})
				return true
			})
		default:
		}
	}
	return usage, err
}

// applySetSize applies storageapi.OperationSetSize.
func (a *Applier) applySetSize(user wire.StorageID, mutation *storageapi.Mutation, payloadRevision int64, revision uint64) error {
	entry, err := a.transaction.Get(user, mutation.Key)
	if expectedRevision, _ := binary.Uvarint(mutation.Value); err != nil || entry.Revision == 0 || entry.Revision != expectedRevision {
		return err
	}
	entry.Revision, entry.Expiry.PayloadRevision, entry.Attributes.ContentSize = revision, payloadRevision, mutation.Attributes.ContentSize
	return a.transaction.PutCounted(user, mutation.Key, &entry)
}
