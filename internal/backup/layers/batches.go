package layers

import (
	"context"
	"crypto/sha256"
	"iter"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

type objectID = [storageapi.ObjectIDBytes]byte

// BatchCheck describes a restore into existing buckets, which must undo a batch completely or not at all.
type BatchCheck struct {
	// HasBatchRecords reports whether the cluster has a batch record of user.
	HasBatchRecords func(user wire.StorageID) (bool, error)
	// ScanRecords passes visit the cluster's records of user, with their Meta.
	ScanRecords func(user wire.StorageID, visit func(*storageapi.Record)) error
	// IsSelected reports whether the restore includes the object.
	IsSelected func(objectID []byte) bool
	// Overwrite, StartIndex, LostSpans and BackupTime are as in export.ImportOptions.
	Overwrite  bool
	StartIndex uint64
	LostSpans  storageapi.SpanSet
	BackupTime time.Time
	// Now is the latest possible cluster time.
	Now time.Time
}

// recordState identifies one write by its ciphertext, which a restore preserves. The zero value means absence.
type recordState struct {
	metaDigest Digest
	// isDue means that the record's expiry has passed, and isLater that a client has written it during the restore.
	isDue, isLater bool
}

// bucketState holds a user's current versions and batch records by key.
type bucketState map[string]recordState

func (c *BatchCheck) addRecord(state bucketState, record *storageapi.Record, isInCluster bool) {
	if len(record.Key) == storageapi.ObjectIDBytes || storageapi.IsBatchKey(record.Key) {
		state[string(record.Key)] = recordState{
			metaDigest: sha256.Sum256(record.Meta), isDue: storageapi.HasPassed(record.Expiry.At, c.Now.Unix()),
			isLater: isInCluster && c.StartIndex != 0 && record.IsChangedAfter(c.StartIndex),
		}
	}
}

// listBatches returns the objects of each batch that only one of saved and current has. If its member records may have
// expired, a batch counts as a change of all objects.
func (c *BatchCheck) listBatches(saved, current bucketState) map[objectID][]objectID {
	batches := map[objectID][]objectID{}
	var allIDs []objectID
	for _, state := range []bucketState{saved, current} {
		for key, record := range state {
			id := objectID([]byte(key))
			_, isCurrent := current[key]
			switch {
			case len(key) == storageapi.ObjectIDBytes:
				allIDs = append(allIDs, id)
			case saved[key].metaDigest == current[key].metaDigest, record.isDue && !isCurrent:
			default:
				batches[id] = append(batches[id], objectID(storageapi.GetUploadID([]byte(key))))
			}
		}
	}
	if c.Now.Sub(c.BackupTime) < storageapi.BatchRecordLifetime {
		delete(batches, storageapi.LastBatchID)
	} else if batches[storageapi.LastBatchID] != nil {
		batches[storageapi.LastBatchID] = allIDs
	}
	return batches
}

// findPinnedObjects returns the objects that differ from the backup and must stay so, because the restore keeps one of
// the changes to which a chain of batches links them.
func (c *BatchCheck) findPinnedObjects(saved, current bucketState) map[objectID]bool {
	isChanged := func(id objectID) bool { return saved[string(id[:])].metaDigest != current[string(id[:])].metaDigest }
	batches, batchIDsByMember := c.listBatches(saved, current), map[objectID][]objectID{}
	var pending []objectID
	for batchID, memberIDs := range batches {
		for _, id := range memberIDs {
			batchIDsByMember[id] = append(batchIDsByMember[id], batchID)
			_, isSaved := saved[string(id[:])]
			_, exists := current[string(id[:])]
			if isReverted := isSaved && c.IsSelected(id[:]) && (c.Overwrite || !exists); isChanged(id) && !isReverted {
				pending = append(pending, batchID)
			}
		}
	}
	isPinned := map[objectID]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		for _, id := range batches[pending[0]] {
			if isChanged(id) {
				isPinned[id] = true
			}
			// An unchanged object links batches too, such as the second of three names.
			pending = append(pending, batchIDsByMember[id]...)
			delete(batchIDsByMember, id)
		}
		delete(batches, pending[0])
	}
	return isPinned
}

