package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

// maxTombstonesPerCommit keeps a commit below storageapi.MaxCommitBytes.
const maxTombstonesPerCommit = 1024

// mayDiffer is false if the stamps alone show that a merge would leave the object as it is. That spares most objects a read.
func (m *Merge) mayDiffer(returned *object, storedEntries []storageapi.Record) bool {
	user := returned.address.User
	if len(returned.records) == 0 && !m.Replica.hasStamps() && !m.Replica.mayLackTombstones(&m.Fill, user) {
		return false
	} else if m.getOrder(user) != orderByStamps || m.hasNewerRules(user) && slices.ContainsFunc(storedEntries, isExpired) {
		return true
	}
	storedCoverage, returnedCoverage := m.storedCoverage.SelectAddress(returned.address), m.returnedCoverage.SelectAddress(returned.address)
	returnedWrites := map[string]storageapi.Stamp{}
	for index := range returned.records {
		record := &returned.records[index]
		if stamps := &record.Attributes.Stamps; !storedCoverage.Covers(stamps.Write) || !storedCoverage.Covers(stamps.Tags) || !storedCoverage.Covers(stamps.Restore) {
			return true
		} else if !record.Deleted {
			returnedWrites[string(record.Key)] = stamps.Write
		}
	}
	return slices.ContainsFunc(storedEntries, func(entry storageapi.Record) bool {
		stamps := &entry.Attributes.Stamps
		presence := stamps.GetPresence()
		if entry.Deleted { // It may be that of a deposed leader, which was merged earlier.
			return m.IsNewestOfMajority && presence.Incarnation == m.Replica.IncarnationOrder && !returnedCoverage.Covers(presence)
		}
		mayBeDeleted := returnedCoverage.Covers(presence) || presence.Term == 0 || presence.Incarnation < returnedCoverage.GetPurgedIncarnation()
		return mayBeDeleted && returnedWrites[string(entry.Key)] != stamps.Write
	})
}

// readObject returns the partition's state of the object at address, in which the records have their contents.
func (m *Merge) readObject(ctx context.Context, address storageapi.ObjectAddress) (export.ObjectState, error) {
	state, err := m.Target.ReadObjectState(address.User, address.Object[:])
	if err != nil || !slices.ContainsFunc(state.Records, isLive) {
		return state, err
	}
	records, err := m.scanRecords(ctx, storageapi.Scan{User: address.User, Prefix: address.Object[:]})
	for index := 0; index < len(state.Records) && err == nil; index++ {
		if entry := &state.Records[index]; entry.Deleted {
			continue
		} else if record := records[string(entry.Key)]; record.Revision == entry.Revision {
			entry.Meta, entry.Value, entry.Blobs = record.Meta, record.Value, record.Blobs
		} else {
			err = storageapi.ErrConditionFailed
		}
	}
	return state, err
}

func isLive(record storageapi.Record) bool { return !record.Deleted }

// scanRecords returns the records of scan by key. A damaged one lacks Meta and Value.
func (m *Merge) scanRecords(ctx context.Context, scan storageapi.Scan) (map[string]storageapi.Record, error) {
	records := map[string]storageapi.Record{}
	scan.IncludeValues, scan.ToleratesDamage = true, true
	for {
		var page storageapi.ScanResult
		err := storageclient.RetryOverload(ctx, func() (err error) {
			page, err = m.Storage.Scan(ctx, scan)
			return err
		})
		for _, record := range page.Records {
			records[string(record.Key)], scan.After = record, record.Key
		}
		if !page.More {
			return records, err
		}
	}
}

