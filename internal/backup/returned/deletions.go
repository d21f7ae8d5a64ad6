package returned

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
)

const (
	// unorderedRevision is the recovered revision of a deletion in another log than that of the partition's
	// source. It exceeds every returned revision, so no returned copy is proved to be newer.
	unorderedRevision storageapi.Revision = 1<<62 - 1
	// maxDeletionsPerCommit keeps a commit below storageapi.MaxCommitBytes.
	maxDeletionsPerCommit = 1024
)

// recordDeletions stores the tombstones among items, the returned records of one object, whose keys have no record in the
// partition. That changes no object, but keeps a replica that missed such a deletion and returns later from undoing it.
func (m *Merge) recordDeletions(ctx context.Context, items []*export.Item) error {
	user, objectID := items[0].User, getObjectID(items[0])
	tombstones := slices.DeleteFunc(slices.Clone(items), func(item *export.Item) bool { return !m.isNewDeletion(item) })
	if len(tombstones) == 0 {
		return nil
	}
	filledIndex, err := m.getBaseIndex(user)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(tombstones, maxDeletionsPerCommit) {
		commit := storageapi.Commit{User: user, IgnoreConfig: true, IsInternal: true}
		planBatch := func(state *export.ObjectState) error {
			m.planDeletions(&commit, batch, state, filledIndex)
			return nil
		}
		commitBatch := func(ctx context.Context, commit *storageapi.Commit) error {
			if len(commit.Mutations) == 0 {
				return nil
			}
			return m.commit(ctx, commit)
		}
		if err := export.CommitIfUnchanged(ctx, m.Target, objectID, &commit, planBatch, commitBatch); err != nil {
			return err
		}
	}
	return nil
}

// isRecordedDeletion reports whether recordDeletions has stored record for a deletion in the log of the partition's source.
// Its recovered revision is then the last possible one of the preceding entry.
func isRecordedDeletion(record *storageapi.Record) bool {
	revision := record.Expiry.GetRecoveredRevision()
	return record.Deleted && revision != unorderedRevision && (revision+1)%storageapi.MaxBatchCommands == 0
}

// isNewDeletion reports whether item is the tombstone of a version or upload, and newer than the partition's first contents.
func (m *Merge) isNewDeletion(item *export.Item) bool {
	record := &item.Record
	isPart := storageapi.IsUploadKey(record.Key) && !storageapi.IsHeadKey(record.Key)
	if !record.Deleted || item.Kind != export.KindRecord || isPart || slices.Equal(record.Key, storageapi.LostSpansKey[:]) {
		return false
	}
	d := difference{user: item.User, key: record.Key, returned: getReturnedRevision(record)}
	return d.returned != storageapi.InitialRevision && m.checkNewer(&d) == nil
}

// planDeletions sets the mutations and conditions of commit. It omits each of tombstones for whose key state has
// a record, a client's deletion after filledIndex, or a recovered deletion that is as new.
func (m *Merge) planDeletions(commit *storageapi.Commit, tombstones []*export.Item, state *export.ObjectState, filledIndex uint64) {
	entries := map[string]storageapi.Record{}
	for _, entry := range state.Records {
		entries[string(entry.Key)] = entry
	}
	commit.Mutations, commit.Conditions = nil, nil
	for _, tombstone := range tombstones {
		key, revision := tombstone.Record.Key, unorderedRevision
		if m.continuesSource(commit.User) {
			// The deletion's own revision would mean that all of the returned object has been recovered.
			revision = storageapi.NewRevision(storageapi.GetEntryIndex(getReturnedRevision(&tombstone.Record)), 0) - 1
		}
		if entry, exists := entries[string(key)]; exists && (!entry.Deleted || entry.IsChangedAfter(filledIndex) || entry.Expiry.GetRecoveredRevision() >= revision) {
			continue
		}
		expiry := storageapi.Expiry{PayloadRevision: storageapi.NewRecoveredRevision(revision)}
		commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationDelete, Key: key, Expiry: expiry})
		if storageapi.IsUploadKey(key) {
			commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: key})
		}
	}
}