// batchPlan is what a restore omits of one user.
type batchPlan struct {
	user     wire.StorageID
	isPinned map[objectID]bool
	// batchedCount counts the pinned objects that the restore would have changed, and existingCount its other ones.
	batchedCount, existingCount uint64
}

// planUser reads the backup's records of user from savedItems.
func (c *BatchCheck) planUser(user wire.StorageID, savedItems *itemCursor) (batchPlan, error) {
	saved, current := bucketState{}, bucketState{}
	err := savedItems.visitUser(user, func(next *item) error {
		c.addRecord(saved, &next.Record, false)
		return nil
	})
	if err == nil {
		err = c.ScanRecords(user, func(record *storageapi.Record) { c.addRecord(current, record, true) })
	}
	if err != nil {
		return batchPlan{}, err
	}
	isChangedLater := map[objectID]bool{} // A restore skips such an object anyway.
	for key, record := range current {
		if memberID := storageapi.GetUploadID([]byte(key)); record.isLater && memberID != nil && record.metaDigest != saved[key].metaDigest {
			isChangedLater[objectID(memberID)] = true
		}
	}
	plan := batchPlan{user: user, isPinned: c.findPinnedObjects(saved, current)}
	for id := range plan.isPinned {
		_, isSaved := saved[string(id[:])]
		record, exists := current[string(id[:])]
		switch {
		case !isSaved || !c.IsSelected(id[:]):
		case record.isLater, isChangedLater[id]:
			plan.existingCount++
		case c.Overwrite, !exists, record.isDue, c.LostSpans.Overlaps(storageapi.NewPrefixSpan(user, id[:])):
			plan.batchedCount++
		default:
			plan.existingCount++
		}
	}
	return plan, nil
}

// isOmitted includes the batch records of a user with pinned objects, so that a repeated restore finds the same batches.
func (p *batchPlan) isOmitted(next *element) bool {
	return next.item != nil && len(p.isPinned) > 0 && next.address.User == p.user &&
		(storageapi.IsBatchKey(next.item.Record.Key) || isVersion(&next.item.Item) && p.isPinned[next.address.Object])
}

// omitPinnedObjects filters elements, and passes report each plan that omits some.
func (c *BatchCheck) omitPinnedObjects(elements iter.Seq2[element, error], savedItems *itemCursor, report func(batchPlan)) iter.Seq2[element, error] {
	return func(yield func(element, error) bool) {
		var plan *batchPlan
		for next, err := range elements {
			isRecord := err == nil && next.item != nil && len(next.item.Record.Key) > 0
			if isRecord && (plan == nil || plan.user != next.address.User) {
				plan = &batchPlan{user: next.address.User}
				hasBatches := storageapi.IsBatchKey(next.item.Record.Key)
				if !hasBatches {
					hasBatches, err = c.HasBatchRecords(plan.user)
				}
				if hasBatches && err == nil {
					*plan, err = c.planUser(plan.user, savedItems)
				}
				if len(plan.isPinned) > 0 {
					report(batchPlan{user: plan.user, batchedCount: plan.batchedCount, existingCount: plan.existingCount})
				}
			}
			if isOmitted := isRecord && err == nil && plan.isOmitted(&next); !isOmitted && !yield(next, err) || err != nil {
				return
			}
		}
	}
}

// RestoreWholeBatches is RestoreIndex, except that it omits and counts each object whose restore would undo only part of a batch.
func (r *Reader) RestoreWholeBatches(ctx context.Context, index Index, timeLimit time.Duration, check *BatchCheck, importItems ImportFunc) (RestoreResult, error) {
	savedItems := newItemCursor(r.mergeRecords(ctx, index, index.Range))
	defer savedItems.close()
	var plans []batchPlan
	elements := check.omitPinnedObjects(r.mergeStampedRecords(ctx, index, index.Range, false), savedItems, func(plan batchPlan) { plans = append(plans, plan) })
	result, err := r.restoreElements(ctx, elements, index.Range, index.LostSpans, timeLimit, importItems)
	for _, plan := range plans {
		if result.Range.Contains(plan.user) { // timeLimit ends the range before a user whose plan may exist.
			result.BatchedObjects += plan.batchedCount
			result.ExistingObjects += plan.existingCount
		}
	}
	return result, err
}