// mergeObject changes all versions and uploads in one commit, because the completion of an upload moves blobs between them.
func (m *Merge) mergeObject(ctx context.Context, returned *object) error {
	isExpiryUndone, err := m.undoExpiries(ctx, returned.address)
	if err != nil {
		return err
	}
	state, result, err := m.planObject(ctx, returned)
	if err != nil {
		return err
	}
	outcome := m.getOutcome(returned, &state, &result)
	if isExpiryUndone {
		outcome = nil
	}
	if len(result.Superseded) > 0 && m.Target.IsHeld(returned.address.User) {
		// The later change would have retained these versions.
		if err := m.retainVersions(ctx, returned.address, result.Superseded); err == nil || errors.Is(err, errRecovered) {
			outcome = nil
		} else if !errors.Is(err, errNothingNew) {
			return err
		}
	}
	for err == nil {
		if m.IsDryRun {
			result.Changes = nil
		}
		if len(result.Changes)+len(result.Tombstones) == 0 {
			break
		}
		isLast := len(result.Tombstones) <= maxTombstonesPerCommit
		result.Tombstones = result.Tombstones[:min(len(result.Tombstones), maxTombstonesPerCommit)]
		if err = m.commitResult(ctx, returned.address, &state, &result); err != nil || isLast {
			break
		}
		if state, result, err = m.planObject(ctx, returned); m.IsDryRun && outcome != nil && len(result.Changes) > 0 {
			return storageapi.ErrConditionFailed
		}
	}
	return cmp.Or(err, outcome)
}

func (m *Merge) planObject(ctx context.Context, returned *object) (state export.ObjectState, result stampmerge.Result, err error) {
	address := returned.address
	if state, err = m.readObject(ctx, address); err != nil || len(state.Records)+len(returned.records) == 0 {
		return state, result, err
	}
	input := stampmerge.Input{
		Stored:           stampmerge.Copy{Records: state.Records, Coverage: m.storedCoverage.SelectAddress(address)},
		Returned:         stampmerge.Copy{Records: returned.records, Coverage: m.returnedCoverage.SelectAddress(address)},
		MayLackDeletions: !m.Replica.hasStamps() && m.Replica.mayLackTombstones(&m.Fill, address.User), Now: m.startTime,
		HasNewerRules: m.hasNewerRules(address.User),
	}
	if m.IsNewestOfMajority {
		input.CommittedTerm = storageapi.Stamp{Incarnation: m.Replica.IncarnationOrder, Term: m.Replica.LastTerm}
	}
	result, err = m.mergeInOrder(m.getOrder(address.User), &input)
	// A replica that has purged nothing has a record or a tombstone of each object that its log has written.
	// If it lacks both, its stamps are those of a log that has diverged, and prove no deletion.
	isFromReplicaLog := func(record storageapi.Record) bool {
		return record.Attributes.Stamps.Write.Incarnation == m.Replica.IncarnationOrder
	}
	if len(result.Changes) > 0 && len(returned.records) == 0 && !m.Replica.mayLackTombstones(&m.Fill, address.User) && slices.ContainsFunc(result.Changes, isFromReplicaLog) {
		return state, stampmerge.Result{}, export.ErrUnordered
	}
	return state, result, err
}

// getOutcome returns nil if result changes the object, and otherwise the reason.
func (m *Merge) getOutcome(returned *object, state *export.ObjectState, result *stampmerge.Result) error {
	isMerged := func(record storageapi.Record) bool {
		return record.Expiry.PayloadRevision == storageapi.MergedRevision && storageapi.GetEntryIndex(record.Revision) > m.StartIndex
	}
	switch {
	case len(result.Changes) > 0:
		return nil
	case m.StartIndex != 0 && result.HasNewChanges && slices.ContainsFunc(state.Records, isMerged):
		return errRecovered
	case result.HasNewChanges && !hasSameRecords(state.Records, returned.records):
		return errChanged
	default:
		return errNothingNew
	}
}

// hasSameRecords ignores tombstones and stamps.
func hasSameRecords(left, right []storageapi.Record) bool {
	listLive := func(records []storageapi.Record) []storageapi.Record {
		return slices.DeleteFunc(slices.Clone(records), func(record storageapi.Record) bool { return record.Deleted })
	}
	return slices.EqualFunc(listLive(left), listLive(right), func(a, b storageapi.Record) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Meta, b.Meta) && bytes.Equal(a.Value, b.Value)
	})
}

// newMutation returns the mutation that stores record with its stamps.
func newMutation(record *storageapi.Record, payloadRevision int64) (storageapi.Mutation, error) {
	mutation := export.NewPut(record)
	mutation.Blobs, mutation.Expiry.PayloadRevision = slices.Clone(mutation.Blobs), payloadRevision
	if record.Deleted {
		mutation.Operation = storageapi.OperationDelete
	} else if len(record.Meta)+len(record.Value) == 0 {
		return mutation, errUnreadable
	}
	return mutation, nil
}

// commitResult fails with storageapi.ErrConditionFailed if the object is no longer in state.
func (m *Merge) commitResult(ctx context.Context, address storageapi.ObjectAddress, state *export.ObjectState, result *stampmerge.Result) error {
	commit := &storageapi.Commit{User: address.User, IgnoreConfig: true, IsInternal: true}
	replaced, reusable := map[string]storageapi.Record{}, map[storageapi.BlobID]storageapi.BlobRef{}
	for _, record := range state.Records {
		if isLive(record) {
			replaced[string(record.Key)] = record
		}
	}
	for index, record := range slices.Concat(result.Tombstones, result.Changes) {
		payloadRevision := int64(storageapi.MergedRevision)
		if index < len(result.Tombstones) {
			payloadRevision = storageapi.InitialRevision
		}
		mutation, err := newMutation(&record, payloadRevision)
		if err != nil {
			return err
		}
		m.adjustExpiry(address.User, &mutation)
		commit.Mutations = append(commit.Mutations, mutation)
		for _, blob := range replaced[string(record.Key)].Blobs {
			reusable[blob.ID] = blob
		}
		if storageapi.IsUploadKey(record.Key) { // storageapi.NewUnchangedCondition ignores these.
			commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: record.Key, Revision: replaced[string(record.Key)].Revision})
		}
	}
	// A record takes a blob only after its previous owner is gone.
	slices.SortStableFunc(commit.Mutations, func(a, b storageapi.Mutation) int { return cmp.Compare(b.Operation, a.Operation) })
	return m.commitWithBlobs(ctx, commit, reusable, func() error {
		return export.CommitIfUnchanged(ctx, m.Target, address.Object[:], commit, func(current *export.ObjectState) error {
			hasSameRevisions := slices.EqualFunc(current.Records, state.Records, func(a, b storageapi.Record) bool { return a.Revision == b.Revision })
			if !hasSameRevisions || !current.KnowsChangesAfter(state.Index) {
				return storageapi.ErrConditionFailed
			}
			return nil
		}, m.commit)
	})
}

// commitWithBlobs calls apply once commit has an upload or one of reusable for each blob, and fits into storageapi.MaxCommitBytes.
func (m *Merge) commitWithBlobs(ctx context.Context, commit *storageapi.Commit, reusable map[storageapi.BlobID]storageapi.BlobRef, apply func() error) error {
	defer func() {
		for _, upload := range commit.Uploads {
			upload.Abort()
		}
	}()
	if err := m.adoptBlobs(ctx, commit, reusable); err != nil {
		return err
	}
	const conditionBytes = 1 << 10
	if sizeBytes, err := commit.Validate(); err != nil || sizeBytes+conditionBytes > storageapi.MaxCommitBytes {
		staging := export.NewStaging(m.Target, commit.User, m.commit)
		defer staging.Release()
		if err := staging.StagePuts(ctx, commit); err != nil {
			return err
		}
		publication := staging.NewPublication()
		publication.Expiry.PayloadRevision = storageapi.MergedRevision
		commit.Mutations = append(commit.Mutations, publication)
	}
	return apply()
}
